package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxReflogLength bounds the earlier tips of one branch that a check sends.
	maxReflogLength = 2000
	// walkBatchSize is the number of further ancestors that one request asks about.
	walkBatchSize = 1000
)

// refCheck is one comparison of the clone's record of pushed commits with the server.
//
// It establishes three invariants. A missing tip that the clone pushed, that has the user's commits, or that a
// local branch follows, is under a kept ref. Every other missing tip is under an archived one. No checked
// remote-tracking ref or reflog has a missing commit, so Git and git-causal treat such commits as unpushed and drop none.
type refCheck struct {
	workingCopy *workcopy.Copy
	server      *client.Client
	store       *lockview.Store
	record      lockview.PushRecord

	ownEmail     string
	trackingTips map[string]oid.ID
	followers    map[string][]string
	hasKeptRef   map[string]bool
	// reflogs and pushedTips are by branch, newest first. pushedTips is empty unless the server was restored.
	reflogs    map[string][]workcopy.TrackingUpdate
	pushedTips map[string][]oid.ID
	// forcedUpdates are the clone's forced pushes that only a reflog has.
	forcedUpdates  []lockview.RefUpdate
	isPushedCommit map[oid.ID]bool
	// isMissingTip has the checked tips that their branch has lost. Another branch may have the commit.
	isMissingTip map[branchCommit]bool
	// missingCommits has those tips, and their ancestors, that a majority does not have. See getCommitKey.
	missingCommits map[branchCommit]workcopy.CommitSummary
	isRewound      bool
}

type branchCommit struct {
	branch string
	commit oid.ID
}

