package positions

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
)

// ListRewritable returns the ancestors of tip that a command may replace by copies, parents first. It is never nil.
//
// No remote-tracking ref has the accepted commits of a deleted, rewound or unfollowed branch, so it asks the server.
// A copy of one would repeat its edits as the user's own, even retracted ones. A carry stays rewritable although its
// private branch has it, until another accepted commit descends from it.
func ListRewritable(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, tip oid.ID) ([]oid.ID, error) {
	unpushed, err := history.ListUnpushed(ctx, repo, tip)
	if err != nil {
		return nil, err
	}
	var candidates []oid.ID
	parents := map[oid.ID][]oid.ID{}
	for _, id := range unpushed {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		parents[id] = commit.Parents
		if !carry.IsCarryCommit(commit) {
			candidates = append(candidates, id)
		}
	}
	isAccepted, err := findAcceptedCommits(ctx, server, candidates)
	if err != nil {
		return nil, err
	}
	rewritable := []oid.ID{}
	for _, id := range slices.Backward(unpushed) {
		if !isAccepted[id] {
			rewritable = append(rewritable, id)
			continue
		}
		for _, parent := range parents[id] {
			isAccepted[parent] = true
		}
	}
	slices.Reverse(rewritable)
	return rewritable, nil
}

// findAcceptedCommits returns those of commits that a branch of the server has ever had, as far as the replica knows.
func findAcceptedCommits(ctx context.Context, server *connection.Connection, commits []oid.ID) (map[oid.ID]bool, error) {
	stored := map[string]oid.ID{}
	for batch := range slices.Chunk(commits, WalkBatchSize) {
		revisions := make([]api.BranchRevision, len(batch))
		for index, commit := range batch {
			revisions[index].Revision, stored[commit.String()] = commit.String(), commit
		}
		missing, _, err := server.ListMissingRevisions(ctx, revisions)
		if err != nil {
			return nil, err
		}
		for _, entry := range missing {
			delete(stored, entry.Revision)
		}
	}
	isAccepted := map[oid.ID]bool{}
	if len(stored) == 0 {
		return isAccepted, nil
	}
	// The server stores the tip of a diverged ref without having accepted it.
	divergedRefs, _, err := server.ListDiverged(ctx, "")
	for _, ref := range divergedRefs {
		delete(stored, ref.Revision)
	}
	for _, commit := range stored {
		isAccepted[commit] = true
	}
	return isAccepted, err
}
