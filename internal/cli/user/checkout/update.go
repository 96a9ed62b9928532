package checkout

import (
	"context"
	"os"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// BlockedError reports uncommitted changes that an update would overwrite.
type BlockedError struct {
	Paths []string
	// DeletedPaths are those of Paths that the user has only removed from disk, with nothing in their place.
	DeletedPaths []string
	// IsDirectory reports that the only path is a directory with untracked files, which a file would replace.
	IsDirectory bool
	// IsFiltered reports that each path differs from HEAD only in content that its clean filter drops.
	IsFiltered bool
}

// CanBeCommitted reports whether a commit of Paths would remove the obstacle.
func (e *BlockedError) CanBeCommitted() bool { return !e.IsDirectory && !e.IsFiltered }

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
	tree, err := repo.Trees.GetRoot(target)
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
	tree, err := repo.Trees.GetRoot(target)
	if err == nil && target != repo.Head {
		_, err = planUpdate(ctx, repo, tree, snapshot.Inventory{})
	}
	return err
}

// planUpdate returns the write that gives the working tree the differences from HEAD with discarded to tree. It examines only their paths.
func planUpdate(ctx context.Context, repo *gitrepo.Repository, tree oid.ID, discarded snapshot.Inventory) (write treeWrite, err error) {
	write = treeWrite{tree: tree, stored: discarded, isWhole: true}
	if write.index, err = snapshot.ReadIndex(repo); err != nil {
		return write, err
	}
	if err := RefuseUnmergedPaths(ctx, repo, write.index.ListUnmergedPaths()); err != nil {
		return write, err
	}
	discardedFiles := discarded.ListWorkingFiles()
	source, err := repo.Trees.ReplaceInCommit(repo.Head, discardedFiles)
	if err != nil {
		return write, err
	}
	differences, err := repo.Trees.Diff(source, tree)
	if err != nil {
		return write, err
	}
	newFiles := trees.ListNewFiles(differences)
	isCurrent, err := checkLocalChanges(ctx, repo, write.index, differences, snapshot.IndexByPath(discardedFiles))
	if err != nil {
		return write, err
	}
	newByPath := snapshot.IndexByPath(newFiles)
	for _, file := range discardedFiles {
		if _, isUpdated := newByPath[file.Path]; !isUpdated {
			write.entries = append(write.entries, snapshot.NewEntry(file))
		}
	}
	err = write.addUpdatedFiles(ctx, repo, newFiles, isCurrent)
	return write, err
}

// addUpdatedFiles stages files, and writes those that the sparse checkout has and that are not on disk already, as isCurrent reports.
func (w *treeWrite) addUpdatedFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File, isCurrent map[trees.File]bool) error {
	isOmitted, err := findOmittedFiles(ctx, repo, w.index, files)
	if err != nil {
		return err
	}
	for _, file := range files {
		entry := snapshot.NewEntry(file)
		switch {
		case isCurrent[file] && gitindex.HaveSameVersion(w.index.Find(file.Path), entry):
			continue
		case isCurrent[file]:
		case isOmitted[file.Path]:
			entry.SkipWorktree = true
			w.files = append(w.files, trees.File{Path: file.Path})
		default:
			w.files = append(w.files, file)
		}
		w.entries = append(w.entries, entry)
	}
	return nil
}

// overlap is the relation of an uncommitted change to an update of its file.
type overlap int

const (
	// overlapEdit is content that the update would destroy.
	overlapEdit overlap = iota
	// overlapMissing is an unstaged delete of a file that the update changes.
	overlapMissing
	// overlapDelete is a delete that the update also makes.
	overlapDelete
	// overlapCurrent is a file that already has its new content, as an interrupted update leaves it.
	overlapCurrent
	// overlapFiltered is an edit that no blob has, because the file's clean filter drops it.
	overlapFiltered
)

// classifyOverlap takes the versions of a path that has an uncommitted change, and the version that an update gives it.
func classifyOverlap(local snapshot.LocalVersions, updated trees.File) overlap {
	switch {
	case local.HasStagedOnlyEdit() && local.Staged.ID != updated.ID:
		return overlapEdit
	case local.Working.IsAbsent() && updated.IsAbsent():
		return overlapDelete
	case local.Working.IsAbsent() && local.Staged.ID == local.Committed.ID:
		return overlapMissing
	case local.HasOnlyFilteredEdit():
		return overlapFiltered
	case local.Working.ID != updated.ID:
		return overlapEdit
	}
	return overlapCurrent
}

