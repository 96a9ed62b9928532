package record

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"causal.example/causal/api"
)

// Rules says what the server under test promises.
type Rules struct {
	// IgnoresChains is set for a server that grants a free lock to any branch.
	IgnoresChains bool
	// IsBaseRevision reports whether revision may be named as that of link 0 of file.
	IsBaseRevision func(file *File, revision string) bool
}

// CheckLocks records a violation for each lock answer that the history cannot explain.
func (r *Record) CheckLocks(rules Rules) {
	for _, file := range r.ListFiles() {
		grants := file.listGrants()
		for index := 1; index < len(grants); index++ {
			if previous, next := grants[index-1], grants[index]; previous.Release.Sent > next.Received || previous.LockID == next.LockID {
				r.AddFileViolation(file, "%s has two holders: %s was granted lock %s at %v, before %s released lock %s",
					file.Path, next.User, next.LockID, next.Received, previous.User, previous.LockID)
			}
		}
		for _, request := range file.requests {
			fault := file.checkHolder(request, grants)
			if fault == "" && request.Outcome != Unanswered && !rules.IgnoresChains {
				fault = file.checkPosition(request, rules)
			}
			if fault != "" {
				r.AddFileViolation(file, "the lock request of %s for %s in scope %s from %v to %v %s",
					request.User, file.Path, file.Scope, request.Sent, request.Received, fault)
			}
		}
	}
}

// listGrants returns the granted requests in the order in which they held the lock.
func (f *File) listGrants() []*LockRequest {
	var grants []*LockRequest
	for _, request := range f.requests {
		if request.Outcome == Granted {
			grants = append(grants, request)
		}
	}
	slices.SortFunc(grants, func(left, right *LockRequest) int { return cmp.Compare(left.Received, right.Received) })
	return grants
}

// mayHaveOrphan reports whether user may hold a lock whose grant never arrived.
func (f *File) mayHaveOrphan(user string) bool {
	return slices.Contains(f.uncertainUsers, user) ||
		slices.ContainsFunc(f.requests, func(request *LockRequest) bool { return request.mayBeOrphan() && request.User == user })
}

// withdrawalTimeout is how long a lock may be live that its server must withdraw.
const withdrawalTimeout = 10 * time.Second

// hasUncertainRequest reports whether user sent a request before instant that had an attempt of unknown outcome.
func (f *File) hasUncertainRequest(user string, instant Time) bool {
	return slices.Contains(f.uncertainUsers, user) || slices.ContainsFunc(f.requests, func(request *LockRequest) bool {
		return request.User == user && request.IsUncertain && request.Sent <= instant
	})
}

// mayNameUnreportedLock reports whether the lock that refusal names can be from an attempt of unknown outcome.
func (f *File) mayNameUnreportedLock(refusal *LockRequest) bool {
	isOverdue := slices.ContainsFunc(f.requests, func(earlier *LockRequest) bool {
		return earlier.LockID == refusal.LockID && earlier.Received < refusal.Sent-withdrawalTimeout
	})
	return f.hasUncertainRequest(refusal.Holder, refusal.Received) && (!isOverdue || f.mayHaveOrphan(refusal.Holder))
}

// checkHolder describes what is wrong with the holder that a refusal names or omits, if anything.
func (f *File) checkHolder(request *LockRequest, grants []*LockRequest) string {
	// grants[:earlierCount] were acknowledged before the request was sent.
	earlierCount := sort.Search(len(grants), func(index int) bool { return grants[index].Received >= request.Sent })
	switch request.Outcome {
	case RefusedBehind, Available:
		if earlierCount > 0 && grants[earlierCount-1].Release.Sent > request.Received {
			return fmt.Sprintf("was answered without naming the holder %s", grants[earlierCount-1].User)
		}
	case RefusedHeld:
		candidates := grants[max(earlierCount-1, 0):]
		isNamed := func(grant *LockRequest) bool { return grant.LockID == request.LockID }
		index := slices.IndexFunc(candidates, isNamed)
		// A later request of the holder can be the first to report the lock.
		isUnreported := index < 0 || candidates[index].User == request.Holder && candidates[index].Sent > request.Received
		isSuperseded := index < 0 && slices.ContainsFunc(grants, isNamed)
		if isUnreported && !isSuperseded && f.mayNameUnreportedLock(request) {
			return ""
		}
		if isUnreported || candidates[index].User != request.Holder || candidates[index].Release.Received < request.Sent {
			return fmt.Sprintf("was refused because of lock %q of %s, which was not live", request.LockID, request.Holder)
		}
	}
	return ""
}

