package checkout

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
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
func MoveBranch(ctx context.Context, repo *gitrepo.Repository, target oid.ID) error {
	return MoveBranchDiscarding(ctx, repo, target, snapshot.Inventory{})
}

// MoveBranchDiscarding is MoveBranch, except that it also replaces the versions in discarded, whose blobs must be stored.
func MoveBranchDiscarding(ctx context.Context, repo *gitrepo.Repository, target oid.ID, discarded snapshot.Inventory) error {
	oldHead := repo.Head
	if target == oldHead && len(discarded.Files) == 0 {
		return nil
	}
	tree, err := repo.GetTreeID(target)
	if err != nil {
		return err
	}
	write, err := planUpdate(ctx, repo, tree, discarded)
	if err != nil {
		return err
	}
	write.newHead = target
	if err := applyWrite(ctx, repo, write); err != nil {
		return err
	}
	return runCheckoutHook(ctx, repo, oldHead)
}

// PrepareUpdate returns a *BlockedError if uncommitted changes block an update to target.
func PrepareUpdate(ctx context.Context, repo *gitrepo.Repository, target oid.ID) error {
	tree, err := repo.GetTreeID(target)
	if err == nil && target != repo.Head {
		_, err = planUpdate(ctx, repo, tree, snapshot.Inventory{})
	}
	return err
}

// planUpdate returns the write that gives the working tree the differences from HEAD with discarded to tree.
func planUpdate(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, discarded snapshot.Inventory) (treeWrite, error) {
	write, discardedFiles := treeWrite{tree: tree, snapshot: snapshot.FileStates{}}, discarded.ListWorkingFiles()
	source, err := repo.ReplaceInCommit(ctx, repo.Head, discardedFiles)
	if err != nil {
		return write, err
	}
	differences, err := repo.Diff(ctx, source, tree)
	if err != nil {
		return write, err
	}
	gittransfer.PrefetchDifferences(ctx, repo, differences)
	maps.Copy(write.snapshot, discarded.Snapshot)
	for _, difference := range differences {
		snapshot.AddFileStates(repo, write.snapshot, difference.New.Path)
	}
	updatedFiles, err := checkLocalChanges(ctx, repo, differences, snapshot.IndexByPath(discardedFiles))
	write.checkOut = func(git gitcli.Runner) ([]gitrepo.File, error) {
		if err := snapshot.SetIndexEntries(ctx, git, slices.Concat(discardedFiles, updatedFiles)); err != nil {
			return nil, err
		}
		// Git writes no file whose entry in the index is already that of tree.
		arguments := append([]string{"diff", "--cached", "-R", "--ignore-submodules=none"}, gitrepo.RawDiffOptions...)
		files, err := gitrepo.ListNewFiles(ctx, git, append(arguments, tree.String(), "--"))
		if err != nil {
			return nil, err
		}
		files = slices.DeleteFunc(files, func(file gitrepo.File) bool { _, isUpdated := write.snapshot[file.Path]; return !isUpdated })
		arguments = []string{"-m", cmp.Or(source, object.EmptyTreeID).String(), tree.String()}
		keptPaths, err := keepEntriesOutsideCone(ctx, repo, git, write.snapshot)
		if err != nil {
			return nil, err
		}
		if len(keptPaths) > 0 {
			arguments = slices.Insert(arguments, 0, "--quiet") // Git would report each of them as an error.
		}
		if err := runReadTree(ctx, repo, git, arguments...); err != nil {
			return nil, err
		}
		return files, checkOutPartners(ctx, repo, git, files, keptPaths)
	}
	return write, err
}

// runReadTree checks files out. Unlike "git checkout", it fails if it cannot write one.
func runReadTree(ctx context.Context, repo *gitrepo.Repository, git gitcli.Runner, arguments ...string) error {
	options := []string{"read-tree", "-u", "--no-recurse-submodules"}
	if repo.Progress != nil {
		options = append(options, "-v")
	}
	return git.Run(ctx, append(options, arguments...)...)
}

// checkLocalChanges returns a *BlockedError if differences overlap uncommitted changes other than discarded.
// Otherwise it returns the files that already have their new content, as an interrupted update leaves them.
func checkLocalChanges(ctx context.Context, repo *gitrepo.Repository, differences []gitrepo.Difference, discarded map[string]gitrepo.File) ([]gitrepo.File, error) {
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	if err := refuseUnmerged(ctx, repo, changes); err != nil {
		return nil, err
	}
	changes = slices.DeleteFunc(changes, func(change snapshot.Change) bool { return discarded[change.Path].Path != "" })
	overlap, err := findOverlap(ctx, repo, append(changes, listIgnoredObstacles(repo, changes, differences)...), differences)
	if err != nil {
		return nil, err
	}
	blocked, err := findBlockingDeletes(ctx, repo, overlap)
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
	unstagedFiles []gitrepo.File
	// missingPaths are deleted without staging, and the update has a new version of them.
	missingPaths []string
	// deletedPaths are deleted both in the working tree and by the update.
	deletedPaths []string
	// otherPaths are not changed by the update.
	otherPaths []string
}

func findOverlap(ctx context.Context, repo *gitrepo.Repository, changes []snapshot.Change, differences []gitrepo.Difference) (overlap, error) {
	newFiles := make(map[filekey.Key]gitrepo.File, len(differences))
	for _, difference := range differences {
		if key := filekey.FromPath(difference.New.Path); newFiles[key].IsAbsent() {
			newFiles[key] = difference.New
		}
	}
	isOther := func(change snapshot.Change) bool { return newFiles[filekey.FromPath(change.Path)].Path == "" }
	result := overlap{otherPaths: snapshot.ListChangedPaths(changes, isOther)}
	if changes = slices.DeleteFunc(changes, isOther); len(changes) == 0 {
		return result, nil
	}
	inventory, err := snapshot.ReadInventory(ctx, repo, snapshot.ListChangedPaths(changes, func(snapshot.Change) bool { return true }), false)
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
			result.unstagedFiles = append(result.unstagedFiles, gitrepo.File{Path: change.Path, Mode: newFile.Mode, ID: newFile.ID})
		}
	}
	return result, err
}

// findBlockingDeletes returns the user's deletes that an update would undo. It must not
// absorb half of a move either, or the other half would land as a second copy of the file.
func findBlockingDeletes(ctx context.Context, repo *gitrepo.Repository, overlap overlap) (BlockedError, error) {
	if len(overlap.missingPaths)+len(overlap.deletedPaths) == 0 {
		return BlockedError{}, nil
	}
	moves, err := snapshot.ListUncommittedMoves(ctx, repo)
	if err != nil {
		return BlockedError{}, err
	}
	deletedPaths := slices.Concat(overlap.missingPaths, overlap.deletedPaths)
	if slices.ContainsFunc(moves.ListConnected(pathspec.MatchFiles(deletedPaths)), pathspec.MatchFiles(overlap.otherPaths)) {
		return BlockedError{Paths: deletedPaths}, nil
	}
	return BlockedError{Paths: overlap.missingPaths, DeletedPaths: overlap.missingPaths}, nil
}

// listIgnoredObstacles returns the files on disk at the paths that differences
// add, other than changes.
func listIgnoredObstacles(repo *gitrepo.Repository, changes []snapshot.Change, differences []gitrepo.Difference) []snapshot.Change {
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
	var obstacles []snapshot.Change
	for _, difference := range differences {
		if path := difference.New.Path; !isKnown[filekey.FromPath(path)] {
			if repo.IsOnDisk(path) {
				obstacles = append(obstacles, snapshot.Change{Path: path})
			}
		}
	}
	return obstacles
}
