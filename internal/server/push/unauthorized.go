package push

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// GetUnauthorizedKey returns a key that commit shares with its rebased and cherry-picked copies.
func GetUnauthorizedKey(current *evaluation.Session, commit *object.Commit) state.Key[state.UnauthorizedCommit] {
	return current.Keys.UnauthorizedCommit(formatCommitIdentity(commit))
}

// formatCommitIdentity returns the fields of commit that a rebase keeps.
func formatCommitIdentity(commit *object.Commit) string {
	subject, _, _ := strings.Cut(commit.Message, "\n")
	return fmt.Sprintln(commit.Author.Email, commit.Author.Time.Unix(), subject)
}

// RefuseUnauthorizedCommits applies the function RefuseUnauthorizedCommits to the new commits of each branch in p.plan.
func (p *Attempt) refuseUnauthorizedCommits(objects *evaluation.History, rules chain.Rules, newCommits []oid.ID) error {
	if _, exists := objects.Keys.UnauthorizedCommitMarker().Get(objects.Reader); !exists {
		return nil
	}
	isNew := sets.FromSlice(newCommits)
	for _, branch := range p.Plan.Branches {
		commits, err := objects.Git.ListCommits(objects.Context, []oid.ID{branch.NewTip}, func(commit oid.ID) (bool, error) {
			return !isNew[commit], nil
		})
		if err != nil {
			return err
		}
		if err := RefuseUnauthorizedCommits(objects, rules, objects.Git, refname.GetBranchRef(branch.Branch), branch.NewTip, commits); err != nil {
			return err
		}
	}
	return nil
}

// RefuseUnauthorizedCommits refuses a push of tip to RefName if unlanded has a commit, or its copy, of another user's provisional
// push that diverged for lack of access, until a branch has that commit or its diverged ref is deleted. source has tip.
func RefuseUnauthorizedCommits(objects *evaluation.History, rules chain.Rules, source *gitstore.Reader, refName string, tip oid.ID, unlanded []oid.ID) error {
	if _, exists := objects.Keys.UnauthorizedCommitMarker().Get(objects.Reader); !exists {
		return nil
	}
	isRescue := slices.ContainsFunc(pushcheck.ListRescuePrefixes(objects.Request.Caller.Name), func(prefix string) bool {
		return strings.HasPrefix(refName, refname.GetBranchRef(prefix))
	})
	for _, id := range slices.Backward(unlanded) {
		commit, err := source.ReadCommit(id)
		if err != nil {
			return err
		}
		record, exists := objects.Keys.UnauthorizedCommit(id.String()).Get(objects.Reader)
		if !exists {
			record, exists = GetUnauthorizedKey(objects.Session, commit).Get(objects.Reader)
		}
		// A rescue saves copies of all unpushed commits. The original stays refused.
		if !exists || record.Diverged.Author == objects.Request.Caller.Name || (isRescue && id != record.Commit) {
			continue
		}
		_, isKept := objects.Keys.Ref(record.Diverged.Ref).Get(objects.Reader)
		isOriginalAccepted, originalError := overlay.IsAccepted(rules, record.Commit)
		isAccepted, err := overlay.IsAccepted(rules, id)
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
		if _, exists := objects.Keys.Ref(refName).Get(objects.Reader); !exists {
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
