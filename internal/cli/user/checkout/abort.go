package checkout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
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
}

// StashedEdits are the edits that AbortOperation could not leave in the working tree.
type StashedEdits struct {
	Stash oid.ID
	Paths []string
	// Autostash is the stash of merge.autoStash, if it could not be applied.
	Autostash oid.ID
}

// AbortOperation cancels the unfinished Git operation, and keeps the uncommitted edits that Git's own abort
// would reset. An edit of a version that the abort removes goes to a new stash. Only the resolutions of
// conflicts in text files are discarded. If it is interrupted, all edits are in the stash.
func AbortOperation(ctx context.Context, repo *gitrepo.Repository) (StashedEdits, error) {
	operation, head, autostash := GetAbortableOperation(repo), repo.Head, repo.ReadPseudoRef(gitrepo.AutostashRefName)
	if err := checkSequenceHead(repo, operation); err != nil {
		return StashedEdits{}, err
	}
	isUnstaged, err := listPathsResetByAbort(ctx, repo, operation)
	if err != nil {
		return StashedEdits{}, err
	}
	edits, err := listUncommittedEdits(ctx, repo, isUnstaged)
	if err == nil {
		edits, err = addCommittedEdits(ctx, repo, edits)
	}
	if err != nil {
		return StashedEdits{}, err
	}
	ctx = context.WithoutCancel(ctx)
	backup, err := stashEdits(ctx, repo, head, edits, "All uncommitted edits during a git "+operation)
	if err != nil {
		return StashedEdits{}, err
	}
	displaced, err := abortAndRestoreEdits(ctx, repo, operation, isUnstaged, edits)
	if err != nil && len(edits) > 0 {
		err = advice.AddRemedy(err, advice.NewRemedy("Your uncommitted edits are saved. Get them back", advice.Run("git stash apply", backup.Stash.String())))
	}
	if err != nil {
		return StashedEdits{}, err
	}
	stashed, err := stashEdits(ctx, repo, head, displaced, "Edits of versions from a canceled git "+operation)
	if err != nil {
		return StashedEdits{}, err
	}
	index, err := findStash(ctx, repo, autostash)
	if index >= 0 {
		stashed.Autostash = autostash
	}
	return stashed, cmp.Or(err, dropStash(ctx, repo, backup.Stash))
}

// ErrHeadMoved reports that the abort of a cherry-pick or revert of several commits would drop other work.
var ErrHeadMoved = errors.New("HEAD has moved since the operation stopped")

// checkSequenceHead returns ErrHeadMoved after any move of HEAD, for which Git's abort would keep the finished steps and
// report success. Git records nothing that distinguishes a commit that concludes a step from an unrelated one.
func checkSequenceHead(repo *gitrepo.Repository, operation string) error {
	stoppedAt := cmp.Or(readStateIDs(repo, "sequencer/abort-safety")...)
	if stoppedAt.IsZero() || stoppedAt == repo.Head || (operation != "cherry-pick" && operation != "revert") {
		return nil
	}
	return ErrHeadMoved
}

// listPathsResetByAbort returns the changed paths that Git's abort of operation may overwrite or stop at,
// and for each whether the file differs from the index.
func listPathsResetByAbort(ctx context.Context, repo *gitrepo.Repository, operation string) (map[string]bool, error) {
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	target, err := repo.ResolveCommit(ctx, "refs/heads/"+repo.GetOperationBranch())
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
	var untrackedPaths []string
	for _, change := range changes {
		versions, err := repo.Trees.LookUpVersions(change.Path, repo.Head, cmp.Or(target, repo.Head))
		if err != nil {
			return nil, err
		}
		isUntracked := versions[0].IsAbsent() && versions[1].IsAbsent()
		if change.IsStaged || index.Find(change.Path).IntentToAdd || isMoved(change.Path) || (operation != "merge" && operation != squashOperation && !isUntracked) {
			isUnstaged[change.Path] = isUnstaged[change.Path] || change.IsUnstaged
		} else if isUntracked {
			untrackedPaths = append(untrackedPaths, change.Path)
		}
	}
	return isUnstaged, checkUntrackedPaths(repo, untrackedPaths, cmp.Or(target, repo.Head), isUnstaged)
}

