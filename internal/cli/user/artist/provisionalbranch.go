package artist

import (
	"context"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

// getBranchAfterFailure is GetBranch after a push has ended in failure. It also returns, without a scope,
// a branch that only a provisional push has created.
func (s *Session) getBranchAfterFailure(ctx context.Context, name string, failure error) (branch api.Branch, isStale bool, err error) {
	branch, isStale, err = s.server.GetBranch(ctx, name)
	if api.GetCode(failure) == api.CodeRefMoved && isUnpushedBranch(branch, err) {
		if tip := s.fetchTipIfListed(ctx, name); !tip.IsZero() {
			return api.Branch{Name: name, Tip: tip.String()}, true, nil
		}
	}
	return branch, isStale, err
}

// fetchTipIfListed returns oid.Zero if the fetch fails, as it does for a branch that the replica does not list.
func (s *Session) fetchTipIfListed(ctx context.Context, name string) (tip oid.ID) {
	if s.fetchCommits(ctx, []string{name}, nil) == nil {
		tip, _ = s.repo.ResolveCommit(ctx, s.repo.GetTrackingRef(name))
	}
	return tip
}

// findParentScope returns the scope of the current branch's upstream, or "" if its name or history decides.
// It refuses if the replica has never had an upstream that this clone has fetched, which may be in another scope.
func (s *Session) findParentScope(ctx context.Context) (string, error) {
	request := s.newRegistration(s.repo.Branch)
	if request.Parent == "" {
		return "", nil
	}
	upstream, _, err := s.server.GetBranch(ctx, request.Parent)
	if !isUnpushedBranch(upstream, err) {
		return upstream.Scope, err
	}
	// A branch with a remote-tracking ref of its own has been pushed, so its scope is decided.
	if !s.repo.TrackingTip.IsZero() || !s.fetchTipIfListed(ctx, request.Parent).IsZero() {
		return "", nil
	}
	if err := s.requireDeletedParent(ctx, request.Parent); err != nil {
		return "", err
	}
	parent, _, err := s.server.FindParentBranch(ctx, request)
	if api.GetCode(err) == api.CodeUnknownBranch {
		return "", nil // The repository has no branch.
	}
	return parent.Scope, err
}

// requireDeletedParent refuses unless the replica, which lacks the branch parent, once had this clone's tip of it there.
func (s *Session) requireDeletedParent(ctx context.Context, parent string) error {
	tip, err := s.repo.ResolveCommit(ctx, s.repo.GetTrackingRef(parent))
	if err != nil || tip.IsZero() {
		return err
	}
	if former, err := s.selectFormerCommits(ctx, parent, []oid.ID{tip}); err != nil || len(former) > 0 {
		return err
	}
	name := s.repo.Branch
	return refuse(api.CodeNoQuorum, "This office's server cannot tell the scope of "+explain.FormatName(name)+
		", because it has no branch "+explain.FormatName(parent)+". Submit again once it has reconnected.",
		"If that branch was deleted, name the scope instead:  git push -o scope=NAME "+
			shellescape.QuoteCommand([]string{"--set-upstream", s.repo.Remote, name}))
}
