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

// recordRevision records the revision that commit became in a replay from tip to newTip, or before it.
func (h *history) recordRevision(refName string, commit, tip, newTip oid.ID) (err error) {
	var earlier oid.ID
	if !tip.IsZero() {
		earlier, err = h.findLandedRevision(refName, commit, tip)
	}
	h.keys.SubmittedCommit(refName, commit).Put(h.txn, cmp.Or(earlier, newTip))
	return err
}

// recordRepeatedSubmit handles a provisional submit whose commits have also landed on tip through another
// replica. It records those as the copies of commits, which update adds, so that the replay omits them.
func (h *history) recordRepeatedSubmit(update pushjournal.Update, commits []oid.ID, tip oid.ID) error {
	// A rebase or fast-forward has one commit for each submitted one. A merge has the submitted commits themselves.
	if len(commits) != len(update.SubmittedCommits) {
		partition, err := h.partitionCommits(string(update.Ref), update.SubmittedCommits, tip)
		if err == nil && len(update.SubmittedCommits) > 0 && len(partition.unlanded) == 0 {
			h.recordCopy(update.NewTip, tip)
		}
		return err
	}
	for index, submitted := range update.SubmittedCommits {
		landed, err := h.findLandedCommit(string(update.Ref), submitted, tip)
		if err != nil {
			return err
		}
		if !landed.IsZero() {
			h.recordCopy(commits[index], landed)
		}
	}
	return nil
}

// recordReplayedSubmit makes a later repetition of a provisional submit add nothing. All of update has landed on newTip.
func (h *history) recordReplayedSubmit(update pushjournal.Update, tip, newTip oid.ID) error {
	if len(update.SubmittedCommits) == 0 {
		return nil
	}
	for index, authorship := range update.Authorships {
		h.keys.CopiedAuthorship(string(authorship)).Put(h.txn, update.SubmittedCommits[index])
	}
	refName := string(update.Ref)
	commits, err := h.listExclusiveCommits(h.git, update.NewTip, update.OldTip)
	// An entry with fewer commits lacks some submitted one, and does not tell which.
	if err != nil || len(commits) < len(update.SubmittedCommits) {
		return err
	}
	for index, submitted := range update.SubmittedCommits {
		if len(commits) == len(update.SubmittedCommits) && commits[index] != submitted {
			landed, err := h.findLandedCommit(refName, commits[index], newTip)
			if err != nil {
				return err
			}
			h.recordCopy(submitted, commits[index])
			h.recordCopy(submitted, landed)
		}
		if err := h.recordRevision(refName, submitted, tip, newTip); err != nil {
			return err
		}
	}
	return nil
}

// recordDivergedSubmit records the copies that a provisional submit made, which its author may merge with their originals.
func (h *history) recordDivergedSubmit(update pushjournal.Update) error {
	if len(update.SubmittedCommits) == 0 {
		return nil
	}
	commits, err := h.listExclusiveCommits(h.git, update.NewTip, update.OldTip)
	if err != nil || len(commits) != len(update.SubmittedCommits) {
		return err
	}
	for index, submitted := range update.SubmittedCommits {
		h.recordCopy(submitted, commits[index])
	}
	return nil
}

// copyCommits rebases the unlanded commits. A merge would repeat the copied ones, or make the
// diverged push that update builds on an ancestor of the branch, so that its author could no longer merge it.
func (r updateReplay) copyCommits() (oid.ID, error) {
	merger := r.merger
	merger.Originals = map[oid.ID]oid.ID{}
	newTip, err := merger.Rebase(r.ctx, r.tip, r.unlanded)
	if err != nil {
		return oid.Zero, err
	}
	for copied, original := range merger.Originals {
		r.recordCopy(original, copied)
		r.keys.SubmittedCommit(string(r.update.Ref), original).Put(r.txn, newTip)
	}
	return newTip, nil
}

// squashCommits is copyCommits for commits with a merge. It applies the net diff of update as one commit.
func (r updateReplay) squashCommits() (oid.ID, error) {
	refName, oldTip := string(r.update.Ref), r.update.OldTip
	// The net diff has the changes of each landed commit, unless oldTip has a copy of it.
	repeated, err := r.partitionCommits(refName, r.copied, oldTip)
	if err != nil {
		return oid.Zero, err
	}
	if r.hasPulledCommits || len(repeated.unlanded) > 0 {
		return oid.Zero, api.Refusef(api.CodeRefMoved, "It has a merge, and a commit that has already landed through another replica.")
	}
	changeCounts, err := treemerge.CountChanges(r.ctx, r.git, r.unlanded)
	if err != nil {
		return oid.Zero, err
	}
	if err := r.merger.CheckRepeatedChanges(r.tip, oldTip, changeCounts); err != nil {
		return oid.Zero, err
	}
	original, err := r.git.ReadCommit(r.update.NewTip)
	if err != nil {
		return oid.Zero, err
	}
	squashed := *original
	squashed.Parents = []oid.ID{oldTip}
	squashed.Message = fmt.Sprintf("Apply a provisional push from replica %s\n\nIts commits are %s..%s.\n",
		r.getStatus().Name, oldTip, r.update.NewTip)
	squashID, err := r.merger.Workspace.WriteCommit(&squashed)
	if err != nil {
		return oid.Zero, err
	}
	newTip, err := r.merger.Rebase(r.ctx, r.tip, []oid.ID{squashID})
	if err != nil {
		return oid.Zero, err
	}
	for _, commit := range r.unlanded {
		r.recordCopy(commit, newTip)
		r.keys.SubmittedCommit(refName, commit).Put(r.txn, newTip)
	}
	return newTip, nil
}

// checkIndependence refuses an update that may need a commit which it builds on and tip lacks:
// one of a diverged push of the same user, one by the author of a commit in unlanded, or one that changed a file which update changes.
func (h *history) checkIndependence(update pushjournal.Update, unlanded []oid.ID, tip oid.ID) error {
	refName := string(update.Ref)
	earlierCommits, err := h.listExclusiveCommits(h.git, update.OldTip, tip)
	if err != nil {
		return err
	}
	// The net diff lacks a change that both update.OldTip and a commit in unlanded make.
	changeCounts, err := treemerge.CountChanges(h.ctx, h.git, unlanded)
	if err != nil {
		return err
	}
	isAuthor := map[string]bool{}
	for _, id := range unlanded {
		commit, err := h.git.ReadCommit(id)
		if err != nil {
			return err
		}
		isAuthor[commit.Author.Email] = true
	}
	err = h.git.DiffCommits(h.ctx, update.OldTip, update.NewTip, func(change gitstore.Change) error {
		changeCounts[change.Path]++
		return nil
	})
	if err != nil {
		return err
	}
	ownDiverged := h.listDivergedRevisions()
	dependent := api.Refusef(api.CodeRefMoved, "The push that it builds on could not be replayed.")
	for _, commit := range earlierCommits {
		hasLanded, landedError := h.hasLanded(refName, commit, tip)
		earlier, readError := h.git.ReadCommit(commit)
		switch err := cmp.Or(landedError, readError); {
		case err != nil:
			return err
		case hasLanded:
			continue
		case len(earlier.Parents) == 0, isAuthor[earlier.Author.Email], slices.Contains(ownDiverged, commit.String()):
			return dependent
		}
		err := h.git.DiffCommits(h.ctx, earlier.Parents[0], commit, func(change gitstore.Change) error {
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
