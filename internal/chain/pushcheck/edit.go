package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/sets"
)

// classifyEdit returns file, a change that is no carry, unless it is mergeable.
func (e *Evaluation) classifyEdit(step *step, file *pendingFile) (*pendingFile, error) {
	e.requireRecords(file.chain)
	switch isUnmergeable, err := file.chain.IsUnmergeable(file.change.listSnapshots()...); {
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
func (e *Evaluation) checkExemptContent(step *step, change fileChange) error {
	matcher, err := e.LoadAttributes()
	if err != nil || e.IsImport || change.result.IsAbsent() || !matcher.Lookup(change.key).IsExempt() {
		return err
	}
	if hasConflict, err := e.History.HasPointerConflict(change.result.GetContent()); err != nil || !hasConflict {
		return err
	}
	tip, err := e.ReadSnapshot(step.branch.NewTip, change.key, change.result)
	if err == nil && tip.HasSameContent(change.result) {
		e.AddViolation(step.branch, change.key, chain.Violation{Cause: chain.CausePointerConflict, Commit: step.commit, Path: change.getPath(), IsMergeable: true})
	}
	return err
}

// isOnHead reports whether the edit of file lacks no link.
func (e *Evaluation) isOnHead(step *step, file *pendingFile) (bool, error) {
	fileChain, parent := file.chain, file.change.parents[0]
	if file.parents.Position == fileChain.Record.Head.Index {
		return true, nil
	}
	isAhead, err := sets.ContainsMatch(file.change.parents, func(at chain.Snapshot) (bool, error) { return e.IsAheadOfBase(fileChain, at) })
	if err != nil || isAhead || step.isMerge {
		return isAhead, err
	}
	if hasEdit, err := e.HasUnlinkedSidecarEdit(fileChain, parent); err != nil || hasEdit {
		return hasEdit, err
	}
	// A create carries the delete first, if the trunk has no file to lose.
	if parent.IsAbsent() && fileChain.Record.Head.Content.IsZero() {
		trunk, err := e.ReadSnapshot(step.scope.TrunkTip, file.change.key, parent)
		return trunk.IsAbsent(), err
	}
	if wasUnmergeable, err := fileChain.IsUnmergeable(parent); err != nil || wasUnmergeable {
		return false, err
	}
	return e.includesTrunkContent(fileChain, parent)
}

// checkEdit appends a link for the edit of file, or records why it cannot.
func (e *Evaluation) checkEdit(step *step, file *pendingFile) (isAppended bool, err error) {
	fileChain, change := file.chain, file.change
	e.requireRecords(fileChain)
	e.plan.ChangesUnmergeable = true
	isLockWaived, err := e.isLockWaived(step, fileChain, change.parents[0])
	if err != nil {
		return false, err
	}
	violation, err := e.findEditViolation(step, file, isLockWaived)
	if err != nil {
		return false, err
	}
	if violation.Cause != "" {
		violation.Commit, violation.Path, violation.OtherPath = step.commit, change.getPath(), file.newPath
		violation.IsDelete = change.result.IsAbsent()
		e.AddViolation(step.branch, change.key, violation)
		// An import moves a trunk regardless, and a trunk must stay on its chain.
		if !e.IsImport || !step.branch.IsTrunk {
			return false, nil
		}
	}
	if err := e.noteReplacedEdit(step, file); err != nil {
		return false, err
	}
	fileChain.IsLockWaived = isLockWaived
	isFirstLink := fileChain.Record.Head.IsBase()
	if err := e.appendEdit(step, fileChain, change); err != nil || !isFirstLink || e.Push.Pusher == importPusher {
		return true, err
	}
	// The sidecars of a file that was unmergeable before step have been so too.
	if wasUnmergeable, err := fileChain.IsUnmergeableByItself(change.parents[0]); err != nil || wasUnmergeable && !change.parents[0].IsAbsent() {
		return true, err
	}
	return true, e.linkEarlierSidecars(step, fileChain)
}

// findEditViolation returns the zero Violation if the pusher may append a link for file.
func (e *Evaluation) findEditViolation(step *step, file *pendingFile, isLockWaived bool) (chain.Violation, error) {
	edit := importedEdit{fileContent{file.chain.File, file.change.result.GetContent()}, step.commit}
	if e.landedEdits[edit] || e.squashedEdits.Contains(edit) {
		return chain.Violation{Cause: chain.CauseBehind}, nil
	}
	if isInherited, err := e.inheritsOffChainVersion(step, file); err != nil || isInherited {
		return chain.Violation{Cause: chain.CauseBehind}, err
	}
	violation := findLockViolation(file.chain, e.Push.Pusher, file.isOnHead, isLockWaived)
	if violation.Cause != "" && violation.Cause != chain.CauseNoLock {
		return violation, nil
	}
	contentViolation, err := e.findContentViolation(step, file)
	switch {
	case err != nil:
		return chain.Violation{}, err
	case violation.Cause == chain.CauseNoLock && (contentViolation.Cause == "" || contentViolation.Cause == chain.CauseDiscards):
		// Taking the lock would cure no content violation, so each is reported.
		violation.Link = contentViolation.Link
		return violation, nil
	case contentViolation.Cause != "" || file.isMoved || file.chain.Holder != "" || e.IsImport:
		return contentViolation, nil
	default:
		return findCopyViolation(file.chain, file.change.result)
	}
}

// findCopyViolation returns the zero Violation unless at creates the file with a version that was retracted or moved
// away. A squash or a rebase does that without a conflict in Git, and it would fork the asset.
func findCopyViolation(fileChain *chain.FileChain, at chain.Snapshot) (chain.Violation, error) {
	if !fileChain.Record.Head.Content.IsZero() || fileChain.IsLockWaived {
		return chain.Violation{}, nil
	}
	indexes, err := fileChain.ListIndexes(at.GetContent())
	if err != nil || len(indexes) == 0 || indexes[len(indexes)-1] < fileChain.Record.Head.BaseIndex {
		return chain.Violation{}, err
	}
	version := indexes[len(indexes)-1]
	for index := version; index < fileChain.Record.LinkCount; index++ {
		link, err := fileChain.GetLink(index)
		if err != nil {
			return chain.Violation{}, err
		}
		if index == version && link.IsVoid || index > version && link.Move.IsSource() {
			return chain.Violation{Cause: chain.CauseCopiesVersion, Link: &link, IsRetracted: link.IsVoid}, nil
		}
	}
	return chain.Violation{}, nil
}

// isLockWaived reports whether an edit on top of firstParent needs no lock if nobody holds one.
func (e *Evaluation) isLockWaived(step *step, fileChain *chain.FileChain, firstParent chain.Snapshot) (bool, error) {
	if owner := e.Chains[fileChain.GetOwnerFile()]; fileChain.IsLockWaived || e.IsImport || owner != nil && owner.IsLockWaived {
		return true, nil
	}
	if firstParent.GetContent().IsZero() {
		return !step.isMerge || step.mergesUnrelated && fileChain.Record.Head.Content.IsZero(), nil
	}
	// A file that the step first makes unmergeable could not be locked beforehand.
	wasLockable, err := fileChain.IsUnmergeable(firstParent)
	return !wasLockable, err
}

// findLockViolation returns the zero Violation if pusher may append a link.
func findLockViolation(fileChain *chain.FileChain, pusher string, isOnHead, isLockWaived bool) chain.Violation {
	var missing *chain.Link
	if !isOnHead {
		missing = new(fileChain.Record.Head)
	}
	switch {
	case fileChain.Holder != "" && fileChain.Holder != pusher:
		return chain.Violation{Cause: chain.CauseHeld, Holder: fileChain.Holder, Link: missing}
	case !isOnHead:
		return chain.Violation{Cause: chain.CauseBehind, Link: missing}
	case fileChain.Holder == "" && !isLockWaived:
		return chain.Violation{Cause: chain.CauseNoLock}
	default:
		return chain.Violation{}
	}
}

// findContentViolation returns the zero Violation if the content may be a link.
func (e *Evaluation) findContentViolation(step *step, file *pendingFile) (chain.Violation, error) {
	if content := file.change.result.GetContent(); !content.IsZero() {
		if hasConflict, err := e.History.HasPointerConflict(content); err != nil || hasConflict {
			return chain.Violation{Cause: chain.CausePointerConflict}, err
		}
	}
	if e.Push.Overwrite {
		return chain.Violation{}, nil
	}
	return e.findDiscard(step, file)
}

// findDiscard returns the violation of the edit of file that Push.Overwrite waives, or the zero Violation.
func (e *Evaluation) findDiscard(step *step, file *pendingFile) (chain.Violation, error) {
	fileChain, change := file.chain, file.change
	if !step.isMerge && change.result.IsAbsent() {
		return e.findMisplacedDelete(step, fileChain)
	}
	if !step.isMerge {
		return e.findMisplacedVersion(step, file)
	}
	if !slices.ContainsFunc(change.parents, change.result.HasSameContent) {
		link, err := e.findRenameDiscard(step, change.result.GetContent())
		if err != nil || link == nil {
			return chain.Violation{}, err
		}
		if !fileChain.Record.Head.IsBase() {
			link = new(fileChain.Record.Head)
		}
		return chain.Violation{Cause: chain.CauseDiscards, Link: link}, nil
	}
	var violation chain.Violation
	for _, parent := range change.parents {
		if !parent.HasSameContent(change.result) {
			continue
		}
		if isAhead, err := e.IsAheadOfBase(fileChain, parent); err != nil || isAhead {
			return chain.Violation{}, err
		}
		if file.discardedLink != nil {
			return chain.Violation{Cause: chain.CauseDiscards, Link: file.discardedLink}, nil
		}
		if supersedes, err := e.supersedesHead(step, fileChain, parent); err != nil || supersedes {
			return chain.Violation{}, err
		}
		violation = chain.Violation{Cause: chain.CauseDiscards, Link: new(fileChain.Record.Head)}
	}
	return violation, nil
}

func (e *Evaluation) appendEdit(step *step, fileChain *chain.FileChain, change fileChange) error {
	content := change.result.GetContent()
	isRepeated, err := e.isRepeated(fileChain, content)
	if err != nil {
		return err
	}
	if isRepeated {
		if err := e.noteRepublishedEdit(fileChain, content, change.getPath()); err != nil {
			return err
		}
	}
	link := chain.Link{
		Revision: step.commit, Content: content, IsSymlink: change.result.IsSymlink(), IsRepeated: isRepeated,
		Author: e.Push.Pusher, Branch: step.branch.Branch, Time: e.Push.Time,
	}
	if !step.isNewCommit {
		link.OldTip = step.parents[0]
	}
	fileChain.AppendLink(link, change.getPath())
	e.Chains[fileChain.File] = fileChain
	e.EditedFiles.Add(fileChain.File)
	// A merge that overwrites the other side's link leaves the first parent's bytes unchanged.
	e.notePushedFile(fileChain)
	isNew := false
	if !isRepeated {
		isNew, err = e.History.IsNew(content)
	}
	if !isNew {
		e.addReuse(fileChain.File, step.commit)
	}
	return err
}
