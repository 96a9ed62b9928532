package repo

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// rebuiltSubmit is a submit on one tip of its branch.
type rebuiltSubmit struct {
	commitPartition
	oldTip, newTip oid.ID
	// revision is what the reply names: newTip, or for a repetition the revision that landed first.
	revision oid.ID
	// changeCounts is of the unlanded commits. It is nil for a fast-forward.
	changeCounts treemerge.ChangeCounts
	// originals maps the commits that a rebase wrote to the submitted ones.
	originals map[oid.ID]oid.ID
}

func (u *submit) partitionCommits(objects *history, tip oid.ID) (commitPartition, error) {
	commits, err := objects.listExclusiveCommits(u.incoming.Reader, u.tip, tip)
	if err != nil {
		return commitPartition{}, err
	}
	return objects.partitionCommits(u.refName, commits, tip)
}

// rebuild applies every unlanded commit of the submit to tip, in workspace, or refuses it.
func (u *submit) rebuild(objects *history, rules chain.Rules, tip oid.ID, workspace *gitstore.Incoming) (rebuilt rebuiltSubmit, err error) {
	rebuilt = rebuiltSubmit{oldTip: tip, newTip: u.tip, revision: u.tip}
	if err := objects.ensureObjects(tip); err != nil {
		return rebuilt, err
	}
	isFastForward := false
	if workspace == u.incoming {
		if err := objects.ensureObjects(u.tip); err != nil {
			return rebuilt, refuseMissingObject(err)
		}
		if err := objects.checkBranchTip(gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
			return rebuilt, err
		}
		if isFastForward, err = objects.IsAncestor(tip, u.tip); err != nil {
			return rebuilt, err
		}
	}
	if rebuilt.commitPartition, err = u.partitionCommits(objects, tip); err != nil {
		return rebuilt, err
	}
	if err := objects.refuseUnauthorizedCommits(rules, u.incoming.Reader, u.refName, u.tip, rebuilt.unlanded); isFastForward || err != nil {
		return rebuilt, err
	}
	if len(rebuilt.unlanded) == 0 {
		rebuilt.newTip = tip
		rebuilt.revision, err = objects.findLandedRevision(u.refName, u.tip, tip)
		return rebuilt, err
	}
	canRebase, err := u.canRebase(rules, rebuilt.unlanded)
	if err != nil {
		return rebuilt, err
	}
	if !canRebase && workspace != u.incoming {
		return rebuilt, errNotInBatch
	}
	if err := u.applyCommits(objects, &rebuilt, workspace, canRebase); err != nil {
		return rebuilt, u.explainRebuildError(objects, rebuilt, workspace, canRebase, err)
	}
	rebuilt.revision = rebuilt.newTip
	if !canRebase {
		return rebuilt, nil // A merge with the copy is how a user keeps both versions.
	}
	return rebuilt, u.refuseAmendedSubmit(objects, rebuilt, "")
}

// applyCommits sets rebuilt.newTip, which has the submitter's final version of every path that an unlanded commit changes.
func (u *submit) applyCommits(objects *history, rebuilt *rebuiltSubmit, workspace *gitstore.Incoming, canRebase bool) (err error) {
	if rebuilt.changeCounts, err = treemerge.CountChanges(objects.ctx, u.incoming.Reader, rebuilt.unlanded); err != nil {
		return err
	}
	rebuilt.originals = map[oid.ID]oid.ID{}
	merger := treemerge.Merger{Workspace: workspace, Source: u.incoming.Reader, Originals: rebuilt.originals}
	if canRebase {
		rebuilt.newTip, err = merger.Rebase(objects.ctx, rebuilt.oldTip, rebuilt.unlanded)
	} else {
		side := treemerge.Side{Tip: u.tip, ChangeCounts: rebuilt.changeCounts}
		if side.CopiedCommits, err = objects.omitSharedCopies(u.refName, rebuilt.copied, rebuilt.oldTip, u.tip); err != nil {
			return err
		}
		rebuilt.newTip, err = merger.Merge(objects.ctx, rebuilt.oldTip, side, u.formatMergeMessage())
	}
	if err != nil {
		return err
	}
	if err := merger.CheckFinalVersions(rebuilt.newTip, u.tip, rebuilt.changeCounts); err != nil {
		return err
	}
	return u.checkDirectoryMoves(objects, merger, *rebuilt, canRebase)
}

// checkDirectoryMoves returns a *treemerge.DirectoryMoveError if rebuilt.newTip has a new file in a directory that either side has moved.
func (u *submit) checkDirectoryMoves(objects *history, merger treemerge.Merger, rebuilt rebuiltSubmit, canRebase bool) (err error) {
	var bases []oid.ID
	if canRebase {
		bases, err = u.incoming.GetParents(rebuilt.unlanded[0])
	} else {
		bases, err = u.incoming.FindMergeBases(rebuilt.oldTip, u.tip)
	}
	if err != nil {
		return err
	}
	merge := treemerge.CompletedMerge{Base: bases[0], Tip: rebuilt.oldTip, Other: u.tip, Result: rebuilt.newTip}
	err = merger.CheckDirectoryMoves(objects.ctx, merge, filekey.MinMovedFileCount)
	if errors.Is(err, treemerge.ErrTipNotInSource) {
		return errNotInBatch
	}
	return err
}

