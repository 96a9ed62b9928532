package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// Limits on searching the history of a base link for a blob, so that the cost of a push does not grow with the
// age of the repository. A search that ends early proves nothing: its link is identified by other evidence than bytes.
const (
	maxSearchedCommitsPerFile = 2_000
	maxSearchedCommitsPerPush = 20_000
)

// isRepeated reports whether the file may have had content before. Marking a
// link as repeated is always safe: it only adds the requirement of an anchor.
func (e *Evaluation) isRepeated(fileChain *chain.FileChain, content oid.ID) (bool, error) {
	if content.IsZero() {
		return true, nil
	}
	if indexes, err := fileChain.ListIndexes(content); err != nil || len(indexes) > 0 {
		return true, err
	}
	isNew, err := e.History.IsNew(content)
	if err != nil || isNew && fileChain.Record.Head.BaseIndex < fileChain.StoredLinkCount {
		return false, err
	}
	first, err := fileChain.GetLink(fileChain.Record.Head.BaseIndex)
	// A new blob can be in the history of link 0 only if this push brings that too.
	if err != nil || isNew && !e.NewCommits.Contains(first.Revision) {
		return false, err
	}
	result, err := e.searchHistory(first.Revision, fileChain.File.Key, content)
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
func (e *Evaluation) searchHistory(tip oid.ID, key filekey.Key, blob oid.ID) (searchResult, error) {
	if tip.IsZero() {
		return blobNotFound, nil
	}
	if e.searchedCommitCount >= maxSearchedCommitsPerPush {
		return searchLimitReached, nil
	}
	var queue sets.Ordered[oid.ID]
	queue.Add(tip)
	for index := range maxSearchedCommitsPerFile {
		if index == len(queue.Values) {
			return blobNotFound, nil
		}
		e.searchedCommitCount++
		at, err := e.ReadSnapshot(queue.Values[index], key)
		if err != nil || at.GetContent() == blob {
			return blobFound, err
		}
		commit, err := e.History.ReadCommit(at.Commit)
		if err != nil {
			return blobNotFound, err
		}
		for _, parent := range commit.Parents {
			queue.Add(parent)
		}
	}
	return searchLimitReached, nil
}

// findForeignCarry returns the link above the floor of file that a merge takes from another scope, or OffChain.
// It matters for a link that counts as repeated only because isRepeated reached its limit: the merged
// parent has no anchor of it, but the other scope's chain can show that both have the same edit.
func (e *Evaluation) findForeignCarry(step *step, file *pendingFile) (int, error) {
	fileChain, result := file.chain, file.change.result
	index, err := fileChain.FindLinkAbove(chain.OffChain, result, oid.Zero)
	if err != nil || index == chain.OffChain || index < file.parents.Floor || result.IsAbsent() {
		return chain.OffChain, err
	}
	link, err := fileChain.GetLink(index)
	if err != nil {
		return chain.OffChain, err
	}
	isCarried, err := sets.ContainsMatch(file.change.parents, func(parent chain.Snapshot) (bool, error) {
		if !parent.HasSameContent(result) {
			return false, nil
		}
		source, err := e.FindOrigin(parent.Commit, step.scope)
		if err != nil {
			return false, err
		}
		return sets.ContainsMatch(source.Scopes, func(scope chain.Scope) (bool, error) { return e.suppliesLink(scope, parent, fileChain, link) })
	})
	if !isCarried {
		return chain.OffChain, err
	}
	return index, err
}

// suppliesLink reports whether parent is at an edit of scope that link, which has the same content, was taken from.
func (e *Evaluation) suppliesLink(scope chain.Scope, parent chain.Snapshot, fileChain *chain.FileChain, link chain.Link) (bool, error) {
	stored, err := e.GetChain(scope, fileChain.File.Key, parent)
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
	previous, err := fileChain.GetPreviousLink(link)
	if err != nil {
		return false, err
	}
	if isRestored, err := e.History.IsAncestor(edit.Revision, previous.Revision); err != nil || isRestored {
		return false, err
	}
	if !edit.IsRepeated {
		return true, nil
	}
	position, err := e.findSuppliedPosition(fileChain, link, source)
	return position == edit.Index, err
}

// findRetractedSourceEdit returns the void link of source that at descends from, if its content alone identifies that link.
func (e *Evaluation) findRetractedSourceEdit(source *chain.FileChain, at chain.Snapshot) (link chain.Link, exists bool, err error) {
	indexes, err := source.ListIndexes(at.GetContent())
	if err != nil || len(indexes) != 1 {
		return link, false, err
	}
	if link, err = source.GetLink(indexes[0]); err != nil || !link.IsVoid || link.IsRepeated {
		return link, false, err
	}
	exists, err = e.History.IsAncestor(link.Revision, at.Commit)
	return link, exists, err
}
