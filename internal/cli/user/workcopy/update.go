package workcopy

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// BlockedError reports uncommitted changes that an update would overwrite.
type BlockedError struct {
	Paths []string
	// DeletedPaths are those of Paths that the user has only removed from disk, with nothing in their place.
	DeletedPaths []string
}

// Error lists the paths.
func (e *BlockedError) Error() string {
	return "the update would overwrite uncommitted changes to " + strings.Join(e.Paths, ", ")
}

// MoveBranch moves the current branch and the working tree to target and keeps
// uncommitted changes. It returns a *BlockedError, having changed no file, if
// target changes a file that has any.
func (c *Copy) MoveBranch(ctx context.Context, target oid.ID) error {
	return c.MoveBranchDiscarding(ctx, target, Inventory{})
}

// MoveBranchDiscarding is MoveBranch, except that it also replaces the versions in discarded, whose blobs must be stored.
func (c *Copy) MoveBranchDiscarding(ctx context.Context, target oid.ID, discarded Inventory) error {
	oldHead := c.Head
	if target == oldHead && len(discarded.Files) == 0 {
		return nil
	}
	tree, err := c.GetTreeID(target)
	if err != nil {
		return err
	}
	write, err := c.planUpdate(ctx, tree, discarded)
	if err != nil {
		return err
	}
	write.newHead = target
	if err := c.applyWrite(ctx, write); err != nil {
		return err
	}
	return c.runCheckoutHook(ctx, oldHead)
}

// PrepareUpdate returns a *BlockedError if uncommitted changes block an update to target.
func (c *Copy) PrepareUpdate(ctx context.Context, target oid.ID) error {
	tree, err := c.GetTreeID(target)
	if err == nil && target != c.Head {
		_, err = c.planUpdate(ctx, tree, Inventory{})
	}
	return err
}

// planUpdate returns the write that gives the working tree the differences from HEAD with discarded to tree.
func (c *Copy) planUpdate(ctx context.Context, tree oid.ID, discarded Inventory) (treeWrite, error) {
	write, discardedFiles := treeWrite{tree: tree, snapshot: fileSnapshot{}}, discarded.ListWorkingFiles()
	source, err := c.ReplaceInCommit(ctx, c.Head, discardedFiles)
	if err != nil {
		return write, err
	}
	differences, err := c.Diff(ctx, source, tree)
	if err != nil {
		return write, err
	}
	c.prefetchDifferences(ctx, differences)
	maps.Copy(write.snapshot, discarded.snapshot)
	for _, difference := range differences {
		c.addToSnapshot(write.snapshot, difference.New.Path)
	}
	updatedFiles, err := c.checkLocalChanges(ctx, differences, indexByPath(discardedFiles))
	write.checkOut = func(git gitcli.Runner) ([]File, error) {
		if err := setIndexEntries(ctx, git, slices.Concat(discardedFiles, updatedFiles)); err != nil {
			return nil, err
		}
		// Git writes no file whose entry in the index is already that of tree.
		arguments := append([]string{"diff", "--cached", "-R", "--ignore-submodules=none"}, rawDiffOptions...)
		files, err := listNewFiles(ctx, git, append(arguments, tree.String(), "--"))
		if err != nil {
			return nil, err
		}
		files = slices.DeleteFunc(files, func(file File) bool { _, isUpdated := write.snapshot[file.Path]; return !isUpdated })
		arguments = []string{"-m", cmp.Or(source, object.EmptyTreeID).String(), tree.String()}
		keptPaths, err := c.keepEntriesOutsideCone(ctx, git, write.snapshot)
		if err != nil {
			return nil, err
		}
		if len(keptPaths) > 0 {
			arguments = slices.Insert(arguments, 0, "--quiet") // Git would report each of them as an error.
		}
		if err := c.runReadTree(ctx, git, arguments...); err != nil {
			return nil, err
		}
		return files, c.checkOutPartners(ctx, git, files, keptPaths)
	}
	return write, err
}

// runReadTree checks files out. Unlike "git checkout", it fails if it cannot write one.
func (c *Copy) runReadTree(ctx context.Context, git gitcli.Runner, arguments ...string) error {
	options := []string{"read-tree", "-u", "--no-recurse-submodules"}
	if c.Progress != nil {
		options = append(options, "-v")
	}
	return git.Run(ctx, append(options, arguments...)...)
}

