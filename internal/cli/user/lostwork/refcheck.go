package lostwork

import (
	"context"
	"maps"
	"math"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// maxReflogLength bounds the earlier tips of one branch that a check sends.
const maxReflogLength = 2000

// refCheck is one comparison of the clone's record of pushed commits with the server.
//
// It establishes three invariants. A missing tip that contains a lost push of the clone, or whose missing commits a
// local branch has, is under a kept ref. Every other missing tip is under an archived one. No checked remote-tracking
// ref or reflog has a missing commit, so Git and git-causal treat such commits as unpushed and drop none.
type refCheck struct {
	repo   *gitrepo.Repository
	server *client.Client
	store  *localstate.Store
	record localstate.PushRecord
	// kept are the kept refs before the check. Unless isRestored, only their branches are checked.
	kept       []history.KeptRef
	isRestored bool

	trackingTips map[string]oid.ID
	followers    map[string][]string
	// isUsed has the branches that the clone has pushed to, that have a kept ref, or that a local branch follows.
	isUsed map[string]bool
	// reflogs are those of the used branches, newest entry first.
	reflogs map[string][]history.TrackingUpdate
	// lostPushes are the lost fast-forwards, by the branch and the newest commit that the clone has of each.
	lostPushes map[branchCommit]localstate.RefUpdate
	// isMissingTip has the checked tips that their branch has lost. Another branch may have the commit.
	isMissingTip map[branchCommit]bool
	// missingCommits has those tips, and their ancestors, that a majority does not have. See getCommitKey.
	missingCommits map[branchCommit]history.CommitSummary
	isRewound      bool
}

type branchCommit struct {
	branch string
	commit oid.ID
}

func (c *refCheck) run(ctx context.Context) ([]MissingWork, error) {
	if err := c.readRefs(ctx); err != nil {
		return nil, err
	}
	if c.isRestored {
		if err := c.markLostWrites(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.settleObsoleteUpdates(ctx); err != nil {
		return nil, err
	}
	candidates, err := c.selectMissingTips(ctx, c.listCheckedTips())
	if err != nil {
		return nil, err
	}
	if err := c.findMissingAncestors(ctx, candidates); err != nil {
		return nil, err
	}
	// The kept refs are written before the remote-tracking refs lose their commits.
	missing, err := c.writeKeptRefs(ctx, candidates)
	if err != nil {
		return nil, err
	}
	return missing, c.rewindTrackingRefs(ctx, candidates)
}

// readRefs fills c.trackingTips, c.followers, c.isUsed and c.reflogs.
func (c *refCheck) readRefs(ctx context.Context) (err error) {
	if c.trackingTips, err = c.repo.ListTrackingTips(ctx); err != nil {
		return err
	}
	if c.followers, err = history.ListFollowers(ctx, c.repo); err != nil {
		return err
	}
	c.isUsed = map[string]bool{}
	for branch := range c.followers {
		c.isUsed[branch] = true
	}
	for _, ref := range c.kept {
		c.isUsed[ref.Branch] = true
	}
	for _, update := range c.record.Updates {
		c.isUsed[update.GetBranch()] = true
	}
	if c.reflogs, err = history.ListTrackingUpdates(ctx, c.repo, c.listCheckedBranches()); err != nil {
		return err
	}
	for branch, reflog := range c.reflogs {
		recent := slices.Clip(reflog[:min(len(reflog), maxReflogLength)])
		c.isUsed[branch] = c.isUsed[branch] || slices.ContainsFunc(recent, func(entry history.TrackingUpdate) bool { return entry.IsPush })
		if !c.isUsed[branch] {
			delete(c.reflogs, branch)
			continue
		}
		if tip := history.FindInitialTip(ctx, c.repo, branch, len(recent)); !tip.IsZero() {
			recent = append(recent, history.TrackingUpdate{Tip: tip})
		}
		c.reflogs[branch] = recent
	}
	return nil
}

// listCheckedBranches returns the sorted names of the checked remote-tracking refs.
func (c *refCheck) listCheckedBranches() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.trackingTips)), func(branch string) bool {
		return !c.isRestored && !slices.ContainsFunc(c.kept, func(ref history.KeptRef) bool { return ref.Branch == branch })
	})
}

// listCheckedTips fills c.lostPushes. It returns their tips, the kept refs, and the tips of the checked remote-tracking
// refs. It adds the earlier tips of the used ones, since a fetch may already have replaced them.
func (c *refCheck) listCheckedTips() []history.KeptRef {
	tips, kinds := slices.Clone(c.kept), map[string]history.KeptKind{}
	for _, ref := range c.kept {
		kinds[ref.Branch] = ref.Kind
	}
	addTip := func(branch string, commit oid.ID) {
		kind := kinds[branch]
		if kind == "" || c.isRestored {
			kind = history.KeptLost
		}
		tips = append(tips, history.KeptRef{Kind: kind, Branch: branch, Commit: commit})
	}
	c.lostPushes = map[branchCommit]localstate.RefUpdate{}
	for _, update := range slices.Backward(c.record.Updates) {
		if !update.IsLost || !update.IsFastForward() {
			continue
		}
		absent := c.repo.Objects.ListMissing([]oid.ID{update.NewTip, update.Submitted})
		for _, commit := range []oid.ID{update.NewTip, update.Submitted} {
			if !slices.Contains(absent, commit) {
				c.lostPushes[branchCommit{update.GetBranch(), commit}] = update
				addTip(update.GetBranch(), commit)
				break
			}
		}
	}
	for _, branch := range c.listCheckedBranches() {
		addTip(branch, c.trackingTips[branch])
		for _, entry := range c.reflogs[branch] {
			addTip(branch, entry.Tip)
		}
	}
	return tips
}

