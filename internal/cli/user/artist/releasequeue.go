package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
)

// A release is queued in the ledger before it is sent, so that the next command
// repeats one that a failure or an interrupt leaves in doubt.

// releaseOwnLocks releases locks whose files have no unpushed edits.
func (s *Session) releaseOwnLocks(ctx context.Context, locks []api.Lock) error {
	if err := s.queueReleases(ctx, locks, nil, false); err != nil {
		return err
	}
	_, err := s.sendReleases(ctx, locks)
	return err
}

// queueReleases queues locks. edits are those in spite of which the user releases them.
// isUnsent promises that the command sends no request for them.
func (s *Session) queueReleases(ctx context.Context, locks []api.Lock, edits lockedEdits, isUnsent bool) error {
	contents, err := s.hashEditedFiles(ctx, locks, edits)
	if err != nil {
		return err
	}
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			_, isEdited := edits[lock.ID]
			earlier, wasQueued := ledger.Releasing[lock.ID]
			ledger.Releasing[lock.ID] = localstate.QueuedRelease{
				Lock: lock, QueuedBy: s.remote.WorkingCopy.ID, IgnoresEdits: isEdited, IsUnsent: isUnsent && (!wasQueued || earlier.IsUnsent),
				IgnoredContent: contents[lock.ID],
			}
			delete(ledger.Held, lock.ID)
		}
	})
}

// hashEditedFiles returns, by lock id, the blob ids of the working files of each of locks that is in edits.
func (s *Session) hashEditedFiles(ctx context.Context, locks []api.Lock, edits lockedEdits) (map[string]string, error) {
	edited := expandLocks(slices.DeleteFunc(slices.Clone(locks), func(lock api.Lock) bool { _, isEdited := edits[lock.ID]; return !isEdited }))
	files, err := snapshot.ReadWorkingFiles(ctx, s.repo, mapSlice(edited, getLockPath), false)
	contents := map[string]string{}
	for index, file := range files {
		if lockID := edited[index].ID; contents[lockID] == "" || !file.IsAbsent() {
			contents[lockID] += file.ID.String()
		}
	}
	return contents, err
}

// findEditsSinceUnlock is findLockedEdits without the edits in spite of which the user has queued the releases of locks.
func (s *Session) findEditsSinceUnlock(ctx context.Context, ledger localstate.Ledger, locks []api.Lock) (lockedEdits, error) {
	edits, err := s.findLockedEdits(ctx, locks)
	if err != nil || len(edits) == 0 {
		return edits, err
	}
	contents, err := s.hashEditedFiles(ctx, locks, edits)
	if err != nil {
		return nil, err
	}
	// A switch or a stash changes the content too, but leaves no edit on the current branch.
	current, err := s.findUnpushedEdits(ctx, s.repo.Branch)
	if err != nil {
		return nil, err
	}
	for _, lock := range locks {
		queued := ledger.Releasing[lock.ID]
		isEdited := slices.ContainsFunc(listLockedPaths(lock), func(path string) bool { return current.getCure(path) != "" })
		hasNewEdit := queued.IgnoredContent != "" && queued.IgnoredContent != contents[lock.ID] && isEdited
		if queued.IgnoresEdits && !hasNewEdit {
			delete(edits, lock.ID)
		}
	}
	return edits, nil
}

func listQueuedLocks(ledger localstate.Ledger) []api.Lock {
	var locks []api.Lock
	for _, queued := range ledger.Releasing {
		locks = append(locks, queued.Lock)
	}
	return locks
}

// listOwnReleases returns the locks whose release this working copy has queued.
func (s *Session) listOwnReleases(ledger localstate.Ledger) []api.Lock {
	return slices.DeleteFunc(listQueuedLocks(ledger), func(lock api.Lock) bool {
		// The ledger is shared with other worktrees, and with other users who sign in to the clone.
		queuedBy := api.WorkingCopy{ID: ledger.Releasing[lock.ID].QueuedBy}
		return !s.isUsersLock(&lock) || queuedBy.IsOtherThan(s.remote.WorkingCopy)
	})
}

