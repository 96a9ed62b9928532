package checkout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// squashOperation is an uncommitted squash. Git has no command to continue or abort it.
const squashOperation = "merge --squash"

// GetAbortableOperation is GetOperationInProgress, and also reports an uncommitted squash.
func GetAbortableOperation(repo *gitrepo.Repository) string {
	operation := repo.GetOperationInProgress()
	if _, err := os.Stat(filepath.Join(repo.GitDirectory, "SQUASH_MSG")); worktree.MayExist(err) && operation == "" {
		return squashOperation
	}
	return operation
}

// uncommittedEdit is a change that the user made, as opposed to the unfinished operation.
type uncommittedEdit struct {
	// base is the version that the operation left on disk.
	base, staged, working trees.File
	// isUncertain reports that the operation may have made the change, so it belongs in the stash.
	isUncertain bool
	// mayHaveDroppedContent reports an edit that working may not show, because a clean filter drops it.
	mayHaveDroppedContent bool
}

// StashedEdits are the edits that AbortOperation could not leave in the working tree.
type StashedEdits struct {
	Stash oid.ID
	Paths []string
	// Autostash is the stash of merge.autoStash or rebase.autoStash, if it could not be applied.
	Autostash oid.ID
}

// AbortOperation cancels the unfinished Git operation, and keeps the uncommitted edits that Git's own abort would reset.
// An edit of a version that the abort removes goes to a new stash. Only the resolutions of conflicts in text files are
// discarded. It changes all files or none, like an update, and Git only ends the operation. It returns an
// *UntrackedCollisionError or, for a file that is saved meanwhile, a *BlockedError.
func AbortOperation(ctx context.Context, repo *gitrepo.Repository) (StashedEdits, error) {
	target, err := findAbortTarget(ctx, repo)
	if err != nil {
		return StashedEdits{}, err
	}
	plan, err := planAbort(ctx, repo, target)
	if err != nil {
		return StashedEdits{}, err
	}
	stashed, err := stashDisplacedEdits(ctx, repo, plan, "Edits of versions from a canceled git "+target.operation)
	if err != nil {
		return StashedEdits{}, err
	}
	// A rebase has left its branch at the target, so the write only locks HEAD.
	plan.write.newHead = target.commit
	if target.operation == "rebase" {
		plan.write.newHead = repo.Head
	}
	plan.write.finish = func() error { return endOperation(context.WithoutCancel(ctx), repo, target) }
	err = applyWrite(ctx, repo, plan.write)
	ctx = context.WithoutCancel(ctx)
	if err != nil && !HasUnfinishedWrite(repo) {
		return StashedEdits{}, errors.Join(explainBlockedAbort(repo, plan.write, err), dropStash(ctx, repo, stashed.Stash))
	}
	if err != nil || target.autostash.IsZero() {
		return stashed, explainBlockedAbort(repo, plan.write, err)
	}
	isApplied, err := applyAutostash(ctx, repo, target.autostash)
	if !isApplied {
		stashed.Autostash = target.autostash
		err = errors.Join(err, moveStashToTop(ctx, repo, stashed.Stash))
	}
	return stashed, err
}

// UntrackedCollisionError reports files that an abort would delete, and that it cannot stash: ignored ones, those
// of a submodule, and untracked ones that are above or below a file that it writes.
type UntrackedCollisionError struct{ Paths []string }

func (e *UntrackedCollisionError) Error() string {
	return fmt.Sprintf("the abort would delete the untracked files %q", e.Paths)
}

// explainBlockedAbort returns an *UntrackedCollisionError in place of cause if untracked files have blocked write.
func explainBlockedAbort(repo *gitrepo.Repository, write treeWrite, cause error) error {
	blocked, isBlocked := errors.AsType[*BlockedError](cause)
	if !isBlocked {
		return cause
	}
	paths := blocked.Paths
	if blocked.IsDirectory {
		var err error
		if paths, err = snapshot.ListRestoreObstacles(repo, []string{paths[0]}); err != nil {
			return err
		}
	}
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, isStored := write.stored.Snapshot[path]
		return isStored || write.index.Find(path).Mode != 0
	})
	if len(paths) == 0 {
		return cause
	}
	return &UntrackedCollisionError{Paths: paths}
}

