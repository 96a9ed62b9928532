package lockledger

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
)

// A release is queued in the ledger before it is sent, so that the next command
// repeats one that a failure or an interrupt leaves in doubt.

// ReleaseOwnLocks releases locks whose files have no unpushed edits.
func (r *Reconciler) ReleaseOwnLocks(ctx context.Context, locks []api.Lock) error {
	if err := r.QueueReleases(ctx, locks, nil, false); err != nil {
		return err
	}
	_, err := r.SendReleases(ctx, locks)
	return err
}

// QueueReleases queues locks. edits are those in spite of which the user releases them.
// isUnsent promises that the command sends no request for them.
func (r *Reconciler) QueueReleases(ctx context.Context, locks []api.Lock, edits filestate.LockedEdits, isUnsent bool) error {
	contents, err := hashEditedFiles(ctx, r.repo, locks, edits)
	if err != nil {
		return err
	}
	return r.store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			_, isEdited := edits[lock.ID]
			earlier, wasQueued := ledger.Releasing[lock.ID]
			ledger.Releasing[lock.ID] = localstate.QueuedRelease{
				Lock: lock, QueuedBy: r.server.Remote.WorkingCopy.ID, IgnoresEdits: isEdited, IsUnsent: isUnsent && (!wasQueued || earlier.IsUnsent),
				IgnoredContent: contents[lock.ID],
			}
			delete(ledger.Held, lock.ID)
		}
	})
}

// hashEditedFiles returns, by lock id, the blob ids of the working files of each of locks that is in edits.
func hashEditedFiles(ctx context.Context, repo *gitrepo.Repository, locks []api.Lock, edits filestate.LockedEdits) (map[string]string, error) {
	edited := lockset.ExpandLocks(slices.DeleteFunc(slices.Clone(locks), func(lock api.Lock) bool { _, isEdited := edits[lock.ID]; return !isEdited }))
	files, err := snapshot.ReadWorkingFiles(ctx, repo, sliceutil.MapSlice(edited, lockset.GetLockPath), false)
	contents := map[string]string{}
	for index, file := range files {
		if lockID := edited[index].ID; contents[lockID] == "" || !file.IsAbsent() {
			contents[lockID] += file.ID.String()
		}
	}
	return contents, err
}

// findEditsSinceUnlock is FindLockedEdits without the edits in spite of which the user has queued the releases of locks.
func (r *Reconciler) findEditsSinceUnlock(ctx context.Context, ledger localstate.Ledger, locks []api.Lock) (filestate.LockedEdits, error) {
	edits, err := r.checker.FindLockedEdits(ctx, locks)
	if err != nil || len(edits) == 0 {
		return edits, err
	}
	contents, err := hashEditedFiles(ctx, r.repo, locks, edits)
	if err != nil {
		return nil, err
	}
	// A switch or a stash changes the content too, but leaves no edit on the current branch.
	current, err := filestate.FindUnpushedEdits(ctx, r.repo, r.repo.Branch, locks)
	if err != nil {
		return nil, err
	}
	for _, lock := range locks {
		queued := ledger.Releasing[lock.ID]
		isEdited := slices.ContainsFunc(lockset.ListLockedPaths(lock), func(path string) bool { return current.GetRemedy(path) != nil })
		hasNewEdit := queued.IgnoredContent != "" && queued.IgnoredContent != contents[lock.ID] && isEdited
		if queued.IgnoresEdits && !hasNewEdit {
			delete(edits, lock.ID)
		}
	}
	return edits, nil
}

// ListQueuedLocks returns the locks whose release the server has not confirmed.
func ListQueuedLocks(ledger localstate.Ledger) []api.Lock {
	var locks []api.Lock
	for _, queued := range ledger.Releasing {
		locks = append(locks, queued.Lock)
	}
	return locks
}

// listOwnReleases returns the locks whose release this working copy has queued.
func listOwnReleases(server *connection.Connection, ledger localstate.Ledger) []api.Lock {
	return slices.DeleteFunc(ListQueuedLocks(ledger), func(lock api.Lock) bool {
		// The ledger is shared with other worktrees, and with other users who sign in to the clone.
		queuedBy := api.WorkingCopy{ID: ledger.Releasing[lock.ID].QueuedBy}
		return !lockset.IsUsersLock(server, &lock) || queuedBy.IsOtherThan(server.Remote.WorkingCopy)
	})
}

// KeepRequestedLocks cancels the unsent releases of paths. One that may be in flight must be repeated
// instead: it could arrive after the new grant, which would have the same id.
func (r *Reconciler) KeepRequestedLocks(ctx context.Context, ledger localstate.Ledger, paths []string) error {
	isRequested := pathspec.MatchFiles(paths)
	locks := slices.DeleteFunc(listOwnReleases(r.server, ledger), func(lock api.Lock) bool {
		return !ledger.Releasing[lock.ID].IsUnsent || !slices.ContainsFunc(lockset.ListLockedPaths(lock), isRequested)
	})
	if len(locks) == 0 {
		return nil
	}
	scope, err := filestate.GuessScope(ctx, r.repo, ledger)
	if err != nil {
		return err
	}
	return cancelReleases(r.store, r.reporter, slices.DeleteFunc(locks, func(lock api.Lock) bool { return lock.Scope != scope }), "you are locking it again")
}

