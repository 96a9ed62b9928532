package lfslocal

import (
	"context"
	"errors"
	"time"

	"causal.example/causal/internal/storage/blobstore"
)

// FormatTrashNamespace names where a replica's garbage collection keeps objects
// between choosing and deleting them.
func FormatTrashNamespace(repository, replica string) string { return repository + "@trash-" + replica }

// restoreFromTrash copies back an object that a running or interrupted garbage
// collection has set aside in the local store, or returns ErrNoSource.
// The trash keeps its copy: a move in S3 is a copy and a delete, and the
// collector's delete of the original may be yet to come.
func (s *Store) restoreFromTrash(ctx context.Context, repository string, id blobstore.ID) error {
	for _, replica := range s.stores.ListSharing(s.name) {
		if err := s.copyIntoStore(ctx, s.blobs, FormatTrashNamespace(repository, replica), repository, id); !errors.Is(err, ErrNoSource) {
			return err
		}
	}
	return ErrNoSource
}

// MayHavePendingDelete reports whether the store may still delete the original of an object that a failed or
// crashed collection left in the trash. Until then the trash keeps it, since a push may refer to it first.
func (s *Store) MayHavePendingDelete(trashed blobstore.Info) bool {
	delay := s.blobs.GetMaxDeleteDelay()
	return delay > 0 && time.Since(trashed.ModifiedAt) < delay
}

// RestoreAbandonedTrash undoes the moves of a collection of this replica's that
// failed or crashed.
func (s *Store) RestoreAbandonedTrash(ctx context.Context, repository string) error {
	if !s.TrashMutex.TryLock() {
		return nil
	}
	defer s.TrashMutex.Unlock()
	store, trash := s.blobs, FormatTrashNamespace(repository, s.name)
	for info, err := range store.List(ctx, trash) {
		if err != nil {
			return err
		}
		if !s.MayHavePendingDelete(info) {
			err = store.Move(ctx, trash, repository, info.ID)
		} else if _, err = store.Stat(ctx, repository, info.ID); errors.Is(err, blobstore.ErrNotFound) {
			err = s.copyIntoStore(ctx, store, trash, repository, info.ID)
		}
		if err != nil && !errors.Is(err, blobstore.ErrNotFound) && !errors.Is(err, ErrNoSource) {
			return err
		}
	}
	return nil
}
