package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Change is an uncommitted change of a path.
type Change struct {
	Path     string
	IsStaged bool
	// IsMissing reports a tracked file that is not on disk, with nothing staged.
	IsMissing bool

	// IsFlagged reports an edit that Git ignores, because of the bit assume-unchanged or skip-worktree.
	IsFlagged bool
	// IsUnstaged reports a file that differs from the index.
	IsUnstaged bool
	isUnmerged bool
	// staged is the index's version if only the content of a regular file differs from it, and nothing is staged.
	staged gitrepo.File
}

// ListChanges returns the uncommitted changes, including untracked files. It omits the files that only Git takes for modified.
func ListChanges(ctx context.Context, repo *gitrepo.Repository) ([]Change, error) {
	var flaggedPaths []string
	var scan errgroup.Group
	scan.Go(func() (err error) { flaggedPaths, err = listFlaggedEdits(ctx, repo); return err })
	changes, err := readStatus(ctx, repo.Git, "all")
	if err = cmp.Or(scan.Wait(), err); err == nil {
		changes, err = removeUneditedFiles(ctx, repo, changes)
	}
	for _, path := range flaggedPaths {
		changes = append(changes, Change{Path: path, IsFlagged: true, IsUnstaged: true})
	}
	return changes, err
}

// HashWorkingFile returns the blob that committing path would store, or zero if
// it is not a file on disk.
func HashWorkingFile(ctx context.Context, repo *gitrepo.Repository, path string) (oid.ID, error) {
	info, err := repo.GetWorktree().Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) || (err == nil && info.IsDir()):
		return oid.Zero, nil
	case err != nil:
		return oid.Zero, err
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(repo.GetAbsolutePath(path))
		if err != nil {
			return oid.Zero, err
		}
		return object.ComputeID(object.TypeBlob, []byte(target))
	}
	return gitrepo.ReadID(ctx, repo.Git, "hash-object", "--", path)
}

func ListChangedPaths(changes []Change, isSelected func(Change) bool) []string {
	var paths []string
	for _, change := range changes {
		if isSelected(change) {
			paths = append(paths, change.Path)
		}
	}
	return paths
}

// IsReadOnly reports whether path is a regular file that its owner may not write.
func IsReadOnly(repo *gitrepo.Repository, path string) bool {
	info, err := repo.GetWorktree().Lstat(path)
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o200 == 0
}

// FindUnmergeable returns the paths that the local attributes mark as
// unmergeable, and the sidecars of unmergeable files. Only the server's decision is authoritative.
func FindUnmergeable(ctx context.Context, repo *gitrepo.Repository, paths []string) (map[string]bool, error) {
	return findUnmergeableWith(ctx, repo, paths, func(string) bool { return false })
}

// FindUnmergeableOnDisk is like FindUnmergeable, and adds the binary working files that no attribute exempts.
func FindUnmergeableOnDisk(ctx context.Context, repo *gitrepo.Repository, paths []string) (map[string]bool, error) {
	return findUnmergeableWith(ctx, repo, paths, func(path string) bool { return IsBinaryOnDisk(repo, path) })
}

func findUnmergeableWith(ctx context.Context, repo *gitrepo.Repository, paths []string, hasBinaryContent func(path string) bool) (map[string]bool, error) {
	queried := slices.Concat(paths, listOwnerPaths(paths))
	statesByPath, err := repo.LookUpAttributes(ctx, queried, "lockable", "filter", "merge")
	attributesByPath, isInLFS := map[string]gitattr.Attributes{}, map[string]bool{}
	for path, states := range statesByPath {
		attributesByPath[path], isInLFS[path] = gitattr.Attributes{Lockable: states[0], Merge: states[2]}, states[1] == "=lfs"
	}
	isUnmergeable := func(path string, isBinary func(string) bool) bool {
		attributes := attributesByPath[path]
		return attributes.IsLockable() || !attributes.IsExempt() && (attributes.IsBinary() || isInLFS[path] || isBinary(path))
	}
	unmergeable := make(map[string]bool, len(paths))
	for _, path := range paths {
		owner := filekey.GetGroupPath(path)
		unmergeable[path] = isUnmergeable(path, hasBinaryContent) ||
			owner != path && !attributesByPath[path].IsExempt() && !isDirectoryOnDisk(repo, owner) && isUnmergeable(owner, func(path string) bool { return IsBinaryOnDisk(repo, path) })
	}
	return unmergeable, err
}

// listOwnerPaths returns the owner of each sidecar among paths.
func listOwnerPaths(paths []string) (owners []string) {
	for _, path := range paths {
		if owner := filekey.GetGroupPath(path); owner != path {
			owners = append(owners, owner)
		}
	}
	return owners
}

func isDirectoryOnDisk(repo *gitrepo.Repository, path string) bool {
	info, err := os.Lstat(repo.GetAbsolutePath(path))
	return err == nil && info.IsDir()
}
