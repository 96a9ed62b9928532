// Package merge decides what "git causal merge" asks, locks and reports. It does no I/O.
package merge

import (
	"cmp"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/refusal"
)

// Options are the arguments of the command.
type Options struct {
	// Source is a branch on the server. It defaults to the current branch.
	Source string
	// Ours and Theirs choose a side for the files that both sides edited.
	Ours, Theirs []string
	// Squash makes one commit with a single parent, whose trailers keep the positions of a merge.
	Squash bool
}

// RefuseConflicts returns nil if the user has nothing to decide. stalePaths have an unpushed change that lacks the
// head, and undecidedPaths need the choice of a side. command repeats the merge.
func RefuseConflicts(stalePaths, undecidedPaths []string, options Options, command advice.Script) error {
	if paths := stalePaths; len(paths) > 0 {
		return advice.Refuse(refusal.CodeMergeConflict,
			"Your unpushed change to "+refusal.SummarizePaths(paths)+" conflicts with a newer edit. Nothing was changed.",
			advice.NewRemedy("Save your version to a branch of its own, then merge",
				advice.Run("git causal rescue", paths...), AddChoices(command, options.Ours, options.Theirs)))
	}
	paths := undecidedPaths
	if len(paths) == 0 {
		return nil
	}
	ours, theirs := slices.Concat(options.Ours, paths), slices.Concat(options.Theirs, paths)
	summary := refusal.SummarizePaths(paths)
	return advice.Refuse(
		refusal.CodeMergeConflict,
		"The branches have conflicting versions of "+summary+", which cannot be merged. Nothing was changed.",
		advice.NewRemedy("Keep this branch's version", AddChoices(command, ours, options.Theirs)),
		advice.NewRemedy("Or take the other one", AddChoices(command, options.Ours, theirs)),
	)
}

// AddChoices returns command with the options that choose a side for each of ours and theirs.
func AddChoices(command advice.Script, ours, theirs []string) advice.Script {
	for _, path := range ours {
		command = command.With("--ours", path)
	}
	for _, path := range theirs {
		command = command.With("--theirs", path)
	}
	return command
}

// DescribeOutcome says what a merge did to a file of the branch, as the start of a sentence.
func DescribeOutcome(ours, merged trees.File) string {
	switch {
	case ours.IsAbsent() && merged.IsAbsent():
		return "Did not add"
	case merged.IsAbsent():
		return "Deleted"
	case ours.IsAbsent():
		return "Added"
	case ours.ID == merged.ID:
		return "Kept this branch's version of"
	default:
		return "Replaced this branch's version of"
	}
}

// GroupLockRequests returns one request per branch and revisions that locks are based on. currentBranch is the default.
func GroupLockRequests(locks []api.PlannedLock, currentBranch string) (requests []api.LockRequest) {
	for _, lock := range locks {
		branch := cmp.Or(lock.Branch, currentBranch)
		index := slices.IndexFunc(requests, func(request api.LockRequest) bool {
			return request.Branch == branch && request.BaseRevision == lock.BaseRevision &&
				slices.Equal(request.MergedRevisions, lock.MergedRevisions)
		})
		if index < 0 {
			request := api.LockRequest{Branch: branch, BaseRevision: lock.BaseRevision, MergedRevisions: lock.MergedRevisions, SkipMergeable: true}
			index, requests = len(requests), append(requests, request)
		}
		requests[index].Paths = append(requests[index].Paths, lock.Path)
	}
	return requests
}

// DriverAction is what the merge driver does with one file.
type DriverAction int

// Values of DriverAction.
const (
	// DriverConflict leaves the choice to the user.
	DriverConflict DriverAction = iota
	// DriverMergeLines merges a file that has no chain as text.
	DriverMergeLines
	// DriverKeepOurs keeps the current version, which is the later link.
	DriverKeepOurs
	// DriverTakeTheirs takes the other version, which is the later link.
	DriverTakeTheirs
)

// ChooseDriverAction applies reply, which is nil if the server gave none. theirsRevision stands for the other side in it.
// isPick reports a cherry-pick, revert or stash. That selects one change, and the order of two links does not say
// whether the later one has the earlier one's.
func ChooseDriverAction(reply *api.MergeReply, theirsRevision string, isPick bool) DriverAction {
	switch {
	case reply == nil || len(reply.Conflicts) > 0:
		return DriverConflict
	case len(reply.Files) == 0:
		return DriverMergeLines
	case isPick:
		return DriverConflict
	case reply.Files[0].Revision == theirsRevision:
		return DriverTakeTheirs
	}
	return DriverKeepOurs
}