// selectMissingTips fills c.isMissingTip, and returns those of tips. A lost push must be
// on its own branch. For a tip that the clone only fetched, the commit on any branch is enough.
func (c *refCheck) selectMissingTips(ctx context.Context, tips []history.KeptRef) ([]history.KeptRef, error) {
	buildQuery := func(ref history.KeptRef) api.BranchRevision {
		if update, isLost := c.lostPushes[branchCommit{ref.Branch, ref.Commit}]; isLost {
			return positions.BuildTipQuery(ref.Branch, ref.Commit, update.AfterSequence)
		}
		return api.BranchRevision{Branch: ref.Branch, Revision: ref.Commit.String()}
	}
	isMissing, err := positions.FindMissingRevisions(ctx, c.server, sliceutil.MapSlice(tips, buildQuery))
	c.isMissingTip = map[branchCommit]bool{}
	var selected []history.KeptRef
	for _, ref := range tips {
		if key := (branchCommit{ref.Branch, ref.Commit}); isMissing[buildQuery(ref)] && !c.isMissingTip[key] {
			selected, c.isMissingTip[key] = append(selected, ref), true
		}
	}
	return selected, err
}

// writeKeptRefs replaces c.kept by the newest of candidates that need the user, and returns those. It archives the others.
func (c *refCheck) writeKeptRefs(ctx context.Context, candidates []history.KeptRef) (missing []MissingWork, _ error) {
	commitsByRef := map[string]oid.ID{}
	for _, old := range c.kept {
		commitsByRef[old.GetName()] = oid.Zero
	}
	ownEmail, err := c.repo.GetCommitWriter().GetCommitterEmail(ctx)
	if err != nil {
		return nil, err
	}
	graph := NewCommitGraph(c.repo)
	var current []history.KeptRef
	for _, candidate := range candidates {
		if c.isRemovedByClone(candidate, graph) {
			candidate.Kind = history.KeptArchived
			commitsByRef[candidate.GetName()] = candidate.Commit
		} else {
			current = append(current, candidate)
		}
	}
	if graph.Err != nil {
		return nil, graph.Err
	}
	for _, work := range c.listNewestTips(current) {
		work.LostTip = c.findLostTip(work)
		isNeeded, err := c.isWorkNeeded(ctx, work)
		if err != nil {
			return nil, err
		}
		if isNeeded {
			work.IsOwn = c.findOwnCommits(work, ownEmail)
			missing = append(missing, work)
		} else {
			work.Kind = history.KeptArchived
		}
		commitsByRef[work.GetName()] = work.Commit
	}
	return missing, gitrepo.WriteRefs(ctx, c.repo.Git, commitsByRef)
}

// isRemovedByClone reports whether a recorded forced update or deletion has taken ref.Commit off its branch, and no lost push has put it back.
func (c *refCheck) isRemovedByClone(ref history.KeptRef, graph *CommitGraph) bool {
	return !c.lostPushes[branchCommit{ref.Branch, ref.Commit}].IsLost && slices.ContainsFunc(c.record.Updates, func(update localstate.RefUpdate) bool {
		return update.Ref == api.BranchRefPrefix+ref.Branch &&
			graph.FindMergeBase(ref.Commit, update.RemovedTip) == ref.Commit && graph.FindMergeBase(ref.Commit, update.NewTip) != ref.Commit
	})
}

// listNewestTips returns the candidates that no other candidate of their branch contains.
// Of those whose commits another branch has, it returns the first of each branch.
func (c *refCheck) listNewestTips(candidates []history.KeptRef) []MissingWork {
	isContained, hasStoredTip := map[branchCommit]bool{}, map[string]bool{}
	var tips []MissingWork
	for _, candidate := range candidates {
		if isContained[branchCommit{candidate.Branch, candidate.Commit}] {
			continue
		}
		work := MissingWork{KeptRef: candidate, Commits: c.listMissingAncestors(candidate.Branch, candidate.Commit)}
		for _, commit := range work.Commits {
			for _, parent := range commit.Parents {
				isContained[branchCommit{work.Branch, parent}] = true
			}
		}
		if len(work.Commits) > 0 || !hasStoredTip[work.Branch] {
			tips, hasStoredTip[work.Branch] = append(tips, work), hasStoredTip[work.Branch] || len(work.Commits) == 0
		}
	}
	return slices.DeleteFunc(tips, func(work MissingWork) bool { return isContained[branchCommit{work.Branch, work.Commit}] })
}

