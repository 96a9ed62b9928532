package artist

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// absentTipQuery is missing from every server. One that ignores the field Ref returns it without that.
var absentTipQuery = buildTipQuery(api.DefaultBranch, oid.ID{1})

// findMissingRevisions returns those of revisions that a majority does not have.
func findMissingRevisions(
	ctx context.Context, server *client.Client, revisions []api.BranchRevision,
) (map[api.BranchRevision]bool, error) {
	isMissing := map[api.BranchRevision]bool{}
	// A tenth of api.MaxBatchSize keeps a body with long branch names below the server's size limit.
	for batch := range slices.Chunk(revisions, api.MaxBatchSize/10) {
		needsRefs := slices.ContainsFunc(batch, func(query api.BranchRevision) bool { return query.Ref != "" })
		if needsRefs {
			batch = append(batch, absentTipQuery)
		}
		missing, isStale, err := server.ListMissingRevisions(ctx, batch)
		if err := requireCurrent(isStale, err); err != nil {
			return nil, err
		}
		for _, revision := range missing {
			isMissing[revision] = true
		}
		if needsRefs && !isMissing[absentTipQuery] {
			return nil, refuse(api.CodeInvalid, "The server is older than this client, and cannot tell which of your pushes it lacks.",
				"Do not pull until an admin has upgraded the replicas. Then run:  git causal resend")
		}
	}
	return isMissing, nil
}

// buildTipQuery returns the query whether branch itself has, or has had, commit.
func buildTipQuery(branch string, commit oid.ID) api.BranchRevision {
	return api.BranchRevision{Ref: api.BranchRefPrefix + branch, Revision: commit.String()}
}

// buildPushedTipQuery is buildTipQuery without the recorded removals of commit that a later push of this clone has undone.
func (c *refCheck) buildPushedTipQuery(ctx context.Context, branch string, commit oid.ID) (api.BranchRevision, error) {
	query := buildTipQuery(branch, commit)
	for _, update := range c.record.Updates {
		if update.Ref != query.Ref || update.RemovedTip.IsZero() {
			continue
		}
		isUndone := true
		for _, tip := range []oid.ID{update.NewTip, update.RemovedTip} {
			if isUndone = isUndone && !tip.IsZero() && c.workingCopy.HasObject(ctx, tip); isUndone {
				var err error
				if isUndone, err = c.workingCopy.IsAncestor(ctx, commit, tip); err != nil {
					return query, err
				}
			}
		}
		if isUndone {
			query.EarlierRemovalCount++
		}
	}
	return query, nil
}

// selectMissingTips fills c.isMissingTip, and returns those refs. A tip that the clone pushed, or has kept since a
// restore, must be on its own branch. For one that it only fetched, the commit on any branch is enough.
func (c *refCheck) selectMissingTips(ctx context.Context, kept, tracked []workcopy.KeptRef) ([]workcopy.KeptRef, error) {
	refs := slices.Concat(kept, tracked)
	queries := make([]api.BranchRevision, len(refs))
	for index, ref := range refs {
		queries[index] = api.BranchRevision{Branch: ref.Branch, Revision: ref.Commit.String()}
		if c.isPushed(ref) || (index < len(kept) && ref.Kind == workcopy.KeptLost) {
			var err error
			if queries[index], err = c.buildPushedTipQuery(ctx, ref.Branch, ref.Commit); err != nil {
				return nil, err
			}
		}
	}
	isMissing, err := findMissingRevisions(ctx, c.server, queries)
	c.isMissingTip = map[branchCommit]bool{}
	var selected []workcopy.KeptRef
	for index, ref := range refs {
		if key := (branchCommit{ref.Branch, ref.Commit}); isMissing[queries[index]] && !c.isMissingTip[key] {
			selected, c.isMissingTip[key] = append(selected, ref), true
		}
	}
	return selected, err
}

// getCommitKey returns the key of c.missingCommits for a commit of branch. A trunk may lack a commit that another
// branch has, so each used branch is asked about by its name. All others are asked about together.
func (c *refCheck) getCommitKey(branch string, commit oid.ID) branchCommit {
	if !c.isUsed(branch) {
		branch = ""
	}
	return branchCommit{branch, commit}
}

