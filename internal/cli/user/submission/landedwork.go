package submission

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/oid"
)

// mergeSubmit returns the commit that lands commit on tip, the fetched tip of branch: a merge with the parents tip
// and commit, or the one of them that contains the other. isStale is that of the reply with branch.
func mergeSubmit(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch, isStale bool, commit, tip oid.ID,
) (_ oid.ID, err error) {
	// A fetched tip can be provisional even at a replica with a majority. This reply is stale until the replay ends.
	if !isStale && tip.String() != branch.Tip {
		var missing []api.BranchRevision
		if missing, isStale, err = server.ListMissingRevisions(ctx, []api.BranchRevision{{Revision: tip.String()}}); err != nil {
			return oid.Zero, err
		}
		if !isStale && len(missing) > 0 {
			if tip, err = oid.Parse(branch.Tip); err != nil {
				return oid.Zero, err
			}
		}
	}
	switch base, err := repo.Ancestry.FindMergeBase(commit, tip); {
	case err != nil:
		return oid.Zero, err
	case base == tip || (base == commit && isStale): // Only the server knows whose provisional push has added commit.
		return commit, nil
	case base == commit:
		return tip, nil
	}
	merge, err := rewrite.MergeCommits(ctx, repo, commit, tip)
	if err != nil {
		return oid.Zero, err
	}
	merge.IsSubmit = true
	resolution, err := mergeplan.NewResolver(ctx, repo, server, branch.Scope)(merge)
	if err == nil {
		err = mergeplan.CheckRelocations(ctx, repo, commit, tip)
	}
	if err != nil {
		return oid.Zero, err
	}
	return rewrite.CommitSubmitMerge(ctx, repo, merge, resolution)
}
