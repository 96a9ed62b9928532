package repo

import (
	"slices"
	"time"

	"causal.example/causal/internal/storage/state"
)

// listWaitersAhead returns the waiters who precede the caller. For a free file it omits those
// whom the caller's own locks block, since waiting for them would be a deadlock.
func (s *session) listWaitersAhead(id state.FileID, now time.Time) []state.Waiter {
	waiters := s.listLiveWaiters(id, now)
	if index := slices.IndexFunc(waiters, s.isCaller); index >= 0 {
		waiters = waiters[:index]
	}
	if len(waiters) == 0 {
		return nil
	}
	if file, _ := id.Record().Get(s.reader); file.Lock != nil {
		return waiters
	}
	// No lock blocks a wait for only this free file, so a queue of such waits needs no scan.
	waitsForOtherFiles := func(waiter state.Waiter) bool {
		return waiter.LeaseID != computeLeaseID(waiter.User, []state.FileID{id})
	}
	if !slices.ContainsFunc(waiters, waitsForOtherFiles) {
		return waiters
	}
	if s.isBlockedLease == nil {
		s.isBlockedLease = s.findBlockedLeases(id.Scope, now)
	}
	return slices.DeleteFunc(waiters, func(waiter state.Waiter) bool { return waiter.LeaseID != "" && s.isBlockedLease[waiter.LeaseID] })
}

// findBlockedLeases returns the waits for a file that the caller holds in scope, and all that are queued behind those.
func (s *session) findBlockedLeases(scope string, now time.Time) map[string]bool {
	var pending []string
	successors := map[string][]string{}
	for id, queue := range s.view.ScanQueues(s.request.Repository, scope) {
		waiters := slices.DeleteFunc(slices.Clone(queue.Waiters), func(waiter state.Waiter) bool {
			return s.isCaller(waiter) || isLapsed(s.view, waiter, now)
		})
		if len(waiters) == 0 {
			continue
		}
		file, _ := id.Record().Get(s.view)
		isHolder := func(user string) bool { return file.Lock != nil && file.Lock.Holder == user }
		if isHolder(s.request.Caller.Name) {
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
