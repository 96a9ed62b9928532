package submit

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A submit never copies a commit. It fast-forwards if the branch's tip is on its first-parent line, and otherwise lands as a
// merge of that tip and the submitted commit. So "landed" means "is an ancestor", and the branch's first-parent line only grows.

// submitLanding is a submit on one tip of its branch.
type submitLanding struct {
	ancestry.CommitPartition
	oldTip, newTip oid.ID
	// revision is what the reply names: NewTip, or for a repetition the revision that landed first.
	revision oid.ID
	// changeCounts is of the unlanded commits. It is nil unless NewTip is the server's merge.
	changeCounts treemerge.ChangeCounts
}

func (u *submit) partitionCommits(objects *evaluation.History, tip oid.ID) (ancestry.CommitPartition, error) {
	commits, err := ancestry.ListExclusiveCommits(objects, objects.Git, u.tip, tip)
	if err != nil {
		return ancestry.CommitPartition{}, err
	}
	return ancestry.PartitionCommits(objects, u.refName, commits, tip)
}

// planLanding returns the tip that the submit makes of tip, or refuses it. objects reads workspace, which has the submit's objects.
func (u *submit) planLanding(objects *evaluation.History, rules chain.Rules, tip oid.ID, workspace *gitstore.Incoming) (landing submitLanding, err error) {
	landing = submitLanding{oldTip: tip, newTip: u.tip, revision: u.tip}
	if err := objects.EnsureObjects(tip); err != nil {
		return landing, err
	}
	if err := objects.EnsureObjects(u.tip); err != nil {
		return landing, push.RefuseMissingObject(err)
	}
	if err := push.CheckBranchTip(objects, gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
		return landing, err
	}
	if landing.CommitPartition, err = u.partitionCommits(objects, tip); err != nil {
		return landing, err
	}
	if len(landing.Unlanded) == 0 {
		landing.newTip = tip
		landing.revision, err = ancestry.FindLandedRevision(objects, u.refName, u.tip, tip)
		return landing, err
	}
	// This precedes the refusal of an overlap, whose cure would keep those commits.
	if err := push.RefuseUnauthorizedCommits(objects, rules, objects.Git, u.refName, u.tip, landing.Unlanded); err != nil {
		return landing, err
	}
	if isFastForward, err := isOnFirstParentLine(objects, tip, u.tip); isFastForward || err != nil {
		return landing, err
	}
	if landing.changeCounts, err = treemerge.CountChanges(objects.Context, objects.Git, landing.Unlanded); err != nil {
		return landing, err
	}
	merger := treemerge.Merger{Workspace: workspace, Source: workspace.Reader}
	if landing.newTip, err = merger.MergeSubmit(objects.Context, tip, u.tip, landing.changeCounts); err != nil {
		return landing, u.explainMergeError(objects, rules, landing, workspace, err)
	}
	landing.revision = landing.newTip
	return landing, nil
}

// isOnFirstParentLine reports whether first parents lead from commit to ancestor. It reads only commits that ancestor lacks.
func isOnFirstParentLine(objects *evaluation.History, ancestor, commit oid.ID) (bool, error) {
	for commit != ancestor {
		if isBehind, err := objects.IsAncestor(commit, ancestor); isBehind || err != nil {
			return false, err
		}
		parents, err := objects.Git.GetParents(commit)
		if err != nil || len(parents) == 0 {
			return false, err
		}
		commit = parents[0]
	}
	return true, nil
}

// explainMergeError turns cause, an error of MergeSubmit, into a refusal.
func (u *submit) explainMergeError(objects *evaluation.History, rules chain.Rules, landing submitLanding, workspace *gitstore.Incoming, cause error) error {
	overlap, isOverlap := errors.AsType[*treemerge.OverlapError](cause)
	_, isDirectoryMove := errors.AsType[*treemerge.DirectoryMoveError](cause)
	if !isOverlap && !isDirectoryMove && !errors.Is(cause, treemerge.ErrNoMergeBase) && !errors.Is(cause, gitstore.ErrPathConflict) {
		return cause
	}
	added, err := push.ListNewObjects(objects, rules, []oid.ID{u.tip})
	if err == nil {
		err = u.refuseCopiedCommits(objects, landing.oldTip, added.IDs, workspace)
	}
	isLinear, linearError := isLinearHistory(objects.Git, landing.Unlanded)
	if err := cmp.Or(err, linearError); err != nil {
		return err
	}
	// A rebase copies accepted commits, drops merges, and omits a change that the branch has too but not that change's revert.
	canRebase := isLinear && slices.Equal(added.IDs, landing.Unlanded) && (!isOverlap || !overlap.IsIdentical) &&
		!slices.ContainsFunc(slices.Collect(maps.Values(landing.changeCounts)), func(count int) bool { return count > 1 })
	branch := state.GetBranchName(u.refName)
	if isOverlap {
		return explain.RefuseOverlap(overlap.Path, branch, explain.BuildUpdateCommand(branch, !canRebase))
	}
	return explain.RefuseSubmitMerge(cause, branch, explain.BuildUpdateCommand(branch, !canRebase))
}

// refuseCopiedCommits returns the refusal that any merge of tip and u.tip gets from RefuseCopiedOriginals, which no merge in the clone cures.
func (u *submit) refuseCopiedCommits(objects *evaluation.History, tip oid.ID, newCommits []oid.ID, workspace *gitstore.Incoming) error {
	tree, err := workspace.GetTree(tip)
	if err != nil {
		return err
	}
	merge, err := workspace.WriteCommit(&object.Commit{Tree: tree, Parents: []oid.ID{tip, u.tip}})
	if err != nil {
		return err
	}
	attempt := push.Attempt{Commands: []gitproto.Command{{Ref: u.refName, Old: tip, New: merge}}, Options: u.options}
	return attempt.RefuseCopiedOriginals(objects, append(slices.Clip(newCommits), merge))
}

func isLinearHistory(git *gitstore.Reader, commits []oid.ID) (bool, error) {
	for _, commit := range commits {
		if parents, err := git.GetParents(commit); err != nil || len(parents) != 1 {
			return false, err
		}
	}
	return true, nil
}
