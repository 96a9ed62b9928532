package positions

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// WalkBatchSize is the number of further ancestors that one request asks about.
const WalkBatchSize = 1000

// FindMissingRevisions returns those of revisions that a majority does not have.
func FindMissingRevisions(
	ctx context.Context, server *client.Client, revisions []api.BranchRevision,
) (map[api.BranchRevision]bool, error) {
	isMissing := map[api.BranchRevision]bool{}
	// A tenth of api.MaxBatchSize keeps a body with long branch names below the server's size limit.
	for batch := range slices.Chunk(revisions, api.MaxBatchSize/10) {
		missing, isStale, err := server.ListMissingRevisions(ctx, batch)
		if err := connection.RequireCurrent(isStale, err); err != nil {
			return nil, err
		}
		for _, revision := range missing {
			isMissing[revision] = true
		}
	}
	return isMissing, nil
}

// BuildTipQuery returns the query whether branch itself has commit, or has had it after the write with the number afterSequence.
func BuildTipQuery(branch string, commit oid.ID, afterSequence uint64) api.BranchRevision {
	return api.BranchRevision{Ref: api.BranchRefPrefix + branch, Revision: commit.String(), AfterSequence: afterSequence}
}

// SelectFormerCommits returns those of commits that a majority has had on branch.
// Nobody chose to remove the commits of a provisional push, or those that a restore has lost.
func SelectFormerCommits(ctx context.Context, server *connection.Connection, branch string, commits []oid.ID) (former []oid.ID, _ error) {
	isAccepted, err := findAcceptedCommits(ctx, server, commits)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(commits, WalkBatchSize) {
		revisions := sliceutil.MapSlice(batch, func(commit oid.ID) api.BranchRevision { return BuildTipQuery(branch, commit, 0) })
		missing, _, err := server.ListMissingRevisions(ctx, revisions)
		if err != nil {
			return nil, err
		}
		for index, commit := range batch {
			if isAccepted[commit] && !slices.Contains(missing, revisions[index]) {
				former = append(former, commit)
			}
		}
	}
	return former, nil
}
