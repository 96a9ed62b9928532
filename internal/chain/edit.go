package chain

import (
	"slices"
)

// classifyEdit returns file, a change that is no carry, unless it is mergeable.
func (e *evaluation) classifyEdit(step *step, file *pendingFile) (*pendingFile, error) {
	e.requireRecords(file.chain)
	switch isUnmergeable, err := file.chain.isUnmergeable(file.change.listSnapshots()...); {
	case err != nil:
		return nil, err
	case !isUnmergeable:
		if err := e.checkLastLockedEdit(step, file); err != nil {
			return nil, err
		}
		return nil, e.checkExemptContent(step, file.change)
	}
	return file, nil
}

// checkExemptContent refuses an unresolved conflict of LFS pointers in a "-lockable" file, unless the pushed tip has corrected it.
func (e *evaluation) checkExemptContent(step *step, change fileChange) error {
	matcher, err := e.loadAttributes()
	if err != nil || e.isImport || change.result.isAbsent() || !matcher.Lookup(change.key).IsExempt() {
		return err
	}
	if hasConflict, err := e.History.HasPointerConflict(change.result.getContent()); err != nil || !hasConflict {
		return err
	}
	tip, err := e.readSnapshot(step.branch.NewTip, change.key, change.result)
	if err == nil && tip.hasSameContent(change.result) {
		e.addViolation(step.branch, change.key, Violation{Cause: CausePointerConflict, Commit: step.commit, Path: change.getPath(), IsMergeable: true})
	}
	return err
}

// isOnHead reports whether the edit of file lacks no link.
func (e *evaluation) isOnHead(step *step, file *pendingFile) (bool, error) {
	chain, parent := file.chain, file.change.parents[0]
	if file.parents.position == chain.record.Head.Index {
		return true, nil
	}
	isAhead, err := containsMatch(file.change.parents, func(at snapshot) (bool, error) { return e.isAheadOfBase(chain, at) })
	if err != nil || isAhead || step.isMerge {
		return isAhead, err
	}
	if hasEdit, err := e.hasUnlinkedSidecarEdit(chain, parent); err != nil || hasEdit {
		return hasEdit, err
	}
	// A create carries the delete first, if the trunk has no file to lose.
	if parent.isAbsent() && chain.record.Head.Content.IsZero() {
		trunk, err := e.readSnapshot(step.scope.TrunkTip, file.change.key, parent)
		return trunk.isAbsent(), err
	}
	if wasUnmergeable, err := chain.isUnmergeable(parent); err != nil || wasUnmergeable {
		return false, err
	}
	return e.includesTrunkContent(chain, parent)
}

// checkEdit appends a link for the edit of file, or records why it cannot.
func (e *evaluation) checkEdit(step *step, file *pendingFile) (isAppended bool, err error) {
	chain, change := file.chain, file.change
	e.requireRecords(chain)
	e.plan.ChangesUnmergeable = true
	isLockWaived, err := e.isLockWaived(step, chain, change.parents[0])
	if err != nil {
		return false, err
	}
	violation, err := e.findEditViolation(step, file, isLockWaived)
	if err != nil {
		return false, err
	}
	if violation.Cause != "" {
		violation.Commit, violation.Path, violation.OtherPath = step.commit, change.getPath(), file.newPath
		violation.IsDelete = change.result.isAbsent()
		e.addViolation(step.branch, change.key, violation)
		// An import moves a trunk regardless, and a trunk must stay on its chain.
		if !e.isImport || !step.branch.IsTrunk {
			return false, nil
		}
	}
	if err := e.noteReplacedEdit(step, file); err != nil {
		return false, err
	}
	chain.isLockWaived = isLockWaived
	isFirstLink := chain.record.Head.IsBase()
	if err := e.appendEdit(step, chain, change); err != nil || !isFirstLink || e.push.Pusher == importPusher {
		return true, err
	}
	// The sidecars of a file that was unmergeable before step have been so too.
	if wasUnmergeable, err := chain.isUnmergeableByItself(change.parents[0]); err != nil || wasUnmergeable && !change.parents[0].isAbsent() {
		return true, err
	}
	return true, e.linkEarlierSidecars(step, chain)
}

// findEditViolation returns the zero Violation if the pusher may append a link for file.
func (e *evaluation) findEditViolation(step *step, file *pendingFile, isLockWaived bool) (Violation, error) {
	edit := importedEdit{fileContent{file.chain.file, file.change.result.getContent()}, step.commit}
	if e.landedEdits[edit] || e.squashedEdits.contains(edit) {
		return Violation{Cause: CauseBehind}, nil
	}
	if isInherited, err := e.inheritsOffChainVersion(step, file); err != nil || isInherited {
		return Violation{Cause: CauseBehind}, err
	}
	violation := findLockViolation(file.chain, e.push.Pusher, file.isOnHead, isLockWaived)
	if violation.Cause != "" && violation.Cause != CauseNoLock {
		return violation, nil
	}
	contentViolation, err := e.findContentViolation(step, file)
	switch {
	case err != nil:
		return Violation{}, err
	case violation.Cause == CauseNoLock && (contentViolation.Cause == "" || contentViolation.Cause == CauseDiscards):
		// Taking the lock would cure no content violation, so each is reported.
		violation.Link = contentViolation.Link
		return violation, nil
	case contentViolation.Cause != "" || file.isMoved || file.chain.holder != "" || e.isImport:
		return contentViolation, nil
	default:
		return file.chain.findCopyViolation(file.change.result)
	}
}

