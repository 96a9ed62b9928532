package provisional

import (
	"cmp"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
)

// recordRevision records the revision that commit became in a replay from tip to NewTip, or before it.
func recordRevision(objects *evaluation.History, refName string, commit, tip, newTip oid.ID) (err error) {
	var earlier oid.ID
	if !tip.IsZero() {
		earlier, err = ancestry.FindLandedRevision(objects, refName, commit, tip)
	}
	objects.Keys.SubmittedCommit(refName, commit).Put(objects.Txn, cmp.Or(earlier, newTip))
	return err
}

// recordJournaledCopies records the commits of update as the copies of its SubmittedCommits, if they are.
func recordJournaledCopies(objects *evaluation.History, update pushjournal.Update) error {
	if len(update.SubmittedCommits) == 0 {
		return nil
	}
	commits, err := ancestry.ListExclusiveCommits(objects, objects.Git, update.NewTip, update.OldTip)
	// A rebase has one commit for each submitted one. A merge has the submitted commits themselves.
	if err != nil || len(commits) != len(update.SubmittedCommits) {
		return err
	}
	for index, submitted := range update.SubmittedCommits {
		ancestry.RecordCopy(objects.Session, submitted, commits[index])
	}
	return nil
}

// applyIndependentCommits lands the unlanded commits without r.missingBase and r.copied. A diverged push must not become
// an ancestor of the branch, because its author could then no longer merge it. So the commits that descend from
// one are copied, one by one, and their merges are left out. The others are merged, and keep their ids.
func (r *updateReplay) applyIndependentCommits() (newTip oid.ID, err error) {
	descendants, independentTips, err := r.splitUnlandedCommits()
	if err != nil {
		return oid.Zero, err
	}
	newTip = r.tip
	for _, commit := range independentTips {
		if newTip, err = r.mergeCommit(newTip, commit); err != nil {
			return oid.Zero, err
		}
	}
	var originals []oid.ID
	for _, id := range descendants {
		commit, err := r.Git.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		if len(commit.Parents) == 1 {
			originals = append(originals, id)
		} else if err := r.requireAutomaticMerge(id, *commit); err != nil {
			return oid.Zero, err
		}
	}
	if newTip, err = r.copyCommits(newTip, originals); err != nil {
		return oid.Zero, err
	}
	for _, commit := range descendants {
		r.Keys.SubmittedCommit(string(r.update.Ref), commit).Put(r.Txn, newTip)
	}
	return newTip, nil
}

// splitUnlandedCommits returns, oldest first, the unlanded commits that descend
// from one of r.missingBase or r.copied, and the tips of the others.
func (r *updateReplay) splitUnlandedCommits() (descendants, independentTips []oid.ID, _ error) {
	isExcluded := sets.FromSlice(slices.Concat(r.missingBase, r.Copied))
	for _, commit := range r.Unlanded {
		parents, err := r.Git.GetParents(commit)
		if err != nil {
			return nil, nil, err
		}
		if !slices.ContainsFunc(parents, func(parent oid.ID) bool { return isExcluded[parent] }) {
			independentTips = slices.DeleteFunc(independentTips, func(tip oid.ID) bool { return slices.Contains(parents, tip) })
			independentTips = append(independentTips, commit)
			continue
		}
		isExcluded[commit] = true
		descendants = append(descendants, commit)
	}
	return descendants, independentTips, nil
}

// requireAutomaticMerge refuses the update unless commit, whose id is id, has no change that a merge of its parents would not make.
func (r *updateReplay) requireAutomaticMerge(id oid.ID, commit object.Commit) error {
	refusal := api.Refusef(api.CodeRefMoved, "It builds on a push that is not on the branch, and its merge %.12s has changes of its own.", id)
	if len(commit.Parents) != 2 {
		return refusal
	}
	merge, err := r.merger.MergeParents(r.Context, commit)
	if isPermanentRefusal(explainMergeConflict(err)) {
		return refusal
	}
	if err != nil {
		return err
	}
	if tree, err := r.Git.GetTree(merge.Result); err != nil || tree != commit.Tree {
		return cmp.Or[error](err, refusal)
	}
	return nil
}

// copyCommits rebases originals, which have one parent each, onto tip, and records the copies.
func (r *updateReplay) copyCommits(tip oid.ID, originals []oid.ID) (oid.ID, error) {
	if len(originals) == 0 {
		return tip, nil
	}
	merger := r.merger
	merger.Originals = map[oid.ID]oid.ID{}
	newTip, rebaseError := merger.Rebase(r.Context, tip, originals)
	parents, parentsError := r.Git.GetParents(originals[0])
	if err := cmp.Or(rebaseError, parentsError); err != nil {
		return oid.Zero, err
	}
	for copied, original := range merger.Originals {
		ancestry.RecordCopy(r.Session, original, copied)
	}
	rebase := treemerge.CompletedMerge{Base: parents[0], Tip: tip, Other: originals[len(originals)-1], Result: newTip}
	return newTip, merger.CheckDirectoryMoves(r.Context, rebase)
}

// checkIndependence refuses an update that may need a commit of r.missingBase that has not landed: one of a diverged
// push of the same user, one by the author of an unlanded commit, or one that changed a file which the update changes.
func (r *updateReplay) checkIndependence() error {
	if len(r.missingBase) == 0 {
		return nil
	}
	// The net diff lacks a change that both update.OldTip and a commit in r.unlanded make.
	changeCounts, err := treemerge.CountChanges(r.Context, r.Git, r.Unlanded)
	if err != nil {
		return err
	}
	isAuthor := map[string]bool{}
	for _, id := range r.Unlanded {
		commit, err := r.Git.ReadCommit(id)
		if err != nil {
			return err
		}
		isAuthor[commit.Author.Email] = true
	}
	err = r.Git.DiffCommits(r.Context, r.update.OldTip, r.update.NewTip, func(change gitstore.Change) error {
		changeCounts[change.Path]++
		return nil
	})
	if err != nil {
		return err
	}
	ownDiverged := listDivergedRevisions(r.Session)
	dependent := api.Refusef(api.CodeRefMoved, "The push that it builds on could not be replayed.")
	for _, commit := range r.missingBase {
		hasLanded, landedError := ancestry.HasLanded(r.History, string(r.update.Ref), commit, r.tip)
		earlier, readError := r.Git.ReadCommit(commit)
		switch err := cmp.Or(landedError, readError); {
		case err != nil:
			return err
		case hasLanded:
			continue
		case len(earlier.Parents) == 0, isAuthor[earlier.Author.Email], slices.Contains(ownDiverged, commit.String()):
			return dependent
		}
		err := r.Git.DiffCommits(r.Context, earlier.Parents[0], commit, func(change gitstore.Change) error {
			if changeCounts[change.Path] > 0 {
				return dependent
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