// UntrackedCollisionError reports untracked files that an abort would delete to put a file in place of a directory, or the reverse.
type UntrackedCollisionError struct{ Paths []string }

func (e *UntrackedCollisionError) Error() string {
	return fmt.Sprintf("the abort would delete the untracked files %q", e.Paths)
}

// checkUntrackedPaths returns an UntrackedCollisionError for those of untrackedPaths that collide with a file that an abort to
// the commit target writes. Git's own check misses them in a sparse checkout. isUnstaged is the result of listPathsResetByAbort.
func checkUntrackedPaths(repo *gitrepo.Repository, untrackedPaths []string, target oid.ID, isUnstaged map[string]bool) error {
	if len(untrackedPaths) == 0 {
		return nil
	}
	if operation := repo.GetOperationInProgress(); operation == "cherry-pick" || operation == "revert" {
		target = cmp.Or(cmp.Or(readStateIDs(repo, "sequencer/head")...), target)
	}
	paths, err := repo.Trees.ListDifferentPaths(repo.Head, target)
	if err != nil {
		return err
	}
	written, err := repo.Trees.LookUpFiles(target, slices.AppendSeq(paths, maps.Keys(isUnstaged)))
	if err != nil {
		return err
	}
	isFile, isDirectory := map[string]bool{}, map[string]bool{}
	for _, file := range slices.DeleteFunc(written, func(file trees.File) bool { return !file.Mode.IsBlob() }) {
		isFile[file.Path] = true
		for directory := gitrepo.GetParent(file.Path); directory != ""; directory = gitrepo.GetParent(directory) {
			isDirectory[directory] = true
		}
	}
	var collidingPaths []string
	for _, path := range untrackedPaths {
		isColliding := isDirectory[path]
		for directory := gitrepo.GetParent(path); directory != ""; directory = gitrepo.GetParent(directory) {
			isColliding = isColliding || isFile[directory]
		}
		if isColliding {
			collidingPaths = append(collidingPaths, path)
		}
	}
	if len(collidingPaths) > 0 {
		return &UntrackedCollisionError{Paths: collidingPaths}
	}
	return nil
}

