package checker

import (
	"math"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// queueLease is how long an entry lasts after its last poll, by the replicas' clocks.
	queueLease = 12 * time.Second
	// clockTolerance is the largest difference between two clocks that the probes may miss.
	clockTolerance = 4 * maxClockOffset
)

// waiter holds one user's polls, leaves and lock requests on one file that may have changed its queue, in the order of their ends.
type waiter []step

// hasUnknownQueueEffect includes a poll that was refused for closing a cycle of holders: it adds an entry, and then tries to remove it.
func (s step) hasUnknownQueueEffect() bool {
	return s.IsUnknown() || s.Kind == history.KindQueue && s.Code == api.CodeConflict
}

// checkQueues checks what follows from "first come, first served" whatever the order of concurrent requests.
func checkQueues(report *Report, record *history.History, status *timeline) {
	checkRefusedWaits(report, record)
	visitFiles(record, func(key fileKey, steps []step) {
		waiters, isAttempted := map[string]waiter{}, map[string]bool{}
		for _, step := range steps {
			isQueueWrite := step.Kind == history.KindQueue || step.Kind == history.KindLeave || step.Kind == history.KindLock
			if isQueueWrite && (step.Code == history.Accepted || step.hasUnknownQueueEffect()) {
				step.isRepeated, isAttempted[step.RequestID] = isAttempted[step.RequestID], step.RequestID != ""
				waiters[step.User] = append(waiters[step.User], step)
			}
		}
		for _, step := range steps {
			if step.Kind == history.KindQueue && step.Code == history.Accepted || step.Kind == history.KindLock && !step.IsUndecided() {
				checkQueueOrder(report, key, step, waiters, status)
			}
			if step.file.Code == api.CodeQueued {
				checkReservation(report, key, step, waiters, status)
			}
		}
	})
}

// checkRefusedWaits requires the part of a cycle of holders that is visible for each poll that was refused for one.
func checkRefusedWaits(report *Report, record *history.History) {
	stepsByFile := groupByFile(record)
	for key, steps := range stepsByFile {
		for _, refusal := range steps {
			if refusal.Kind != history.KindQueue || refusal.Code != api.CodeConflict {
				continue
			}
			isBlocking := false
			for _, otherSteps := range stepsByFile {
				isBlocking = isBlocking || otherSteps[0].Scope == refusal.Scope && mayBlockWaiter(otherSteps, refusal)
			}
			report.require(RuleQueueCycle, isBlocking, "%v: nobody had waited for a live lock of the user before %v", key, describedOperation{refusal.Operation})
		}
	}
}

// mayBlockWaiter reports whether the user of refusal may have held the file of steps during it, and another user had polled its queue.
func mayBlockWaiter(steps []step, refusal step) bool {
	isOtherPoll := func(poll step) bool {
		return poll.Kind == history.KindQueue && poll.User != refusal.User && poll.Start <= refusal.End
	}
	mayBeLive := func(grant step) bool {
		if grant.Kind != history.KindLock || grant.User != refusal.User || grant.Start > refusal.End {
			return false
		}
		return grant.IsUnknown() || grant.Code == history.Accepted && !slices.ContainsFunc(steps, func(release step) bool {
			isAccepted := release.Kind == history.KindRelease && release.Code == history.Accepted
			return isAccepted && release.file.LockID == grant.file.LockID && release.End < refusal.Start
		})
	}
	return slices.ContainsFunc(steps, isOtherPoll) && slices.ContainsFunc(steps, mayBeLive)
}

// checkQueueOrder requires that a user gets neither the lock nor the turn while others wait who came first.
func checkQueueOrder(report *Report, key fileKey, answer step, waiters map[string]waiter, status *timeline) {
	// Before this interval, the user neither had an entry nor held the lock.
	presence := answer.Interval
	for _, step := range waiters[answer.User] {
		presence.Start = min(presence.Start, step.Start)
	}
	var earlierUsers []string
	for user, other := range waiters {
		if user != answer.User && other.isSurelyWaiting(presence, status) {
			earlierUsers = append(earlierUsers, user)
		}
	}
	if len(earlierUsers) == 0 {
		return
	}
	isFair := answer.Code != history.Accepted || answer.Kind == history.KindQueue && !answer.IsTurn && answer.WaitersAhead >= len(earlierUsers)
	report.require(RuleQueueOrder, isFair, "%v: %q came first and were waiting, and the turn is %t with %d ahead in %v",
		key, earlierUsers, answer.IsTurn, answer.WaitersAhead, describedOperation{answer.Operation})
}

// isSurelyWaiting reports whether the user had one entry, without a gap, during all of interval.
func (w waiter) isSurelyWaiting(interval history.Interval, status *timeline) bool {
	// An entry lasts from the end of its first poll.
	var entry history.Interval
	for _, step := range w {
		switch {
		case step.Start > interval.End:
		case step.hasUnknownQueueEffect():
			return false // It may remove an entry at any later time, since a replica removes that of an abandoned poll.
		case step.Kind != history.KindQueue:
			entry = history.Interval{}
		case step.End <= entry.End:
			entry.End = max(entry.End, step.Start+queueLease-clockTolerance)
		case step.End < interval.Start:
			entry = history.Interval{Start: step.End, End: step.Start + queueLease - clockTolerance}
		}
	}
	return entry.Contains(interval) && !status.withWrongClock.overlapsAny(history.Interval{Start: entry.Start - queueLease, End: interval.End + maxProbeGap})
}

// checkReservation requires another user to be waiting when a request is refused with api.CodeQueued.
func checkReservation(report *Report, key fileKey, refusal step, waiters map[string]waiter, status *timeline) {
	isReserved := false
	for user, other := range waiters {
		isReserved = isReserved || user != refusal.User && other.isPossiblyWaiting(refusal.Interval, status)
	}
	report.require(RuleQueueReserves, isReserved, "%v: every other user's entry had lapsed or was removed before %v", key, describedOperation{refusal.Operation})
}

// isPossiblyWaiting reports whether the user may have had an entry at some time in interval.
func (w waiter) isPossiblyWaiting(interval history.Interval, status *timeline) bool {
	return slices.ContainsFunc(w, func(poll step) bool {
		if poll.Kind != history.KindQueue || poll.Start > interval.End {
			return false
		}
		if poll.hasUnknownQueueEffect() {
			return true // It may add an entry at any later time.
		}
		expiry := poll.End + queueLease + clockTolerance
		if status.withWrongClock.overlapsAny(history.Interval{Start: poll.Start - maxProbeGap, End: interval.End + maxProbeGap}) {
			expiry = math.MaxInt64
		}
		// A repeated lock request may report an outcome that preceded the poll.
		isRemoved := slices.ContainsFunc(w, func(exit step) bool {
			return exit.Kind != history.KindQueue && exit.Code == history.Accepted && !exit.isRepeated && poll.End < exit.Start && exit.End < interval.Start
		})
		return interval.Start <= expiry && !isRemoved
	})
}
