package provisional

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// FindMergedSubmit returns the submitted commit if update.NewTip is its merge, and otherwise oid.Zero.
func FindMergedSubmit(objects *evaluation.History, update pushjournal.Update) (oid.ID, error) {
	// A damaged entry has no commits.
	if !update.IsSubmit || !objects.Git.HasObject(update.NewTip) {
		return oid.Zero, nil
	}
	parents, err := objects.Git.GetParents(update.NewTip)
	if err != nil || len(parents) != 2 || parents[0] != update.OldTip {
		return oid.Zero, err
	}
	return parents[1], nil
}

// recordMergedSubmit lets a repetition of the submit of update, whose NewTip has landed, name the revision that its first reply did.
func recordMergedSubmit(objects *evaluation.History, update pushjournal.Update) error {
	submitted, err := FindMergedSubmit(objects, update)
	if err != nil || submitted.IsZero() {
		return err
	}
	key := objects.Keys.SubmittedCommit(string(update.Ref), submitted)
	if _, exists := key.Get(objects.Reader); !exists {
		key.Put(objects.Txn, update.NewTip)
	}
	return nil
}

// updateReplay applies one update of a journal entry to a branch whose tip is now tip.
type updateReplay struct {
	*evaluation.History
	rules  chain.Rules
	update pushjournal.Update
	tip    oid.ID
	merger treemerge.Merger

	// CommitPartition has the commits that update adds to its OldTip.
	ancestry.CommitPartition
	// missingBase has the ancestors of update.OldTip that tip lacks: diverged pushes, and the originals of copies.
	missingBase []oid.ID
	// automaticMerges are the merge commits that this replay has added to the branch.
	automaticMerges []oid.ID
	// pusherCache is Service.pushers.
	pusherCache *sync.Map
}

func newUpdateReplay(objects *evaluation.History, rules chain.Rules, update pushjournal.Update, tip oid.ID, workspace *gitstore.Incoming) *updateReplay {
	return &updateReplay{
		History: objects, rules: rules, update: update, tip: tip,
		merger: treemerge.Merger{
			Workspace: workspace, Source: workspace.Reader, MergesText: true, AttributeCommits: []oid.ID{tip, update.NewTip},
		},
	}
}

// buildTip returns the tip that has the changes of both r.tip and r.update.
// isCopy reports that update.NewTip is not its ancestor.
func (r *updateReplay) buildTip() (newTip oid.ID, isCopy bool, err error) {
	update, tip := r.update, r.tip
	// The tips of an empty update are those of an earlier push, which may have diverged.
	if update.NewTip == update.OldTip {
		return tip, false, nil
	}
	isRewritten := isRewritten(r.History, update)
	// A rewritten branch at the old tip may have been reset to discard this very push, if that was in doubt.
	if tip == update.OldTip && !isRewritten {
		return update.NewTip, false, nil
	}
	if tip.IsZero() && !isRewritten && update.NewBranchScope != "" {
		return oid.Zero, false, api.Refusef(api.CodeRefMoved, "The push that it builds on could not be replayed.")
	}
	if tip.IsZero() {
		return oid.Zero, false, refuseRewrittenBranch(update)
	}
	if isLanded, err := r.IsAncestor(update.NewTip, tip); isLanded || err != nil {
		return tip, false, err
	}
	commits, err := ancestry.ListExclusiveCommits(r.History, r.Git, update.NewTip, cmp.Or(update.OldTip, tip))
	if err != nil {
		return oid.Zero, false, err
	}
	if r.CommitPartition, err = ancestry.PartitionCommits(r.History, string(update.Ref), commits, tip); err != nil || len(r.Unlanded) == 0 {
		return tip, true, err
	}
	if update.OldTip.IsZero() || isRewritten {
		return oid.Zero, false, refuseRewrittenBranch(update)
	}
	newTip, isCopy, err = r.applyCommits()
	return newTip, isCopy, explainMergeConflict(err)
}

func explainMergeConflict(err error) error {
	_, isOverlap := errors.AsType[*treemerge.OverlapError](err)
	_, isDirectoryMove := errors.AsType[*treemerge.DirectoryMoveError](err)
	if isOverlap || isDirectoryMove || errors.Is(err, treemerge.ErrNoMergeBase) || errors.Is(err, gitstore.ErrPathConflict) {
		return api.Refusef(api.CodeRefMoved, "It conflicts with work from another office: %v.", err)
	}
	return err
}

// applyCommits has the results of buildTip for an update with unlanded commits.
func (r *updateReplay) applyCommits() (newTip oid.ID, isCopy bool, err error) {
	if r.missingBase, err = ancestry.ListExclusiveCommits(r.History, r.Git, r.update.OldTip, r.tip); err != nil {
		return oid.Zero, false, err
	}
	if len(r.missingBase)+len(r.Copied) > 0 {
		if err := cmp.Or(r.checkIndependence(), r.refuseChangesOnBothSides()); err != nil {
			return oid.Zero, false, err
		}
		newTip, err = r.applyIndependentCommits()
		return newTip, true, err
	}
	if isFastForward, err := r.IsAncestor(r.tip, r.update.NewTip); isFastForward || err != nil {
		return r.update.NewTip, false, err
	}
	// A conflict is the more specific cause, so the merge comes first.
	if newTip, err = r.mergeCommit(r.tip, r.update.NewTip); err != nil {
		return oid.Zero, false, err
	}
	return newTip, false, r.refuseChangesOnBothSides()
}

// mergeCommit returns a new merge of pushedID into tip. That of a submit has its author and subject, as with a majority.
func (r *updateReplay) mergeCommit(tip, pushedID oid.ID) (oid.ID, error) {
	pushed, err := r.Git.ReadCommit(pushedID)
	if err != nil {
		return oid.Zero, err
	}
	commit := object.Commit{
		Parents: []oid.ID{tip, pushedID}, Author: pushed.Committer, Committer: pushed.Committer,
		Message: fmt.Sprintf("Merge a provisional push to %s from replica %s\n", state.GetBranchName(string(r.update.Ref)), r.GetStatus().Name),
	}
	if r.update.IsSubmit {
		subject, _, _ := strings.Cut(pushed.Message, "\n")
		commit.Author, commit.Message = pushed.Author, subject+"\n\n"+commit.Message
	}
	merge, err := r.merger.MergeParents(r.Context, commit)
	if err != nil {
		return oid.Zero, err
	}
	r.automaticMerges = append(r.automaticMerges, merge.Result)
	return merge.Result, r.merger.CheckDirectoryMoves(r.Context, merge)
}
