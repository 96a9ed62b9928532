package push

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/git/oid"
)

// GetBranchAfterFailure is GetBranch after a push has ended in failure. It also returns, without a scope,
// a branch that only a provisional push has created.
func GetBranchAfterFailure(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, name string, failure error,
) (branch api.Branch, isStale bool, err error) {
	branch, isStale, err = server.GetBranch(ctx, name)
	if api.GetCode(failure) == api.CodeRefMoved && branches.IsUnpushedBranch(branch, err) {
		if tip := fetchTipIfListed(ctx, repo, server, name); !tip.IsZero() {
			return api.Branch{Name: name, Tip: tip.String()}, true, nil
		}
	}
	return branch, isStale, err
}

// fetchTipIfListed returns oid.Zero if the fetch fails, as it does for a branch that the replica does not list.
func fetchTipIfListed(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, name string) (tip oid.ID) {
	if server.FetchCommits(ctx, []string{name}, nil) == nil {
		tip, _ = repo.ResolveCommit(ctx, repo.GetTrackingRef(name))
	}
	return tip
}

// FindParentScope returns the scope of the current branch's upstream, or "" if its name or history decides.
// It refuses if the replica has never had an upstream that this clone has fetched, which may be in another scope.
func FindParentScope(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection) (string, error) {
	request := branches.NewRegistration(repo, repo.Branch)
	if request.Parent == "" {
		return "", nil
	}
	upstream, _, err := server.GetBranch(ctx, request.Parent)
	if !branches.IsUnpushedBranch(upstream, err) {
		return upstream.Scope, err
	}
	// A branch with a remote-tracking ref of its own has been pushed, so its scope is decided.
	if !repo.TrackingTip.IsZero() || !fetchTipIfListed(ctx, repo, server, request.Parent).IsZero() {
		return "", nil
	}
	if err := requireDeletedParent(ctx, repo, server, request.Parent); err != nil {
		return "", err
	}
	parent, _, err := server.FindParentBranch(ctx, request)
	if api.GetCode(err) == api.CodeUnknownBranch {
		return "", nil // The repository has no branch.
	}
	return parent.Scope, err
}

// requireDeletedParent refuses unless the replica, which lacks the branch parent, once had this clone's tip of it there.
func requireDeletedParent(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, parent string) error {
	tip, err := repo.ResolveCommit(ctx, repo.GetTrackingRef(parent))
	if err != nil || tip.IsZero() {
		return err
	}
	if former, err := positions.SelectFormerCommits(ctx, server, parent, []oid.ID{tip}); err != nil || len(former) > 0 {
		return err
	}
	name := repo.Branch
	return advice.Refuse(api.CodeNoQuorum, "This office's server cannot tell the scope of "+explain.FormatName(name)+
		", because it has no branch "+explain.FormatName(parent)+". Submit again once it has reconnected.",
		advice.NewRemedy("If that branch was deleted, name the scope instead", advice.Run("git push -o scope=NAME --set-upstream", repo.Remote, name)))
}
