package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/localstate"
)

// errStale reports a reply from a replica that is cut off from the others.
var errStale = &api.Refusal{Code: api.CodeNoQuorum, Message: "This office's server cannot reach the other offices."}

// requireCurrent turns a stale reply into errStale.
func requireCurrent(isStale bool, err error) error {
	if err == nil && isStale {
		return errStale
	}
	return err
}

// contact is the result of a reconciliation with the server.
type contact struct {
	// locks are the user's live locks in all scopes.
	locks   []api.Lock
	waiters Waiters
	// isReconnected reports that the clone was offline or has lost a lock.
	isReconnected bool
}

// reconcile sends the queued releases, and brings the ledger up to date. It may
// run beside a lock request.
func (s *Session) reconcile(ctx context.Context) (contact, error) {
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return contact{}, err
	}
	if err := s.sendQueuedReleases(ctx, ledger); err != nil {
		return contact{}, s.recordOffline(err)
	}
	lfsLocks := s.readLFSLocks()
	list, isStale, err := s.early.listOwnLocks(ctx, s.credentials.GetAccountName(), knownLocks{ledger, lfsLocks})
	locks := list.Locks
	if err := requireCurrent(isStale, err); err != nil {
		return contact{locks: locks}, s.recordOffline(err)
	}
	s.reportUnknownLocks(locks, ledger)
	// ended has the releases that were sent, and those that a deleted working copy will never send.
	lost, ended := ledger.Held, ledger.Releasing
	maps.DeleteFunc(ended, func(_ string, queued localstate.QueuedRelease) bool { return !s.isUsersLock(&queued.Lock) })
	for _, lock := range locks {
		delete(lost, lock.ID)
		delete(ended, lock.ID)
	}
	forcedCount, err := s.reportLostLocks(ctx, lost)
	if err != nil {
		return contact{}, s.recordOffline(err)
	}
	s.reportLocksLostInRestore(lost)
	s.reportReplacements(list.Replacements, ledger.ReportedReplacements)
	// Only the differences are applied, which keeps the locks granted meanwhile.
	err = s.store.UpdateLedger(func(current *localstate.Ledger) {
		for lockID := range lost {
			delete(current.Held, lockID)
		}
		for lockID := range ended {
			delete(current.Releasing, lockID)
		}
		addLocks(current, locks)
		adoptLFSLocks(current, lfsLocks)
		current.WasOffline, current.ReportedReplacements = false, mapSlice(list.Replacements, getReplacementID)
	})
	return contact{locks: locks, waiters: list.Waiters, isReconnected: ledger.WasOffline || forcedCount > 0}, err
}

// addLocks records live locks, and forgets the earlier locks of their files.
func addLocks(ledger *localstate.Ledger, locks []api.Lock) {
	type file struct{ scope, path string }
	liveIDs := make(map[file]string, len(locks))
	for _, lock := range locks {
		liveIDs[file{lock.Scope, lock.Path}] = lock.ID
	}
	maps.DeleteFunc(ledger.Held, func(lockID string, lock api.Lock) bool {
		liveID, isLive := liveIDs[file{lock.Scope, lock.Path}]
		return isLive && liveID != lockID
	})
	for _, lock := range locks {
		if _, isReleasing := ledger.Releasing[lock.ID]; !isReleasing {
			ledger.Held[lock.ID] = lock
		}
	}
}

// recordOffline notes in the ledger whether err means offline, and returns err.
func (s *Session) recordOffline(err error) error {
	if !client.IsRetryable(err) || errors.Is(err, context.Canceled) {
		return err
	}
	return cmp.Or(s.store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.WasOffline = true }), err)
}

func (s *Session) reportLostLocks(ctx context.Context, lost map[string]api.Lock) (forcedCount int, err error) {
	gone, isStale, err := s.server.GetLockHistory(ctx, slices.Sorted(maps.Keys(lost)))
	if err := requireCurrent(isStale, err); err != nil {
		return 0, err
	}
	for _, entry := range gone {
		if entry.ForcedBy != "" {
			forcedCount++
			s.notifyForced(lost[entry.ID], entry)
		}
	}
	return forcedCount, nil
}

func (s *Session) notifyForced(lock api.Lock, gone api.GoneLock) {
	message := fmt.Sprintf("Your lock on %s was forced: %s released it.", explain.FormatName(lock.Path), gone.ForcedBy)
	if gone.Reason != "" {
		message += "\n  Reason: " + explain.FormatName(gone.Reason)
	}
	s.reporter.Notify(Notice{Kind: NoticeForced, Path: lock.Path, Message: message})
}

// connect reconciles, and after a reconnection reports the edits that now conflict.
func (s *Session) connect(ctx context.Context) (contact, error) {
	result, err := s.reconcile(ctx)
	if err == nil && result.isReconnected {
		err = s.reportConflicts(ctx)
	}
	s.followReplica()
	return result, err
}

func (s *Session) reportConflicts(ctx context.Context) error {
	files, err := s.assessChanges(ctx)
	for _, file := range files {
		if file.isUnpushableEdit() {
			s.reporter.Notify(Notice{Kind: NoticeConflict, Path: file.Path, Message: file.refuseUnpushableEdit().Message})
		}
	}
	return err
}
