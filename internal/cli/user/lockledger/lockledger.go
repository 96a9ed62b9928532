// Package lockledger keeps the clone's records of locks in agreement with the server: the view, the held locks
// and the queued releases.
package lockledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/sliceutil"
)

// Reconciler updates the records from the server's replies.
type Reconciler struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	checker *filestate.Checker
}

// NewReconciler does no I/O.
func NewReconciler(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Reconciler {
	return &Reconciler{
		repo: repo, server: server, store: store, reporter: reporter,
		checker: filestate.NewChecker(repo, server, store, reporter),
	}
}

// Contact is the result of a reconciliation with the server.
type Contact struct {
	// Locks are the user's live locks in all scopes.
	Locks   []api.Lock
	Waiters Waiters
	// IsReconnected reports that the clone was offline or has lost a lock.
	IsReconnected bool
}

// Reconcile sends the queued releases, and brings the ledger up to date. It may
// run beside a lock request.
func (r *Reconciler) Reconcile(ctx context.Context) (Contact, error) {
	ledger, err := r.store.ReadLedger()
	if err != nil {
		return Contact{}, err
	}
	if err := r.sendQueuedReleases(ctx, ledger); err != nil {
		return Contact{}, RecordOffline(r.store, err)
	}
	lfsLocks := lockset.ReadLFSLocks(r.repo, r.server)
	list, isStale, err := r.server.Early.ListOwnLocks(ctx, r.server.Credentials.GetAccountName(), connection.KnownLocks{Ledger: ledger, LFSLocks: lfsLocks})
	locks := list.Locks
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return Contact{Locks: locks}, RecordOffline(r.store, err)
	}
	if err := r.reportUnknownLocks(locks, ledger); err != nil {
		return Contact{}, err
	}
	// ended has the releases that were sent, and those that a deleted working copy will never send.
	lost, ended := ledger.Held, ledger.Releasing
	maps.DeleteFunc(ended, func(_ string, queued localstate.QueuedRelease) bool {
		return !lockset.IsUsersLock(r.server, &queued.Lock)
	})
	for _, lock := range locks {
		delete(lost, lock.ID)
		delete(ended, lock.ID)
	}
	forcedCount, err := reportLostLocks(ctx, r.server, r.reporter, lost)
	if err != nil {
		return Contact{}, RecordOffline(r.store, err)
	}
	r.reportLocksLostInRestore(lost)
	reportReplacements(r.repo, r.reporter, list.Replacements, ledger.ReportedReplacements)
	// Only the differences are applied, which keeps the locks granted meanwhile.
	err = r.store.UpdateLedger(func(current *localstate.Ledger) {
		for lockID := range lost {
			delete(current.Held, lockID)
		}
		for lockID := range ended {
			delete(current.Releasing, lockID)
		}
		AddLocks(current, locks)
		lockset.AdoptLFSLocks(current, lfsLocks)
		current.WasOffline, current.ReportedReplacements = false, sliceutil.MapSlice(list.Replacements, getReplacementID)
	})
	return Contact{Locks: locks, Waiters: list.Waiters, IsReconnected: ledger.WasOffline || forcedCount > 0}, err
}

// AddLocks records live locks, and forgets the earlier locks of their files.
func AddLocks(ledger *localstate.Ledger, locks []api.Lock) {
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

// RecordOffline notes in the ledger whether err means offline, and returns err.
func RecordOffline(store *localstate.Store, err error) error {
	if !client.IsRetryable(err) || errors.Is(err, context.Canceled) {
		return err
	}
	return cmp.Or(store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.WasOffline = true }), err)
}

func reportLostLocks(ctx context.Context, server *connection.Connection, reporter notice.Reporter, lost map[string]api.Lock) (forcedCount int, err error) {
	gone, isStale, err := server.GetLockHistory(ctx, slices.Sorted(maps.Keys(lost)))
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return 0, err
	}
	for _, entry := range gone {
		if entry.ForcedBy != "" {
			forcedCount++
			notifyForced(reporter, lost[entry.ID], entry)
		}
	}
	return forcedCount, nil
}

func notifyForced(reporter notice.Reporter, lock api.Lock, gone api.GoneLock) {
	message := fmt.Sprintf("Your lock on %s was forced: %s released it.", explain.FormatName(lock.Path), gone.ForcedBy)
	if gone.Reason != "" {
		message += "\n  Reason: " + explain.FormatName(gone.Reason)
	}
	reporter.Notify(notice.Notice{Kind: notice.KindForced, Path: lock.Path, Message: message})
}

// Connect reconciles, and after a reconnection reports the edits that now conflict.
func (r *Reconciler) Connect(ctx context.Context) (Contact, error) {
	result, err := r.Reconcile(ctx)
	if err == nil && result.IsReconnected {
		err = r.ReportConflicts(ctx)
	}
	r.server.FollowReplica()
	return result, err
}

// ReportConflicts sends a notice for each local edit that can no longer land.
// While the branch's scope is ambiguous, it leaves that to the next command. A command that needs the scope asks for it itself.
// It does the same if another process has moved HEAD, since each file that this has updated would count as an edit.
func (r *Reconciler) ReportConflicts(ctx context.Context) error {
	files, err := r.checker.CheckChanges(ctx)
	isHeadCurrent, headError := r.repo.IsHeadCurrent(ctx)
	if headError != nil {
		return headError
	}
	if api.GetCode(err) == api.CodeAmbiguousScope || !isHeadCurrent {
		return r.store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.WasOffline = true })
	}
	for _, file := range files {
		if file.IsUnpushableEdit() {
			r.reporter.Notify(notice.New(notice.KindConflict, file.Path, advice.GetMessage(file.RefuseUnpushableEdit())))
		}
	}
	return err
}