// checkLocalChanges returns a *BlockedError if differences overlap uncommitted changes other than discarded.
// Otherwise it returns the new versions that are already on disk.
func checkLocalChanges(
	ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, differences []trees.Difference, discarded map[string]trees.File,
) (isCurrent map[trees.File]bool, _ error) {
	newFiles := make(map[filekey.Key]trees.File, len(differences))
	for _, difference := range differences {
		if key := filekey.FromPath(difference.New.Path); newFiles[key].IsAbsent() {
			newFiles[key] = difference.New
		}
	}
	changedPaths, err := listChangesAtDifferences(ctx, repo, index, differences)
	if err != nil {
		return nil, err
	}
	isOther := func(path string) bool {
		return newFiles[filekey.FromPath(path)].Path == "" && discarded[path].Path == ""
	}
	changedPaths = slices.DeleteFunc(changedPaths, func(path string) bool { return isOther(path) || discarded[path].Path != "" })
	inventory, err := snapshot.ReadInventory(ctx, repo, changedPaths, false)
	if err != nil {
		return nil, err
	}
	isCurrent, pathsByOverlap := map[trees.File]bool{}, map[overlap][]string{overlapEdit: listIndexObstacles(index, differences, isOther)}
	for _, local := range inventory.Files {
		kind := classifyOverlap(local, newFiles[filekey.FromPath(local.Working.Path)])
		pathsByOverlap[kind], isCurrent[local.Working] = append(pathsByOverlap[kind], local.Working.Path), kind == overlapCurrent
	}
	missingPaths := pathsByOverlap[overlapMissing]
	blocked := BlockedError{Paths: missingPaths, DeletedPaths: missingPaths}
	// An update must not absorb half of a move, or the other half would land as a second copy of the file.
	if deletedPaths := slices.Concat(missingPaths, pathsByOverlap[overlapDelete]); len(deletedPaths) > 0 {
		moves, err := snapshot.ListUncommittedMoves(ctx, repo)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(moves.ListConnected(pathspec.MatchFiles(deletedPaths)), isOther) {
			blocked = BlockedError{Paths: deletedPaths}
		}
	}
	if blocked.Paths = slices.Concat(pathsByOverlap[overlapEdit], blocked.Paths); len(blocked.Paths) > 0 {
		return nil, &blocked
	}
	if paths := pathsByOverlap[overlapFiltered]; len(paths) > 0 {
		return nil, &BlockedError{Paths: paths, IsFiltered: true}
	}
	return isCurrent, nil
}

// listChangesAtDifferences returns the paths with uncommitted changes at or below those of differences, in any spelling.
// It includes an untracked file at such a path, also an ignored one.
func listChangesAtDifferences(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, differences []trees.Difference) ([]string, error) {
	if len(differences) == 0 {
		return nil, nil
	}
	var paths []string
	oldPaths := map[filekey.Key]string{}
	for _, difference := range differences {
		if paths = append(paths, difference.Old.Path); !difference.Old.IsAbsent() {
			oldPaths[filekey.FromPath(difference.Old.Path)] = difference.Old.Path
		}
	}
	tree := repo.GetWorktree()
	paths = tree.ListSpellings(paths)
	changes, err := snapshot.ListTrackedChanges(ctx, repo, paths)
	untracked := slices.DeleteFunc(paths, func(path string) bool {
		if index.Find(path).Mode != 0 || !repo.IsOnDisk(path) {
			return true
		}
		// The file system may find a tracked file under another spelling.
		oldPath := oldPaths[filekey.FromPath(path)]
		info, _ := tree.Lstat(path)
		oldInfo, _ := tree.Lstat(oldPath)
		return oldPath != path && os.SameFile(info, oldInfo)
	})
	changedPaths := append(snapshot.ListChangedPaths(changes, func(snapshot.Change) bool { return true }), untracked...)
	return sliceutil.ListDistinct(changedPaths), err
}

// listIndexObstacles returns the staged entries that differences would displace without a file on disk showing it:
// another commit of a submodule, and a file, accepted by isOther, that is above or below a new one.
func listIndexObstacles(index *gitindex.Index, differences []trees.Difference, isOther func(path string) bool) (paths []string) {
	for _, difference := range differences {
		staged := index.Find(difference.New.Path)
		if staged.Mode == object.ModeGitlink && staged.ID != difference.Old.ID && staged.ID != difference.New.ID {
			paths = append(paths, staged.Path)
		}
		if staged.Mode != 0 || difference.New.IsAbsent() {
			continue
		}
		clashing := slices.Clone(index.ListBelow(staged.Path))
		for parent := path.Dir(staged.Path); parent != "."; parent = path.Dir(parent) {
			clashing = append(clashing, index.FindStages(parent)...)
		}
		for _, entry := range clashing {
			if entry.Mode != object.ModeTree && isOther(entry.Path) {
				paths = append(paths, entry.Path)
			}
		}
	}
	return slices.Compact(paths)
}
