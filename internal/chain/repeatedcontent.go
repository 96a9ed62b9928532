package chain

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Limits on searching the history of a base link for a blob, so that the cost of a push does not grow with the
// age of the repository. A search that ends early proves nothing: its link is identified by other evidence than bytes.
const (
	maxSearchedCommitsPerFile = 2_000
	maxSearchedCommitsPerPush = 20_000
)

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

// findForeignCarry returns the link above the floor of file that a merge takes from another scope, or OffChain.
// It matters for a link that counts as repeated only because isRepeated reached its limit: the merged
// parent has no anchor of it, but the other scope's chain can show that both have the same edit.
func (e *evaluation) findForeignCarry(step *step, file *pendingFile) (int, error) {
	chain, result := file.chain, file.change.result
	index, err := chain.findLinkAbove(OffChain, result, oid.Zero)
	if err != nil || index == OffChain || index < file.parents.floor || result.isAbsent() {
		return OffChain, err
	}
	link, err := chain.getLink(index)
	if err != nil {
		return OffChain, err
	}
	isCarried, err := containsMatch(file.change.parents, func(parent snapshot) (bool, error) {
		if !parent.hasSameContent(result) {
			return false, nil
		}
		source, err := e.findOrigin(parent.commit, step.scope)
		if err != nil {
			return false, err
		}
		return containsMatch(source.scopes, func(scope Scope) (bool, error) { return e.suppliesLink(scope, parent, chain, link) })
	})
	if !isCarried {
		return OffChain, err
	}
	return index, err
}

// suppliesLink reports whether parent is at an edit of scope that link, which has the same content, was taken from.
func (e *evaluation) suppliesLink(scope Scope, parent snapshot, chain *fileChain, link Link) (bool, error) {
	stored, err := e.getChain(scope, chain.file.Key, parent)
	if err != nil {
		return false, err
	}
	source := sourceChain{stored, scope}
	edit, exists, err := e.findSourceEdit(source, parent)
	if err == nil && !exists {
		edit, exists, err = e.findRetractedSourceEdit(stored, parent)
	}
	if err != nil || !exists {
		return false, err
	}
	previous, err := chain.getPreviousLink(link)
	if err != nil {
		return false, err
	}
	if isRestored, err := e.History.IsAncestor(edit.Revision, previous.Revision); err != nil || isRestored {
		return false, err
	}
	if !edit.IsRepeated {
		return true, nil
	}
	position, err := e.findSuppliedPosition(chain, link, source)
	return position == edit.Index, err
}

// findRetractedSourceEdit returns the void link of source that at descends from, if its content alone identifies that link.
func (e *evaluation) findRetractedSourceEdit(source *fileChain, at snapshot) (link Link, exists bool, err error) {
	indexes, err := source.listIndexes(at.getContent())
	if err != nil || len(indexes) != 1 {
		return link, false, err
	}
	if link, err = source.getLink(indexes[0]); err != nil || !link.IsVoid || link.IsRepeated {
		return link, false, err
	}
	exists, err = e.History.IsAncestor(link.Revision, at.commit)
	return link, exists, err
}