// listPathsResetByAbort returns the changed paths that a return to target may overwrite,
// and for each whether the file differs from the index.
func listPathsResetByAbort(ctx context.Context, repo *gitrepo.Repository, target abortTarget) (map[string]bool, error) {
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	moves, err := snapshot.ListUncommittedMoves(ctx, repo)
	if err != nil {
		return nil, err
	}
	isMoved := pathspec.MatchFiles(moves.ListConnected(func(string) bool { return true }))
	isUnstaged := map[string]bool{}
	isMerge := target.operation == "merge" || target.operation == squashOperation
	for _, change := range changes {
		versions, err := repo.Trees.LookUpVersions(change.Path, repo.Head, target.commit)
		if err != nil {
			return nil, err
		}
		// Git lists a nested repository as a directory.
		isUntracked := versions[0].IsAbsent() && versions[1].IsAbsent() || strings.HasSuffix(change.Path, "/")
		if change.IsStaged || index.Find(change.Path).IntentToAdd || isMoved(change.Path) || !isMerge && !isUntracked {
			isUnstaged[change.Path] = isUnstaged[change.Path] || change.IsUnstaged
		}
	}
	return isUnstaged, nil
}

// listUncommittedEdits returns the edits among inventory, which has the keys of isUnstaged.
func listUncommittedEdits(ctx context.Context, repo *gitrepo.Repository, inventory snapshot.Inventory, isUnstaged map[string]bool) ([]uncommittedEdit, error) {
	paths := snapshot.ListFilePaths(inventory.ListWorkingFiles())
	result, err := computeOperationResult(ctx, repo)
	if err != nil {
		return nil, err
	}
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil {
		return nil, err
	}
	isUnmergeable, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	resolved, err := repo.Git.Read(ctx, "ls-files", "--resolve-undo", "-z")
	if err != nil {
		return nil, err
	}
	var edits []uncommittedEdit
	isDeletedConflict := map[string]bool{}
	for _, local := range inventory.Files {
		path := local.Working.Path
		edit := uncommittedEdit{staged: local.Staged, working: local.Working, mayHaveDroppedContent: local.MayHaveDroppedContent}
		if edit.staged.Path != path {
			edit.staged = trees.File{Path: path} // The inventory gives a new spelling the version of the old one.
		}
		if !isUnstaged[path] && !repo.IsOnDisk(path) {
			edit.working = edit.staged // Outside a sparse checkout, it is not on disk.
		}
		if edit.base, err = findEditBase(repo, result, edit.staged, path); err != nil {
			return nil, err
		}
		conflict, isUnmerged := unmerged[path]
		if isUnmerged && isUneditedConflict(repo, conflict, edit.working) {
			continue
		}
		isConflict := isUnmerged || strings.Contains(resolved, "\t"+path+"\x00")
		isText := !isUnmergeable[path] && !snapshot.IsBinaryOnDisk(repo, path)
		if edit, isEdit := completeEdit(repo, edit, isUnmerged, isConflict, isText); isEdit {
			edit.isUncertain = edit.isUncertain || (result.isPartial && (isConflict || edit.staged != edit.base))
			edits = append(edits, edit)
			if isConflict && edit.staged.IsAbsent() && edit.working.IsAbsent() {
				isDeletedConflict[path] = true
			}
		}
	}
	return omitIncomingDeletes(ctx, repo, edits, result.incoming, isDeletedConflict)
}

// isUneditedConflict reports whether working is one side of conflict, or has its markers.
func isUneditedConflict(repo *gitrepo.Repository, conflict snapshot.UnmergedFile, working trees.File) bool {
	// The directory of a submodule is no working file, so that side is never on disk.
	if working.IsAbsent() && (conflict.Ours.Mode == object.ModeGitlink || conflict.Theirs.Mode == object.ModeGitlink) {
		return true
	}
	return working.ID == conflict.Ours.ID || working.ID == conflict.Theirs.ID || snapshot.HasWorkingMarkers(repo, working.Path)
}

