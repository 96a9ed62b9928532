package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// lineageSearch follows a version from outside a scope back through the versions that it was made from, in search
// of the scope's head. Where another scope has links for them it follows those, and elsewhere the file's history.
type lineageSearch struct {
	*evaluation
	step  *step
	chain *fileChain
	// merged is the version that step takes.
	merged snapshot
	// sources are the other scopes that have a merged commit and an edit of the file.
	sources []sourceChain
	// pending has the versions that remain to be followed.
	pending      []snapshot
	visitedLinks orderedSet[scopedLink]
}

type sourceChain struct {
	*fileChain
	scope Scope
}

// isDerivedFromHead reports whether merged, which has commits of scopes, was made from the head of chain.
func (e *evaluation) isDerivedFromHead(step *step, chain *fileChain, merged snapshot, scopes []Scope) (bool, error) {
	search := lineageSearch{evaluation: e, step: step, chain: chain, merged: merged, pending: []snapshot{merged}}
	for _, scope := range scopes {
		source, err := e.getChain(scope, chain.file.Key, merged)
		if err != nil {
			return false, err
		}
		if !source.record.Head.IsBase() {
			search.sources = append(search.sources, sourceChain{source, scope})
		}
	}
	// The fork points settle most files without a walk, but cannot show what the links of a source discard.
	if len(search.sources) == 0 {
		if isForkedAtHead, err := e.isForkedAtHead(step.scope, chain, merged.commit); err != nil || isForkedAtHead {
			return isForkedAtHead, err
		}
	}
	for index := 0; index < len(search.pending); index++ { //nolint:intrange // The loop appends to pending.
		if isFound, err := search.followHistory(search.pending[index]); err != nil || isFound {
			return isFound, err
		}
	}
	return false, nil
}

// followHistory traces version until it reaches the head, or a link of a source, which it then follows instead.
func (s *lineageSearch) followHistory(version snapshot) (bool, error) {
	return s.traceFile(s.step.scope, s.chain.file.Key, []snapshot{version}, func(at snapshot) (verdict, error) {
		isLinked := false
		for _, source := range s.sources {
			link, exists, err := s.findSourceEdit(source, at)
			if err != nil {
				return verdictSkip, err
			}
			if !exists {
				continue
			}
			isLinked = true
			if isFound, err := s.followLinks(source, link); err != nil || isFound {
				return verdictFound, err
			}
		}
		if isLinked {
			return verdictSkip, nil
		}
		if containsHead, err := s.chain.containsHead(at); err != nil || containsHead {
			return verdictFound, err
		}
		return verdictContinue, nil
	})
}

// findSourceEdit returns the edit of source that supplied at. A scope that took the same bytes later has none.
func (e *evaluation) findSourceEdit(source sourceChain, at snapshot) (link Link, exists bool, err error) {
	position, err := source.getPosition(at)
	if err != nil || position <= source.record.Head.BaseIndex {
		return link, false, err
	}
	if link, err = source.getLink(position); err != nil {
		return link, false, err
	}
	if !link.OldTip.IsZero() {
		// A fast-forward takes the version from its own revision.
		if isTaken, err := e.History.IsAncestor(at.commit, link.Revision); err != nil || isTaken {
			return link, false, err
		}
	}
	if exists, err = e.isCheckedInScope(at.commit, source.scope); err == nil && !exists {
		exists, err = e.History.IsAncestor(link.Revision, at.commit)
	}
	return link, exists, err
}

// followLinks steps back from link to the head. If the version came from outside source, it adds that to pending.
func (s *lineageSearch) followLinks(source sourceChain, link Link) (bool, error) {
	floor, err := s.findSeenPosition(source)
	for err == nil && link.Index >= floor && s.visitedLinks.add(scopedLink{source.scope.Name, LinkID{source.file.Key, link.Index}}) {
		if isHead, err := s.isSameEditAsHead(s.chain, source, link); err != nil || isHead {
			return isHead, err
		}
		if link.IsBase() {
			// Edits that precede a base link, as after an import, are only in its history.
			s.pending = append(s.pending, getLinkSnapshot(link))
			return false, nil
		}
		var suppliers []snapshot
		if suppliers, err = source.listSuppliers(link); err != nil || len(suppliers) > 0 {
			// The merge may have overwritten the previous link.
			s.pending = append(s.pending, suppliers...)
			return false, err
		}
		var exists bool
		if link, exists, err = s.findOriginLink(source, link); !exists {
			break
		}
	}
	return false, err
}

