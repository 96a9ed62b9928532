package repo

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// refuseUnauthorizedCommits refuses the submit if unlanded has the tip of another user's provisional push
// that diverged for lack of access, until a branch has that commit or its diverged ref is deleted.
func (u *submit) refuseUnauthorizedCommits(objects *history, rules chain.Rules, unlanded []oid.ID) error {
	for _, commit := range slices.Backward(unlanded) {
		diverged, exists := objects.keys.UnauthorizedPush(commit).Get(objects.view)
		if !exists || diverged.Author == u.request.Caller.Name {
			continue
		}
		_, isKept := objects.keys.Ref(diverged.Ref).Get(objects.view)
		isAccepted, err := rules.IsAccepted(commit)
		if err != nil {
			return err
		}
		if !isKept || isAccepted {
			continue
		}
		base, err := u.findRebaseBase(unlanded, commit)
		if err != nil {
			return err
		}
		ancestors, err := u.listUnlandedAncestors(unlanded, commit)
		if err != nil {
			return err
		}
		return explain.RefuseUnauthorizedCommit(diverged, state.GetBranchName(u.refName), base.String(), ancestors)
	}
	return nil
}

// findRebaseBase returns the base of a rebase that omits excluded and, if the history is linear, the landed commits after it.
func (u *submit) findRebaseBase(unlanded []oid.ID, excluded oid.ID) (oid.ID, error) {
	base := u.tip
	for _, commit := range slices.Backward(unlanded) {
		if commit != base || commit == excluded {
			break
		}
		parents, err := u.incoming.GetParents(commit)
		if err != nil || len(parents) != 1 {
			return excluded, err
		}
		base = parents[0]
	}
	return base, nil
}

// listUnlandedAncestors returns, parents first, the ancestors of descendant in unlanded.
func (u *submit) listUnlandedAncestors(unlanded []oid.ID, descendant oid.ID) (revisions []string, _ error) {
	isAncestor := map[oid.ID]bool{}
	for _, commit := range slices.Backward(unlanded) {
		if isAncestor[commit] {
			revisions = append(revisions, commit.String())
		} else if commit != descendant {
			continue
		}
		parents, err := u.incoming.GetParents(commit)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			isAncestor[parent] = true
		}
	}
	slices.Reverse(revisions)
	return revisions, nil
}
