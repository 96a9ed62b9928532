package locks

import (
	"context"
	"math"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// listWaitersAhead returns the waiters who precede the caller. For a free file it omits those
// whom the caller's own locks block, since waiting for them would be a deadlock.
func listWaitersAhead(current *evaluation.Session, id state.FileID, now time.Time) []state.Waiter {
	waiters := listLiveWaiters(current, id, now)
	if index := slices.IndexFunc(waiters, matchCaller(current)); index >= 0 {
		waiters = waiters[:index]
	}
	if len(waiters) == 0 {
		return nil
	}
	if file, _ := id.Record().Get(current.Reader); file.Lock != nil {
		return waiters
	}
	// No lock blocks a wait for only this free file, so a queue of such waits needs no scan.
	waitsForOtherFiles := func(waiter state.Waiter) bool {
		return waiter.LeaseID != computeLeaseID(waiter.User, []state.FileID{id})
	}
	if !slices.ContainsFunc(waiters, waitsForOtherFiles) {
		return waiters
	}
	if current.IsBlockedLease == nil {
		current.IsBlockedLease = findBlockedLeases(current, id.Scope, now)
	}
	return slices.DeleteFunc(waiters, func(waiter state.Waiter) bool { return waiter.LeaseID != "" && current.IsBlockedLease[waiter.LeaseID] })
}

// findBlockedLeases returns the waits for a file that the caller holds in scope, and all that are queued behind those.
func findBlockedLeases(current *evaluation.Session, scope string, now time.Time) map[string]bool {
	var pending []string
	successors := map[string][]string{}
	for id, queue := range current.View.ScanQueues(current.Request.Repository, scope) {
		waiters := slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool {
			return waiter.User == current.Request.Caller.Name || isLapsed(current.View, waiter, now)
		})
		if len(waiters) == 0 {
			continue
		}
		file, _ := id.Record().Get(current.View)
		isHolder := func(user string) bool { return file.Lock != nil && file.Lock.Holder == user }
		if isHolder(current.Request.Caller.Name) {
			pending = append(pending, waiters[0].LeaseID)
		}
		// The holder does not wait for its predecessors, but the next waiter waits for both.
		firstUnlinkedIndex := 0
		for index, waiter := range waiters {
			if isHolder(waiter.User) {
				continue
			}
			for _, predecessor := range waiters[firstUnlinkedIndex:index] {
				successors[predecessor.LeaseID] = append(successors[predecessor.LeaseID], waiter.LeaseID)
			}
			firstUnlinkedIndex = index
		}
	}
	isBlocked := map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if leaseID := pending[0]; !isBlocked[leaseID] {
			isBlocked[leaseID], pending = true, append(pending, successors[leaseID]...)
		}
	}
	return isBlocked
}

// isWaitingForAll reports whether the caller has a live entry in the queue of each of files.
func isWaitingForAll(current *evaluation.Session, files []state.FileID, now time.Time) bool {
	return !slices.ContainsFunc(files, func(id state.FileID) bool {
		return !slices.ContainsFunc(listLiveWaiters(current, id, now), matchCaller(current))
	})
}

// checkWaitCycle refuses a wait for files if the holder of one waits, directly or through other holders, for a lock of the caller.
// A renewal ignores the waits with later tickets, so that only the latest wait of a cycle is refused.
func checkWaitCycle(current *evaluation.Session, files []state.FileID, now time.Time, isRenewal bool) error {
	// step is a lock that the caller waits for, through the holder of requestedLock.
	type step struct{ requestedLock, lock *api.Lock }
	getLock := func(id state.FileID) *api.Lock {
		file, _ := id.Record().Get(current.View)
		return file.RenderLock(id.Scope)
	}
	var pending []step
	for _, id := range files {
		if lock := getLock(id); lock != nil && lock.Owner.Name != current.Request.Caller.Name {
			pending = append(pending, step{lock, lock})
		}
	}
	if len(pending) == 0 {
		return nil
	}
	type queueEntry struct {
		id     state.FileID
		waiter state.Waiter
	}
	lastTicket := uint64(math.MaxUint64)
	if waiters := listLiveWaiters(current, files[0], now); isRenewal {
		if index := slices.IndexFunc(waiters, matchCaller(current)); index >= 0 {
			lastTicket = waiters[index].Ticket
		}
	}
	entriesByUser := map[string][]queueEntry{}
	for id, queue := range current.View.ScanQueues(current.Request.Repository, files[0].Scope) {
		for _, waiter := range queue.Waiters {
			if waiter.Ticket <= lastTicket {
				entriesByUser[waiter.User] = append(entriesByUser[waiter.User], queueEntry{id, waiter})
			}
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		holder := next.lock.Owner.Name
		if holder == current.Request.Caller.Name {
			return explain.RefuseWaitCycle(next.requestedLock, next.lock)
		}
		for _, entry := range entriesByUser[holder] {
			if lock := getLock(entry.id); lock != nil && !isLapsed(current.View, entry.waiter, now) {
				pending = append(pending, step{next.requestedLock, lock})
			}
		}
		delete(entriesByUser, holder)
	}
	return nil
}

// leaveWaitCycle ends a wait that closes a cycle, and returns its refusal. It runs after the commit of the entries, so the later
// of two concurrent waits sees the earlier. A renewal needs it too: a grant can close a cycle, and a first poll can fail before it.
func (s *Service) leaveWaitCycle(ctx context.Context, request evaluation.Request, files []state.FileID, isRenewal bool) error {
	refusal := s.Database.Read(func(view *state.View) error {
		return checkWaitCycle(s.Evaluator.NewSession(ctx, request, view), files, time.Now(), isRenewal)
	})
	if refusal == nil {
		return nil
	}
	err := s.Evaluator.Update(ctx, request, state.RoleWrite, func(current *evaluation.Session) error {
		for _, id := range files {
			leaveQueue(current, id, time.Now())
		}
		return nil
	})
	if err != nil {
		// The entries lapse, because the refusal ends the polls.
		s.Logger.Debug("cannot remove the entries of a refused wait", "error", err)
	}
	return refusal
}