// markReleasesSent precedes the request for locks, and returns those that no other command has canceled
// meanwhile. While the clone is offline it fails, and leaves them unsent.
func markReleasesSent(ctx context.Context, server *connection.Connection, store *localstate.Store, ledger localstate.Ledger, locks []api.Lock) ([]api.Lock, error) {
	if !slices.ContainsFunc(locks, func(lock api.Lock) bool { return ledger.Releasing[lock.ID].IsUnsent }) {
		return locks, nil
	}
	_, isStale, err := server.ListScopes(ctx)
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return nil, err
	}
	var remaining []api.Lock
	err = store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			if queued, isQueued := ledger.Releasing[lock.ID]; isQueued {
				queued.IsUnsent = false
				ledger.Releasing[lock.ID], remaining = queued, append(remaining, lock)
			}
		}
	})
	return remaining, err
}

// sendQueuedReleases sends what this working copy has queued, except for the
// files that were edited since. Their locks are kept.
func (r *Reconciler) sendQueuedReleases(ctx context.Context, ledger localstate.Ledger) error {
	locks := listOwnReleases(r.server, ledger)
	edits, err := r.findEditsSinceUnlock(ctx, ledger, locks)
	if err != nil {
		return err
	}
	var unedited, kept []api.Lock
	for _, lock := range locks {
		if _, isEdited := edits[lock.ID]; isEdited {
			kept = append(kept, lock)
		} else {
			unedited = append(unedited, lock)
		}
	}
	if err := cancelReleases(r.store, r.reporter, kept, "you have edited it since"); err != nil {
		return err
	}
	if unedited, err = markReleasesSent(ctx, r.server, r.store, ledger, unedited); err != nil {
		return err
	}
	released, err := r.SendReleases(ctx, unedited)
	for _, lock := range released {
		message := "Released " + explain.FormatName(lock.Path) + ", which you unlocked offline."
		r.reporter.Notify(notice.Notice{Kind: notice.KindReleased, Path: lock.Path, Message: message})
	}
	return err
}

// cancelReleases takes locks out of the queue. One that an earlier attempt did
// release is found to be lost by the next reconciliation.
func cancelReleases(store *localstate.Store, reporter notice.Reporter, locks []api.Lock, reason string) error {
	if len(locks) == 0 {
		return nil
	}
	slices.SortFunc(locks, lockset.CompareLocks)
	for _, lock := range locks {
		name := explain.FormatName(lock.Path)
		message := "The queued release of " + name + " was canceled, because " + reason + "."
		reporter.Notify(notice.Notice{Kind: notice.KindInfo, Path: lock.Path, Message: message})
	}
	return store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			delete(ledger.Releasing, lock.ID)
			ledger.Held[lock.ID] = lock
		}
	})
}

// releaseBatchSize bounds what an interrupted unlock has to send again.
const releaseBatchSize = 20_000

// SendReleases releases the user's locks by id and removes them from the queue.
// An id that is no longer live releases nothing.
func (r *Reconciler) SendReleases(ctx context.Context, locks []api.Lock) (released []api.Lock, err error) {
	defer r.reporter.StartSpinner("Unlocking", len(locks))()
	for batch := range slices.Chunk(locks, releaseBatchSize) {
		batchReleased, err := r.sendReleaseBatch(ctx, batch)
		released = append(released, batchReleased...)
		if err != nil {
			return released, RecordOffline(r.store, err)
		}
	}
	slices.SortFunc(released, lockset.CompareLocks)
	return released, nil
}

func (r *Reconciler) sendReleaseBatch(ctx context.Context, locks []api.Lock) ([]api.Lock, error) {
	var request api.ReleaseRequest
	locksByID := make(map[string]api.Lock, len(locks))
	for _, lock := range locks {
		locksByID[lock.ID] = lock
		request.LockIDs = append(request.LockIDs, lock.ID)
		request.Force = request.Force || lockset.IsHeldElsewhere(r.server, &lock)
	}
	reply, err := r.server.Release(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, gone := range reply.Gone {
		if gone.ForcedBy != "" {
			notifyForced(r.reporter, locksByID[gone.ID], gone)
		}
	}
	return reply.Released, r.store.UpdateLedger(func(ledger *localstate.Ledger) {
		ledger.SeenVersion = reply.Version
		for _, lockID := range request.LockIDs {
			delete(ledger.Releasing, lockID)
		}
	})
}
