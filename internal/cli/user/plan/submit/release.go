// Package submit decides what a submit commits, whether it pushes, and which locks it releases. Its functions have no side effects.
//
// Invariants:
//  1. A lock is released only if the submit publishes a change of its file, and no other edit of it remains in the clone.
//  2. api.PushOptionUnlock releases the lock of every file that a push changes, so it is sent only if the plan keeps none of those.
package submit

import (
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/api"
)

// Candidate is one of the user's locks in the branch's scope. Each fact covers the file and its sidecars.
type Candidate struct {
	Lock api.Lock
	// IsHeldElsewhere reports that another working copy of the user holds Lock.
	IsHeldElsewhere bool
	// IsPublished reports that a commit of the submit changes the file.
	IsPublished          bool
	HasUncommittedChange bool
	HasStashedEdit       bool
}

// Release says which locks a submit releases, and how.
type Release struct {
	Locks []api.Lock
	// IsInPush reports that the push itself releases Locks. Otherwise a request follows it.
	IsInPush bool
	// HasUncommittedChange reports that a file of this working copy's locks has one.
	HasUncommittedChange bool
}

// DecideRelease plans the release of candidates. keepsLocks releases none. mayChangeHeldFile reports that the push can change
// a file whose lock another working copy holds.
func DecideRelease(candidates []Candidate, keepsLocks, mayChangeHeldFile bool) Release {
	plan := Release{IsInPush: !keepsLocks && !mayChangeHeldFile}
	for _, candidate := range candidates {
		plan.IsInPush = plan.IsInPush && !candidate.HasStashedEdit
		switch {
		case candidate.IsHeldElsewhere:
		case candidate.HasUncommittedChange:
			plan.IsInPush, plan.HasUncommittedChange = false, true
		case candidate.IsPublished && !candidate.HasStashedEdit && !keepsLocks:
			plan.Locks = append(plan.Locks, candidate.Lock)
		}
	}
	return plan
}

// Keep removes the locks that isKept accepts from the plan, and returns them.
func (p *Release) Keep(isKept func(api.Lock) bool) (kept []api.Lock) {
	p.Locks = slices.DeleteFunc(p.Locks, func(lock api.Lock) bool {
		if !isKept(lock) {
			return false
		}
		kept, p.IsInPush = append(kept, lock), false
		return true
	})
	return kept
}

// FindReleasedVersion returns the version at which the push has released the plan's locks, given the server's messages for it.
// It returns 0 unless the push has released exactly as many locks as the plan has.
func (p *Release) FindReleasedVersion(messages []string) uint64 {
	var lockCount, version uint64
	for _, message := range messages {
		// A malformed number gives 0.
		if text, isCount := strings.CutPrefix(message, api.ReleasedPrefix); isCount {
			lockCount, _ = strconv.ParseUint(text, 10, 64)
		} else if text, isVersion := strings.CutPrefix(message, api.VersionPrefix); isVersion {
			version, _ = strconv.ParseUint(text, 10, 64)
		}
	}
	if !p.IsInPush || lockCount != uint64(len(p.Locks)) {
		return 0
	}
	return version
}
