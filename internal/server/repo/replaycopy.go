package repo

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
)

// ReplayedPrefix precedes the refs that keep the original commits of a provisional
// push whose changes are on its branch as other commits.
const ReplayedPrefix = "refs/replayed/"

// hasLandedAsCopy reports whether a submit at another replica has rebuilt all of update on tip.
func (h *history) hasLandedAsCopy(update pushjournal.Update, tip oid.ID) (bool, error) {
	refName := string(update.Ref)
	if hasLanded, err := h.hasLanded(refName, update.NewTip, tip); hasLanded || err != nil {
		return hasLanded, err
	}
	for _, commit := range update.SubmittedCommits {
		if hasLanded, err := h.hasLanded(refName, commit, tip); !hasLanded || err != nil {
			return false, err
		}
	}
	return len(update.SubmittedCommits) > 0, nil
}

// copyUpdate applies the commits of update to tip, which lacks the push that update builds on.
// A merge would make that push an ancestor of the branch, and its author could no longer merge it.
func (h *history) copyUpdate(update pushjournal.Update, tip oid.ID, merger treemerge.Merger) (oid.ID, error) {
	if err := h.checkIndependence(update, tip); err != nil {
		return oid.Zero, err
	}
	refName := string(update.Ref)
	commits, err := h.git.ListCommits(h.ctx, []oid.ID{update.NewTip}, func(commit oid.ID) (bool, error) {
		if isEarlier, err := h.IsAncestor(commit, update.OldTip); isEarlier || err != nil {
			return isEarlier, err
		}
		return h.hasLanded(refName, commit, tip)
	})
	if err != nil {
		return oid.Zero, err
	}
	series, err := h.linearize(update, commits, merger.Workspace)
	if err != nil {
		return oid.Zero, err
	}
	newTip, err := merger.Rebase(h.ctx, tip, series)
	for _, commit := range commits {
		h.keys.SubmittedCommit(refName, commit).Put(h.txn, newTip)
	}
	return newTip, err
}

// linearize returns commits, or if they include a merge, one commit that makes all changes of update.
func (h *history) linearize(
	update pushjournal.Update,
	commits []oid.ID,
	workspace *gitstore.Incoming,
) ([]oid.ID, error) {
	if isLinear, err := isLinearHistory(h.git, commits); isLinear || err != nil {
		return commits, err
	}
	original, err := h.git.ReadCommit(update.NewTip)
	if err != nil {
		return nil, err
	}
	squashed := *original
	squashed.Parents = []oid.ID{update.OldTip}
	squashed.Message = fmt.Sprintf("Apply a provisional push from replica %s\n\nIts commits are %s..%s.\n",
		h.getStatus().Name, update.OldTip, update.NewTip)
	id, err := workspace.WriteCommit(&squashed)
	return []oid.ID{id}, err
}

// checkIndependence refuses an update that may need a commit which it builds on and tip lacks:
// one of a diverged push of the same user, or one that changed a file which update changes.
func (h *history) checkIndependence(update pushjournal.Update, tip oid.ID) error {
	refName := string(update.Ref)
	earlierCommits, err := h.git.ListCommits(h.ctx, []oid.ID{update.OldTip}, func(commit oid.ID) (bool, error) {
		return h.IsAncestor(commit, tip)
	})
	if err != nil {
		return err
	}
	isChanged := map[string]bool{}
	err = h.git.DiffCommits(h.ctx, update.OldTip, update.NewTip, func(change gitstore.Change) error {
		isChanged[change.Path] = true
		return nil
	})
	if err != nil {
		return err
	}
	ownDiverged := h.listDivergedRevisions()
	dependent := api.Refusef(api.CodeRefMoved, "The push that it builds on could not be replayed.")
	for _, commit := range earlierCommits {
		hasLanded, landedError := h.hasLanded(refName, commit, tip)
		parents, parentsError := h.git.GetParents(commit)
		switch err := cmp.Or(landedError, parentsError); {
		case err != nil:
			return err
		case hasLanded:
			continue
		case len(parents) == 0, slices.Contains(ownDiverged, commit.String()):
			return dependent
		}
		err := h.git.DiffCommits(h.ctx, parents[0], commit, func(change gitstore.Change) error {
			if isChanged[change.Path] {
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