// keepRequestedLocks cancels the unsent releases of paths. One that may be in flight must be repeated
// instead: it could arrive after the new grant, which would have the same id.
func (s *Session) keepRequestedLocks(ctx context.Context, ledger localstate.Ledger, paths []string) error {
	isRequested := pathspec.MatchFiles(paths)
	locks := slices.DeleteFunc(s.listOwnReleases(ledger), func(lock api.Lock) bool {
		return !ledger.Releasing[lock.ID].IsUnsent || !slices.ContainsFunc(listLockedPaths(lock), isRequested)
	})
	if len(locks) == 0 {
		return nil
	}
	scope, err := s.guessScope(ctx, ledger)
	if err != nil {
		return err
	}
	return s.cancelReleases(slices.DeleteFunc(locks, func(lock api.Lock) bool { return lock.Scope != scope }), "you are locking it again")
}

// markReleasesSent precedes the request for locks, and returns those that no other command has canceled
// meanwhile. While the clone is offline it fails, and leaves them unsent.
func (s *Session) markReleasesSent(ctx context.Context, ledger localstate.Ledger, locks []api.Lock) ([]api.Lock, error) {
	if !slices.ContainsFunc(locks, func(lock api.Lock) bool { return ledger.Releasing[lock.ID].IsUnsent }) {
		return locks, nil
	}
	_, isStale, err := s.server.ListScopes(ctx)
	if err := requireCurrent(isStale, err); err != nil {
		return nil, err
	}
	var remaining []api.Lock
	err = s.store.UpdateLedger(func(ledger *localstate.Ledger) {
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
func (s *Session) sendQueuedReleases(ctx context.Context, ledger localstate.Ledger) error {
	locks := s.listOwnReleases(ledger)
	edits, err := s.findEditsSinceUnlock(ctx, ledger, locks)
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
	if err := s.cancelReleases(kept, "you have edited it since"); err != nil {
		return err
	}
	if unedited, err = s.markReleasesSent(ctx, ledger, unedited); err != nil {
		return err
	}
	released, err := s.sendReleases(ctx, unedited)
	for _, lock := range released {
		message := "Released " + explain.FormatName(lock.Path) + ", which you unlocked offline."
		s.reporter.Notify(Notice{Kind: NoticeReleased, Path: lock.Path, Message: message})
	}
	return err
}

// cancelReleases takes locks out of the queue. One that an earlier attempt did
// release is found to be lost by the next reconciliation.
func (s *Session) cancelReleases(locks []api.Lock, reason string) error {
	if len(locks) == 0 {
		return nil
	}
	slices.SortFunc(locks, compareLocks)
	for _, lock := range locks {
		name := explain.FormatName(lock.Path)
		message := "The queued release of " + name + " was canceled, because " + reason + "."
		s.reporter.Notify(Notice{Kind: NoticeInfo, Path: lock.Path, Message: message})
	}
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			delete(ledger.Releasing, lock.ID)
			ledger.Held[lock.ID] = lock
		}
	})
}

// releaseBatchSize bounds what an interrupted unlock has to send again.
const releaseBatchSize = 20_000

// sendReleases releases the user's locks by id and removes them from the queue.
// An id that is no longer live releases nothing.
func (s *Session) sendReleases(ctx context.Context, locks []api.Lock) (released []api.Lock, err error) {
	defer s.reporter.StartSpinner("Unlocking", len(locks))()
	for batch := range slices.Chunk(locks, releaseBatchSize) {
		batchReleased, err := s.sendReleaseBatch(ctx, batch)
		released = append(released, batchReleased...)
		if err != nil {
			return released, s.recordOffline(err)
		}
	}
	slices.SortFunc(released, compareLocks)
	return released, nil
}

func (s *Session) sendReleaseBatch(ctx context.Context, locks []api.Lock) ([]api.Lock, error) {
	var request api.ReleaseRequest
	locksByID := make(map[string]api.Lock, len(locks))
	for _, lock := range locks {
		locksByID[lock.ID] = lock
		request.LockIDs = append(request.LockIDs, lock.ID)
		request.Force = request.Force || s.isHeldElsewhere(&lock)
	}
	reply, err := s.server.Release(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, gone := range reply.Gone {
		if gone.ForcedBy != "" {
			s.notifyForced(locksByID[gone.ID], gone)
		}
	}
	return reply.Released, s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		ledger.SeenVersion = reply.Version
		for _, lockID := range request.LockIDs {
			delete(ledger.Releasing, lockID)
		}
	})
}
