package chain

import (
	"slices"

	"causal.example/causal/internal/git/oid"
)

// includesTrunkContent reports whether parent, where the file is still mergeable, was derived from link 0: it forked
// from that content, or one of its own commits took it. Edits of a mergeable file are not links, so such a
// parent lacks nothing although it is off-chain.
func (e *evaluation) includesTrunkContent(chain *fileChain, parent snapshot) (bool, error) {
	base := chain.record.Head
	if base.Content.IsZero() || parent.commit.IsZero() {
		return base.Content.IsZero(), nil
	}
	hasTrunkContent := func(commit oid.ID) (bool, error) {
		at, err := e.readSnapshot(commit, chain.file.Key)
		return at.getContent() == base.Content, err
	}
	forkPoints, err := e.findMergeBases(parent.commit, base.Revision)
	if err != nil {
		return false, err
	}
	if isFound, err := containsMatch(forkPoints, hasTrunkContent); err != nil || isFound {
		return isFound, err
	}
	ownCommits, err := e.listCommits(parent.commit, func(commit oid.ID) (bool, error) {
		return e.History.IsAncestor(commit, base.Revision)
	})
	if err != nil {
		return false, err
	}
	return containsMatch(ownCommits, hasTrunkContent)
}

// isAheadOfBase reports whether at is a text file that a branch of the scope created while it needed no lock, and the
// head is a base link that only says that the trunk lacks it. It has no link, and lacks none.
func (e *evaluation) isAheadOfBase(chain *fileChain, at snapshot) (bool, error) {
	base := chain.record.Head
	if !base.IsBase() || !base.Content.IsZero() || at.isAbsent() {
		return false, nil
	}
	if indexes, err := chain.listIndexes(at.getContent()); err != nil || len(indexes) > 0 {
		return false, err
	}
	if isOpaque, err := e.History.IsOpaque(at.getContent()); err != nil || isOpaque {
		return false, err
	}
	scope, _, err := e.getScope(chain.file.Scope)
	if err != nil {
		return false, err
	}
	if source, err := e.findOrigin(at.commit, scope); err != nil || source.isExternal {
		return false, err
	}
	forkPoints, err := e.findMergeBases(at.commit, base.Revision)
	if err != nil {
		return false, err
	}
	isAnyBehind, err := containsMatch(forkPoints, func(forkPoint oid.ID) (bool, error) {
		position, err := chain.getCommitPosition(forkPoint)
		return position != base.Index, err
	})
	return len(forkPoints) > 0 && !isAnyBehind, err
}

// canEditFrom is containsHead, extended by isAheadOfHead.
func (r Rules) canEditFrom(chain *fileChain, at snapshot) (bool, error) {
	if containsHead, err := chain.containsHead(at); err != nil || containsHead || !chain.record.Head.IsBase() {
		return containsHead, err
	}
	return newEvaluation(r, Push{}).isAheadOfHead(chain, at)
}

// isAheadOfHead reports whether at lacks no link, although it has an edit from a time when the file needed no lock.
func (e *evaluation) isAheadOfHead(chain *fileChain, at snapshot) (bool, error) {
	if isAhead, err := e.isAheadOfBase(chain, at); err != nil || isAhead {
		return isAhead, err
	}
	return e.hasUnlinkedSidecarEdit(chain, at)
}

// checkLastLockedEdit refuses a merge that replaces the last link of a file that has since become "-lockable" with a
// parent's version that lacks it. While the file was lockable, a conflict left that version in place without markers.
func (e *evaluation) checkLastLockedEdit(step *step, file *pendingFile) error {
	chain, change := file.chain, file.change
	isChecked := step.isMerge && step.isNewCommit && !e.push.Overwrite
	if !isChecked || !chain.endsWithEdit || file.parents.position != chain.record.Head.Index {
		return nil
	}
	index := slices.IndexFunc(change.parents, change.result.hasSameContent)
	if index < 0 {
		return nil
	}
	isDerived, err := e.includesTrunkContent(chain, change.parents[index])
	if err == nil && !isDerived {
		violation := Violation{Cause: CauseDiscards, Link: new(chain.record.Head), Commit: step.commit, Path: change.getPath()}
		e.addViolation(step.branch, change.key, violation)
	}
	return err
}