// findSeenPosition returns the highest link of source that the merging side has in its history. If the head has the
// content of a lower link, it undoes those in between, so a version that was built on them lacks the head.
func (s *lineageSearch) findSeenPosition(source sourceChain) (int, error) {
	commits := []oid.ID{s.chain.record.Head.Revision}
	tips := slices.Clone(s.step.parents)
	if s.chain.record.Head.IsBase() {
		tips = append(tips, commits[0])
	}
	for _, tip := range tips {
		if tip == s.merged.commit || tip.IsZero() {
			continue
		}
		bases, err := s.findMergeBases(tip, s.merged.commit)
		if err != nil {
			return OffChain, err
		}
		commits = append(commits, bases...)
	}
	highest := OffChain
	for _, commit := range commits {
		position, err := source.getCommitPosition(commit)
		if err != nil {
			return OffChain, err
		}
		highest = max(highest, position)
	}
	return highest, nil
}

// findOriginLink returns the link of source from which the edit link was made: the previous one, or the one that it
// restores. It returns false if link may restore a version that source has no link for.
func (s *lineageSearch) findOriginLink(source sourceChain, link Link) (origin Link, exists bool, err error) {
	previous, err := source.getPreviousLink(link)
	if err != nil || link.Content.IsZero() || link.Move.IsSource() {
		return previous, true, err
	}
	if undoesMove, err := s.isSameMoveAsHead(s.chain, source, previous); err != nil || undoesMove {
		return previous, true, err
	}
	indexes, err := source.listIndexes(link.Content)
	if err != nil {
		return origin, false, err
	}
	restoredIndex := OffChain
	if count, _ := slices.BinarySearch(indexes, link.Index); count > 0 && indexes[count-1] >= link.BaseIndex {
		restoredIndex = indexes[count-1]
	}
	if link.IsRepeated {
		if undoesOwnEdits, err := s.hasOnlyEditsOf(source, restoredIndex); err != nil || undoesOwnEdits {
			return previous, true, err
		}
	}
	if restoredIndex != OffChain {
		if origin, err = source.getLink(restoredIndex); err == nil && origin.IsVoid {
			return s.findRepublishedOrigin(source, origin)
		}
		return origin, true, err
	}
	if indexes, err = s.chain.listIndexes(link.Content); err != nil {
		return origin, false, err
	}
	isOlderThanHead := len(indexes) > 0 && indexes[0] < s.chain.record.Head.Index
	return previous, !isOlderThanHead && (!link.IsRepeated || previous.Content.IsZero()), nil
}

// findRepublishedOrigin is findOriginLink for a link that has the content of the earlier link void.
func (s *lineageSearch) findRepublishedOrigin(source sourceChain, void Link) (Link, bool, error) {
	if suppliers, err := source.listSuppliers(void); err != nil || len(suppliers) > 0 {
		return Link{}, false, err
	}
	return s.findOriginLink(source, void)
}

// hasOnlyEditsOf reports whether the merging scope has edits above source's link at index, which may be OffChain,
// and source made them all. A revert to that link then undoes only the work of source itself.
func (s *lineageSearch) hasOnlyEditsOf(source sourceChain, index int) (bool, error) {
	for link := s.chain.record.Head; ; {
		position, err := source.getPosition(getLinkSnapshot(link))
		switch {
		case err != nil || position == OffChain:
			return false, err
		case position <= index:
			return link.Index < s.chain.record.Head.Index, nil
		case link.IsBase():
			return position > source.record.Head.BaseIndex, nil
		}
		if isTaken, err := s.isTakenFromSource(link, source); err != nil || !isTaken {
			return false, err
		}
		if link, err = s.chain.getPreviousLink(link); err != nil {
			return false, err
		}
	}
}

// isTakenFromSource reports whether link, of the merging scope, took a version that source made, or
// had merged before. The bytes also match if source merged that version later, from this scope or from a third one.
func (s *lineageSearch) isTakenFromSource(link Link, source sourceChain) (bool, error) {
	position, err := s.findSuppliedPosition(s.chain, link, source)
	if err != nil || position == OffChain {
		return false, err
	}
	supplied, err := source.getLink(position)
	if err != nil {
		return false, err
	}
	suppliers, err := source.listSuppliers(supplied)
	if err != nil || len(suppliers) == 0 {
		return true, err
	}
	if !supplied.OldTip.IsZero() {
		return false, nil // The revision of a fast-forward is a commit of the scope that supplied it.
	}
	return s.History.IsAncestor(supplied.Revision, link.Revision)
}

