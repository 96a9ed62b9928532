package chain

import (
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// Limits on searching the history of a commit for a blob. Every caller has a
// safe answer for a search that ends early, so the cost of a push does not grow
// with the age of the repository.
const (
	maxSearchedCommitsPerFile = 2_000
	maxSearchedCommitsPerPush = 20_000
)

// checkEdit appends a link for a change of an unmergeable file that is not a
// carry, or records why it cannot.
func (e *evaluation) checkEdit(step *step, chain *fileChain, change fileChange, floor int) error {
	e.readSet.add(chain.file)
	wasUnmergeable, err := chain.isUnmergeable(change.parents...)
	if err != nil {
		return err
	}
	if !wasUnmergeable {
		if isUnmergeable, err := chain.isUnmergeable(change.result); err != nil || !isUnmergeable {
			return err
		}
	}
	e.plan.ChangesUnmergeable = true
	isOnHead := floor == chain.record.Head.Index
	isLockWaived, err := e.isLockWaived(step, chain, change.parents[0])
	if err != nil {
		return err
	}
	if !step.isMerge && !isOnHead && !wasUnmergeable {
		if isOnHead, err = e.includesTrunkContent(chain, change.parents[0]); err != nil {
			return err
		}
	}
	violation := findLockViolation(chain.record, e.push.Pusher, isOnHead, isLockWaived)
	if violation.Cause == "" || violation.Cause == CauseNoLock {
		contentViolation, err := e.findContentViolation(step, chain, change)
		if err != nil {
			return err
		}
		// Taking the lock would cure neither content violation, so both are reported.
		if violation.Cause == CauseNoLock && contentViolation.Cause != CausePointerConflict {
			violation.Link = contentViolation.Link
		} else {
			violation = contentViolation
		}
	}
	if violation.Cause != "" {
		violation.Commit, violation.Path = step.commit, change.getPath()
		violation.MissingPath, violation.OtherPath = change.defect.missingPath, change.defect.recreatedPath
		e.addViolation(step.branch, change.key, violation)
		// An import moves a trunk regardless, and a trunk must stay on its chain.
		if !e.isImport || !step.branch.IsTrunk {
			return nil
		}
	}
	if err := e.noteRevival(step, chain, change); err != nil {
		return err
	}
	chain.isLockWaived = isLockWaived
	return e.appendEdit(step, chain, change)
}

// isLockWaived reports whether an edit on top of firstParent needs no lock if nobody holds one.
func (e *evaluation) isLockWaived(step *step, chain *fileChain, firstParent snapshot) (bool, error) {
	if chain.isLockWaived || e.isImport {
		return true, nil
	}
	if firstParent.getContent().IsZero() {
		return !step.isMerge || step.mergesUnrelated && chain.record.Head.Content.IsZero(), nil
	}
	// A file that the step first makes unmergeable could not be locked beforehand.
	wasLockable, err := chain.isUnmergeable(firstParent)
	return !wasLockable, err
}

// includesTrunkContent reports whether parent, where the file is still
// mergeable, was derived from link 0. Edits of a mergeable file are not links,
// so such a parent lacks nothing although it is off-chain.
func (e *evaluation) includesTrunkContent(chain *fileChain, parent snapshot) (bool, error) {
	trunkContent := chain.record.Head.Content
	if trunkContent.IsZero() {
		return true, nil
	}
	result, err := e.searchHistory(parent.commit, chain.file.Key, trunkContent)
	return result == blobFound, err
}

// findLockViolation returns the zero Violation if pusher may append a link.
func findLockViolation(record Record, pusher string, isOnHead, isLockWaived bool) Violation {
	var missing *Link
	if !isOnHead {
		missing = new(record.Head)
	}
	switch {
	case record.Holder != "" && record.Holder != pusher:
		return Violation{Cause: CauseHeld, Holder: record.Holder, Link: missing}
	case !isOnHead:
		return Violation{Cause: CauseBehind, Link: missing}
	case record.Holder == "" && !isLockWaived:
		return Violation{Cause: CauseNoLock}
	default:
		return Violation{}
	}
}

// findContentViolation returns the zero Violation if the content may be a link.
func (e *evaluation) findContentViolation(step *step, chain *fileChain, change fileChange) (Violation, error) {
	if content := change.result.getContent(); !content.IsZero() {
		if hasConflict, err := e.History.HasPointerConflict(content); err != nil || hasConflict {
			return Violation{Cause: CausePointerConflict}, err
		}
	}
	if !step.isMerge || e.push.Overwrite {
		return Violation{}, nil
	}
	var violation Violation
	for _, parent := range change.parents {
		if !parent.hasSameContent(change.result) {
			continue
		}
		if supersedes, err := e.supersedesHead(step.scope, chain, parent); err != nil || supersedes {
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
	link := Link{
		Revision: step.commit, Content: content, IsSymlink: change.result.isSymlink(), IsRepeated: isRepeated,
		Author: e.push.Pusher, Branch: step.branch.Branch, Time: e.push.Time,
	}
	if !step.isNewCommit {
		link.OldTip = step.parents[0]
	}
	if chain.record.Head.Content.IsZero() && !content.IsZero() {
		step.creations = append(step.creations, change.result.entries[0])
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

// isRepeated reports whether the file may have had content before. Marking a
// link as repeated is always safe: it only adds the requirement of an anchor.
func (e *evaluation) isRepeated(chain *fileChain, content oid.ID) (bool, error) {
	if content.IsZero() {
		return true, nil
	}
	if indexes, err := chain.listIndexes(content); err != nil || len(indexes) > 0 {
		return true, err
	}
	isNew, err := e.History.IsNew(content)
	if err != nil || isNew && chain.record.Head.BaseIndex < chain.storedLinkCount {
		return false, err
	}
	first, err := chain.getLink(chain.record.Head.BaseIndex)
	// A new blob can be in the history of link 0 only if this push brings that too.
	if err != nil || isNew && !e.newCommits.contains(first.Revision) {
		return false, err
	}
	result, err := e.searchHistory(first.Revision, chain.file.Key, content)
	return result != blobNotFound, err
}

type searchResult int

const (
	blobNotFound searchResult = iota
	blobFound
	searchLimitReached
)

// searchHistory looks for blob as the content of key in tip and its ancestors,
// nearest first.
func (e *evaluation) searchHistory(tip oid.ID, key filekey.Key, blob oid.ID) (searchResult, error) {
	if tip.IsZero() {
		return blobNotFound, nil
	}
	if e.searchedCommitCount >= maxSearchedCommitsPerPush {
		return searchLimitReached, nil
	}
	var queue orderedSet[oid.ID]
	queue.add(tip)
	for index := range maxSearchedCommitsPerFile {
		if index == len(queue.values) {
			return blobNotFound, nil
		}
		e.searchedCommitCount++
		at, err := e.readSnapshot(queue.values[index], key)
		if err != nil || at.getContent() == blob {
			return blobFound, err
		}
		commit, err := e.History.ReadCommit(at.commit)
		if err != nil {
			return blobNotFound, err
		}
		for _, parent := range commit.Parents {
			queue.add(parent)
		}
	}
	return searchLimitReached, nil
}
