package artist

import (
	"cmp"
	"context"
	"strings"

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
		tip, _ = s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(name))
	}
	return tip
}

// findParentScope returns the scope that a registration would give the current branch, or "" if its history decides.
// It refuses if the replica has never had a parent that this clone has fetched, which may be in another scope.
func (s *Session) findParentScope(ctx context.Context) (string, error) {
	name := s.workingCopy.Branch
	parent, _, err := s.findPushedParent(ctx, name)
	if api.GetCode(err) == api.CodeUnknownBranch {
		return "", nil // The repository has no branch.
	}
	if err != nil {
		return "", err
	}
	localParent, originError := s.workingCopy.FindParentBranch(ctx, name)
	parents, isPushed, err := listParents(ctx, s.workingCopy, localParent)
	if err := cmp.Or(originError, err); err != nil {
		return "", err
	}
	// A branch with a remote-tracking ref of its own has been pushed, so its scope is decided.
	fetchedParent := parents[strings.LastIndexByte(parents, ' ')+1:]
	if isPushed && fetchedParent != parent.Name && s.workingCopy.TrackingTip.IsZero() && s.fetchTipIfListed(ctx, fetchedParent).IsZero() {
		if err := s.requireDeletedParent(ctx, fetchedParent); err != nil {
			return "", err
		}
	}
	if parent.Name == "" {
		return "", nil
	}
	return parent.Scope, nil
}

// requireDeletedParent refuses unless the replica, which lacks the branch parent, once had this clone's tip of it there.
func (s *Session) requireDeletedParent(ctx context.Context, parent string) error {
	tip, err := s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(parent))
	if err != nil {
		return err
	}
	if former, err := s.selectFormerCommits(ctx, parent, []oid.ID{tip}); err != nil || len(former) > 0 {
		return err
	}
	name := s.workingCopy.Branch
	return refuse(api.CodeNoQuorum, "This office's server cannot tell the scope of "+explain.FormatName(name)+
		", because it has no branch "+explain.FormatName(parent)+". Submit again once it has reconnected.",
		"If that branch was deleted, name the scope instead:  git push -o scope=NAME "+
			shellescape.QuoteCommand([]string{"--set-upstream", s.workingCopy.Remote, name}))
}