// isSameEditAsHead reports whether link, of source, is the head of chain in another scope. Equal bytes prove that only
// if chain has had them once: two scopes can make the same delete or revert for different reasons.
func (e *evaluation) isSameEditAsHead(chain *fileChain, source sourceChain, link Link) (bool, error) {
	head, at := chain.record.Head, getLinkSnapshot(link)
	if hasContent, err := chain.hasContent(at, head); err != nil || !hasContent {
		return false, err
	}
	if descends, err := e.History.IsAncestor(head.Revision, link.Revision); err != nil || descends {
		return descends, err
	}
	if position, err := e.findSuppliedPosition(chain, head, source); err != nil || position == link.Index {
		return true, err
	}
	if isSameMove, err := e.isSameMoveAsHead(chain, source, link); err != nil || isSameMove {
		return isSameMove, err
	}
	if head.IsRepeated {
		// The mark may only mean that isRepeated reached its limit, which an edit with new content disproves.
		first, err := chain.findLinkAbove(OffChain, at, oid.Zero)
		if err != nil {
			return false, err
		}
		if first != head.Index || link.IsRepeated || link.IsBase() {
			return chain.containsHead(at)
		}
	}
	// A head that follows a later version from source is a revert too.
	edits, err := chain.listEdits(OffChain, head.Index-1)
	if err != nil {
		return false, err
	}
	isRevert, err := containsMatch(edits, func(edit Link) (bool, error) {
		position, err := source.getPosition(getLinkSnapshot(edit))
		return position > link.Index, err
	})
	return !isRevert, err
}

// isSameMoveAsHead reports whether link, of source, and the head of chain move the same version to the same paths,
// as after a squash. The asset's later edits are in the chains of those paths.
func (e *evaluation) isSameMoveAsHead(chain *fileChain, source sourceChain, link Link) (bool, error) {
	head := chain.record.Head
	if !head.Move.IsSource() || !link.Move.IsSource() || head.Content != link.Content {
		return false, nil
	}
	ownContent, ownKeys, err := e.describeMove(chain, head)
	if err != nil {
		return false, err
	}
	content, keys, err := e.describeMove(source.fileChain, link)
	return content == ownContent && slices.Equal(keys, ownKeys), err
}

// describeMove returns the content that link, the source of a move, took away, and the sorted keys of its destinations.
func (e *evaluation) describeMove(chain *fileChain, link Link) (content oid.ID, keys []filekey.Key, err error) {
	move, err := e.readMove(chain, link)
	if err != nil {
		return oid.Zero, nil, err
	}
	for _, destination := range move.ListDestinations(link.Move.MoveRole) {
		keys = append(keys, destination.Key)
	}
	slices.Sort(keys)
	previous, err := chain.getPreviousLink(link)
	return previous.Content, keys, err
}

// findSuppliedPosition returns the link of source that a merge or a fast-forward took to make link, or OffChain.
func (e *evaluation) findSuppliedPosition(chain *fileChain, link Link, source sourceChain) (int, error) {
	suppliers, err := chain.listSuppliers(link)
	if err != nil || len(suppliers) == 0 {
		return OffChain, err
	}
	supplier := suppliers[len(suppliers)-1]
	scope, _, err := e.getScope(chain.file.Scope)
	if err != nil {
		return OffChain, err
	}
	// A merge that keeps the version of an old commit of its own scope is a revert.
	if isOwn, err := e.isCheckedInScope(supplier.commit, scope); err != nil || isOwn && link.OldTip.IsZero() {
		return OffChain, err
	}
	return source.getPosition(supplier)
}

// listSuppliers returns the versions that a merge or a fast-forward took unchanged to make link.
// There are none for any other link.
func (c *fileChain) listSuppliers(link Link) ([]snapshot, error) {
	at := getLinkSnapshot(link)
	if !link.OldTip.IsZero() {
		return []snapshot{at}, nil
	}
	commit, err := c.rules.History.ReadCommit(link.Revision)
	if err != nil || len(commit.Parents) < 2 || link.IsBase() {
		return nil, err
	}
	parents, err := c.rules.readSnapshots(commit.Parents, c.file.Key)
	return slices.DeleteFunc(parents, func(parent snapshot) bool { return !at.hasSameContent(parent) }), err
}

// findMergeBases is History.FindMergeBases with a cache, since the files of a merge share their commits.
func (e *evaluation) findMergeBases(left, right oid.ID) ([]oid.ID, error) {
	pair := [2]oid.ID{left, right}
	if bases, isCached := e.mergeBases[pair]; isCached {
		return bases, nil
	}
	bases, err := e.History.FindMergeBases(left, right)
	if err == nil {
		e.mergeBases[pair] = bases
	}
	return bases, err
}