// findCopyViolation returns the zero Violation unless at creates the file with a version that was retracted or moved
// away. A squash or a rebase does that without a conflict in Git, and it would fork the asset.
func (c *fileChain) findCopyViolation(at snapshot) (Violation, error) {
	if !c.record.Head.Content.IsZero() || c.isLockWaived {
		return Violation{}, nil
	}
	indexes, err := c.listIndexes(at.getContent())
	if err != nil || len(indexes) == 0 || indexes[len(indexes)-1] < c.record.Head.BaseIndex {
		return Violation{}, err
	}
	version := indexes[len(indexes)-1]
	for index := version; index < c.record.LinkCount; index++ {
		link, err := c.getLink(index)
		if err != nil {
			return Violation{}, err
		}
		if index == version && link.IsVoid || index > version && link.Move.IsSource() {
			return Violation{Cause: CauseCopiesVersion, Link: &link, IsRetracted: link.IsVoid}, nil
		}
	}
	return Violation{}, nil
}

// isLockWaived reports whether an edit on top of firstParent needs no lock if nobody holds one.
func (e *evaluation) isLockWaived(step *step, chain *fileChain, firstParent snapshot) (bool, error) {
	if owner := e.chains[chain.getOwnerFile()]; chain.isLockWaived || e.isImport || owner != nil && owner.isLockWaived {
		return true, nil
	}
	if firstParent.getContent().IsZero() {
		return !step.isMerge || step.mergesUnrelated && chain.record.Head.Content.IsZero(), nil
	}
	// A file that the step first makes unmergeable could not be locked beforehand.
	wasLockable, err := chain.isUnmergeable(firstParent)
	return !wasLockable, err
}

// findLockViolation returns the zero Violation if pusher may append a link.
func findLockViolation(chain *fileChain, pusher string, isOnHead, isLockWaived bool) Violation {
	var missing *Link
	if !isOnHead {
		missing = new(chain.record.Head)
	}
	switch {
	case chain.holder != "" && chain.holder != pusher:
		return Violation{Cause: CauseHeld, Holder: chain.holder, Link: missing}
	case !isOnHead:
		return Violation{Cause: CauseBehind, Link: missing}
	case chain.holder == "" && !isLockWaived:
		return Violation{Cause: CauseNoLock}
	default:
		return Violation{}
	}
}

// findContentViolation returns the zero Violation if the content may be a link.
func (e *evaluation) findContentViolation(step *step, file *pendingFile) (Violation, error) {
	if content := file.change.result.getContent(); !content.IsZero() {
		if hasConflict, err := e.History.HasPointerConflict(content); err != nil || hasConflict {
			return Violation{Cause: CausePointerConflict}, err
		}
	}
	if e.push.Overwrite {
		return Violation{}, nil
	}
	return e.findDiscard(step, file)
}

// findDiscard returns the violation of the edit of file that Push.Overwrite waives, or the zero Violation.
func (e *evaluation) findDiscard(step *step, file *pendingFile) (Violation, error) {
	chain, change := file.chain, file.change
	if !step.isMerge && change.result.isAbsent() {
		return e.findMisplacedDelete(step, chain)
	}
	if !step.isMerge {
		return e.findMisplacedVersion(step, file)
	}
	if !slices.ContainsFunc(change.parents, change.result.hasSameContent) {
		link, err := e.findRenameDiscard(step, change.result.getContent())
		if err != nil || link == nil {
			return Violation{}, err
		}
		if !chain.record.Head.IsBase() {
			link = new(chain.record.Head)
		}
		return Violation{Cause: CauseDiscards, Link: link}, nil
	}
	var violation Violation
	for _, parent := range change.parents {
		if !parent.hasSameContent(change.result) {
			continue
		}
		if isAhead, err := e.isAheadOfBase(chain, parent); err != nil || isAhead {
			return Violation{}, err
		}
		if file.discardedLink != nil {
			return Violation{Cause: CauseDiscards, Link: file.discardedLink}, nil
		}
		if supersedes, err := e.supersedesHead(step, chain, parent); err != nil || supersedes {
			return Violation{}, err
		}
		violation = Violation{Cause: CauseDiscards, Link: new(chain.record.Head)}
	}
	return violation, nil
}

func (e *evaluation) appendEdit(step *step, chain *fileChain, change fileChange) error {
	content := change.result.getContent()
	isRepeated, err := e.isRepeated(chain, content)
	if err != nil {
		return err
	}
	if isRepeated {
		if err := e.noteRepublishedEdit(chain, content, change.getPath()); err != nil {
			return err
		}
	}
	link := Link{
		Revision: step.commit, Content: content, IsSymlink: change.result.isSymlink(), IsRepeated: isRepeated,
		Author: e.push.Pusher, Branch: step.branch.Branch, Time: e.push.Time,
	}
	if !step.isNewCommit {
		link.OldTip = step.parents[0]
	}
	chain.appendLink(link, change.getPath())
	e.chains[chain.file] = chain
	e.editedFiles.add(chain.file)
	// A merge that overwrites the other side's link leaves the first parent's bytes unchanged.
	e.notePushedFile(chain)
	isNew := false
	if !isRepeated {
		isNew, err = e.History.IsNew(content)
	}
	if !isNew {
		e.addReuse(chain.file, step.commit)
	}
	return err
}