// findMissingAncestors fills c.missingCommits.
func (c *refCheck) findMissingAncestors(ctx context.Context, candidates []workcopy.KeptRef) error {
	c.missingCommits = map[branchCommit]workcopy.CommitSummary{}
	tipsByBranch := map[string][]oid.ID{}
	for _, candidate := range candidates {
		key := c.getCommitKey(candidate.Branch, candidate.Commit)
		tipsByBranch[key.branch] = append(tipsByBranch[key.branch], key.commit)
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
	buildQuery := func(commit workcopy.CommitSummary) api.BranchRevision {
		return api.BranchRevision{Branch: branch, Revision: commit.ID.String()}
	}
	var stored []oid.ID
	for missingCount := 0; ; {
		commits, err := c.workingCopy.SummarizeCommits(ctx, tips, stored, 2*missingCount+walkBatchSize)
		commits = slices.DeleteFunc(commits, func(commit workcopy.CommitSummary) bool { return c.isMissing(branch, commit.ID) })
		if err != nil || len(commits) == 0 {
			return err
		}
		isMissing, err := findMissingRevisions(ctx, c.server, mapSlice(commits, buildQuery))
		if err != nil {
			return err
		}
		for _, commit := range commits {
			if isMissing[buildQuery(commit)] {
				c.missingCommits[branchCommit{branch, commit.ID}] = commit
				missingCount++
			} else {
				stored = append(stored, commit.ID)
			}
		}
	}
}

func (c *refCheck) isMissing(branch string, commit oid.ID) bool {
	_, isMissing := c.missingCommits[c.getCommitKey(branch, commit)]
	return isMissing
}

// visitMissingAncestors returns tip and its ancestors, children first, as far as they are
// missing from branch and not in isVisited. It adds them to isVisited.
func (c *refCheck) visitMissingAncestors(branch string, tip oid.ID, isVisited map[branchCommit]bool) []workcopy.CommitSummary {
	var commits []workcopy.CommitSummary
	for queue := []oid.ID{tip}; len(queue) > 0; queue = queue[1:] {
		commit, isMissing := c.missingCommits[c.getCommitKey(branch, queue[0])]
		if key := (branchCommit{branch, commit.ID}); isMissing && !isVisited[key] {
			isVisited[key] = true
			commits, queue = append(commits, commit), append(queue, commit.Parents...)
		}
	}
	return commits
}

// listRebuiltCommits returns the value of work.rebuilt, given the branch's tip. Another copy of one would undo a later revert.
func (s *Session) listRebuiltCommits(ctx context.Context, work missingWork, tip oid.ID) ([]workcopy.CommitSummary, error) {
	unpushed, err := s.workingCopy.ListUnpushed(ctx, work.Commit, "--no-merges")
	isStored := map[oid.ID]bool{}
	for _, commit := range unpushed {
		isStored[commit] = true
	}
	for _, commit := range work.commits {
		delete(isStored, commit.ID)
	}
	if err != nil || len(isStored) == 0 {
		return nil, err
	}
	originals, originalsError := s.workingCopy.SummarizeCommits(ctx, []oid.ID{work.Commit}, []oid.ID{tip}, -1)
	laterCommits, laterError := s.workingCopy.SummarizeCommits(ctx, []oid.ID{tip}, []oid.ID{work.Commit}, -1)
	if err := cmp.Or(originalsError, laterError); err != nil {
		return nil, err
	}
	// The query alone would also select a commit that a forced update had removed before the lost push added it again.
	hasCopy := map[string]bool{}
	for _, commit := range laterCommits {
		hasCopy[commit.CopyKey] = true
	}
	originals = slices.DeleteFunc(originals, func(commit workcopy.CommitSummary) bool { return !isStored[commit.ID] || !hasCopy[commit.CopyKey] })
	buildQuery := func(commit workcopy.CommitSummary) api.BranchRevision { return buildTipQuery(work.Branch, commit.ID) }
	isMissing, err := findMissingRevisions(ctx, s.server, mapSlice(originals, buildQuery))
	return slices.DeleteFunc(originals, func(commit workcopy.CommitSummary) bool { return isMissing[buildQuery(commit)] }), err
}
