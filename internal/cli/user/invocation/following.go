package invocation

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// FollowMergedBranches starts a command in a clone that follows only some branches. It follows those whose commits
// the user has fetched by id or tag. Without a remote-tracking ref they count as unpushed, and may be rewritten.
func FollowMergedBranches(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter) error {
	if !remote.IsFollowingSome(repo.Config, repo.Remote) {
		return nil
	}
	tips := slices.DeleteFunc([]oid.ID{repo.Head, repo.GetMergeHead()}, func(tip oid.ID) bool {
		return tip.IsZero() || tip == repo.BaseRevision
	})
	for isSearched := map[oid.ID]bool{}; len(tips) > 0; {
		commits, err := listPossiblyFetched(ctx, repo, tips)
		if err != nil {
			return err
		}
		commit := findStoredCommit(ctx, server, slices.DeleteFunc(commits, func(id oid.ID) bool { return isSearched[id] }))
		if commit.IsZero() {
			break
		}
		isSearched[commit] = true
		branch, err := gittransfer.FindServerBranch(ctx, repo, commit)
		if err != nil {
			return err
		}
		if branch == "" {
			// Its branch was deleted or rewound. The search is not repeated for each of its ancestors.
			ancestors, err := gittransfer.ListUntrackedCommits(ctx, repo, commit)
			if err != nil {
				return err
			}
			for _, ancestor := range ancestors {
				isSearched[ancestor] = true
			}
			continue
		}
		if err := server.FetchCommits(ctx, []string{branch}, nil); err != nil {
			return err
		}
		notice.NotifyInfo(reporter, "This clone now follows branch "+explain.FormatName(branch)+", because you have commits of it.")
		if repo.BaseRevision, err = history.FindBaseRevision(ctx, repo); err != nil {
			return err
		}
	}
	return nil
}

// listPossiblyFetched returns the ancestors of tips that no remote-tracking ref has, newest first. The user's own
// commits may be from another clone. Their carries are omitted, since the server has those on a private branch.
func listPossiblyFetched(ctx context.Context, repo *gitrepo.Repository, tips []oid.ID) ([]oid.ID, error) {
	untracked, err := gittransfer.ListUntrackedCommits(ctx, repo, tips...)
	var commits []oid.ID
	for _, id := range untracked {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if carry.IsCarryCommit(commit) {
			ownEmail, err := repo.GetCommitWriter().GetCommitterEmail(ctx)
			if err != nil {
				return nil, err
			}
			if commit.Committer.Email == ownEmail {
				continue
			}
		}
		commits = append(commits, id)
	}
	return commits, err
}

// findStoredCommit returns the first of commits that a majority has. It returns zero
// if there is none or no majority answers, which the command then reports itself.
func findStoredCommit(ctx context.Context, server *connection.Connection, commits []oid.ID) oid.ID {
	for batch := range slices.Chunk(commits, positions.WalkBatchSize) {
		revisions := sliceutil.MapSlice(batch, func(commit oid.ID) api.BranchRevision { return api.BranchRevision{Revision: commit.String()} })
		missing, isStale, err := server.ListMissingRevisions(ctx, revisions)
		if err != nil || isStale {
			break
		}
		server.FollowReplica()
		for index, revision := range revisions {
			if !slices.Contains(missing, revision) {
				return batch[index]
			}
		}
	}
	return oid.Zero
}