// checkLocalChanges returns a *BlockedError if differences overlap uncommitted changes other than discarded.
// Otherwise it returns the files that already have their new content, as an interrupted update leaves them.
func (c *Copy) checkLocalChanges(ctx context.Context, differences []Difference, discarded map[string]File) ([]File, error) {
	changes, err := c.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.refuseUnmerged(ctx, changes); err != nil {
		return nil, err
	}
	changes = slices.DeleteFunc(changes, func(change Change) bool { return discarded[change.Path].Path != "" })
	overlap, err := c.findOverlap(ctx, append(changes, c.listIgnoredObstacles(changes, differences)...), differences)
	if err != nil {
		return nil, err
	}
	blocked, err := c.findBlockingDeletes(ctx, overlap)
	if err != nil {
		return nil, err
	}
	blocked.Paths = append(overlap.editedPaths, blocked.Paths...)
	if len(blocked.Paths) > 0 {
		return nil, &blocked
	}
	return overlap.unstagedFiles, nil
}

// overlap sorts uncommitted changes by what an update does to their files.
type overlap struct {
	// editedPaths have other content than the update gives them.
	editedPaths []string
	// unstagedFiles already have that content, but not in the index.
	unstagedFiles []File
	// missingPaths are deleted without staging, and the update has a new version of them.
	missingPaths []string
	// deletedPaths are deleted both in the working tree and by the update.
	deletedPaths []string
	// otherPaths are not changed by the update.
	otherPaths []string
}

func (c *Copy) findOverlap(ctx context.Context, changes []Change, differences []Difference) (overlap, error) {
	newFiles := make(map[filekey.Key]File, len(differences))
	for _, difference := range differences {
		if key := filekey.FromPath(difference.New.Path); newFiles[key].IsAbsent() {
			newFiles[key] = difference.New
		}
	}
	isOther := func(change Change) bool { return newFiles[filekey.FromPath(change.Path)].Path == "" }
	result := overlap{otherPaths: listChangedPaths(changes, isOther)}
	if changes = slices.DeleteFunc(changes, isOther); len(changes) == 0 {
		return result, nil
	}
	inventory, err := c.ReadInventory(ctx, listChangedPaths(changes, func(Change) bool { return true }), false)
	for index, local := range inventory.Files {
		change := changes[index]
		newFile := newFiles[filekey.FromPath(change.Path)]
		switch {
		case local.HasStagedOnlyEdit() && local.Staged.ID != newFile.ID:
			result.editedPaths = append(result.editedPaths, change.Path)
		case local.Working.IsAbsent() && newFile.IsAbsent():
			result.deletedPaths = append(result.deletedPaths, change.Path)
		case change.IsMissing:
			result.missingPaths = append(result.missingPaths, change.Path)
		case local.Working.ID != newFile.ID:
			result.editedPaths = append(result.editedPaths, change.Path)
		}
		if local.Working.ID == newFile.ID && local.Staged.ID != newFile.ID && !change.IsMissing {
			result.unstagedFiles = append(result.unstagedFiles, File{Path: change.Path, Mode: newFile.Mode, ID: newFile.ID})
		}
	}
	return result, err
}

// findBlockingDeletes returns the user's deletes that an update would undo. It must not
// absorb half of a move either, or the other half would land as a second copy of the file.
func (c *Copy) findBlockingDeletes(ctx context.Context, overlap overlap) (BlockedError, error) {
	if len(overlap.missingPaths)+len(overlap.deletedPaths) == 0 {
		return BlockedError{}, nil
	}
	moves, err := c.ListUncommittedMoves(ctx)
	if err != nil {
		return BlockedError{}, err
	}
	deletedPaths := slices.Concat(overlap.missingPaths, overlap.deletedPaths)
	if slices.ContainsFunc(moves.ListConnected(MatchFiles(deletedPaths)), MatchFiles(overlap.otherPaths)) {
		return BlockedError{Paths: deletedPaths}, nil
	}
	return BlockedError{Paths: overlap.missingPaths, DeletedPaths: overlap.missingPaths}, nil
}

// listIgnoredObstacles returns the files on disk at the paths that differences
// add, other than changes.
func (c *Copy) listIgnoredObstacles(changes []Change, differences []Difference) []Change {
	isKnown := map[filekey.Key]bool{}
	for _, change := range changes {
		isKnown[filekey.FromPath(change.Path)] = true
	}
	// The file system may find a renamed file under its new spelling.
	for _, difference := range differences {
		if difference.Old.Mode != 0 {
			isKnown[filekey.FromPath(difference.Old.Path)] = true
		}
	}
	var obstacles []Change
	for _, difference := range differences {
		if path := difference.New.Path; !isKnown[filekey.FromPath(path)] {
			if c.IsOnDisk(path) {
				obstacles = append(obstacles, Change{Path: path})
			}
		}
	}
	return obstacles
}
