package withdrawal

import (
	"context"
	"errors"
	"iter"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// A user can learn of a lock from a reply other than its grant's: a repeated request, a refusal, a read or the feed.
// The lock must then outlast the withdrawal of that grant (withdraw.go). A replica without a
// majority cannot ensure that, so it omits the lock.

// OmitWithdrawableLocks returns files without those for which isWithdrawable is true.
func (s *Service) OmitWithdrawableLocks(current *evaluation.Session, files iter.Seq[*state.VersionedFile]) iter.Seq[*state.VersionedFile] {
	return slices.Values(slices.DeleteFunc(slices.Collect(files), func(file *state.VersionedFile) bool {
		return s.isWithdrawable(current, file.FileID, file.Lock)
	}))
}

// QueryLocks is evaluation.Query for a reply that may show the caller their own locks.
func QueryLocks[Reply any](
	ctx context.Context, s *Service, request evaluation.Request, read func(*evaluation.Session) (Reply, error),
) (reply Reply, isStale bool, err error) {
	readView := func(ctx context.Context, read func(*state.View) error) (bool, error) {
		return s.readAfterListing(ctx, request, read)
	}
	return evaluation.QueryView(ctx, s.Evaluator, request, readView, read)
}

// readAfterListing is state.Database.ReadAvailable for a view in which no lock of the caller can be withdrawn.
// If one could, a write of state.LastListing replaces the barrier. That happens at most once per grant,
// and normally only for a grant at another replica.
func (s *Service) readAfterListing(
	ctx context.Context, request evaluation.Request, read func(*state.View) error,
) (isStale bool, err error) {
	needsMarker := false
	err = s.Database.Read(func(view *state.View) error {
		needsMarker = s.mayHoldUnreportedLock(request, view)
		return nil
	})
	for err == nil {
		if needsMarker {
			isStale = s.Evaluator.RewriteMarkers(ctx, request.GetKeys().LastListing(request.Caller.Name)) != nil
		} else {
			isStale = s.Database.ReadBarrier(ctx) != nil
		}
		err = s.Database.Read(func(view *state.View) error {
			if needsMarker = !isStale && s.mayHoldUnreportedLock(request, view); needsMarker {
				return nil
			}
			if isStale {
				s.abandoned.recordStaleListing(GetLockOwner(request), view.GetSequence())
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
func (s *Service) mayHoldUnreportedLock(request evaluation.Request, view *state.View) bool {
	keys, user, status := request.GetKeys(), request.Caller.Name, s.GetStatus()
	listingVersion := keys.LastListing(user).GetVersion(view)
	for replica, version := range keys.ScanLastGrants(view, user) {
		if version <= listingVersion {
			continue
		}
		if replica != status.Name || !s.abandoned.recordListing(GetLockOwner(request), view.GetSequence()) {
			return true
		}
	}
	return false
}

// KeepShownLocks makes the caller's locks in the local state safe from withdrawal. It precedes a reply
// that was built from that state and may show them.
func (s *Service) KeepShownLocks(ctx context.Context, request evaluation.Request) error {
	needsMarker := false
	err := s.Database.Read(func(view *state.View) error {
		needsMarker = s.mayHoldUnreportedLock(request, view)
		return nil
	})
	if err != nil || !needsMarker {
		return err
	}
	return s.Evaluator.RewriteMarkers(ctx, request.GetKeys().LastListing(request.Caller.Name))
}

// KeepShownLock is KeepShownLocks for the reply of a write, which cannot be refused any more. The reply
// must omit lock unless the result is true, which means that it is live and safe from withdrawal.
func (s *Service) KeepShownLock(ctx context.Context, request evaluation.Request, lock *api.Lock) (isKept bool) {
	id := state.FileID{Repository: request.Repository, Scope: lock.Scope, Key: filekey.FromPath(lock.Path)}
	return s.KeepShownLocks(ctx, request) == nil && s.Database.Read(func(view *state.View) error {
		file, _ := id.Record().Get(view)
		isKept = file.Lock != nil && file.Lock.ID == lock.ID
		return nil
	}) == nil && isKept
}

// RefuseWithdrawableLocks replaces KeepShownLocks for a stale reply that cannot omit a lock.
// It refuses with api.CodeNoQuorum if isShown is true for a lock that the caller could lose.
func (s *Service) RefuseWithdrawableLocks(ctx context.Context, request evaluation.Request, isShown func(lockID string) bool) error {
	return s.Evaluator.ReadWithNeeds(ctx, request, func(current *evaluation.Session) error {
		s.abandoned.recordStaleListing(GetLockOwner(request), current.View.GetSequence())
		if !s.HasWithdrawableLock(current) {
			return nil
		}
		for held := range current.View.ScanLocks(request.Repository, "", "") {
			if s.isWithdrawable(current, held.FileID, held.Lock) && isShown(held.Lock.ID) {
				return api.Refusef(api.CodeNoQuorum,
					"This office's replica cannot reach a majority of the replicas to confirm the outcome of one of your lock requests.")
			}
		}
		return nil
	})
}

// KeepLocksInRefusal calls KeepShownLocks if err names a lock of the caller, and returns the error for the client.
func (s *Service) KeepLocksInRefusal(ctx context.Context, request evaluation.Request, err error) error {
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
func getLastRemoteGrant(current *evaluation.Session) (version uint64) {
	status := current.GetStatus()
	for replica, grantVersion := range current.Keys.ScanLastGrants(current.View, current.Request.Caller.Name) {
		if replica != status.Name {
			version = max(version, grantVersion)
		}
	}
	return version
}

// HasWithdrawableLock reports whether isWithdrawable may be true for any file.
func (s *Service) HasWithdrawableLock(current *evaluation.Session) bool {
	listingVersion := current.Keys.LastListing(current.Request.Caller.Name).GetVersion(current.View)
	return getLastRemoteGrant(current) > listingVersion || len(s.abandoned.listGrantsOf(GetLockOwner(current.Request))) > 0
}

// isWithdrawable reports whether the caller has lock, the lock of file id, and could lose it although a query shows it.
// In QueryLocks that is true only for a stale view.
func (s *Service) isWithdrawable(current *evaluation.Session, id state.FileID, lock *state.Lock) bool {
	user := current.Request.Caller.Name
	if current.Txn != nil || lock == nil || lock.Holder != user {
		return false
	}
	version := id.Record().GetVersion(current.View)
	if version <= current.Keys.LastListing(user).GetVersion(current.View) || version < id.LastReport(user).GetVersion(current.View) {
		return false
	}
	isAbandoned := func(grant *Grant) bool { return version > grant.ListedSequence && grant.hasLock(lock.ID) }
	return version <= getLastRemoteGrant(current) || slices.ContainsFunc(s.abandoned.listGrantsOf(GetLockOwner(current.Request)), isAbandoned)
}

// RenderShownLock is state.File.RenderLock for a reply of QueryLocks.
func (s *Service) RenderShownLock(current *evaluation.Session, id state.FileID, file state.File) *api.Lock {
	if s.isWithdrawable(current, id, file.Lock) {
		return nil
	}
	return file.RenderLock(id.Scope)
}
