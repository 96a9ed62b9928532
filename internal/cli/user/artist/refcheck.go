package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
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
// It establishes two invariants. A missing tip that the user made, or that a local
// branch follows, is under a kept ref. No checked remote-tracking ref or reflog has a
// missing commit, so Git and git-causal treat such commits as unpushed and drop none.
type refCheck struct {
	workingCopy *workcopy.Copy
	server      *client.Client

	ownEmail     string
	trackingTips map[string]oid.ID
	followers    map[string][]string
	// missingCommits has the checked commits, and their ancestors, that a majority does not have.
	missingCommits map[oid.ID]workcopy.CommitSummary
	isRewound      bool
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
	tracked, err := c.listTrackedCommits(ctx, kept, isRestored)
	if err != nil {
		return nil, err
	}
	candidates, err := c.selectMissing(ctx, slices.Concat(kept, tracked))
	if err != nil {
		return nil, err
	}
	if err := c.findMissingAncestors(ctx, candidates); err != nil {
		return nil, err
	}
	missing = c.selectWork(candidates)
	// The kept refs are written before the remote-tracking refs lose their commits.
	commitsByRef := map[string]oid.ID{}
	for _, old := range kept {
		commitsByRef[old.GetName()] = oid.Zero
	}
	for _, work := range missing {
		commitsByRef[work.GetName()] = work.Commit
	}
	if err := workcopy.WriteRefs(ctx, c.workingCopy.Git, commitsByRef); err != nil {
		return nil, err
	}
	if err := c.rewindTrackingRefs(ctx, tracked); err != nil {
		return nil, err
	}
	return c.archiveReplacedWork(ctx, missing)
}

// listTrackedCommits returns the tips of the checked remote-tracking refs. It adds their
// earlier tips where the user may have worked, since a fetch may already have replaced them.
func (c *refCheck) listTrackedCommits(
	ctx context.Context,
	kept []workcopy.KeptRef,
	isRestored bool,
) ([]workcopy.KeptRef, error) {
	keptKinds := map[string]workcopy.KeptKind{}
	for _, ref := range kept {
		keptKinds[ref.Branch] = ref.Kind
	}
	var tracked []workcopy.KeptRef
	for _, branch := range slices.Sorted(maps.Keys(c.trackingTips)) {
		kind, isKept := keptKinds[branch]
		if isRestored {
			kind = workcopy.KeptLost
		} else if !isKept {
			continue
		}
		commits := []oid.ID{c.trackingTips[branch]}
		if isKept || len(c.followers[branch]) > 0 {
			earlierTips, err := c.workingCopy.ListEarlierTips(ctx, branch, maxReflogLength)
			if err != nil {
				return nil, err
			}
			commits = append(commits, earlierTips...)
		}
		for _, commit := range commits {
			tracked = append(tracked, workcopy.KeptRef{Kind: kind, Branch: branch, Commit: commit})
		}
	}
	return tracked, nil
}

// selectMissing returns those of refs whose commit a majority does not have.
func (c *refCheck) selectMissing(ctx context.Context, refs []workcopy.KeptRef) ([]workcopy.KeptRef, error) {
	revisions := make([]api.BranchRevision, len(refs))
	for index, ref := range refs {
		revisions[index] = api.BranchRevision{Branch: ref.Branch, Revision: ref.Commit.String()}
	}
	isMissing := map[api.BranchRevision]bool{}
	// A tenth of api.MaxBatchSize keeps a body with long branch names below the server's size limit.
	for batch := range slices.Chunk(revisions, api.MaxBatchSize/10) {
		missing, isStale, err := c.server.ListMissingRevisions(ctx, batch)
		if err := requireCurrent(isStale, err); err != nil {
			return nil, err
		}
		for _, revision := range missing {
			isMissing[revision] = true
		}
	}
	var selected []workcopy.KeptRef
	for index, ref := range refs {
		if isMissing[revisions[index]] {
			selected = append(selected, ref)
		}
	}
	return selected, nil
}

// findMissingAncestors fills c.missingCommits. It asks about the ancestors on each followed branch
// by that branch's name, because a trunk may lack a commit that another branch has, and about all others together.
func (c *refCheck) findMissingAncestors(ctx context.Context, candidates []workcopy.KeptRef) error {
	c.missingCommits = map[oid.ID]workcopy.CommitSummary{}
	tipsByBranch := map[string][]oid.ID{}
	for _, candidate := range candidates {
		branch := candidate.Branch
		if len(c.followers[branch]) == 0 {
			branch = ""
		}
		tipsByBranch[branch] = append(tipsByBranch[branch], candidate.Commit)
	}
	for branch, tips := range tipsByBranch {
		if err := c.walkMissingAncestors(ctx, branch, tips); err != nil {
			return err
		}
	}
	return nil
}

// walkMissingAncestors asks about the ancestors of tips, newest first, until every
// path has ended at a commit that a majority has. branch may be empty.
func (c *refCheck) walkMissingAncestors(ctx context.Context, branch string, tips []oid.ID) error {
	var stored []oid.ID
	for {
		commits, err := c.workingCopy.SummarizeCommits(ctx, tips, stored, 2*len(c.missingCommits)+walkBatchSize)
		if err != nil {
			return err
		}
		unchecked := map[oid.ID]workcopy.CommitSummary{}
		var refs []workcopy.KeptRef
		for _, commit := range commits {
			if !c.isMissing(commit.ID) {
				unchecked[commit.ID] = commit
				refs = append(refs, workcopy.KeptRef{Branch: branch, Commit: commit.ID})
			}
		}
		if len(refs) == 0 {
			return nil
		}
		if refs, err = c.selectMissing(ctx, refs); err != nil {
			return err
		}
		for _, ref := range refs {
			c.missingCommits[ref.Commit] = unchecked[ref.Commit]
			delete(unchecked, ref.Commit)
		}
		stored = slices.AppendSeq(stored, maps.Keys(unchecked))
	}
}

