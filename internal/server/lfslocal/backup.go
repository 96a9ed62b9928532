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

// copyFromBackup returns ErrNoSource if this replica reads no backup, or if the object's file there has wrong bytes.
//
// The restore has seen a file with the size of each restoring object. Without that file, the directory is not the whole
// backup: it is unmounted, incomplete or another one. That proves no loss, so the error is not ErrNoSource.
func (s *Store) copyFromBackup(ctx context.Context, repository string, id blobstore.ID) error {
	pending, err := s.records.ReadPendingRestore()
	if err != nil || pending.Replica != s.name {
		return cmp.Or(err, ErrNoSource)
	}
	recorded, recordErr := s.records.ReadLFSRecords(repository, []blobstore.Object{{ID: id}})
	isRestoring, err := s.records.FindRestoring(repository, recorded)
	if err = cmp.Or(recordErr, err); err != nil {
		return err
	}
	backup, err := blobstore.OpenDirectoryReader(pending.Directory)
	if err == nil {
		err = backup.CheckSize(ctx, repository, recorded[0])
	}
	if err != nil && !isRestoring[0] {
		return ErrNoSource
	}
	if err == nil {
		err = s.copyIntoStore(ctx, backup, repository, repository, id)
	}
	if errors.Is(err, ErrNoSource) {
		// The backup may have been unmounted since the first check.
		if err = backup.CheckSize(ctx, repository, recorded[0]); err == nil {
			return ErrNoSource
		}
	}
	if err != nil {
		// It does not wrap blobstore.ErrNotFound, which callers take for an object that was never uploaded.
		return fmt.Errorf("copy %d bytes from the backup in %s: %s", recorded[0].Size, pending.Directory, err.Error())
	}
	return nil
}
