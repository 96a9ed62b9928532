// Package localstate stores the clone's own records in its Git directory: the lock view, the release queue,
// and the records of pushes and private branches.
//
// A view is a cache of one scope's versioned records plus a feed cursor. The record with the higher version
// wins, release markers included, and a view is never sent to the server. The ledger lists the user's own
// locks and the releases that the server has not confirmed. Those are compare-and-swaps on lock ids, so
// replaying them from an old copy of the clone is harmless.
//
// Several processes may use one store; a file lock serializes their writes.
package localstate

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"causal.example/causal/internal/cli/user/atomicfile"
)

// formatVersion is the version of both file formats.
const formatVersion = 1

// errNewerFormat reports a file that a newer release wrote.
var errNewerFormat = errors.New("its format is newer than this git-causal supports; upgrade git-causal")

// Store is the directory that holds a clone's views and its ledger.
type Store struct {
	directory  string
	lastLedger atomic.Pointer[decodedLedger]
}

// NewStore returns the store inside a clone's common Git directory.
func NewStore(gitDirectory string) *Store {
	return &Store{directory: filepath.Join(gitDirectory, "causal")}
}

// withFileLock runs action while no other process or goroutine writes path.
func (s *Store) withFileLock(path string, action func() error) error {
	if err := atomicfile.CreateDirectory(s.directory); err != nil {
		return err
	}
	fileLock := atomicfile.NewLock(path + ".lock")
	if err := fileLock.Lock(); err != nil {
		return fmt.Errorf("lock %s: %w", fileLock.Path(), err)
	}
	defer fileLock.Close()
	return action()
}

// RunSingleRefresh runs refresh, unless another process is running one.
func (s *Store) RunSingleRefresh(refresh func() error) error {
	fileLock := atomicfile.NewLock(filepath.Join(s.directory, "refresh.lock"))
	defer fileLock.Close()
	if isLocked, err := fileLock.TryLock(); !isLocked {
		return err
	}
	return refresh()
}

// readRecord decodes the file at path into record, unless there is none. version points to the record's format version.
func readRecord(path string, record any, version *int) error {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	err = json.Unmarshal(encoded, record)
	if *version > formatVersion {
		return fmt.Errorf("%s: %w", path, errNewerFormat)
	}
	if err != nil {
		return fmt.Errorf("%s is corrupt; delete it: %w", path, err)
	}
	return nil
}
