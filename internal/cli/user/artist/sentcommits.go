package artist

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/oid"
)

// landRecordedCommit is landCommit with a record that precedes the push, so that a
// lost reply or a crash cannot hide from findDroppedSubmit that the commit has landed.
func (s *Session) landRecordedCommit(ctx context.Context, branch api.Branch, request gittransfer.PushRequest, options SubmitOptions) (oid.ID, error) {
	if err := s.store.AddSentCommit(branch.Name, request.Commit); err != nil {
		return oid.Zero, err
	}
	revision, err := s.landCommit(ctx, branch, request, options)
	if err == nil {
		_ = s.store.SetLandedCommit(branch.Name, request.Commit) // After a failure, the next submit also checks those.
	}
	return revision, err
}

// findDroppedSubmit returns the newest commit that this local branch has sent, that tip, the server's tip of branch, contains, and
// that is an ancestor of neither HEAD nor commit, the one to submit. It returns zero if there is none, and fetches only otherwise.
func (s *Session) findDroppedSubmit(ctx context.Context, branch api.Branch, isCutOff bool, commit oid.ID) (landed, tip oid.ID, _ error) {
	sentCommits, err := s.store.ListSentCommits(branch.Name)
	if err != nil || branch.Tip == "" {
		return oid.Zero, oid.Zero, err
	}
	for _, sent := range slices.Backward(sentCommits) {
		if isKept, err := s.isInLocalBranch(ctx, sent, commit); err != nil {
			return oid.Zero, oid.Zero, err
		} else if isKept {
			continue
		}
		if tip.IsZero() {
			if tip, err = s.fetchVisibleTip(ctx, branch, isCutOff); err != nil {
				return oid.Zero, oid.Zero, err
			}
		}
		if hasLanded, err := s.repo.IsAncestor(ctx, sent, tip); hasLanded || err != nil {
			return sent, tip, err
		}
	}
	return oid.Zero, oid.Zero, nil
}

// isInLocalBranch reports whether sent is an ancestor of HEAD or of submitted, which is HEAD without its withheld carries.
// It starts no process if s.base is sent, or the merge that landed it.
func (s *Session) isInLocalBranch(ctx context.Context, sent, submitted oid.ID) (bool, error) {
	if base, err := s.repo.ReadCommit(s.base); err == nil && (sent == s.base || slices.Contains(base.Parents, sent)) {
		return true, nil
	}
	if isAncestor, err := s.repo.IsAncestor(ctx, sent, submitted); isAncestor || err != nil || submitted == s.repo.Head {
		return isAncestor, err
	}
	return s.repo.IsAncestor(ctx, sent, s.repo.Head)
}

// recordStockSubmits makes each commit of report the last one that its local branch has landed, if it is the
// tip of the local branch with the name of the server's. After a failure, the earlier record stays.
func recordStockSubmits(ctx context.Context, repo *gitrepo.Repository, report remote.PushReport) {
	store := localstate.NewStore(repo.CommonDirectory)
	for _, accepted := range report.Accepted {
		branch, isBranch := strings.CutPrefix(accepted.Ref, api.BranchRefPrefix)
		if !isBranch {
			branch, isBranch = strings.CutPrefix(accepted.Ref, api.SubmitRefPrefix)
		}
		if !isBranch || accepted.Source == "" {
			continue
		}
		if tip, _ := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch); tip.String() == accepted.Source {
			_ = store.SetLandedCommit(branch, tip)
		}
	}
}
