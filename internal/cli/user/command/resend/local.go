package resend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// keepLocally makes the user's commits in work unpushed work, and takes the other
// missing commits off the local branches that follow work.Branch. It then archives work.
func (r *resender) keepLocally(ctx context.Context, work lostwork.MissingWork) error {
	tip, err := r.fetchServerTip(ctx, work.Branch)
	if err == nil && tip.IsZero() {
		tip, err = history.FindForkPoint(ctx, r.repo, work.Commit)
	}
	if err != nil {
		return err
	}
	followers, err := history.ListFollowers(ctx, r.repo)
	if err != nil {
		return err
	}
	isMerged, err := r.findMergedCommits(ctx, work)
	if err != nil {
		return err
	}
	kept, omitted := r.splitCommits(work, isMerged)
	if r.waitsForOthers(work) {
		return r.reportWait(ctx, work, followers[work.Branch], tip, omitted)
	}
	hasKeptWork := len(kept) > 0 || (!work.LostTip.IsZero() && !r.options.Discards)
	if hasKeptWork && len(followers[work.Branch]) == 0 {
		if err := gitrepo.WriteRefs(ctx, r.repo.Git, map[string]oid.ID{api.BranchRefPrefix + work.Branch: work.Commit}); err != nil {
			return err
		}
		followers[work.Branch] = []string{work.Branch}
	}
	newestKept := cmp.Or(work.LostTip, work.Commit)
	if len(kept) > 0 {
		newestKept = kept[0].ID
	}
	var carrier string // It is a follower that has the kept commits.
	for _, follower := range followers[work.Branch] {
		oldTip, err := r.repo.ResolveCommit(ctx, api.BranchRefPrefix+follower)
		if err != nil {
			return err
		}
		hasKept, err := r.repo.Ancestry.IsAncestor(newestKept, oldTip)
		if err == nil && !tip.IsZero() {
			err = r.omitFromFollower(ctx, work, follower, oldTip, tip, omitted)
		}
		if err != nil {
			return err
		}
		if hasKept && carrier != work.Branch {
			carrier = follower
		}
	}
	archivedRef, err := lostwork.ArchiveWork(ctx, r.repo, r.store, work)
	if err != nil {
		return err
	}
	if hasKeptWork && r.manualTips[work.Branch] != work.Commit {
		err = r.describeKeptWork(ctx, work, carrier, archivedRef, len(omitted) > 0)
	}
	if foreign := lostwork.SelectNonMerges(omitted); r.options.Discards {
		r.addRemaining("Sent nothing to " + explain.FormatName(work.Branch) + ". Its missing commits are kept at " + archivedRef)
	} else if len(foreign) > 0 {
		r.addRemaining(fmt.Sprintf("Commits of %s that are still missing from %s: %d. The clones that pushed them can resend them, and this one keeps them at %s",
			lostwork.FormatAuthors(foreign), explain.FormatName(work.Branch), len(foreign), archivedRef))
	}
	return err
}

// splitCommits returns the commits of work that become unpushed work, and the others. isMerged is from findMergedCommits.
func (r *resender) splitCommits(work lostwork.MissingWork, isMerged map[oid.ID]bool) (kept, omitted []history.CommitSummary) {
	for _, commit := range work.Commits {
		if !r.options.Discards && (work.IsOwn[commit.ID] || isMerged[commit.ID] || r.options.IncludesOthers) {
			kept = append(kept, commit)
		} else {
			omitted = append(omitted, commit)
		}
	}
	return kept, omitted
}

// findMergedCommits returns the commits that another branch of the server has, and that a merge of the user's has brought into
// a push of work whose old tip is not recorded. That push may have landed them, so its merge must stay.
func (r *resender) findMergedCommits(ctx context.Context, work lostwork.MissingWork) (map[oid.ID]bool, error) {
	record, err := r.store.ReadPushRecord()
	if err != nil {
		return nil, err
	}
	lacksOldTip := slices.ContainsFunc(record.Updates, func(update localstate.RefUpdate) bool {
		return update.IsLost && update.GetBranch() == work.Branch && !update.HasOldTip
	})
	if !lacksOldTip && work.Kind != history.KeptProvisional {
		return nil, nil
	}
	unpushed, err := history.ListUnpushed(ctx, r.repo, work.Commit)
	if err != nil {
		return nil, err
	}
	parents := map[oid.ID][]oid.ID{}
	var queue []oid.ID
	for _, commit := range work.Commits {
		parents[commit.ID] = commit.Parents
		if work.IsOwn[commit.ID] && len(commit.Parents) > 1 {
			queue = append(queue, commit.Parents[1:]...)
		}
	}
	isMerged := map[oid.ID]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		if commit := queue[0]; !isMerged[commit] && !slices.Contains(unpushed, commit) {
			isMerged[commit], queue = true, append(queue, parents[commit]...)
		}
	}
	return isMerged, nil
}