// run checks the branches of kept, or all branches if isRestored.
func (c *refCheck) run(
	ctx context.Context,
	kept []workcopy.KeptRef,
	isRestored bool,
) (missing []missingWork, err error) {
	if c.ownEmail, err = c.workingCopy.GetCommitterEmail(ctx); err != nil {
		return nil, err
	}
	if c.trackingTips, err = c.workingCopy.ListTrackingTips(ctx); err != nil {
		return nil, err
	}
	if c.followers, err = c.workingCopy.ListFollowers(ctx); err != nil {
		return nil, err
	}
	if err := c.readSources(ctx, kept, isRestored); err != nil {
		return nil, err
	}
	tracked := c.listTrackedCommits(kept, isRestored)
	candidates, err := c.selectMissingTips(ctx, kept, tracked)
	if err != nil {
		return nil, err
	}
	if err := c.findMissingAncestors(ctx, candidates); err != nil {
		return nil, err
	}
	var isSuperseded map[branchCommit]bool
	if isRestored {
		if isSuperseded, err = c.findSupersededTips(ctx); err != nil {
			return nil, err
		}
		c.findPushedCommits(candidates)
		if err := c.markLostUpdates(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.claimStoredLandings(ctx); err != nil {
		return nil, err
	}
	missing = c.selectWork(c.listNewestTips(slices.DeleteFunc(slices.Clone(candidates), func(ref workcopy.KeptRef) bool {
		return isSuperseded[branchCommit{ref.Branch, ref.Commit}] && !slices.Contains(kept, ref)
	})))
	// The kept refs are written before the remote-tracking refs lose their commits.
	if err := c.writeKeptRefs(ctx, kept, candidates, missing); err != nil {
		return nil, err
	}
	if err := c.rewindTrackingRefs(ctx, tracked); err != nil {
		return nil, err
	}
	return c.archiveReplacedWork(ctx, missing)
}

// writeKeptRefs replaces oldRefs by the refs of missing, and archives the other commits of candidates.
func (c *refCheck) writeKeptRefs(ctx context.Context, oldRefs, candidates []workcopy.KeptRef, missing []missingWork) error {
	commitsByRef := map[string]oid.ID{}
	for _, old := range oldRefs {
		commitsByRef[old.GetName()] = oid.Zero
	}
	for _, work := range missing {
		commitsByRef[work.GetName()] = work.Commit
	}
	for _, work := range c.listNewestTips(candidates) {
		if len(work.commits) > 0 && commitsByRef[work.GetName()].IsZero() {
			work.Kind = workcopy.KeptArchived
			commitsByRef[work.GetName()] = work.Commit
		}
	}
	return workcopy.WriteRefs(ctx, c.workingCopy.Git, commitsByRef)
}

// listTrackedCommits returns the tips of the checked remote-tracking refs, and the tips that the clone pushed.
// It adds their earlier tips where the user may have worked, since a fetch may already have replaced them.
func (c *refCheck) listTrackedCommits(kept []workcopy.KeptRef, isRestored bool) []workcopy.KeptRef {
	kinds := map[string]workcopy.KeptKind{}
	for _, ref := range kept {
		kinds[ref.Branch] = ref.Kind
	}
	if isRestored {
		for _, branch := range slices.AppendSeq(slices.Collect(maps.Keys(c.trackingTips)), maps.Keys(c.pushedTips)) {
			kinds[branch] = workcopy.KeptLost
		}
	}
	var tracked []workcopy.KeptRef
	for _, branch := range slices.Sorted(maps.Keys(kinds)) {
		earlierTips := mapSlice(c.reflogs[branch], func(update workcopy.TrackingUpdate) oid.ID { return update.Tip })
		for _, commit := range slices.Concat([]oid.ID{c.trackingTips[branch]}, earlierTips, c.pushedTips[branch]) {
			if !commit.IsZero() {
				tracked = append(tracked, workcopy.KeptRef{Kind: kinds[branch], Branch: branch, Commit: commit})
			}
		}
	}
	return tracked
}

// listNewestTips returns the candidates that no other candidate of their branch contains.
// Of those whose commits another branch has, it returns the first of each branch.
func (c *refCheck) listNewestTips(candidates []workcopy.KeptRef) []missingWork {
	isContained, hasStoredTip := map[branchCommit]bool{}, map[string]bool{}
	var stored, missing []missingWork
	for _, candidate := range candidates {
		if isContained[branchCommit{candidate.Branch, candidate.Commit}] {
			continue
		}
		work := missingWork{KeptRef: candidate, commits: c.visitMissingAncestors(candidate.Branch, candidate.Commit, map[branchCommit]bool{})}
		for _, commit := range work.commits {
			for _, parent := range commit.Parents {
				// A stored tip stays work of its own, in case the commits above it are not sent.
				isContained[branchCommit{work.Branch, parent}] = c.isMissing(work.Branch, parent) || c.isOwn(commit)
			}
		}
		if len(work.commits) > 0 {
			missing = append(missing, work)
		} else if !hasStoredTip[work.Branch] {
			stored, hasStoredTip[work.Branch] = append(stored, work), true
		}
	}
	return slices.DeleteFunc(slices.Concat(stored, missing), func(work missingWork) bool {
		return isContained[branchCommit{work.Branch, work.Commit}]
	})
}

// selectWork returns those of tips that concern the user. Others' branches start from the user's lost
// commits on a trunk too, so a branch that the clone does not use counts only for a commit that no other work has.
func (c *refCheck) selectWork(tips []missingWork) []missingWork {
	var selected []missingWork
	isSelected := map[oid.ID]bool{}
	for _, isUsed := range []bool{true, false} {
		for _, work := range tips {
			hasOwnCommit := slices.ContainsFunc(work.commits, func(commit workcopy.CommitSummary) bool {
				return c.isOwn(commit) && (!isSelected[commit.ID] || commit.ID == work.Commit)
			})
			if c.isUsed(work.Branch) != isUsed || (!isUsed && !hasOwnCommit) {
				continue
			}
			selected = append(selected, work)
			for _, commit := range work.commits {
				isSelected[commit.ID] = true
			}
		}
	}
	return selected
}

// isOwn reports a commit that has the user's committer address, or that this clone brought to the server.
func (c *refCheck) isOwn(commit workcopy.CommitSummary) bool {
	return commit.CommitterEmail == c.ownEmail || slices.Contains(c.record.LostCommits, commit.ID)
}

// rewindTrackingRefs moves each ref with a missing tip to its nearest first-parent ancestor that a majority has.
func (c *refCheck) rewindTrackingRefs(ctx context.Context, tracked []workcopy.KeptRef) error {
	commitsByRef := map[string]oid.ID{}
	var branches []string
	for _, ref := range tracked {
		_, isRewound := commitsByRef[c.workingCopy.GetTrackingRef(ref.Branch)]
		if isRewound || !c.isMissingTip[branchCommit{ref.Branch, ref.Commit}] || c.trackingTips[ref.Branch].IsZero() {
			continue
		}
		tip, err := c.findStoredAncestor(ctx, ref.Branch)
		if err != nil {
			return err
		}
		// Git writes no reflog for an unchanged ref, and fails to clear an absent one.
		if !tip.IsZero() && (tip != c.trackingTips[ref.Branch] || len(c.reflogs[ref.Branch]) > 0) {
			branches = append(branches, ref.Branch)
		}
		c.trackingTips[ref.Branch], commitsByRef[c.workingCopy.GetTrackingRef(ref.Branch)] = tip, tip
		// The ref of a branch that the server lacks altogether stays at a commit that another branch has.
		c.isRewound = c.isRewound || ref.Commit != tip
	}
	if err := workcopy.WriteRefs(ctx, c.workingCopy.Git, commitsByRef); err != nil {
		return err
	}
	return c.workingCopy.ClearTrackingReflogs(ctx, branches)
}

// findStoredAncestor returns the nearest first-parent ancestor of a remote-tracking ref
// that its branch has, or else the nearest that any branch has, or else zero.
func (c *refCheck) findStoredAncestor(ctx context.Context, branch string) (oid.ID, error) {
	tip := c.trackingTips[branch]
	for c.isMissing(branch, tip) {
		tip = append(c.missingCommits[c.getCommitKey(branch, tip)].Parents, oid.Zero)[0]
	}
	if tip.IsZero() || len(c.pushedTips[branch]) == 0 {
		return tip, nil
	}
	ancestors, err := c.workingCopy.ListFirstParents(ctx, tip, walkBatchSize)
	if err != nil {
		return oid.Zero, err
	}
	queries := make([]api.BranchRevision, len(ancestors))
	for index, commit := range ancestors {
		queries[index] = buildTipQuery(branch, commit)
		if c.isMissingTip[branchCommit{branch, commit}] {
			if queries[index], err = c.buildPushedTipQuery(ctx, branch, commit); err != nil {
				return oid.Zero, err
			}
		}
	}
	isMissing, err := findMissingRevisions(ctx, c.server, queries)
	if index := slices.IndexFunc(queries, func(query api.BranchRevision) bool { return !isMissing[query] }); index >= 0 {
		return ancestors[index], err
	}
	return tip, err
}

// archiveReplacedWork classifies the commits of each work, and returns the work that needs
// the user. The rest has been sent again as other commits, and is on no local branch.
func (c *refCheck) archiveReplacedWork(ctx context.Context, missing []missingWork) ([]missingWork, error) {
	var remaining []missingWork
	for _, work := range missing {
		work.isOwn = c.isOwn
		if err := work.classifyCommits(ctx, c.workingCopy, c.trackingTips[work.Branch]); err != nil {
			return nil, err
		}
		isNeeded := len(work.own)+len(work.foreign) > 0 || len(work.commits) == 0 || work.lacksOwnMerge
		for _, follower := range c.followers[work.Branch] {
			if isNeeded {
				break
			}
			tip, err := c.workingCopy.ResolveCommit(ctx, api.BranchRefPrefix+follower)
			if err != nil {
				return nil, err
			}
			unpushed, err := c.workingCopy.ListUnpushed(ctx, tip)
			if err != nil {
				return nil, err
			}
			isNeeded = slices.ContainsFunc(unpushed, func(commit oid.ID) bool { return c.isMissing(work.Branch, commit) })
		}
		if isNeeded {
			remaining = append(remaining, work)
		} else if _, err := archiveKeptRef(ctx, c.workingCopy.Git, work.KeptRef); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}
