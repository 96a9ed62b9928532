// Package lockset matches locks with paths and their sidecars, and tells this working copy's locks from
// others.
package lockset

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// A lock names an asset, and also covers its sidecars.

// ListLockedPaths returns the path of lock, followed by the paths that its sidecars can have.
func ListLockedPaths(lock api.Lock) []string {
	paths, keys := []string{lock.Path}, filekey.ListGroupKeys(filekey.FromPath(lock.Path))
	if keys[0] == filekey.FromPath(lock.Path) {
		for _, key := range keys[1:] {
			paths = append(paths, lock.Path+string(key[len(keys[0]):]))
		}
	}
	return paths
}

// ExpandLocks returns a copy of each of locks for each path that it covers.
func ExpandLocks(locks []api.Lock) []api.Lock {
	expanded := make([]api.Lock, 0, len(locks))
	for _, lock := range locks {
		for _, lock.Path = range ListLockedPaths(lock) {
			expanded = append(expanded, lock)
		}
	}
	return expanded
}

// MatchLockedPaths returns a function that tests for a path that one of locks covers.
func MatchLockedPaths(locks []api.Lock) func(path string) bool {
	return pathspec.MatchFiles(sliceutil.MapSlice(ExpandLocks(locks), GetLockPath))
}

// MatchHeldPaths is MatchLockedPaths for a result of ReadHeldLocks.
func MatchHeldPaths(held map[string]string) func(path string) bool {
	var locks []api.Lock
	for _, path := range held {
		locks = append(locks, api.Lock{Path: path})
	}
	return MatchLockedPaths(locks)
}

// SelectsLock reports whether matcher matches a file that the lock at lockPath covers. A glob matches only an
// existing sidecar, so that "*.meta" selects no asset without one.
func SelectsLock(repo *gitrepo.Repository, matcher pathspec.Matcher, lockPath string) bool {
	return matcher.Match(lockPath) || slices.ContainsFunc(ListLockedPaths(api.Lock{Path: lockPath})[1:], func(sidecar string) bool {
		return matcher.IsNamed(sidecar) || matcher.Match(sidecar) && repo.IsOnDisk(sidecar)
	})
}

// GetLockPath returns lock.Path.
func GetLockPath(lock api.Lock) string { return lock.Path }

// FindCoveringLock returns the lock in locks that covers the file at path.
func FindCoveringLock(locks map[filekey.Key]api.Lock, path string) (lock api.Lock, isLocked bool) {
	key := filekey.FromPath(path)
	if lock, isLocked = locks[key]; !isLocked {
		lock, isLocked = locks[filekey.GetGroupKey(key)]
	}
	return lock, isLocked
}

// HasUncommittedChange reports whether l has one for a file that lock covers.
func HasUncommittedChange(l changeset.LocalFiles, lock api.Lock) bool {
	return slices.ContainsFunc(ListLockedPaths(lock), func(path string) bool { return l.GetChange(path) == changeset.ChangeUncommitted })
}

// CompareLocks orders locks by path.
func CompareLocks(left, right api.Lock) int { return cmp.Compare(left.Path, right.Path) }

// AddLockedChanges adds to files the uncommitted changes that locks cover.
func AddLockedChanges(ctx context.Context, repo *gitrepo.Repository, files changeset.LocalFiles, locks []api.Lock) error {
	changes, err := snapshot.ListChangesAt(ctx, repo, sliceutil.MapSlice(ExpandLocks(locks), GetLockPath))
	files.AddChanges(changes)
	return err
}
