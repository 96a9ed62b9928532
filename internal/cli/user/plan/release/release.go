// Package release decides which locks "git causal unlock" releases. It does no I/O.
package release

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
)

// Request is what the user has asked for.
type Request struct {
	// Selectors are the path arguments. None selects all of the user's locks in the scope.
	Selectors []pathspec.Selector
	// IsForced also releases the selected locks of the user's other working copies, and other users' locks on named files.
	IsForced bool
}

// Snapshot is what the command has read.
type Snapshot struct {
	Scope string
	// Held has the user's locks in Scope by file, those with a queued release too.
	Held        map[filekey.Key]api.Lock
	WorkingCopy api.WorkingCopy
	// IsOffline reports that Held is from the clone's ledger, and not from a majority.
	IsOffline bool
	// IsSelected reports whether the selectors match a file that the lock at lockPath covers.
	IsSelected func(lockPath string) bool
}

// Plan is the decision for a Request.
type Plan struct {
	// Released are the user's locks to release, unless their files have unpushed edits.
	Released []api.Lock
	// Kept are selected, and belong to another working copy.
	Kept []api.Lock
	// UnheldPaths are the named files on which the user has no lock. DecideUnheld decides each.
	UnheldPaths []string
}

// BuildCancelRequest returns the request that stops the user's earlier lock requests for the selected files that
// snapshot.Held lacks. For the others, the release stops them. isNeeded is false if there are none.
func BuildCancelRequest(request Request, snapshot Snapshot) (cancel api.CancelRequest, isNeeded bool) {
	cancel.Scope = snapshot.Scope
	for _, selector := range request.Selectors {
		if !selector.IsSingleFile() {
			return api.CancelRequest{Scope: snapshot.Scope}, true
		}
		if _, isHeld := lockset.FindCoveringLock(snapshot.Held, selector.Path); !isHeld {
			cancel.Paths = slices.Compact(append(cancel.Paths, selector.Path, filekey.GetGroupPath(selector.Path)))
		}
	}
	return cancel, len(cancel.Paths) > 0 || len(request.Selectors) == 0
}

// Decide returns the plan, or a refusal. The locks of another working copy, whose
// edits cannot be seen from this one, need both a path and request.IsForced.
func Decide(request Request, snapshot Snapshot) (plan Plan, _ error) {
	isElsewhere := func(lock api.Lock) bool { return lock.WorkingCopy.IsOtherThan(snapshot.WorkingCopy) }
	// A directory that was moved or deleted is no longer known to be one, and only the locks below it show that it was.
	containsLock := map[filekey.Key]bool{}
	for key := range snapshot.Held {
		for ; key != "." && !containsLock[key]; key = filekey.Key(path.Dir(string(key))) {
			containsLock[key] = true
		}
	}
	var refusals []*api.Refusal
	for _, selector := range request.Selectors {
		switch lock, isHeld := lockset.FindCoveringLock(snapshot.Held, selector.Path); {
		case isHeld && isElsewhere(lock) && !request.IsForced:
			refusals = append(refusals, explain.RefuseReleaseElsewhere(&lock))
		case !isHeld && selector.IsSingleFile() && !containsLock[filekey.FromPath(selector.Path)]:
			plan.UnheldPaths = append(plan.UnheldPaths, selector.Path)
		}
	}
	if len(refusals) > 0 {
		return Plan{}, explain.CombineFiles(refusals, "Nothing was unlocked.")
	}
	if snapshot.IsOffline && len(plan.UnheldPaths) > 0 {
		return Plan{}, advice.Refuse(api.CodeUnavailable,
			"You are offline, and this clone knows of no lock of yours on "+explain.FormatName(plan.UnheldPaths[0])+".",
			advice.NewRemedy("Once you are connected", advice.Run("git causal unlock", plan.UnheldPaths[0])))
	}
	for _, key := range slices.Sorted(maps.Keys(snapshot.Held)) {
		switch lock := snapshot.Held[key]; {
		case !snapshot.IsSelected(lock.Path):
		case isElsewhere(lock) && (!request.IsForced || len(request.Selectors) == 0):
			plan.Kept = append(plan.Kept, lock)
		default:
			plan.Released = append(plan.Released, lock)
		}
	}
	return plan, nil
}

// DescribeKept returns the notice of p.Kept, or nil if that is empty.
func (p Plan) DescribeKept() advice.Message {
	if len(p.Kept) == 0 {
		return nil
	}
	return advice.Message{
		fmt.Sprintf("Locks that were kept, because they belong to another working copy: %d", len(p.Kept)),
		"  " + explain.FormatName(p.Kept[0].Path) + " is locked in " + explain.DescribeWorkingCopy(p.Kept[0].WorkingCopy),
		advice.NewRemedy("See them all", advice.Run("git causal status")),
	}
}

// DecideUnheld takes one of Plan.UnheldPaths and the server's live locks on it. It returns the id of
// the lock to release by force, or "" if the file is not locked. Another user's lock needs request.IsForced.
func DecideUnheld(request Request, filePath string, locks []api.Lock) (lockID string, _ error) {
	switch {
	case len(locks) == 0:
		return "", nil
	case request.IsForced:
		return locks[0].ID, nil
	}
	refusal := advice.Refuse(api.CodeHeld, explain.FormatName(filePath)+" is locked by "+locks[0].Owner.Name+", not by you.",
		advice.NewRemedy("An admin can release it", advice.Run("git causal unlock --force --reason TEXT", filePath)))
	refusal.Path, refusal.Lock = filePath, &locks[0]
	return "", refusal
}