// listUncommittedEdits returns the edits among the keys of isUnstaged, and stores their content.
func listUncommittedEdits(ctx context.Context, repo *gitrepo.Repository, isUnstaged map[string]bool) ([]uncommittedEdit, error) {
	paths := slices.Sorted(maps.Keys(isUnstaged))
	result, err := computeOperationResult(ctx, repo)
	if err != nil {
		return nil, err
	}
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil {
		return nil, err
	}
	staged, err := snapshot.ReadStagedFiles(repo, paths)
	if err != nil {
		return nil, err
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, paths, true)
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
	for index, path := range paths {
		edit := uncommittedEdit{staged: staged[index], working: working[index]}
		if !isUnstaged[path] && !repo.IsOnDisk(path) {
			edit.working = edit.staged // Outside a sparse checkout, it is not on disk.
		}
		if edit.base, err = findEditBase(repo, result, edit.staged, path); err != nil {
			return nil, err
		}
		conflict, isUnmerged := unmerged[path]
		if isUnmerged && (edit.working.ID == conflict.Ours.ID || edit.working.ID == conflict.Theirs.ID || snapshot.HasWorkingMarkers(repo, path)) {
			continue
		}
		isConflict := isUnmerged || strings.Contains(resolved, "\t"+path+"\x00")
		isText := !isUnmergeable[path] && !snapshot.IsBinaryOnDisk(repo, path)
		if edit, isEdit := completeEdit(repo, edit, isUnmerged, isConflict, isText); isEdit {
			edit.isUncertain = edit.isUncertain || (result.isPartial && (isConflict || edit.staged.ID != edit.base.ID))
			edits = append(edits, edit)
			if isConflict && edit.staged.IsAbsent() && edit.working.IsAbsent() {
				isDeletedConflict[path] = true
			}
		}
	}
	return omitIncomingDeletes(ctx, repo, edits, result.incoming, isDeletedConflict)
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
	if edit.staged.Mode.IsRegular() && edit.working.Mode.IsRegular() {
		edit.working.Mode = edit.staged.Mode
	}
	return edit, edit.staged.ID != edit.base.ID || edit.working.ID != edit.base.ID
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

// findDisplacedPaths returns the paths of the edits whose base HEAD lacks, and of the other ends of their moves.
func findDisplacedPaths(ctx context.Context, repo *gitrepo.Repository, edits []uncommittedEdit) (map[string]bool, error) {
	committed, err := repo.Trees.LookUpFiles(repo.Head, listEditPaths(edits))
	if err != nil {
		return nil, err
	}
	isDisplaced := map[string]bool{}
	for index, edit := range edits {
		isDisplaced[edit.working.Path] = edit.isUncertain || committed[index].ID != edit.base.ID
	}
	moves, err := listEditMoves(ctx, repo, edits)
	for _, path := range moves.ListConnected(func(path string) bool { return isDisplaced[path] }) {
		isDisplaced[path] = true
	}
	return isDisplaced, err
}

// abortAndRestoreEdits runs Git's abort, and writes each edit back whose base HEAD then has. It returns
// the other edits, and the earlier saves that it has replaced.
func abortAndRestoreEdits(
	ctx context.Context, repo *gitrepo.Repository, operation string, isUnstaged map[string]bool, edits []uncommittedEdit,
) (displaced []uncommittedEdit, err error) {
	// Git refuses to abort while a file that it must reset differs from the index.
	unstagedPaths := slices.DeleteFunc(slices.Sorted(maps.Keys(isUnstaged)), func(path string) bool { return !isUnstaged[path] })
	if err := StagePaths(ctx, repo, unstagedPaths); err != nil {
		return nil, err
	}
	branch := repo.GetOperationBranch()
	savedDirectory, err := os.MkdirTemp(repo.GitDirectory, "causal-abort-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(savedDirectory)
	savedPaths, err := saveWorkingFiles(repo, savedDirectory, listEditPaths(edits))
	if err == nil {
		err = repo.Git.Run(ctx, "update-index", "-q", "--unmerged", "--ignore-submodules", "--refresh") // A new link changes the ctime.
	}
	if err != nil {
		return nil, err
	}
	if err := runGitAbort(ctx, repo, operation); err != nil {
		return nil, err
	}
	repo.Branch = branch
	if repo.Head, err = repo.ResolveCommit(ctx, "HEAD"); err != nil {
		return nil, err
	}
	current, err := snapshot.ReadInventory(ctx, repo, listEditPaths(edits), true)
	if err != nil {
		return nil, err
	}
	isDisplaced, err := findDisplacedPaths(ctx, repo, edits)
	if err != nil {
		return nil, err
	}
	var working, staged []trees.File
	for index, edit := range edits {
		if isDisplaced[edit.working.Path] {
			displaced = append(displaced, edit)
			continue
		}
		// Git has applied an autostash, which is an earlier save.
		if earlier := current.Files[index].Working; earlier.ID != edit.base.ID && earlier.ID != edit.working.ID {
			displaced = append(displaced, uncommittedEdit{base: edit.base, staged: edit.base, working: earlier})
		}
		working = append(working, edit.working)
		staged = append(staged, trees.File{Path: edit.working.Path, Mode: edit.staged.Mode, ID: edit.staged.ID})
	}
	if len(working) == 0 {
		return displaced, nil
	}
	return displaced, restoreSavedFiles(ctx, repo, working, staged, savedPaths, current.Snapshot)
}

// runGitAbort runs Git's abort of operation. For a squash, it runs the steps of "git merge --abort".
func runGitAbort(ctx context.Context, repo *gitrepo.Repository, operation string) error {
	// With recursion, Git would also reset the edits in a submodule.
	git := repo.Git.WithSetting("submodule.recurse", "false")
	if operation != squashOperation {
		return git.Run(ctx, operation, "--abort")
	}
	autostash := repo.ReadPseudoRef(gitrepo.AutostashRefName)
	if err := git.Run(ctx, "reset", "--merge"); err != nil || autostash.IsZero() {
		return err
	}
	// The reset has added autostash to the stash list, where it stays if a later edit blocks it.
	if git.Run(ctx, "stash", "apply", "--quiet", autostash.String()) == nil {
		return dropStash(ctx, repo, autostash)
	}
	return nil
}

// saveWorkingFiles links or copies those of paths that are on disk into directory, and returns the new location of each.
func saveWorkingFiles(repo *gitrepo.Repository, directory string, paths []string) (map[string]string, error) {
	savedPaths := map[string]string{}
	for index, path := range paths {
		if !repo.IsOnDisk(path) {
			continue
		}
		source, destination := repo.GetAbsolutePath(path), filepath.Join(directory, strconv.Itoa(index))
		// On some systems, a hard link follows a symbolic one.
		if _, linkError := os.Readlink(source); linkError == nil || os.Link(source, destination) != nil {
			if err := copyFile(source, destination, 0); err != nil {
				return nil, err
			}
		}
		savedPaths[path] = destination
	}
	return savedPaths, nil
}

// restoreSavedFiles puts working on disk and staged in the index. It uses the files of saveWorkingFiles,
// because a checkout under other attributes or settings can write an LFS pointer, or other line ends.
func restoreSavedFiles(ctx context.Context, repo *gitrepo.Repository, working, staged []trees.File, savedPaths map[string]string, states snapshot.FileStates) error {
	write := treeWrite{states: states, files: working, sourcePaths: savedPaths}
	for _, file := range staged {
		write.entries = append(write.entries, snapshot.NewEntry(file))
	}
	if err := applyWrite(ctx, repo, write); err != nil {
		return err
	}
	return MakeWritable(ctx, repo, snapshot.ListFilePaths(working))
}

func listEditPaths(edits []uncommittedEdit) []string {
	return sliceutil.MapSlice(edits, func(edit uncommittedEdit) string { return edit.working.Path })
}

// stashEdits adds a stash of edits, if there are any, without changing a file. Its first parent is
// head with the edits' bases, so that applying it over another version is a conflict.
func stashEdits(ctx context.Context, repo *gitrepo.Repository, head oid.ID, edits []uncommittedEdit, message string) (StashedEdits, error) {
	if len(edits) == 0 {
		return StashedEdits{}, nil
	}
	var bases, staged, working []trees.File
	for _, edit := range edits {
		bases, staged, working = append(bases, edit.base), append(staged, edit.staged), append(working, edit.working)
	}
	headTree, err := repo.Trees.GetRoot(head)
	commitFiles := func(files []trees.File, parents ...oid.ID) (commit oid.ID) {
		var tree oid.ID
		if err == nil {
			tree, err = repo.Trees.ReplaceFiles(headTree, files)
		}
		if err == nil {
			commit, err = repo.GetCommitWriter().CreateUnsigned(ctx, tree, message, parents...)
		}
		return commit
	}
	base := commitFiles(bases, head)
	stash := commitFiles(working, base, commitFiles(staged, base))
	if err != nil {
		return StashedEdits{}, err
	}
	return StashedEdits{Stash: stash, Paths: listEditPaths(edits)}, repo.Git.Run(ctx, "stash", "store", "--message", message, stash.String())
}

// findStash returns the index of stash in the stash list, or -1.
func findStash(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) (int, error) {
	if stash.IsZero() {
		return -1, nil
	}
	output, err := repo.Git.Read(ctx, "stash", "list", "--no-show-signature", "--format=%H")
	return slices.Index(strings.Fields(output), stash.String()), err
}

// dropStash removes the entry for stash, if there is one.
func dropStash(ctx context.Context, repo *gitrepo.Repository, stash oid.ID) error {
	index, err := findStash(ctx, repo, stash)
	if err != nil || index < 0 {
		return err
	}
	return repo.Git.Run(ctx, "stash", "drop", "--quiet", fmt.Sprintf("stash@{%d}", index))
}
