package guard

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// findDroppedSubmit returns the newest commit that this local branch has sent, that tip, the server's tip of branch, contains, and
// that is an ancestor of neither HEAD nor commit, the one to submit. It returns zero if there is none, and fetches only otherwise.
func (g *Guard) findDroppedSubmit(ctx context.Context, branch api.Branch, isCutOff bool, commit oid.ID) (landed, tip oid.ID, _ error) {
	sentCommits, err := g.store.ListSentCommits(branch.Name)
	if err != nil || branch.Tip == "" {
		return oid.Zero, oid.Zero, err
	}
	for _, sent := range slices.Backward(sentCommits) {
		if isKept, err := isInLocalBranch(g.repo, sent, commit); err != nil {
			return oid.Zero, oid.Zero, err
		} else if isKept {
			continue
		}
		if tip.IsZero() {
			if tip, err = branches.FetchVisibleTip(ctx, g.repo, g.server, branch, isCutOff); err != nil {
				return oid.Zero, oid.Zero, err
			}
		}
		if hasLanded, err := g.repo.Ancestry.IsAncestor(sent, tip); hasLanded || err != nil {
			return sent, tip, err
		}
	}
	return oid.Zero, oid.Zero, nil
}

// isInLocalBranch reports whether sent is an ancestor of HEAD or of submitted, which is HEAD without its withheld carries.
// It starts no process if s.repo.BaseRevision is sent, or the merge that landed it.
func isInLocalBranch(repo *gitrepo.Repository, sent, submitted oid.ID) (bool, error) {
	if base, err := repo.Objects.ReadCommit(repo.BaseRevision); err == nil && (sent == repo.BaseRevision || slices.Contains(base.Parents, sent)) {
		return true, nil
	}
	if isAncestor, err := repo.Ancestry.IsAncestor(sent, submitted); isAncestor || err != nil || submitted == repo.Head {
		return isAncestor, err
	}
	return repo.Ancestry.IsAncestor(sent, repo.Head)
}