// describeKeptWork tells the user how to publish the commits of work that were not sent. carrier is the local branch that has them, or "".
func (r *resender) describeKeptWork(ctx context.Context, work lostwork.MissingWork, carrier, archivedRef string, hasOmitted bool) error {
	if _, hasManualStep := r.manualTips[work.Branch]; hasManualStep {
		r.obstacles[work.Branch] = "it builds on the lost write above, which must be repeated first"
	}
	summary := fmt.Sprintf("Your push to %s was not repeated, because %s.", explain.FormatName(work.Branch),
		cmp.Or(r.obstacles[work.Branch], "the branch is not where that push found it"))
	if carrier == "" {
		command := advice.Run("git merge --no-edit", archivedRef)
		if hasOmitted && len(work.ListCommits(true)) > 0 {
			command = buildCherryPick(work)
		} else if hasOmitted {
			command = advice.Run("git merge --no-edit", cmp.Or(work.LostTip, work.Commit).Abbreviate())
		}
		r.addRemaining(summary+" No local branch has its commits any longer, and they are kept at "+archivedRef,
			advice.NewRemedy("If they are still needed, on that branch", command))
		return nil
	}
	summary += " Its commits are unpushed work on " + explain.FormatName(carrier) + "."
	command := advice.Run("git switch", carrier)
	tip, err := r.repo.ResolveCommit(ctx, api.BranchRefPrefix+carrier)
	if err != nil {
		return err
	}
	absentPaths, err := r.listAbsentContents(ctx, tip)
	if err != nil {
		return err
	}
	base, err := history.FindForkPoint(ctx, r.repo, tip)
	if err != nil {
		return err
	}
	commands, err := r.appendLockCommand(ctx, []advice.Script{command}, work.Branch, base, tip)
	if len(absentPaths) == 0 {
		r.addRemaining(summary, advice.NewRemedy("Check them, then submit them", append(commands, advice.Run("git causal submit"))...))
		return err
	}
	commands = append(commands, advice.Run("git reset --soft", base.Abbreviate()), advice.Run("git causal submit -m", "Restore lost work"))
	r.addRemaining(summary, advice.NewRemedy("Submit only their result, as one commit", commands...))
	return err
}

// appendLockCommand adds to commands the lock of the free files that a submit of tip, which forks at base, to branchName needs.
func (r *resender) appendLockCommand(ctx context.Context, commands []advice.Script, branchName string, base, tip oid.ID) ([]advice.Script, error) {
	paths, err := history.ListPathsChangedByUnpushed(ctx, r.repo, tip)
	if err != nil {
		return commands, err
	}
	if r.serverTips[branchName].IsZero() {
		branchName = api.DefaultBranch // The server answers for no branch that it lacks.
	}
	paths, err = r.listFreePaths(ctx, api.Branch{Name: branchName}, base, paths)
	if err != nil || len(paths) == 0 {
		return commands, nil //nolint:nilerr // The refusal of the submit then names the locks.
	}
	return append(commands, advice.Run("git causal lock", sliceutil.MapSlice(paths, r.repo.GetRelativePath)...)), nil
}

// buildCherryPick returns the command that copies the user's commits in work, oldest first.
func buildCherryPick(work lostwork.MissingWork) advice.Script {
	var revisions []string
	for _, commit := range slices.Backward(work.ListCommits(true)) {
		revisions = append(revisions, commit.ID.Abbreviate())
	}
	return advice.Run("git cherry-pick", revisions...)
}

