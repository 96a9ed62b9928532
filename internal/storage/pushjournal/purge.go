package pushjournal

import (
	"errors"
	"os"
	"path/filepath"

	"causal.example/causal/internal/storage/blobstore"
)

// DeleteLFSObjects removes the attached LFS objects of repository that isPurged accepts. The entries stay.
// The removal is not synced, so the caller repeats it after a restart.
func (j *Journal) DeleteLFSObjects(repository string, isPurged func(blobstore.ID) bool) error {
	// With both mutexes, no entry is being written or renamed.
	j.enqueueMutex.Lock()
	defer j.enqueueMutex.Unlock()
	j.syncMutex.Lock()
	defer j.syncMutex.Unlock()
	for _, entry := range j.ListWithQueued() {
		for _, object := range entry.LFSObjects {
			if entry.Repository != repository || !isPurged(object.ID) {
				continue
			}
			// A queued entry's sync opens each of its files, so there the file is only emptied.
			err := os.Remove(filepath.Join(j.getPath(entry), object.ID.String()))
			if errors.Is(err, os.ErrNotExist) {
				err = os.Truncate(filepath.Join(j.getPath(entry)+temporarySuffix, object.ID.String()), 0)
			}
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
