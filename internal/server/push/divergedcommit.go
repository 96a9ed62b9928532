package push

import (
	"cmp"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/state"
)

// Every clone that pulls or submits at a cut-off replica gets that office's provisional commits. If one of those pushes
// diverges, the clone's next push would publish it under another user's name, even after its author has discarded it.
// So its commits are marked, and only their pusher or the option "land=COMMIT" publishes them or a rebased copy.

// MarkDivergedCommits marks commits, which are not accepted, as the caller's. One that has diverged before keeps its pusher.
func MarkDivergedCommits(objects *evaluation.History, commits []oid.ID) error {
	objects.Keys.DivergenceEpoch().Put(objects.Txn, state.Marker{})
	if len(commits) > maxIndexedCommitCount {
		commits = commits[len(commits)-maxIndexedCommitCount:]
	}
	for _, id := range commits {
		pusher, err := findDivergedPusher(objects, id)
		if err != nil {
			return err
		}
		objects.Keys.CommitPusher(id).Put(objects.Txn, cmp.Or(pusher, objects.Request.Caller.Name))
		if pusher != "" {
			continue
		}
		if err := markCopies(objects, id); err != nil {
			return err
		}
	}
	return nil
}

// HasForeignDivergedCommit reports whether tip, whose commits are marked, has one that diverged with another user's push.
func HasForeignDivergedCommit(objects *evaluation.History, rules chain.Rules, tip oid.ID) (bool, error) {
	added, err := ListNewObjects(objects, rules, []oid.ID{tip})
	return slices.ContainsFunc(added.IDs, func(commit oid.ID) bool {
		pusher, isDiverged := objects.Keys.CommitPusher(commit).Get(objects.Reader)
		return isDiverged && pusher != objects.Request.Caller.Name
	}), err
}

// findDivergedPusher returns the user whose diverged push has commit, which is not accepted, or its original. It returns ""
// if there is none. Only a replay records the pusher of a commit that is not accepted.
func findDivergedPusher(objects *evaluation.History, commit oid.ID) (string, error) {
	if pusher, isDiverged := objects.Keys.CommitPusher(commit).Get(objects.Reader); isDiverged {
		return pusher, nil
	}
	return findOriginalPusher(objects, commit)
}

// publishesCommits is false for a rescue branch, which must save any local history, and for a private one.
func publishesCommits(command gitproto.Command) bool {
	branch := state.GetBranchName(command.Ref)
	return refname.IsBranch(command.Ref) && !command.New.IsZero() && !pushcheck.IsRescueBranch(branch) && !api.IsPrivateBranch(branch)
}

// findForeignPusher is findDivergedPusher for a commit that command would publish for another user than the caller.
func findForeignPusher(objects *evaluation.History, command gitproto.Command, commit oid.ID) (string, error) {
	pusher, err := findDivergedPusher(objects, commit)
	if err != nil || pusher == "" || pusher == objects.Request.Caller.Name {
		return "", err
	}
	isPushed, err := objects.IsAncestor(commit, command.New)
	if err != nil || !isPushed {
		return "", err
	}
	isRedundant, err := isRedundantMerge(objects, command, commit)
	if err != nil || isRedundant {
		return "", err
	}
	return pusher, nil
}

// isRedundantMerge reports whether commit is a merge without changes of its own, of commits that the branch of command has.
// A new branch is compared with the default branch.
func isRedundantMerge(objects *evaluation.History, command gitproto.Command, commit oid.ID) (bool, error) {
	parents, err := objects.Git.GetParents(commit)
	if err != nil || len(parents) < 2 {
		return false, err
	}
	defaultBranch, _ := objects.Keys.Ref(refname.DefaultBranch).Get(objects.Reader)
	for _, parent := range parents[1:] {
		hasLanded, err := ancestry.HasLanded(objects, command.Ref, parent, cmp.Or(command.Old, defaultBranch.Tip))
		if !hasLanded {
			return false, err
		}
	}
	changeCounts, err := treemerge.CountChanges(objects.Context, objects.Git, []oid.ID{commit})
	return len(changeCounts) == 0, err
}

// refuseDivergedCommits returns nil unless command publishes one of newCommits that is marked for another user, and that
// is neither one of p.Options.LandedCommits nor an ancestor of one.
func (p *Attempt) refuseDivergedCommits(objects *evaluation.History, command gitproto.Command, newCommits []oid.ID) error {
	if !publishesCommits(command) {
		return nil
	}
	var unchosen []explain.DivergedCommit
	var markedTips []oid.ID
	for _, commit := range slices.Backward(newCommits) {
		pusher, err := findForeignPusher(objects, command, commit)
		if err != nil {
			return err
		}
		if pusher == "" {
			continue
		}
		isAncestorOf := func(tip oid.ID) (bool, error) { return objects.IsAncestor(commit, tip) }
		hasMarkedDescendant, descendantError := sets.ContainsMatch(markedTips, isAncestorOf)
		isChosen, choiceError := sets.ContainsMatch(p.Options.LandedCommits, isAncestorOf)
		if err := cmp.Or(descendantError, choiceError); err != nil {
			return err
		}
		if !hasMarkedDescendant {
			markedTips = append(markedTips, commit)
		}
		if !isChosen {
			unchosen = append(unchosen, explain.DivergedCommit{Revision: commit.String(), Pusher: pusher})
		}
	}
	if len(unchosen) == 0 {
		return nil
	}
	slices.Reverse(unchosen)
	repair, err := planCopyRepair(objects, command, newCommits)
	return cmp.Or(err, explain.RefuseDivergedCommits(unchosen, markedTips, command.Ref, repair))
}
