package lfslocal

import (
	"cmp"
	"context"

	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/storage/blobstore"
)

// A replica whose LFS store is replaced keeps its log, so it never becomes a learner. It notices the change by the
// store's location or id, and then copies what a learner would before it reports that it is ready.

// recordStoreLocation notices a changed configuration, also while the new store does not answer.
func (s *Store) recordStoreLocation(ctx context.Context) {
	location, lastLocation, lastID := s.blobs.GetLocation(), s.notes.Get().StoreLocation, s.stores.GetStoreID(s.name)
	if location == lastLocation {
		return
	}
	s.notes.Update(func(next *objectnotes.Notes) {
		if next.StoreLocation = location; lastLocation != "" || s.IsPreviousStore(ctx, lastID) {
			next.ReplacedStoreID = cmp.Or(next.ReplacedStoreID, lastID)
		}
	})
}

// IsPreviousStore reports whether storeID is that of Config.Previous.
func (s *Store) IsPreviousStore(ctx context.Context, storeID string) bool {
	if s.previous == nil {
		return false
	}
	previousID, err := s.previous.GetID(ctx)
	return err == nil && previousID == storeID
}

// IsFillingStore reports whether the LFS store has replaced another, and may lack objects that need it for a majority.
func (s *Store) IsFillingStore(ctx context.Context) bool {
	if storeID, err := s.blobs.GetID(ctx); err == nil {
		s.stores.RecordStoreID(s.name, storeID)
	}
	return s.notes.Get().ReplacedStoreID != ""
}

// CopyFromPreviousStore returns ErrNoSource unless Config.PreviousLFS has a valid copy.
func (s *Store) CopyFromPreviousStore(ctx context.Context, repository string, id blobstore.ID) error {
	if s.previous == nil {
		return ErrNoSource
	}
	return s.copyIntoStore(ctx, s.previous, repository, repository, id)
}
