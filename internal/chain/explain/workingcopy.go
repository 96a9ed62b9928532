package explain

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// DescribeWorkingCopy returns where a working copy is, as one line of printable text.
func DescribeWorkingCopy(workingCopy api.WorkingCopy) string {
	return FormatName(cmp.Or(workingCopy.Description, workingCopy.ID))
}

// RefuseLockHeldElsewhere refuses a working copy other than the one to which the
// user's own lock belongs. missing is the head if this one lacks it, and otherwise nil.
func RefuseLockHeldElsewhere(lock *api.Lock, branch string, missing *api.Link) *api.Refusal {
	lines := advice.Message{describeLockHeldElsewhere(lock)}
	if missing != nil {
		lines = append(lines, "It also has a newer edit that you do not have here.", DescribeLink(missing))
	}
	lines = append(lines, advice.NewRemedy("Or move the lock here", advice.Run("git causal lock --move").WithFlag("--sync", missing != nil).With("", lock.Path)))
	refusal := newFileRefusal(api.CodeHeld, lock.Path, branch, missing, lines)
	refusal.Lock = lock
	return refusal
}

// RefuseReleaseElsewhere refuses a working copy that would release another one's lock.
func RefuseReleaseElsewhere(lock *api.Lock) *api.Refusal {
	remedy := advice.NewRemedy("Or release it from here", advice.Run("git causal unlock --force", lock.Path))
	refusal := newFileRefusal(api.CodeHeld, lock.Path, "", nil, append(advice.Message{describeLockHeldElsewhere(lock)}, remedy))
	refusal.Lock = lock
	return refusal
}

// RefuseReleaseByID is RefuseReleaseElsewhere for a caller whose scope is unknown. Git LFS finds a lock in any scope,
// and "git causal unlock" only in that of the current branch.
func RefuseReleaseByID(lock *api.Lock) *api.Refusal {
	refusal := RefuseReleaseElsewhere(lock)
	advice.Append(refusal, advice.NewRemedy("Or, from a branch outside scope "+FormatName(lock.Scope), advice.Run("git lfs unlock --force --id", lock.ID)))
	return refusal
}

func describeLockHeldElsewhere(lock *api.Lock) []string {
	return []string{
		FormatName(lock.Path) + " is locked by you in another working copy.",
		fmt.Sprintf("  %s, on branch %s, taken %s",
			DescribeWorkingCopy(lock.WorkingCopy), lock.Branch, humanize.Time(lock.LockedAt)),
		"If you edited it there, submit it there first: without the lock, that edit cannot land.",
	}
}