// checkPosition describes what is wrong with an answer's claim about the file's head, if anything.
func (f *File) checkPosition(request *LockRequest, rules Rules) string {
	// During the request, the head was a link from oldestHead to newestHead.
	oldestHead := sort.Search(len(f.edits), func(index int) bool { return f.edits[index].Received >= request.Sent })
	newestHead := sort.Search(len(f.edits), func(index int) bool { return f.edits[index].Sent > request.Received })
	if request.Outcome == Granted {
		oldestHead = newestHead // Only holders edit, so every edit sent by now preceded the grant.
	}
	if request.MissingRevision == "" {
		if request.Outcome == RefusedBehind || request.Position < oldestHead {
			return fmt.Sprintf("named no missing revision at position %d, with the head at link %d or later", request.Position, oldestHead)
		}
		return ""
	}
	link := f.findLink(request.MissingRevision)
	if link == 0 && !rules.IsBaseRevision(f, request.MissingRevision) {
		return fmt.Sprintf("named the missing revision %s, which is no link", request.MissingRevision)
	}
	if link <= request.Position || link < oldestHead || link > newestHead {
		return fmt.Sprintf("named link %d as missing at position %d, with the head between links %d and %d",
			link, request.Position, oldestHead, newestHead)
	}
	return ""
}

// CheckLiveLocks compares a replica's list of all live locks, taken while no
// request was in flight, with the record. It returns the orphans: locks from
// attempts whose outcome the driver never learned.
func (r *Record) CheckLiveLocks(replica string, locks []api.Lock) (orphans []api.Lock) {
	const unexplainedFormat = "replica %s lists lock %s of %s on %s, which was released or never granted"
	type scopedPath struct{ scope, path string }
	unexplained := make(map[scopedPath]api.Lock, len(locks))
	for _, lock := range locks {
		if other, isListed := unexplained[scopedPath{lock.Scope, lock.Path}]; isListed {
			r.AddViolation("replica %s lists the two locks %s and %s for %s", replica, other.ID, lock.ID, lock.Path)
		}
		unexplained[scopedPath{lock.Scope, lock.Path}] = lock
	}
	for _, file := range r.ListFiles() {
		key := scopedPath{file.Scope, file.Path}
		lock, isListed := unexplained[key]
		if index := slices.IndexFunc(file.requests, (*LockRequest).isLive); index >= 0 {
			if grant := file.requests[index]; lock.ID != grant.LockID || lock.Owner.Name != grant.User {
				r.AddFileViolation(file, "replica %s lost lock %s of %s on %s", replica, grant.LockID, grant.User, file.Path)
			}
			delete(unexplained, key)
			continue
		}
		if isListed && file.mayHaveOrphan(lock.Owner.Name) {
			orphans = append(orphans, lock)
		} else if isListed {
			r.AddFileViolation(file, unexplainedFormat, replica, lock.ID, lock.Owner.Name, lock.Path)
		}
		delete(unexplained, key)
	}
	for _, lock := range unexplained {
		r.AddViolation(unexplainedFormat, replica, lock.ID, lock.Owner.Name, lock.Path)
	}
	return orphans
}

// CheckChain compares a replica's chain of file, taken while no push was in flight, with the record.
func (r *Record) CheckChain(replica string, file *File, links []api.Link) {
	edits := file.GetEdits()
	isEqual := slices.EqualFunc(edits, links, func(edit Edit, link api.Link) bool {
		return link.Revision == edit.Revision.String() && link.Author == edit.Author && link.Branch == edit.Branch && !link.Void
	})
	if !isEqual {
		r.AddFileViolation(file, "replica %s has a chain of %d links for %s that differs from its %d recorded edits",
			replica, len(links), file.Path, len(edits))
	}
}
