package state

import (
	"iter"
	"strings"

	"causal.example/causal/internal/git/filekey"
)

func getLockIDKey(lockID string) string { return joinKey(tableLockID, lockID) }

// ScanLocks yields the held files of a repository whose keys start with prefix,
// ordered by scope and key. An empty scope selects all scopes. The files are
// shared and must not be changed.
func (v *View) ScanLocks(repository, scope string, prefix filekey.Key) iter.Seq[*VersionedFile] {
	start := joinKey(tableFile, repository)
	if scope != "" {
		start = joinKey(tableFile, repository, scope) + string(prefix)
	}
	end := getPrefixEnd(start)
	return func(yield func(*VersionedFile) bool) {
		held := scanTree(v.revision.memory.locksByKey, start, end, newFileItem)
		for _, found := range overlayRows(held, v.listOverlayRows(start, end), ascending) {
			if file := found.file; file.Lock != nil && strings.HasPrefix(string(file.Key), string(prefix)) && !yield(file) {
				return
			}
		}
	}
}

// FindLock returns the file that the lock with this id holds, or nil.
func (v *View) FindLock(repository, lockID string) *VersionedFile {
	var file *VersionedFile
	if granted := v.revision.findWrite(getLockIDKey(lockID)); granted != nil {
		file = granted.file
	} else {
		file = findInTree(v.revision.memory.locksByID, lockID)
	}
	if file == nil || file.Repository != repository {
		return nil
	}
	// Each write that keeps a lock indexes it again, so a later write has ended it.
	if last := v.revision.findWrite(file.join(tableFile)); last != nil && last.file != file {
		return nil
	}
	return file
}

// CountLocks returns the number of live locks in all repositories.
func (v *View) CountLocks() int {
	count := v.revision.memory.locksByKey.Len()
	for _, written := range v.listTableRows(tableFile) {
		if written.file.Lock != nil {
			count++
		}
		if v.revision.memory.getHeldFile(written.key) != nil {
			count--
		}
	}
	return count
}
