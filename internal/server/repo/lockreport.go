package repo

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// A user can learn of a lock from a reply other than its grant's: a repeated request, a refusal, a read or the feed.
// The lock must then outlast the withdrawal of that grant (withdraw.go). A replica without a
// majority cannot ensure that, so it omits the lock.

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
			if isStale {
				s.abandoned.recordStaleListing(request.getLockOwner(), view.GetSequence())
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
	for replica, version := range keys.ScanLastGrants(view, user) {
		if version <= listingVersion {
			continue
		}
		if replica != status.Name || !s.abandoned.recordListing(request.getLockOwner(), view.GetSequence()) {
			return true
		}
	}
	return false
}

// KeepShownLocks makes the caller's locks in the local state safe from withdrawal. It precedes a reply
// that was built from that state and may show them.
func (s *Service) KeepShownLocks(ctx context.Context, request Request) error {
	needsMarker := false
	err := s.database.Read(func(view *state.View) error {
		needsMarker = s.mayHoldUnreportedLock(request, view)
		return nil
	})
	if err != nil || !needsMarker {
		return err
	}
	return s.rewriteMarkers(ctx, request.getKeys().LastListing(request.Caller.Name))
}

// keepShownLock is KeepShownLocks for the reply of a write, which cannot be refused any more. The reply
// must omit lock unless the result is true, which means that it is live and safe from withdrawal.
func (s *Service) keepShownLock(ctx context.Context, request Request, lock *api.Lock) (isKept bool) {
	id := state.FileID{Repository: request.Repository, Scope: lock.Scope, Key: filekey.FromPath(lock.Path)}
	return s.KeepShownLocks(ctx, request) == nil && s.database.Read(func(view *state.View) error {
		file, _ := id.Record().Get(view)
		isKept = file.Lock != nil && file.Lock.ID == lock.ID
		return nil
	}) == nil && isKept
}

// RefuseWithdrawableLocks replaces KeepShownLocks for a stale reply that cannot omit a lock.
// It refuses with api.CodeNoQuorum if isShown is true for a lock that the caller could lose.
func (s *Service) RefuseWithdrawableLocks(ctx context.Context, request Request, isShown func(lockID string) bool) error {
	return s.readWithNeeds(ctx, request, func(current *session) error {
		s.abandoned.recordStaleListing(request.getLockOwner(), current.view.GetSequence())
		if !current.hasWithdrawableLock() {
			return nil
		}
		for held := range current.view.ScanLocks(request.Repository, "", "") {
			if current.isWithdrawable(held.FileID, held.Lock) && isShown(held.Lock.ID) {
				return api.Refusef(api.CodeNoQuorum,
					"This office's replica cannot reach a majority of the replicas to confirm the outcome of one of your lock requests.")
			}
		}
		return nil
	})
}

// keepLocksInRefusal calls KeepShownLocks if err names a lock of the caller, and returns the error for the client.
func (s *Service) keepLocksInRefusal(ctx context.Context, request Request, err error) error {
	namesOwnLock := func(file *api.Refusal) bool { return file.Lock != nil && file.Lock.Owner.Name == request.Caller.Name }
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || !namesOwnLock(refusal) && !slices.ContainsFunc(refusal.Files, namesOwnLock) {
		return err
	}
	if markerErr := s.KeepShownLocks(ctx, request); markerErr != nil {
		return state.RefuseWithoutQuorum(markerErr)
	}
	return err
}

// getLastRemoteGrant returns the version of the caller's last grant at another replica.
func (s *session) getLastRemoteGrant() (version uint64) {
	status := s.getStatus()
	for replica, grantVersion := range s.keys.ScanLastGrants(s.view, s.request.Caller.Name) {
		if replica != status.Name {
			version = max(version, grantVersion)
		}
	}
	return version
}

// hasWithdrawableLock reports whether isWithdrawable may be true for any file.
func (s *session) hasWithdrawableLock() bool {
	listingVersion := s.keys.LastListing(s.request.Caller.Name).GetVersion(s.view)
	return s.getLastRemoteGrant() > listingVersion || len(s.abandoned.listGrantsOf(s.request.getLockOwner())) > 0
}

// isWithdrawable reports whether the caller has lock, the lock of file id, and could lose it although a query shows it.
// In queryLocks that is true only for a stale view.
func (s *session) isWithdrawable(id state.FileID, lock *state.Lock) bool {
	user := s.request.Caller.Name
	if s.txn != nil || lock == nil || lock.Holder != user {
		return false
	}
	version := id.Record().GetVersion(s.view)
	if version <= s.keys.LastListing(user).GetVersion(s.view) || version <= id.LastReport(user).GetVersion(s.view) {
		return false
	}
	isAbandoned := func(grant *proposedGrant) bool { return version > grant.ListedSequence && grant.hasLock(lock.ID) }
	return version <= s.getLastRemoteGrant() || slices.ContainsFunc(s.abandoned.listGrantsOf(s.request.getLockOwner()), isAbandoned)
}

// renderShownLock is state.File.RenderLock for a reply of queryLocks.
func (s *session) renderShownLock(id state.FileID, file state.File) *api.Lock {
	if s.isWithdrawable(id, file.Lock) {
		return nil
	}
	return file.RenderLock(id.Scope)
}
