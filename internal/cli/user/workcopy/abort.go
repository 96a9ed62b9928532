package workcopy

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

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// squashOperation is an uncommitted squash. Git has no command to continue or abort it.
const squashOperation = "merge --squash"

// autostashRefName names the stash of merge.autoStash while a merge or squash is unfinished.
const autostashRefName = "MERGE_AUTOSTASH"

// GetAbortableOperation is GetOperationInProgress, and also reports an uncommitted squash.
func (c *Copy) GetAbortableOperation() string {
	operation := c.GetOperationInProgress()
	if _, err := os.Stat(filepath.Join(c.gitDirectory, "SQUASH_MSG")); worktree.MayExist(err) && operation == "" {
		return squashOperation
	}
	return operation
}

// uncommittedEdit is a change that the user made, as opposed to the unfinished operation.
type uncommittedEdit struct {
	// base is the version that the operation left on disk.
	base, staged, working File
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
func (c *Copy) AbortOperation(ctx context.Context) (StashedEdits, error) {
	operation, head, autostash := c.GetAbortableOperation(), c.Head, c.readPseudoRef(autostashRefName)
	if err := c.checkSequenceHead(operation); err != nil {
		return StashedEdits{}, err
	}
	isUnstaged, err := c.listPathsResetByAbort(ctx, operation)
	if err != nil {
		return StashedEdits{}, err
	}
	edits, err := c.listUncommittedEdits(ctx, isUnstaged)
	if err == nil {
		edits, err = c.addCommittedEdits(ctx, edits)
	}
	if err != nil {
		return StashedEdits{}, err
	}
	ctx = context.WithoutCancel(ctx)
	backup, err := c.stashEdits(ctx, head, edits, "All uncommitted edits during a git "+operation)
	if err != nil {
		return StashedEdits{}, err
	}
	displaced, err := c.abortAndRestoreEdits(ctx, operation, isUnstaged, edits)
	if err != nil && len(edits) > 0 {
		err = fmt.Errorf("%w\nYour uncommitted edits are saved. Get them back:  git stash apply %s", err, backup.Stash)
	}
	if err != nil {
		return StashedEdits{}, err
	}
	stashed, err := c.stashEdits(ctx, head, displaced, "Edits of versions from a canceled git "+operation)
	if err != nil {
		return StashedEdits{}, err
	}
	index, err := c.findStash(ctx, autostash)
	if index >= 0 {
		stashed.Autostash = autostash
	}
	return stashed, cmp.Or(err, c.dropStash(ctx, backup.Stash))
}

// ErrHeadMoved reports that the abort of a cherry-pick or revert of several commits would drop other work.
var ErrHeadMoved = errors.New("HEAD has moved since the operation stopped")

// checkSequenceHead returns ErrHeadMoved after any move of HEAD, for which Git's abort would keep the finished steps and
// report success. Git records nothing that distinguishes a commit that concludes a step from an unrelated one.
func (c *Copy) checkSequenceHead(operation string) error {
	stoppedAt := cmp.Or(c.readStateIDs("sequencer/abort-safety")...)
	if stoppedAt.IsZero() || stoppedAt == c.Head || (operation != "cherry-pick" && operation != "revert") {
		return nil
	}
	return ErrHeadMoved
}

// listPathsResetByAbort returns the changed paths that Git's abort of operation may overwrite or stop at,
// and for each whether the file differs from the index.
func (c *Copy) listPathsResetByAbort(ctx context.Context, operation string) (map[string]bool, error) {
	changes, err := c.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	target, err := c.ResolveCommit(ctx, "refs/heads/"+c.GetOperationBranch())
	if err != nil {
		return nil, err
	}
	staged, err := c.diffIndexWithHead(ctx) // Unlike changes, it has the entries of "git add --intent-to-add".
	if err != nil {
		return nil, err
	}
	moves, err := c.ListUncommittedMoves(ctx)
	if err != nil {
		return nil, err
	}
	isMoved := MatchFiles(moves.ListConnected(func(string) bool { return true }))
	isUnstaged := map[string]bool{}
	var untrackedPaths []string
	for _, change := range changes {
		versions, err := c.LookUpVersions(change.Path, c.Head, cmp.Or(target, c.Head))
		if err != nil {
			return nil, err
		}
		isUntracked := versions[0].IsAbsent() && versions[1].IsAbsent()
		if _, isStaged := staged[change.Path]; isStaged || isMoved(change.Path) || (operation != "merge" && operation != squashOperation && !isUntracked) {
			isUnstaged[change.Path] = isUnstaged[change.Path] || change.isUnstaged
		} else if isUntracked {
			untrackedPaths = append(untrackedPaths, change.Path)
		}
	}
	return isUnstaged, c.checkUntrackedPaths(ctx, untrackedPaths, cmp.Or(target, c.Head), isUnstaged)
}

// UntrackedCollisionError reports untracked files that an abort would delete to put a file in place of a directory, or the reverse.
type UntrackedCollisionError struct{ Paths []string }

func (e *UntrackedCollisionError) Error() string {
	return fmt.Sprintf("the abort would delete the untracked files %q", e.Paths)
}

// checkUntrackedPaths returns an UntrackedCollisionError for those of untrackedPaths that collide with a file that an abort to
// the commit target writes. Git's own check misses them in a sparse checkout. isUnstaged is the result of listPathsResetByAbort.
func (c *Copy) checkUntrackedPaths(ctx context.Context, untrackedPaths []string, target oid.ID, isUnstaged map[string]bool) error {
	if len(untrackedPaths) == 0 {
		return nil
	}
	if operation := c.GetOperationInProgress(); operation == "cherry-pick" || operation == "revert" {
		target = cmp.Or(cmp.Or(c.readStateIDs("sequencer/head")...), target)
	}
	paths, err := c.ListDifferentPaths(ctx, c.Head, target)
	if err != nil {
		return err
	}
	written, err := c.LookUpFiles(target, slices.AppendSeq(paths, maps.Keys(isUnstaged)))
	if err != nil {
		return err
	}
	isFile, isDirectory := map[string]bool{}, map[string]bool{}
	for _, file := range slices.DeleteFunc(written, func(file File) bool { return !file.Mode.IsBlob() }) {
		isFile[file.Path] = true
		for directory := getParent(file.Path); directory != ""; directory = getParent(directory) {
			isDirectory[directory] = true
		}
	}
	var collidingPaths []string
	for _, path := range untrackedPaths {
		isColliding := isDirectory[path]
		for directory := getParent(path); directory != ""; directory = getParent(directory) {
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
func (c *Copy) listUncommittedEdits(ctx context.Context, isUnstaged map[string]bool) ([]uncommittedEdit, error) {
	paths := slices.Sorted(maps.Keys(isUnstaged))
	result, err := c.computeOperationResult(ctx)
	if err != nil {
		return nil, err
	}
	unmerged, err := c.ListUnmerged(ctx)
	if err != nil {
		return nil, err
	}
	staged, err := c.readStagedFiles(ctx, paths)
	if err != nil {
		return nil, err
	}
	working, err := c.ReadWorkingFiles(ctx, paths, true)
	if err != nil {
		return nil, err
	}
	isUnmergeable, err := c.FindUnmergeable(ctx, paths)
	if err != nil {
		return nil, err
	}
	resolved, err := c.Git.Read(ctx, "ls-files", "--resolve-undo", "-z")
	if err != nil {
		return nil, err
	}
	var edits []uncommittedEdit
	isDeletedConflict := map[string]bool{}
	for index, path := range paths {
		edit := uncommittedEdit{staged: staged[index], working: working[index]}
		if !isUnstaged[path] && !c.IsOnDisk(path) {
			edit.working = edit.staged // Outside a sparse checkout, it is not on disk.
		}
		if edit.base, err = c.findEditBase(result, edit.staged, path); err != nil {
			return nil, err
		}
		conflict, isUnmerged := unmerged[path]
		if isUnmerged && (edit.working.ID == conflict.Ours.ID || edit.working.ID == conflict.Theirs.ID || c.HasWorkingMarkers(path)) {
			continue
		}
		isConflict := isUnmerged || strings.Contains(resolved, "\t"+path+"\x00")
		isText := !isUnmergeable[path] && !c.IsBinaryOnDisk(path)
		if edit, isEdit := c.completeEdit(edit, isUnmerged, isConflict, isText); isEdit {
			edit.isUncertain = edit.isUncertain || (result.isPartial && (isConflict || edit.staged.ID != edit.base.ID))
			edits = append(edits, edit)
			if isConflict && edit.staged.IsAbsent() && edit.working.IsAbsent() {
				isDeletedConflict[path] = true
			}
		}
	}
	return c.omitIncomingDeletes(ctx, edits, result.incoming, isDeletedConflict)
}

// omitIncomingDeletes removes from edits each delete in isDeletedConflict that only takes the side of
// incomingTree. It keeps the source of a move, whose destination the abort keeps too.
func (c *Copy) omitIncomingDeletes(
	ctx context.Context, edits []uncommittedEdit, incomingTree oid.ID, isDeletedConflict map[string]bool,
) ([]uncommittedEdit, error) {
	if len(isDeletedConflict) == 0 {
		return edits, nil
	}
	moves, err := c.listEditMoves(ctx, edits)
	if err != nil {
		return nil, err
	}
	isMoved, isOmitted := MatchFiles(slices.Concat(moves...)), map[string]bool{}
	for path := range isDeletedConflict {
		incoming, err := c.LookUpInTree(incomingTree, path)
		if err != nil {
			return nil, err
		}
		isOmitted[path] = incoming.IsAbsent() && !isMoved(path)
	}
	return slices.DeleteFunc(edits, func(edit uncommittedEdit) bool { return isOmitted[edit.working.Path] }), nil
}

func (c *Copy) listEditMoves(ctx context.Context, edits []uncommittedEdit) (Moves, error) {
	differences := make([]Difference, len(edits))
	for index, edit := range edits {
		differences[index] = Difference{Old: edit.base, New: edit.working}
	}
	return c.ListMoves(ctx, differences)
}

// completeEdit corrects the versions of edit for a conflict. It reports false for no change, and for the resolution of a text conflict.
func (c *Copy) completeEdit(edit uncommittedEdit, isUnmerged, isConflict, isText bool) (_ uncommittedEdit, isEdit bool) {
	if c.isTextConflict(edit.base) {
		if isText && isConflict {
			return edit, false
		}
		// The markers were never on disk: the merge driver keeps HEAD's version, and an option such as -X resolves text.
		edit.base, _ = c.LookUpFile(c.Head, edit.base.Path) // isTextConflict has read it.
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
func (c *Copy) findEditBase(result operationResult, staged File, path string) (File, error) {
	incoming, err := c.LookUpInTree(result.incoming, path)
	if err != nil || (incoming == staged && !staged.IsAbsent()) {
		return incoming, err
	}
	written, err := c.LookUpInTree(result.written, path)
	if written.Path != path {
		written = File{Path: path}
	}
	return written, err
}

// addCommittedEdits adds the edits in the commits that the abort drops.
func (c *Copy) addCommittedEdits(ctx context.Context, edits []uncommittedEdit) ([]uncommittedEdit, error) {
	committed, err := c.listEditsInNewCommits(ctx)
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
func (c *Copy) findDisplacedPaths(ctx context.Context, edits []uncommittedEdit) (map[string]bool, error) {
	committed, err := c.LookUpFiles(c.Head, listEditPaths(edits))
	if err != nil {
		return nil, err
	}
	isDisplaced := map[string]bool{}
	for index, edit := range edits {
		isDisplaced[edit.working.Path] = edit.isUncertain || committed[index].ID != edit.base.ID
	}
	moves, err := c.listEditMoves(ctx, edits)
	for _, path := range moves.ListConnected(func(path string) bool { return isDisplaced[path] }) {
		isDisplaced[path] = true
	}
	return isDisplaced, err
}

// diffIndexWithHead returns, by path, the index entries that differ from HEAD. An unmerged one is absent.
func (c *Copy) diffIndexWithHead(ctx context.Context) (map[string]File, error) {
	output, err := c.Git.Read(ctx, "diff-index", "--cached", "-z", "--no-renames", "--no-abbrev", c.Head.String(), "--")
	if err != nil {
		return nil, err
	}
	differences, err := parseRawDiff(output)
	files := make(map[string]File, len(differences))
	for _, difference := range differences {
		files[difference.New.Path] = difference.New
	}
	return files, err
}

// readStagedFiles returns the index entry of each of paths.
func (c *Copy) readStagedFiles(ctx context.Context, paths []string) ([]File, error) {
	staged, err := c.diffIndexWithHead(ctx)
	if err != nil {
		return nil, err
	}
	files, err := c.LookUpFiles(c.Head, paths)
	for index := range files {
		if file, isStaged := staged[paths[index]]; isStaged {
			files[index] = file
		}
	}
	return files, err
}

// abortAndRestoreEdits runs Git's abort, and writes each edit back whose base HEAD then has. It returns
// the other edits, and the earlier saves that it has replaced.
func (c *Copy) abortAndRestoreEdits(
	ctx context.Context, operation string, isUnstaged map[string]bool, edits []uncommittedEdit,
) (displaced []uncommittedEdit, err error) {
	// Git refuses to abort while a file that it must reset differs from the index.
	unstagedPaths := slices.DeleteFunc(slices.Sorted(maps.Keys(isUnstaged)), func(path string) bool { return !isUnstaged[path] })
	if err := c.StageFiles(ctx, unstagedPaths); err != nil {
		return nil, err
	}
	branch := c.GetOperationBranch()
	savedDirectory, err := os.MkdirTemp(c.gitDirectory, "causal-abort-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(savedDirectory)
	savedPaths, err := c.saveWorkingFiles(savedDirectory, listEditPaths(edits))
	if err == nil {
		err = refreshIndex(ctx, c.Git) // A new link changes the ctime.
	}
	if err != nil {
		return nil, err
	}
	if err := c.runGitAbort(ctx, operation); err != nil {
		return nil, err
	}
	c.Branch = branch
	if c.Head, err = c.ResolveCommit(ctx, "HEAD"); err != nil {
		return nil, err
	}
	current, err := c.ReadInventory(ctx, listEditPaths(edits), true)
	if err != nil {
		return nil, err
	}
	isDisplaced, err := c.findDisplacedPaths(ctx, edits)
	if err != nil {
		return nil, err
	}
	var working, staged []File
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
		staged = append(staged, File{Path: edit.working.Path, Mode: edit.staged.Mode, ID: edit.staged.ID})
	}
	if len(working) == 0 {
		return displaced, nil
	}
	return displaced, c.restoreSavedFiles(ctx, working, staged, savedPaths, current.snapshot)
}

// runGitAbort runs Git's abort of operation. For a squash, it runs the steps of "git merge --abort".
func (c *Copy) runGitAbort(ctx context.Context, operation string) error {
	// With recursion, Git would also reset the edits in a submodule.
	git := c.Git.WithSetting("submodule.recurse", "false")
	if operation != squashOperation {
		return git.Run(ctx, operation, "--abort")
	}
	autostash := c.readPseudoRef(autostashRefName)
	if err := git.Run(ctx, "reset", "--merge"); err != nil || autostash.IsZero() {
		return err
	}
	// The reset has added autostash to the stash list, where it stays if a later edit blocks it.
	if git.Run(ctx, "stash", "apply", "--quiet", autostash.String()) == nil {
		return c.dropStash(ctx, autostash)
	}
	return nil
}

// saveWorkingFiles links or copies those of paths that are on disk into directory, and returns the new location of each.
func (c *Copy) saveWorkingFiles(directory string, paths []string) (map[string]string, error) {
	savedPaths := map[string]string{}
	for index, path := range paths {
		if !c.IsOnDisk(path) {
			continue
		}
		source, destination := c.GetAbsolutePath(path), filepath.Join(directory, strconv.Itoa(index))
		// On some systems, a hard link follows a symbolic one.
		if _, linkError := os.Readlink(source); linkError == nil || os.Link(source, destination) != nil {
			if err := copyFile(source, destination); err != nil {
				return nil, err
			}
		}
		savedPaths[path] = destination
	}
	return savedPaths, nil
}

// restoreSavedFiles puts working on disk and staged in the index. It uses the files of saveWorkingFiles,
// because a checkout under other attributes or settings can write an LFS pointer, or other line ends.
func (c *Copy) restoreSavedFiles(ctx context.Context, working, staged []File, savedPaths map[string]string, snapshot fileSnapshot) error {
	err := c.applyWrite(ctx, treeWrite{snapshot: snapshot, checkOut: func(git gitcli.Runner) ([]File, error) {
		var unsaved []File
		for _, file := range working {
			if source, isSaved := savedPaths[file.Path]; isSaved {
				if err := copyIntoTree(source, git.Directory, file.Path); err != nil {
					return nil, err
				}
			} else if !file.IsAbsent() {
				unsaved = append(unsaved, file)
			}
		}
		if err := checkOutFiles(ctx, git, unsaved); err != nil {
			return nil, err
		}
		return working, setIndexEntries(ctx, git, staged)
	}})
	if err != nil {
		return err
	}
	return c.MakeWritable(listFilePaths(working))
}

func listEditPaths(edits []uncommittedEdit) []string {
	paths := make([]string, len(edits))
	for index, edit := range edits {
		paths[index] = edit.working.Path
	}
	return paths
}

// stashEdits adds a stash of edits, if there are any, without changing a file. Its first parent is
// head with the edits' bases, so that applying it over another version is a conflict.
func (c *Copy) stashEdits(ctx context.Context, head oid.ID, edits []uncommittedEdit, message string) (StashedEdits, error) {
	if len(edits) == 0 {
		return StashedEdits{}, nil
	}
	var bases, staged, working []File
	for _, edit := range edits {
		bases, staged, working = append(bases, edit.base), append(staged, edit.staged), append(working, edit.working)
	}
	headTree, err := c.GetTreeID(head)
	commitFiles := func(files []File, parents ...oid.ID) (commit oid.ID) {
		var tree oid.ID
		if err == nil {
			tree, err = c.ReplaceFiles(ctx, headTree, files)
		}
		if err == nil {
			commit, err = c.createTemporaryCommit(ctx, tree, message, parents...)
		}
		return commit
	}
	base := commitFiles(bases, head)
	stash := commitFiles(working, base, commitFiles(staged, base))
	if err != nil {
		return StashedEdits{}, err
	}
	return StashedEdits{Stash: stash, Paths: listEditPaths(edits)}, c.Git.Run(ctx, "stash", "store", "--message", message, stash.String())
}

// findStash returns the index of stash in the stash list, or -1.
func (c *Copy) findStash(ctx context.Context, stash oid.ID) (int, error) {
	if stash.IsZero() {
		return -1, nil
	}
	output, err := c.Git.Read(ctx, "stash", "list", "--no-show-signature", "--format=%H")
	return slices.Index(strings.Fields(output), stash.String()), err
}

// dropStash removes the entry for stash, if there is one.
func (c *Copy) dropStash(ctx context.Context, stash oid.ID) error {
	index, err := c.findStash(ctx, stash)
	if err != nil || index < 0 {
		return err
	}
	return c.Git.Run(ctx, "stash", "drop", "--quiet", fmt.Sprintf("stash@{%d}", index))
}
