package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/oid"
)

// FollowMergedBranches starts a command in a clone that follows only some branches. It follows those whose commits
// the user has fetched by id or tag. Without a remote-tracking ref they count as unpushed, and may be rewritten.
func (s *Session) FollowMergedBranches(ctx context.Context) error {
	if !remote.IsFollowingSome(s.repo.Config, s.repo.Remote) {
		return nil
	}
	tips := slices.DeleteFunc([]oid.ID{s.repo.Head, s.repo.GetMergeHead()}, func(tip oid.ID) bool {
		return tip.IsZero() || tip == s.base
	})
	for isSearched := map[oid.ID]bool{}; len(tips) > 0; {
		commits, err := s.listPossiblyFetched(ctx, tips)
		if err != nil {
			return err
		}
		commit := s.findStoredCommit(ctx, slices.DeleteFunc(commits, func(id oid.ID) bool { return isSearched[id] }))
		if commit.IsZero() {
			break
		}
		isSearched[commit] = true
		branch, err := gittransfer.FindServerBranch(ctx, s.repo, commit)
		if err != nil {
			return err
		}
		if branch == "" {
			// Its branch was deleted or rewound. The search is not repeated for each of its ancestors.
			ancestors, err := gittransfer.ListUntrackedCommits(ctx, s.repo, commit)
			if err != nil {
				return err
			}
			for _, ancestor := range ancestors {
				isSearched[ancestor] = true
			}
			continue
		}
		if err := s.fetchCommits(ctx, []string{branch}, nil); err != nil {
			return err
		}
		s.notifyInfo("This clone now follows branch " + explain.FormatName(branch) + ", because you have commits of it.")
		if s.base, err = history.FindBaseRevision(ctx, s.repo); err != nil {
			return err
		}
	}
	return nil
}

// listPossiblyFetched returns the ancestors of tips that no remote-tracking ref has, newest first. The user's own
// commits may be from another clone. Their carries are omitted, since the server has those on a private branch.
func (s *Session) listPossiblyFetched(ctx context.Context, tips []oid.ID) ([]oid.ID, error) {
	untracked, err := gittransfer.ListUntrackedCommits(ctx, s.repo, tips...)
	var commits []oid.ID
	for _, id := range untracked {
		commit, err := s.repo.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if carry.IsCarryCommit(commit) {
			ownEmail, err := history.GetCommitterEmail(ctx, s.repo)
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
func (s *Session) findStoredCommit(ctx context.Context, commits []oid.ID) oid.ID {
	for batch := range slices.Chunk(commits, walkBatchSize) {
		revisions := mapSlice(batch, func(commit oid.ID) api.BranchRevision { return api.BranchRevision{Revision: commit.String()} })
		missing, isStale, err := s.server.ListMissingRevisions(ctx, revisions)
		if err != nil || isStale {
			break
		}
		s.followReplica()
		for index, revision := range revisions {
			if !slices.Contains(missing, revision) {
				return batch[index]
			}
		}
	}
	return oid.Zero
}