// findLostTip returns the value of work.lostTip.
func (c *refCheck) findLostTip(work MissingWork) oid.ID {
	commits := []oid.ID{work.Commit}
	for _, commit := range work.Commits {
		commits = append(commits, commit.Parents...)
	}
	if index := slices.IndexFunc(commits, func(commit oid.ID) bool { return c.lostPushes[branchCommit{work.Branch, commit}].IsLost }); index >= 0 {
		return commits[index]
	}
	return oid.Zero
}

// isWorkNeeded reports whether work has a lost push of the clone, the commit of a kept ref, or a missing commit that a follower of its branch has.
func (c *refCheck) isWorkNeeded(ctx context.Context, work MissingWork) (bool, error) {
	if !work.LostTip.IsZero() || slices.ContainsFunc(c.kept, func(ref history.KeptRef) bool {
		return ref.Branch == work.Branch && slices.ContainsFunc(work.Commits, func(commit history.CommitSummary) bool { return commit.ID == ref.Commit })
	}) {
		return true, nil
	}
	for _, follower := range c.followers[work.Branch] {
		tip, err := c.repo.ResolveCommit(ctx, api.BranchRefPrefix+follower)
		if err == nil {
			tip, err = c.repo.Ancestry.FindMergeBase(tip, work.Commit)
		}
		if err != nil || c.isMissing(work.Branch, tip) {
			return err == nil, err
		}
	}
	return false, nil
}

// findOwnCommits returns the commits of work that have ownEmail as their committer, or that a lost push of the clone brought to the branch.
func (c *refCheck) findOwnCommits(work MissingWork, ownEmail string) map[oid.ID]bool {
	isOwn := map[oid.ID]bool{}
	for _, commit := range work.Commits {
		isOwn[commit.ID] = isOwn[commit.ID] || commit.CommitterEmail == ownEmail
		update := c.lostPushes[branchCommit{work.Branch, commit.ID}]
		// Without the server's merge, the clone may lack the old tip, which tells the ancestors that the branch already had.
		if !update.HasOldTip || update.NewTip != commit.ID {
			continue
		}
		isEarlier := map[oid.ID]bool{}
		for _, earlier := range c.listMissingAncestors(work.Branch, update.OldTip) {
			isEarlier[earlier.ID] = true
		}
		for _, pushed := range c.listMissingAncestors(work.Branch, commit.ID) {
			isOwn[pushed.ID] = isOwn[pushed.ID] || !isEarlier[pushed.ID]
		}
	}
	return isOwn
}

// rewindTrackingRefs moves each remote-tracking ref that has or had one of missingTips to an ancestor that a majority has.
func (c *refCheck) rewindTrackingRefs(ctx context.Context, missingTips []history.KeptRef) error {
	commitsByRef := map[string]oid.ID{}
	var branches []string
	for _, ref := range missingTips {
		trackingRef, oldTip := c.repo.GetTrackingRef(ref.Branch), c.trackingTips[ref.Branch]
		_, isRewound := commitsByRef[trackingRef]
		isTracked := ref.Commit == oldTip ||
			slices.ContainsFunc(c.reflogs[ref.Branch], func(entry history.TrackingUpdate) bool { return entry.Tip == ref.Commit })
		if isRewound || !isTracked {
			continue
		}
		tip, err := c.findStoredAncestor(ctx, ref.Branch)
		if err != nil {
			return err
		}
		// Git writes no reflog for an unchanged ref, and fails to clear an absent one.
		if !tip.IsZero() && (tip != oldTip || len(c.reflogs[ref.Branch]) > 0) {
			branches = append(branches, ref.Branch)
		}
		// The ref of a branch that the server lacks altogether stays at a commit that another branch has.
		commitsByRef[trackingRef], c.isRewound = tip, c.isRewound || ref.Commit != tip
	}
	if err := gitrepo.WriteRefs(ctx, c.repo.Git, commitsByRef); err != nil {
		return err
	}
	return history.ClearTrackingReflogs(ctx, c.repo, branches)
}

// findStoredAncestor returns the nearest first-parent ancestor of a remote-tracking ref
// that its branch has, or else the nearest that any branch has, or else zero.
func (c *refCheck) findStoredAncestor(ctx context.Context, branch string) (oid.ID, error) {
	tip := c.trackingTips[branch]
	for c.isMissing(branch, tip) {
		tip = append(c.missingCommits[c.getCommitKey(branch, tip)].Parents, oid.Zero)[0]
	}
	if tip.IsZero() || !c.isUsed[branch] {
		return tip, nil
	}
	ancestors, err := history.ListFirstParents(ctx, c.repo, tip, positions.WalkBatchSize)
	if err != nil {
		return oid.Zero, err
	}
	queries := sliceutil.MapSlice(ancestors, func(commit oid.ID) api.BranchRevision { return positions.BuildTipQuery(branch, commit, math.MaxUint64) })
	isMissing, err := positions.FindMissingRevisions(ctx, c.server, queries)
	if index := slices.IndexFunc(queries, func(query api.BranchRevision) bool { return !isMissing[query] }); index >= 0 {
		return ancestors[index], err
	}
	return tip, err
}