// planOmission plans a copy of oldTip, that of follower, on tip that lacks omitted. It refuses if a kept commit builds on one of those.
func (r *resender) planOmission(ctx context.Context, follower string, oldTip, tip oid.ID, omitted []history.CommitSummary) (rewrite.Rewriting, error) {
	rewriting, err := rewrite.PlanOmission(ctx, r.repo, oldTip, tip, sliceutil.MapSlice(omitted, func(commit history.CommitSummary) oid.ID { return commit.ID }))
	if err != nil || len(rewriting.IsOmitted) == 0 || r.options.Discards {
		return rewriting, err
	}
	paths, err := rewrite.ListDependentPaths(r.repo, rewriting)
	if err != nil || len(paths) == 0 {
		return rewriting, err
	}
	return rewriting, advice.Refuse(refusal.CodeMergeConflict,
		fmt.Sprintf("Your commits on %s build on changes of %s to %s, which the server has lost too. The branch is unchanged.",
			explain.FormatName(follower), lostwork.FormatAuthors(omitted), refusal.SummarizePaths(paths)),
		advice.NewRemedy("Repeat the command after their resend, or treat their commits as yours", advice.Run("git causal resend --all")),
		advice.NewRemedy("Or leave the missing commits in this clone only", advice.Run("git causal resend --discard")))
}

// omitFromFollower replaces oldTip, that of follower, by a copy on tip that lacks omitted. It does nothing if oldTip has none of those.
func (r *resender) omitFromFollower(
	ctx context.Context, work lostwork.MissingWork, follower string, oldTip, tip oid.ID, omitted []history.CommitSummary,
) error {
	rewriting, err := r.planOmission(ctx, follower, oldTip, tip, omitted)
	if err != nil || len(rewriting.IsOmitted) == 0 {
		return err
	}
	// A branch that the server has lost has no edit to conflict with, so any scope tells its unmergeable files.
	branch, _, _ := r.server.GetBranch(ctx, work.Branch)
	rewriting.Resolve = mergeplan.NewResolver(ctx, r.repo, r.server, cmp.Or(branch.Scope, api.DefaultScope))
	newTip, err := rewrite.Rewrite(ctx, r.repo, oldTip, rewriting)
	if err == nil {
		err = r.moveLocalBranch(ctx, follower, oldTip, newTip)
	}
	if !checkout.IsObstructed(err) {
		return err
	}
	remedy := advice.NewRemedy("Set those changes aside, and repeat the command",
		advice.Run("git stash --include-untracked"), advice.Run("git causal resend"), advice.Run("git stash pop"))
	if _, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		remedy = advice.NewRemedy("Move your unpushed commits yourself, then repeat the command",
			advice.Run("git rebase --onto", tip.String(), work.Commit.String(), follower))
	}
	return advice.Refuse(refusal.CodeLocalEdits, "Local branch "+explain.FormatName(follower)+" was not updated: "+err.Error()+".", remedy)
}

// moveLocalBranch also updates the worktree that has the branch checked out, if there is one.
func (s *sender) moveLocalBranch(ctx context.Context, branch string, oldTip, newTip oid.ID) error {
	if branch == s.repo.Branch {
		return s.tracker.MoveBranch(ctx, newTip)
	}
	worktree, err := s.repo.OpenWorktree(ctx, branch)
	if err != nil {
		return err
	}
	if worktree == nil {
		return s.repo.Git.Run(ctx, "update-ref", "-m", "resend", api.BranchRefPrefix+branch, newTip.String(), oldTip.String())
	}
	worktree.Git = s.repo.Git
	worktree.Git.Directory = worktree.Root
	return checkout.MoveBranch(ctx, worktree, newTip)
}

// followRepeatedPushes fast-forwards the current branch to its repeated pushes, which a pull without setup may have dropped from it.
func (r *resender) followRepeatedPushes(ctx context.Context) error {
	name := cmp.Or(r.repo.GetUpstream(r.repo.Branch), r.repo.Branch)
	if !slices.ContainsFunc(r.result.Repeated, func(push RepeatedPush) bool { return push.Branch == name }) {
		return nil
	}
	isBehind, err := r.repo.Ancestry.IsAncestor(r.repo.Head, r.serverTips[name])
	if err != nil || !isBehind || r.repo.Head == r.serverTips[name] {
		return err
	}
	return r.tracker.MoveBranch(ctx, r.serverTips[name])
}
