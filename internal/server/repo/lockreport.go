package repo

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/storage/state"
)

// A user can learn of a lock from a reply other than its grant's: a repeated request, or a read.
// The lock must then outlast the withdrawal of that grant (withdraw.go).

// reportLocks makes the existing locks that a lock request returns safe from withdrawal.
func (s *session) reportLocks(locks ...api.Lock) {
	for _, lock := range locks {
		id := state.FileID{Repository: s.request.Repository, Scope: lock.Scope, Key: filekey.FromPath(lock.Path)}
		id.LastReport(s.request.Caller.Name).Put(s.txn, state.Marker{})
	}
}

// queryLocks is query for a reply that may show the caller their own locks.
func queryLocks[Reply any](
	ctx context.Context, s *Service, request Request, read func(*session) (Reply, error),
) (reply Reply, isStale bool, err error) {
	readView := func(ctx context.Context, read func(*state.View) error) (bool, error) {
		return s.readAfterListing(ctx, request, read)
	}
	return queryView(ctx, s, request, readView, read)
}

// readAfterListing is state.Database.ReadAvailable for a view in which no lock of the caller can be withdrawn.
// If one could, a write of state.LastListing replaces the barrier. That happens at most once per grant,
// and normally only for a grant at another replica.
func (s *Service) readAfterListing(
	ctx context.Context, request Request, read func(*state.View) error,
) (isStale bool, err error) {
	needsMarker := false
	err = s.database.Read(func(view *state.View) error {
		needsMarker = s.mayHoldUnreportedLock(request, view)
		return nil
	})
	for err == nil {
		if needsMarker {
			isStale = s.rewriteMarkers(ctx, request.getKeys().LastListing(request.Caller.Name)) != nil
		} else {
			isStale = s.database.ReadBarrier(ctx) != nil
		}
		err = s.database.Read(func(view *state.View) error {
			if needsMarker = !isStale && s.mayHoldUnreportedLock(request, view); needsMarker {
				return nil
			}
			return read(view)
		})
		if !needsMarker {
			break
		}
	}
	return isStale, err
}

// mayHoldUnreportedLock reports whether view has a grant to the caller that a replica may withdraw
// although the caller is shown view. This replica remembers view for the grants that it abandons later.
func (s *Service) mayHoldUnreportedLock(request Request, view *state.View) bool {
	keys, user, status := request.getKeys(), request.Caller.Name, s.getStatus()
	listingVersion := keys.LastListing(user).GetVersion(view)
	for _, member := range status.Members {
		if keys.LastGrant(user, member.Name).GetVersion(view) <= listingVersion {
			continue
		}
		if member.Name != status.Name || !s.abandoned.recordListing(request.getLockOwner(), view.GetSequence()) {
			return true
		}
	}
	return false
}
