package snapshot

import (
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/attributes"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
)

// IsReadOnly reports whether path is a regular file that its owner may not write.
func IsReadOnly(repo *gitrepo.Repository, path string) bool {
	info, err := repo.GetWorktree().Lstat(path)
	return err == nil && worktree.IsReadOnly(info)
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
	statesByPath, err := repo.LookUpAttributes(ctx, queried, mergeAttributes...)
	if err != nil {
		return nil, err
	}
	unmergeable := make(map[string]bool, len(paths))
	for _, path := range paths {
		owner := filekey.GetGroupPath(path)
		unmergeable[path] = isUnmergeable(statesByPath[path], func() bool { return hasBinaryContent(path) }) ||
			owner != path && !getAttributes(statesByPath[path]).IsExempt() && !isDirectoryOnDisk(repo, owner) &&
				isUnmergeable(statesByPath[owner], func() bool { return IsBinaryOnDisk(repo, owner) })
	}
	return unmergeable, nil
}

// NewUnmergeableFinder returns a test for the paths that the attributes files of readFile mark as unmergeable.
func NewUnmergeableFinder(repo *gitrepo.Repository, readFile attributes.ReadFunc) (func(path string) (bool, error), error) {
	resolver, err := attributes.NewResolver(repo.Config, repo.Root, repo.CommonDirectory, readFile, mergeAttributes...)
	return func(path string) (bool, error) {
		states, err := resolver.Lookup(path)
		return err == nil && isUnmergeable(states, func() bool { return false }), err
	}, err
}

// mergeAttributes name the states that getAttributes and isUnmergeable take.
var mergeAttributes = []string{"lockable", "filter", "merge"}

func getAttributes(states []gitattr.State) gitattr.Attributes {
	return gitattr.Attributes{Lockable: states[0], Merge: states[2]}
}

func isUnmergeable(states []gitattr.State, isBinary func() bool) bool {
	marks := getAttributes(states)
	return marks.IsLockable() || !marks.IsExempt() && (marks.IsBinary() || states[1] == "=lfs" || isBinary())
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
