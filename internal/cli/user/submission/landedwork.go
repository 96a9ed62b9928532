package submission

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/oid"
)

// selectMergeTip returns the tip of branch on which a submit lands, and whether it may be provisional.
// isStale is that of the reply with branch.
func selectMergeTip(ctx context.Context, server *connection.Connection, branch api.Branch, isStale bool, fetchedTip oid.ID) (oid.ID, bool, error) {
	if isStale || fetchedTip.String() == branch.Tip {
		return fetchedTip, isStale, nil
	}
	// A fetched tip can be provisional even at a replica with a majority. This reply is stale until the replay ends.
	missing, isStale, err := server.ListMissingRevisions(ctx, []api.BranchRevision{{Revision: fetchedTip.String()}})
	if err != nil || isStale || len(missing) == 0 {
		return fetchedTip, isStale, err
	}
	tip, err := oid.Parse(branch.Tip)
	return tip, false, err
}

// mergeSubmit returns the tip from selectMergeTip, and the commit that lands commit on it: a merge with
// the parents tip and commit, or the one of them that contains the other.
func mergeSubmit(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch, isStale bool, commit, fetchedTip oid.ID,
	options commandline.SubmitOptions,
) (merged, tip oid.ID, err error) {
	if tip, isStale, err = selectMergeTip(ctx, server, branch, isStale, fetchedTip); err != nil {
		return oid.Zero, oid.Zero, err
	}
	switch base, err := repo.Ancestry.FindMergeBase(commit, tip); {
	case err != nil:
		return oid.Zero, tip, err
	case base == tip || (base == commit && isStale): // Only the server knows whose provisional push has added commit.
		return commit, tip, nil
	case base == commit:
		return tip, tip, nil
	}
	merge, err := rewrite.MergeCommits(ctx, repo, commit, tip)
	if err != nil {
		return oid.Zero, tip, err
	}
	merge.IsSubmit = true
	resolution, err := mergeplan.NewResolver(ctx, repo, server, branch.Scope)(merge)
	if err == nil {
		err = mergeplan.CheckRelocations(ctx, repo, commit, tip)
	}
	if err != nil {
		return oid.Zero, tip, err
	}
	if merged, err = rewrite.CommitSubmitMerge(ctx, repo, merge, resolution); err != nil {
		return oid.Zero, tip, err
	}
	return merged, tip, guard.RefuseDroppedReverts(ctx, repo, commit, tip, merged, options)
}

// confirmLandedSubmit returns the revision by which a submit has landed, although none of its pushes was acknowledged.
// pushedCommits has the commit of each attempt, and tip, which can have later submits, contains the first.
//
// It repeats the push that has landed. That changes no branch, and its reply has the revision, the released locks and
// the acknowledgement for "git causal resend". If the repetition fails, the history of tip gives the revision.
func (p *Planner) confirmLandedSubmit(
	ctx context.Context, branch api.Branch, request gittransfer.PushRequest, pushedCommits []oid.ID, tip oid.ID,
) (oid.ID, error) {
	for _, request.Commit = range slices.Backward(pushedCommits) {
		if hasLanded, err := p.repo.Ancestry.IsAncestor(request.Commit, tip); err != nil {
			return oid.Zero, err
		} else if hasLanded {
			break
		}
	}
	if branch.Tip == "" {
		_ = gittransfer.RecordPush(ctx, p.repo, branch.Name, tip) // The push has landed, so a missing upstream must not fail it.
	}
	request.Ref, request.KnownTip = api.SubmitRefPrefix+branch.Name, oid.Zero
	if revision, err := p.Pusher.Push(ctx, request); err == nil && p.repo.Objects.Has(revision) {
		return revision, nil
	}
	return findLandingCommit(p.repo, request.Commit, tip)
}

// findLandingCommit returns the oldest commit on the first-parent line of tip that contains commit, an ancestor of tip.
func findLandingCommit(repo *gitrepo.Repository, commit, tip oid.ID) (oid.ID, error) {
	for {
		parents, err := repo.Ancestry.ListParents(tip)
		if err != nil || len(parents) == 0 {
			return tip, err
		}
		if isInParent, err := repo.Ancestry.IsAncestor(commit, parents[0]); !isInParent || err != nil {
			return tip, err
		}
		tip = parents[0]
	}
}