func (c *refCheck) isMissing(commit oid.ID) bool {
	_, isMissing := c.missingCommits[commit]
	return isMissing
}

// listMissingAncestors returns tip and its ancestors, as far as they are missing, children first.
func (c *refCheck) listMissingAncestors(tip oid.ID) []workcopy.CommitSummary {
	var commits []workcopy.CommitSummary
	isVisited := map[oid.ID]bool{}
	for queue := []oid.ID{tip}; len(queue) > 0; queue = queue[1:] {
		if commit, isMissing := c.missingCommits[queue[0]]; isMissing && !isVisited[commit.ID] {
			isVisited[commit.ID] = true
			commits, queue = append(commits, commit), append(queue, commit.Parents...)
		}
	}
	return commits
}

// selectWork returns the candidates that concern the user, and that no other candidate of their branch contains.
func (c *refCheck) selectWork(candidates []workcopy.KeptRef) []missingWork {
	type branchCommit struct {
		branch string
		commit oid.ID
	}
	isVisited, isContained := map[branchCommit]bool{}, map[branchCommit]bool{}
	var selected []missingWork
	for _, candidate := range candidates {
		if isVisited[branchCommit{candidate.Branch, candidate.Commit}] {
			continue
		}
		work := missingWork{KeptRef: candidate, commits: c.listMissingAncestors(candidate.Commit)}
		for _, commit := range work.commits {
			key := branchCommit{candidate.Branch, commit.ID}
			isVisited[key], isContained[key] = true, isContained[key] || commit.ID != candidate.Commit
		}
		// The user's ancestors do not count: others' branches start from the user's lost commits on a trunk too.
		isRelevant := len(c.followers[work.Branch]) > 0 || work.Kind == workcopy.KeptProvisional
		if len(work.commits) > 0 && (isRelevant || work.commits[0].CommitterEmail == c.ownEmail) {
			selected = append(selected, work)
		}
	}
	return slices.DeleteFunc(
		selected,
		func(work missingWork) bool { return isContained[branchCommit{work.Branch, work.Commit}] },
	)
}

// rewindTrackingRefs moves each ref with a missing tip to its nearest first-parent ancestor that a majority has.
func (c *refCheck) rewindTrackingRefs(ctx context.Context, tracked []workcopy.KeptRef) error {
	commitsByRef, isAffected := map[string]oid.ID{}, map[string]bool{}
	for _, ref := range tracked {
		if !c.isMissing(ref.Commit) || isAffected[ref.Branch] {
			continue
		}
		isAffected[ref.Branch] = true
		tip := c.trackingTips[ref.Branch]
		for c.isMissing(tip) {
			tip = append(c.missingCommits[tip].Parents, oid.Zero)[0]
		}
		c.trackingTips[ref.Branch], commitsByRef[c.workingCopy.GetTrackingRef(ref.Branch)] = tip, tip
	}
	if err := workcopy.WriteRefs(ctx, c.workingCopy.Git, commitsByRef); err != nil {
		return err
	}
	var branches []string
	for branch := range isAffected {
		if !c.trackingTips[branch].IsZero() {
			branches = append(branches, branch)
		}
	}
	c.isRewound = len(isAffected) > 0
	return c.workingCopy.ClearTrackingReflogs(ctx, branches)
}

// archiveReplacedWork classifies the commits of each work, and returns the work that needs
// the user. The rest has been sent again as other commits, and is on no local branch.
func (c *refCheck) archiveReplacedWork(ctx context.Context, missing []missingWork) ([]missingWork, error) {
	var remaining []missingWork
	for _, work := range missing {
		if err := work.classifyCommits(ctx, c.workingCopy, c.trackingTips[work.Branch], c.ownEmail); err != nil {
			return nil, err
		}
		isNeeded := len(work.own)+len(work.foreign) > 0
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
			isNeeded = slices.ContainsFunc(unpushed, c.isMissing)
		}
		if isNeeded {
			remaining = append(remaining, work)
		} else if _, err := archiveKeptRef(ctx, c.workingCopy.Git, work.KeptRef); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// classifyCommits sets w.own and w.foreign, given the branch's tip on the server, which may be zero.
func (w *missingWork) classifyCommits(
	ctx context.Context,
	workingCopy *workcopy.Copy,
	tip oid.ID,
	ownEmail string,
) error {
	copyCounts := map[string]int{}
	if !tip.IsZero() {
		laterCommits, err := workingCopy.SummarizeCommits(ctx, []oid.ID{tip}, []oid.ID{w.Commit}, -1)
		if err != nil {
			return err
		}
		for _, commit := range laterCommits {
			copyCounts[commit.CopyKey]++
		}
	}
	w.own, w.foreign = nil, nil
	// A script can give several commits one key. Their copies then stand for the oldest ones.
	for _, commit := range slices.Backward(w.commits) {
		switch {
		case len(commit.Parents) > 1:
		case copyCounts[commit.CopyKey] > 0:
			copyCounts[commit.CopyKey]--
		case commit.CommitterEmail == ownEmail:
			w.own = append(w.own, commit)
		default:
			w.foreign = append(w.foreign, commit)
		}
	}
	return nil
}
