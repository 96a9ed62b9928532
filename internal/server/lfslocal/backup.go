package lfslocal

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"causal.example/causal/internal/storage/blobstore"
)

// HasBackup reports whether this replica reads the backup of a pending restore.
func (s *Store) HasBackup() bool {
	pending, err := s.records.ReadPendingRestore()
	return err == nil && pending.Replica == s.name
}

// copyFromBackup returns ErrNoSource if this replica reads no backup, or that lacks a valid copy. Any other failure,
// such as an unmounted backup, leaves open whether the object is there.
func (s *Store) copyFromBackup(ctx context.Context, repository string, id blobstore.ID) error {
	pending, err := s.records.ReadPendingRestore()
	if err != nil || pending.Replica != s.name {
		return cmp.Or(err, ErrNoSource)
	}
	backup, err := blobstore.OpenDirectoryReader(pending.Directory)
	if err == nil {
		err = backup.CheckMounted()
	}
	if err == nil {
		err = s.copyIntoStore(ctx, backup, repository, repository, id)
	}
	if errors.Is(err, ErrNoSource) {
		// The backup may have been unmounted since the first check.
		err = cmp.Or(backup.CheckMounted(), err)
	}
	if err != nil {
		return fmt.Errorf("copy from the backup: %w", err)
	}
	return nil
}
