package push

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/state"
)

// A clone that keeps the original of a commit that the server has copied merges the two at its next pull. Git's
// merge base lacks their change, so that merge silently drops a revert of either. No such history is accepted.

// RefuseCopiedOriginals returns nil unless the new tip of a branch has one of newCommits, which were not
// accepted before and are listed parents first, together with a recorded copy of it, or
// one that refuseDivergedCommits refuses. Both have the same cure.
func (p *Attempt) RefuseCopiedOriginals(objects *evaluation.History, newCommits []oid.ID) error {
	if p.Options.IsImport {
		return nil
	}
	var isNew map[oid.ID]bool
	if len(p.Commands) > 1 {
		isNew = sets.FromSlice(newCommits)
	}
	for _, command := range p.Commands {
		if command.New.IsZero() || !refname.IsBranch(command.Ref) {
			continue
		}
		ownCommits, err := selectCommitsOf(objects, command.New, newCommits, isNew)
		if err != nil {
			return err
		}
		for _, original := range ownCommits {
			copied, err := findCopyBesideOriginal(objects, command, original)
			if err != nil {
				return err
			}
			if !copied.IsZero() {
				repair, err := planCopyRepair(objects, command, newCommits)
				if err != nil {
					return err
				}
				return explain.RefuseCopyWithOriginal(original.String(), copied.String(), repair)
			}
		}
		if err := p.refuseDivergedCommits(objects, command, ownCommits); err != nil {
			return err
		}
	}
	return nil
}

// findCopyBesideOriginal returns a copy of original if command.New has both, and otherwise oid.Zero.
// A merge that a replay has left out has a record too, but no change of its own.
func findCopyBesideOriginal(objects *evaluation.History, command gitproto.Command, original oid.ID) (oid.ID, error) {
	copied, err := ancestry.FindAncestor(objects, ancestry.ListCopies(objects, command.Ref, original), command.New)
	if err != nil || copied.IsZero() {
		return oid.Zero, err
	}
	parents, parentsError := objects.Git.GetParents(original)
	hasOriginal, pushError := objects.IsAncestor(original, command.New)
	// The record of a revision that has original itself, or precedes it, names no copy.
	isInCopy, copyError := objects.IsAncestor(original, copied)
	if err := cmp.Or(parentsError, pushError, copyError); err != nil || len(parents) > 1 || !hasOriginal || isInCopy {
		return oid.Zero, err
	}
	return copied, nil
}

// planCopyRepair splits the history of command.New into its accepted part and the commits to cherry-pick.
// Those omit merges, copied commits, and the commits of other users' diverged pushes.
func planCopyRepair(objects *evaluation.History, command gitproto.Command, newCommits []oid.ID) (repair explain.CopyRepair, err error) {
	base, err := findFastForwardBase(objects, command)
	if err != nil {
		return repair, err
	}
	if !base.IsZero() {
		repair.Branch = state.GetBranchName(command.Ref)
	}
	isNew := sets.FromSlice(newCommits)
	var accepted []oid.ID
	commits, err := objects.Git.ListCommits(objects.Context, []oid.ID{command.New}, func(commit oid.ID) (bool, error) {
		if !base.IsZero() {
			if isInBase, err := objects.IsAncestor(commit, base); isInBase || err != nil {
				return true, err
			}
		}
		if !isNew[commit] {
			accepted = append(accepted, commit)
		}
		return !isNew[commit], nil
	})
	if err != nil {
		return repair, err
	}
	// The cure must not merge an accepted commit that only a diverged merge has brought.
	isKept := map[oid.ID]bool{command.New: true}
	for _, commit := range commits {
		parents, parentsError := objects.Git.GetParents(commit)
		copied, copyError := findCopyBesideOriginal(objects, command, commit)
		foreignPusher, pusherError := findForeignPusher(objects, command, commit)
		if err := cmp.Or(parentsError, copyError, pusherError); err != nil {
			return repair, err
		}
		for index, parent := range parents {
			isKept[parent] = isKept[parent] || index == 0 || foreignPusher == ""
		}
		if len(parents) < 2 && copied.IsZero() && foreignPusher == "" {
			repair.OtherRevisions = append(repair.OtherRevisions, commit.String())
		}
	}
	for _, commit := range accepted {
		if isKept[commit] {
			repair.AcceptedRevisions = append(repair.AcceptedRevisions, commit.String())
		}
	}
	if base.IsZero() && len(accepted) == 0 {
		// No commit is accepted, so the first one is the root.
		repair.AcceptedRevisions = []string{commits[0].String()}
		repair.OtherRevisions = slices.DeleteFunc(repair.OtherRevisions, func(revision string) bool { return revision == commits[0].String() })
	}
	return repair, nil
}

// findFastForwardBase returns command.Old, or oid.Zero if command creates or forces its branch.
func findFastForwardBase(objects *evaluation.History, command gitproto.Command) (oid.ID, error) {
	if command.Old.IsZero() {
		return oid.Zero, nil
	}
	if isFastForward, err := objects.IsAncestor(command.Old, command.New); !isFastForward {
		return oid.Zero, err
	}
	return command.Old, nil
}

// selectCommitsOf returns those of newCommits that tip has, so that a push of many branches is not checked for each
// pair of a branch and a commit. isNew has newCommits, or is nil in a push of one ref.
func selectCommitsOf(objects *evaluation.History, tip oid.ID, newCommits []oid.ID, isNew map[oid.ID]bool) ([]oid.ID, error) {
	if isNew == nil {
		return newCommits, nil
	}
	return objects.Git.ListCommits(objects.Context, []oid.ID{tip}, func(commit oid.ID) (bool, error) { return !isNew[commit], nil })
}
