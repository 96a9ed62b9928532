package repo

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// getUnauthorizedKey returns a key that commit shares with its rebased and cherry-picked copies.
func (s *session) getUnauthorizedKey(commit *object.Commit) state.Key[state.UnauthorizedCommit] {
	subject, _, _ := strings.Cut(commit.Message, "\n")
	return s.keys.UnauthorizedCommit(fmt.Sprintln(commit.Author.Email, commit.Author.Time.Unix(), subject))
}

// recordUnauthorizedCommits records those of commits, the unaccepted ones of update, that have the committer of its tip.
// One with another author is recorded by its id, since it shares getUnauthorizedKey with that author's own commit.
func (h *history) recordUnauthorizedCommits(update pushjournal.Update, commits []oid.ID, diverged api.DivergedRef) error {
	tip, err := h.git.ReadCommit(update.NewTip)
	if err != nil {
		return err
	}
	for _, id := range commits {
		commit, err := h.git.ReadCommit(id)
		if err != nil {
			return err
		}
		if commit.Committer.Email != tip.Committer.Email {
			continue
		}
		key := h.getUnauthorizedKey(commit)
		if commit.Author.Email != commit.Committer.Email {
			key = h.keys.UnauthorizedCommit(id.String())
		}
		key.Put(h.txn, state.UnauthorizedCommit{Commit: id, Diverged: diverged})
		h.keys.UnauthorizedCommitMarker().Put(h.txn, state.Marker{})
	}
	return nil
}

// refuseUnauthorizedCommits applies history.refuseUnauthorizedCommits to the new commits of each branch in p.plan.
func (p *pushAttempt) refuseUnauthorizedCommits(objects *history, rules chain.Rules) error {
	if _, exists := objects.keys.UnauthorizedCommitMarker().Get(objects.reader); !exists {
		return nil
	}
	isNew := make(map[oid.ID]bool, len(p.plan.NewCommits))
	for _, commit := range p.plan.NewCommits {
		isNew[commit] = true
	}
	for _, branch := range p.plan.Branches {
		commits, err := objects.git.ListCommits(objects.ctx, []oid.ID{branch.NewTip}, func(commit oid.ID) (bool, error) {
			return !isNew[commit], nil
		})
		if err != nil {
			return err
		}
		if err := objects.refuseUnauthorizedCommits(rules, objects.git, getBranchRef(branch.Branch), branch.NewTip, commits); err != nil {
			return err
		}
	}
	return nil
}

// refuseUnauthorizedCommits refuses a push of tip to refName if unlanded has a commit, or its copy, of another user's provisional
// push that diverged for lack of access, until a branch has that commit or its diverged ref is deleted. source has tip.
func (h *history) refuseUnauthorizedCommits(rules chain.Rules, source *gitstore.Reader, refName string, tip oid.ID, unlanded []oid.ID) error {
	if _, exists := h.keys.UnauthorizedCommitMarker().Get(h.reader); !exists {
		return nil
	}
	isRescue := slices.ContainsFunc(chain.ListRescuePrefixes(h.request.Caller.Name), func(prefix string) bool {
		return strings.HasPrefix(refName, getBranchRef(prefix))
	})
	for _, id := range slices.Backward(unlanded) {
		commit, err := source.ReadCommit(id)
		if err != nil {
			return err
		}
		record, exists := h.keys.UnauthorizedCommit(id.String()).Get(h.reader)
		if !exists {
			record, exists = h.getUnauthorizedKey(commit).Get(h.reader)
		}
		// A rescue saves copies of all unpushed commits. The original stays refused.
		if !exists || record.Diverged.Author == h.request.Caller.Name || (isRescue && id != record.Commit) {
			continue
		}
		_, isKept := h.keys.Ref(record.Diverged.Ref).Get(h.reader)
		isOriginalAccepted, originalError := rules.IsAccepted(record.Commit)
		isAccepted, err := rules.IsAccepted(id)
		if err := cmp.Or(originalError, err); err != nil {
			return err
		}
		if !isKept || isOriginalAccepted || isAccepted {
			continue
		}
		base, baseError := findRebaseBase(source, tip, unlanded, id)
		ancestors, err := listUnlandedAncestors(source, unlanded, id)
		if err := cmp.Or(baseError, err); err != nil {
			return err
		}
		branch := state.GetBranchName(refName)
		if _, exists := h.keys.Ref(refName).Get(h.reader); !exists {
			branch = record.Diverged.Branch
		}
		return explain.RefuseUnauthorizedCommit(record.Diverged, id.String(), branch, base.String(), ancestors)
	}
	return nil
}

// findRebaseBase returns the base of a rebase that omits excluded and, if the history is linear, the landed commits after it.
func findRebaseBase(source *gitstore.Reader, tip oid.ID, unlanded []oid.ID, excluded oid.ID) (oid.ID, error) {
	base := tip
	for _, commit := range slices.Backward(unlanded) {
		if commit != base || commit == excluded {
			break
		}
		parents, err := source.GetParents(commit)
		if err != nil || len(parents) != 1 {
			return excluded, err
		}
		base = parents[0]
	}
	return base, nil
}

// listUnlandedAncestors returns, parents first, the ancestors of descendant in unlanded.
func listUnlandedAncestors(source *gitstore.Reader, unlanded []oid.ID, descendant oid.ID) (revisions []string, _ error) {
	isAncestor := map[oid.ID]bool{}
	for _, commit := range slices.Backward(unlanded) {
		if isAncestor[commit] {
			revisions = append(revisions, commit.String())
		} else if commit != descendant {
			continue
		}
		parents, err := source.GetParents(commit)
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
