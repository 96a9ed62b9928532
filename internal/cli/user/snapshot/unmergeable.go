package snapshot

import (
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
)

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
			owner != path && !attributesByPath[path].IsExempt() && !isDirectoryOnDisk(repo, owner) && isUnmergeable(owner,
				func(path string) bool { return IsBinaryOnDisk(repo, path) })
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