func (u *submit) formatMergeMessage() string {
	return "Merge a submit into " + state.GetBranchName(u.refName) + "\n"
}

// canRebase reports whether commits are linear, and include no accepted commit except carries.
// A copy of one would repeat its edits as the submitter's own, even retracted ones.
func (u *submit) canRebase(rules chain.Rules, commits []oid.ID) (bool, error) {
	if isLinear, err := isLinearHistory(u.incoming.Reader, commits); !isLinear {
		return false, err
	}
	for _, id := range commits {
		commit, err := u.incoming.ReadCommit(id)
		if err != nil {
			return false, err
		}
		// The ancestors of an accepted commit are accepted, so the first one that is no carry decides.
		if len(parseCarryTrailers(commit.Message)) == 0 {
			isAccepted, err := rules.IsAccepted(id)
			return !isAccepted, err
		}
	}
	return true, nil
}

func isLinearHistory(git *gitstore.Reader, commits []oid.ID) (bool, error) {
	for _, commit := range commits {
		if parents, err := git.GetParents(commit); err != nil || len(parents) != 1 {
			return false, err
		}
	}
	return true, nil
}

// findRebaseSource is chain.Push.FindRebaseSource. The chain rule knows only accepted commits, so it returns
// the copy of the last copied commit that changed the file, or else the ancestor of all submitted commits.
func (u *submit) findRebaseSource(objects *history, rebuilt rebuiltSubmit, key filekey.Key) (oid.ID, error) {
	for commit := rebuilt.unlanded[0]; ; {
		parents, err := u.incoming.GetParents(commit)
		if err != nil || len(parents) == 0 {
			return oid.Zero, err
		}
		if commit != rebuilt.unlanded[0] {
			oldFiles, oldError := u.incoming.FindFiles(parents[0], key)
			newFiles, newError := u.incoming.FindFiles(commit, key)
			if err := cmp.Or(oldError, newError); err != nil {
				return oid.Zero, err
			}
			if !slices.Equal(oldFiles, newFiles) {
				return objects.findLandedCommit(u.refName, commit, rebuilt.oldTip)
			}
		}
		if commit = parents[0]; !slices.Contains(rebuilt.copied, commit) {
			return commit, nil
		}
	}
}

func (u *submit) explainRebuildError(objects *history, rebuilt rebuiltSubmit, workspace *gitstore.Incoming, canRebase bool, cause error) error {
	branch := state.GetBranchName(u.refName)
	updateCommand, err := u.formatUpdateCommand(rebuilt, workspace, canRebase)
	if err != nil {
		return err
	}
	_, isDirectoryMove := errors.AsType[*treemerge.DirectoryMoveError](cause)
	if isDirectoryMove || errors.Is(cause, treemerge.ErrNoMergeBase) || errors.Is(cause, gitstore.ErrPathConflict) {
		return explain.RefuseRebuild(cause, branch, updateCommand)
	}
	overlap, isOverlap := errors.AsType[*treemerge.OverlapError](cause)
	if !isOverlap {
		return cause
	}
	if canRebase {
		if err := u.refuseAmendedSubmit(objects, rebuilt, overlap.Path); err != nil {
			return err
		}
	}
	if overlap.IsIdentical && u.isProvisional {
		return explain.RefuseUnconfirmedChange(overlap.Path, branch)
	}
	return explain.RefuseOverlap(overlap.Path, branch, updateCommand)
}

// formatUpdateCommand returns a command that puts all unlanded commits on the branch's tip. "git pull --rebase"
// omits every commit whose patch the branch has had, so it would lose one that makes an undone change again.
func (u *submit) formatUpdateCommand(rebuilt rebuiltSubmit, workspace *gitstore.Incoming, canRebase bool) (string, error) {
	branch := state.GetBranchName(u.refName)
	hasRepeatedChange := slices.ContainsFunc(slices.Collect(maps.Values(rebuilt.changeCounts)), func(count int) bool { return count > 1 })
	if !canRebase || (len(rebuilt.copied) == 0 && !hasRepeatedChange) {
		return explain.FormatUpdateCommand(branch, !canRebase), nil
	}
	base := u.tip
	for _, commit := range slices.Backward(rebuilt.unlanded) {
		parents, err := u.incoming.GetParents(commit)
		if err != nil || commit != base {
			return explain.FormatUpdateCommand(branch, true), err
		}
		base = parents[0]
	}
	// A rebase drops a change that the branch has too, and would apply its revert to the other user's edit.
	merger := treemerge.Merger{Workspace: workspace, Source: u.incoming.Reader}
	err := merger.CheckRepeatedChanges(rebuilt.oldTip, base, rebuilt.changeCounts)
	if _, isOverlap := errors.AsType[*treemerge.OverlapError](err); isOverlap {
		return explain.FormatUpdateCommand(branch, true), nil
	}
	return explain.FormatRebaseCommand(branch, base.String()), err
}