// omitIncomingDeletes removes from edits each delete in isDeletedConflict that only takes the side of
// incomingTree. It keeps the source of a move, whose destination the abort keeps too.
func omitIncomingDeletes(
	ctx context.Context, repo *gitrepo.Repository, edits []uncommittedEdit, incomingTree oid.ID, isDeletedConflict map[string]bool,
) ([]uncommittedEdit, error) {
	if len(isDeletedConflict) == 0 {
		return edits, nil
	}
	moves, err := listEditMoves(ctx, repo, edits)
	if err != nil {
		return nil, err
	}
	isMoved, isOmitted := pathspec.MatchFiles(slices.Concat(moves...)), map[string]bool{}
	for path := range isDeletedConflict {
		incoming, err := repo.Trees.LookUpInTree(incomingTree, path)
		if err != nil {
			return nil, err
		}
		isOmitted[path] = incoming.IsAbsent() && !isMoved(path)
	}
	return slices.DeleteFunc(edits, func(edit uncommittedEdit) bool { return isOmitted[edit.working.Path] }), nil
}

func listEditMoves(ctx context.Context, repo *gitrepo.Repository, edits []uncommittedEdit) (snapshot.Moves, error) {
	differences := make([]trees.Difference, len(edits))
	for index, edit := range edits {
		differences[index] = trees.Difference{Old: edit.base, New: edit.working}
	}
	return snapshot.ListMoves(ctx, repo, differences)
}

// completeEdit corrects the versions of edit for a conflict. It reports false for no change, and for the resolution of a text conflict.
func completeEdit(repo *gitrepo.Repository, edit uncommittedEdit, isUnmerged, isConflict, isText bool) (_ uncommittedEdit, isEdit bool) {
	if isTextConflict(repo, edit.base) {
		if isText && isConflict {
			return edit, false
		}
		// The markers were never on disk: the merge driver keeps HEAD's version, and an option such as -X resolves text.
		edit.base, _ = repo.Trees.LookUpFile(repo.Head, edit.base.Path) // isTextConflict has read it.
		edit.isUncertain = isText
	}
	if isUnmerged {
		edit.staged = edit.base
	}
	if isUnmerged && edit.staged.Mode.IsRegular() && edit.working.Mode.IsRegular() {
		edit.working.Mode = edit.staged.Mode
	}
	return edit, edit.staged != edit.base || edit.working != edit.base || edit.mayHaveDroppedContent
}

// findEditBase returns the version of path that result has left on disk, or the incoming one if the user has staged that.
func findEditBase(repo *gitrepo.Repository, result operationResult, staged trees.File, path string) (trees.File, error) {
	incoming, err := repo.Trees.LookUpInTree(result.incoming, path)
	if err != nil || (incoming == staged && !staged.IsAbsent()) {
		return incoming, err
	}
	written, err := repo.Trees.LookUpInTree(result.written, path)
	if written.Path != path {
		written = trees.File{Path: path}
	}
	return written, err
}

// addCommittedEdits adds the edits in the commits that the abort drops.
func addCommittedEdits(ctx context.Context, repo *gitrepo.Repository, edits []uncommittedEdit) ([]uncommittedEdit, error) {
	committed, err := listEditsInNewCommits(ctx, repo)
	sortedPaths := listEditPaths(edits)
	for _, edit := range committed {
		if index, isEditedAgain := slices.BinarySearch(sortedPaths, edit.working.Path); !isEditedAgain {
			edits = append(edits, edit)
		} else if edits[index].base == edit.working {
			edits[index].base, edits[index].isUncertain = edit.base, edit.isUncertain || edits[index].isUncertain
		}
	}
	return edits, err
}

func listEditPaths(edits []uncommittedEdit) []string {
	return sliceutil.MapSlice(edits, func(edit uncommittedEdit) string { return edit.working.Path })
}
