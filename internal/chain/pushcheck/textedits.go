package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// includesTrunkContent reports whether parent, where the file is still mergeable, was derived from link 0: it forked
// from that content, or one of its own commits took it. Edits of a mergeable file are not links, so such a
// parent lacks nothing although it is off-chain.
func (e *Evaluation) includesTrunkContent(fileChain *chain.FileChain, parent chain.Snapshot) (bool, error) {
	base := fileChain.Record.Head
	if base.Content.IsZero() || parent.Commit.IsZero() {
		return base.Content.IsZero(), nil
	}
	hasTrunkContent := func(commit oid.ID) (bool, error) {
		at, err := e.ReadSnapshot(commit, fileChain.File.Key)
		return at.GetContent() == base.Content, err
	}
	forkPoints, err := e.FindMergeBases(parent.Commit, base.Revision)
	if err != nil {
		return false, err
	}
	if isFound, err := sets.ContainsMatch(forkPoints, hasTrunkContent); err != nil || isFound {
		return isFound, err
	}
	ownCommits, err := e.ListCommits(parent.Commit, func(commit oid.ID) (bool, error) {
		return e.History.IsAncestor(commit, base.Revision)
	})
	if err != nil {
		return false, err
	}
	return sets.ContainsMatch(ownCommits, hasTrunkContent)
}

// checkLastLockedEdit refuses a merge that replaces the last link of a file that has since become "-lockable" with a
// parent's version that lacks it. While the file was lockable, a conflict left that version in place without markers.
func (e *Evaluation) checkLastLockedEdit(step *step, file *pendingFile) error {
	fileChain, change := file.chain, file.change
	isChecked := step.isMerge && step.isNewCommit && !e.Push.Overwrite
	if !isChecked || !fileChain.EndsWithEdit || file.parents.Position != fileChain.Record.Head.Index {
		return nil
	}
	index := slices.IndexFunc(change.parents, change.result.HasSameContent)
	if index < 0 {
		return nil
	}
	isDerived, err := e.includesTrunkContent(fileChain, change.parents[index])
	if err == nil && !isDerived {
		violation := chain.Violation{Cause: chain.CauseDiscards, Link: new(fileChain.Record.Head), Commit: step.commit, Path: change.getPath()}
		e.AddViolation(step.branch, change.key, violation)
	}
	return err
}
