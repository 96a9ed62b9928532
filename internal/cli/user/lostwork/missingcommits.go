package lostwork

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// getCommitKey returns the key of c.missingCommits for a commit of branch. A trunk may lack a commit that another
// branch has, so each used branch is asked about by its name. All others are asked about together.
func (c *refCheck) getCommitKey(branch string, commit oid.ID) branchCommit {
	if !c.isUsed[branch] {
		branch = ""
	}
	return branchCommit{branch, commit}
}

// findMissingAncestors fills c.missingCommits.
func (c *refCheck) findMissingAncestors(ctx context.Context, candidates []history.KeptRef) error {
	c.missingCommits = map[branchCommit]history.CommitSummary{}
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
	buildQuery := func(commit history.CommitSummary) api.BranchRevision {
		return api.BranchRevision{Branch: branch, Revision: commit.ID.String()}
	}
	var stored []oid.ID
	for missingCount := 0; ; {
		commits, err := history.SummarizeCommits(ctx, c.repo, tips, stored, 2*missingCount+positions.WalkBatchSize)
		commits = slices.DeleteFunc(commits, func(commit history.CommitSummary) bool { return c.isMissing(branch, commit.ID) })
		if err != nil || len(commits) == 0 {
			return err
		}
		isMissing, err := positions.FindMissingRevisions(ctx, c.server, sliceutil.MapSlice(commits, buildQuery))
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

// listMissingAncestors returns tip and its ancestors, breadth first, as far as they are missing from branch.
func (c *refCheck) listMissingAncestors(branch string, tip oid.ID) []history.CommitSummary {
	var commits []history.CommitSummary
	isVisited := map[oid.ID]bool{}
	for queue := []oid.ID{tip}; len(queue) > 0; queue = queue[1:] {
		if commit, isMissing := c.missingCommits[c.getCommitKey(branch, queue[0])]; isMissing && !isVisited[commit.ID] {
			isVisited[commit.ID] = true
			commits, queue = append(commits, commit), append(queue, commit.Parents...)
		}
	}
	return commits
}

// CommitGraph implements resend.History on a clone. After a failure of Git, its answers are invalid and Err is set.
type CommitGraph struct {
	findMergeBase func(left, right oid.ID) (oid.ID, error)
	Err           error
}

// NewCommitGraph returns a graph in which a commit that the clone lacks has no merge base.
func NewCommitGraph(repo *gitrepo.Repository) *CommitGraph {
	return &CommitGraph{findMergeBase: func(left, right oid.ID) (oid.ID, error) {
		if !repo.Objects.Has(left) || !repo.Objects.Has(right) {
			return oid.Zero, nil
		}
		return repo.Ancestry.FindMergeBase(left, right)
	}}
}

// FindMergeBase implements resend.History.
func (g *CommitGraph) FindMergeBase(left, right oid.ID) (base oid.ID) {
	if g.Err == nil && !left.IsZero() && !right.IsZero() {
		base, g.Err = g.findMergeBase(left, right)
	}
	return base
}
