package worktree

import (
	"encoding/gob"
	"os"
	"path/filepath"
)

// lfsLock has the fields that are needed of a lock in the cache of git-lfs.
type lfsLock struct {
	Id, Path string //nolint:revive // Gob matches fields by name.
	Owner    *struct{ Name string }
}

func init() { gob.RegisterName("*locking.Lock", &lfsLock{}) }

// ReadLFSLocks returns the path, by lock id, of each lock of owner that git-lfs has taken or listed, and
// has not released. The lock may have ended otherwise. An unreadable cache has no locks.
func ReadLFSLocks(lfsDirectory, owner string) map[string]string {
	file, err := os.Open(filepath.Join(lfsDirectory, "lockcache.db"))
	if err != nil {
		return nil
	}
	defer file.Close()
	var version int64
	var values map[string]any
	if decoder := gob.NewDecoder(file); decoder.Decode(&version) != nil || decoder.Decode(&values) != nil {
		return nil
	}
	paths := map[string]string{}
	for _, value := range values {
		if lock, isLock := value.(*lfsLock); isLock && lock.Owner != nil && lock.Owner.Name == owner {
			paths[lock.Id] = lock.Path
		}
	}
	return paths
}
