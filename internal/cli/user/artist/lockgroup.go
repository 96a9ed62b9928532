package artist

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
)

// A lock names an asset, and also covers its sidecars.

// listLockedPaths returns the path of lock, followed by the paths that its sidecars can have.
func listLockedPaths(lock api.Lock) []string {
	paths, keys := []string{lock.Path}, filekey.ListGroupKeys(filekey.FromPath(lock.Path))
	if keys[0] == filekey.FromPath(lock.Path) {
		for _, key := range keys[1:] {
			paths = append(paths, lock.Path+string(key[len(keys[0]):]))
		}
	}
	return paths
}

// expandLocks returns a copy of each of locks for each path that it covers.
func expandLocks(locks []api.Lock) []api.Lock {
	expanded := make([]api.Lock, 0, len(locks))
	for _, lock := range locks {
		for _, lock.Path = range listLockedPaths(lock) {
			expanded = append(expanded, lock)
		}
	}
	return expanded
}

// matchLockedPaths returns a function that tests for a path that one of locks covers.
func matchLockedPaths(locks []api.Lock) func(path string) bool {
	return pathspec.MatchFiles(mapSlice(expandLocks(locks), getLockPath))
}

// matchHeldPaths is matchLockedPaths for a result of readHeldLocks.
func matchHeldPaths(held map[string]string) func(path string) bool {
	var locks []api.Lock
	for _, path := range held {
		locks = append(locks, api.Lock{Path: path})
	}
	return matchLockedPaths(locks)
}

// selectsLock reports whether matcher matches a file that the lock at lockPath covers. A glob matches only an
// existing sidecar, so that "*.meta" selects no asset without one.
func (s *Session) selectsLock(matcher pathspec.Matcher, lockPath string) bool {
	return matcher.Match(lockPath) || slices.ContainsFunc(listLockedPaths(api.Lock{Path: lockPath})[1:], func(sidecar string) bool {
		return matcher.IsNamed(sidecar) || matcher.Match(sidecar) && s.repo.IsOnDisk(sidecar)
	})
}

func getLockPath(lock api.Lock) string { return lock.Path }

// findCoveringLock returns the lock in locks that covers the file at path.
func findCoveringLock(locks map[filekey.Key]api.Lock, path string) (lock api.Lock, isLocked bool) {
	key := filekey.FromPath(path)
	if lock, isLocked = locks[key]; !isLocked {
		lock, isLocked = locks[filekey.GetGroupKey(key)]
	}
	return lock, isLocked
}

// hasUncommittedChange reports whether l has one for a file that lock covers.
func (l localFiles) hasUncommittedChange(lock api.Lock) bool {
	return slices.ContainsFunc(listLockedPaths(lock), func(path string) bool { return l.getChange(path) == ChangeUncommitted })
}
