package objectsync

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/internal/storage/blobstore"
)

// A replica whose LFS store is replaced keeps its log, so it never becomes a learner. It notices the change by the
// store's location or id, and then copies what a learner would before it reports that it is ready.

const storeCheckInterval = time.Second

// recordStoreLocation notices a changed configuration, also while the new store does not answer.
func (s *Service) recordStoreLocation() {
	location, lastLocation, lastID := s.config.LFS.GetLocation(), s.notes.get().StoreLocation, s.storeIDs.get(s.config.Name)
	if location == lastLocation {
		return
	}
	s.updateNotes(func(next *notes) {
		if next.StoreLocation = location; lastLocation != "" || s.isPreviousStore(lastID) {
			next.ReplacedStoreID = cmp.Or(next.ReplacedStoreID, lastID)
		}
	})
}

func (s *Service) isPreviousStore(storeID string) bool {
	if s.config.PreviousLFS == nil {
		return false
	}
	previousID, err := s.config.PreviousLFS.GetID(s.ctx)
	return err == nil && previousID == storeID
}

// IsFillingStore reports whether the LFS store has replaced another, and may lack objects that need it for a majority.
func (s *Service) IsFillingStore(ctx context.Context) bool {
	if storeID, err := s.config.LFS.GetID(ctx); err == nil {
		s.recordStoreID(s.config.Name, storeID)
	}
	return s.notes.get().ReplacedStoreID != ""
}

func (s *Service) fillNewStore(ctx context.Context) error {
	if !s.IsFillingStore(ctx) || !s.getStatus().HasQuorum {
		return nil
	}
	storeID, err := s.config.LFS.GetID(ctx)
	if err != nil {
		return err
	}
	goal := majorityGoal{isCounted: isAnyMember}
	isUnreadable := func(otherID string) bool { return otherID != storeID && !s.isPreviousStore(otherID) }
	if known := s.notes.get(); isUnreadable(known.ReplacedStoreID) || slices.ContainsFunc(known.InterimStoreIDs, isUnreadable) {
		goal.lossError = fmt.Errorf("it may be in a store that this replica used before, or below a mount point: copy that store's objects to %s, "+
			"or if they are gone, stop the replica, delete %s and start it", s.config.LFS.GetLocation(), s.notes.path)
	}
	if err := s.rejoinCluster(ctx, goal); err != nil {
		return err
	}
	s.updateNotes(func(next *notes) {
		if next.StoreIDs[s.config.Name] == storeID {
			next.ReplacedStoreID, next.InterimStoreIDs = "", nil
		}
	})
	return nil
}

// copyFromPreviousStore returns errNoSource unless Config.PreviousLFS has a valid copy.
func (s *Service) copyFromPreviousStore(ctx context.Context, repository string, id blobstore.ID) error {
	if s.config.PreviousLFS == nil {
		return errNoSource
	}
	return s.copyIntoStore(ctx, s.config.PreviousLFS, repository, repository, id)
}
