package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// lineageSearch follows a version from outside a scope back through the versions that it was made from, in search
// of the scope's head. Where another scope has links for them it follows those, and elsewhere the file's history.
type lineageSearch struct {
	*Evaluation
	step  *step
	chain *chain.FileChain
	// merged is the version that step takes.
	merged chain.Snapshot
	// sources are the other scopes that have a merged commit and an edit of the file.
	sources []sourceChain
	// pending has the versions that remain to be followed.
	pending      []chain.Snapshot
	visitedLinks sets.Ordered[chain.ScopedLink]
}

type sourceChain struct {
	*chain.FileChain
	scope chain.Scope
}

// isDerivedFromHead reports whether merged, which has commits of scopes, was made from the head of chain.
func (e *Evaluation) isDerivedFromHead(step *step, fileChain *chain.FileChain, merged chain.Snapshot, scopes []chain.Scope) (bool, error) {
	search := lineageSearch{Evaluation: e, step: step, chain: fileChain, merged: merged, pending: []chain.Snapshot{merged}}
	for _, scope := range scopes {
		source, err := e.GetChain(scope, fileChain.File.Key, merged)
		if err != nil {
			return false, err
		}
		if !source.Record.Head.IsBase() {
			search.sources = append(search.sources, sourceChain{source, scope})
		}
	}
	// The fork points settle most files without a walk, but cannot show what the links of a source discard.
	if len(search.sources) == 0 {
		if isForkedAtHead, err := e.isForkedAtHead(step.scope, fileChain, merged.Commit); err != nil || isForkedAtHead {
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
func (s *lineageSearch) followHistory(version chain.Snapshot) (bool, error) {
	return s.traceFile(s.step.scope, s.chain.File.Key, []chain.Snapshot{version}, func(at chain.Snapshot) (verdict, error) {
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
		if containsHead, err := s.chain.ContainsHead(at); err != nil || containsHead {
			return verdictFound, err
		}
		return verdictContinue, nil
	})
}

// findSourceEdit returns the edit of source that supplied at. A scope that took the same bytes later has none.
func (e *Evaluation) findSourceEdit(source sourceChain, at chain.Snapshot) (link chain.Link, exists bool, err error) {
	position, err := source.GetPosition(at)
	if err != nil || position <= source.Record.Head.BaseIndex {
		return link, false, err
	}
	if link, err = source.GetLink(position); err != nil {
		return link, false, err
	}
	if !link.OldTip.IsZero() {
		// A fast-forward takes the version from its own revision.
		if isTaken, err := e.History.IsAncestor(at.Commit, link.Revision); err != nil || isTaken {
			return link, false, err
		}
	}
	if exists, err = e.IsCheckedInScope(at.Commit, source.scope); err == nil && !exists {
		exists, err = e.History.IsAncestor(link.Revision, at.Commit)
	}
	return link, exists, err
}

// followLinks steps back from link to the head. If the version came from outside source, it adds that to pending.
func (s *lineageSearch) followLinks(source sourceChain, link chain.Link) (bool, error) {
	floor, err := s.findSeenPosition(source)
	for err == nil && link.Index >= floor && s.visitedLinks.Add(chain.ScopedLink{Scope: source.scope.Name, LinkID: chain.LinkID{Key: source.File.Key, Index: link.Index}}) {
		if isHead, err := s.isSameEditAsHead(s.chain, source, link); err != nil || isHead {
			return isHead, err
		}
		if link.IsBase() {
			// Edits that precede a base link, as after an import, are only in its history.
			s.pending = append(s.pending, chain.GetLinkSnapshot(link))
			return false, nil
		}
		var suppliers []chain.Snapshot
		if suppliers, err = listSuppliers(source.FileChain, link); err != nil || len(suppliers) > 0 {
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
	commits := []oid.ID{s.chain.Record.Head.Revision}
	tips := slices.Clone(s.step.parents)
	if s.chain.Record.Head.IsBase() {
		tips = append(tips, commits[0])
	}
	for _, tip := range tips {
		if tip == s.merged.Commit || tip.IsZero() {
			continue
		}
		bases, err := s.FindMergeBases(tip, s.merged.Commit)
		if err != nil {
			return chain.OffChain, err
		}
		commits = append(commits, bases...)
	}
	highest := chain.OffChain
	for _, commit := range commits {
		position, err := source.GetCommitPosition(commit)
		if err != nil {
			return chain.OffChain, err
		}
		highest = max(highest, position)
	}
	return highest, nil
}

// findOriginLink returns the link of source from which the edit link was made: the previous one, or the one that it
// restores. It returns false if link may restore a version that source has no link for.
func (s *lineageSearch) findOriginLink(source sourceChain, link chain.Link) (origin chain.Link, exists bool, err error) {
	previous, err := source.GetPreviousLink(link)
	if err != nil || link.Content.IsZero() || link.Move.IsSource() {
		return previous, true, err
	}
	if undoesMove, err := s.isSameMoveAsHead(s.chain, source, previous); err != nil || undoesMove {
		return previous, true, err
	}
	indexes, err := source.ListIndexes(link.Content)
	if err != nil {
		return origin, false, err
	}
	restoredIndex := chain.OffChain
	if count, _ := slices.BinarySearch(indexes, link.Index); count > 0 && indexes[count-1] >= link.BaseIndex {
		restoredIndex = indexes[count-1]
	}
	if link.IsRepeated {
		if undoesOwnEdits, err := s.hasOnlyEditsOf(source, restoredIndex); err != nil || undoesOwnEdits {
			return previous, true, err
		}
	}
	if restoredIndex != chain.OffChain {
		if origin, err = source.GetLink(restoredIndex); err == nil && origin.IsVoid {
			return s.findRepublishedOrigin(source, origin)
		}
		return origin, true, err
	}
	if indexes, err = s.chain.ListIndexes(link.Content); err != nil {
		return origin, false, err
	}
	isOlderThanHead := len(indexes) > 0 && indexes[0] < s.chain.Record.Head.Index
	return previous, !isOlderThanHead && (!link.IsRepeated || previous.Content.IsZero()), nil
}

// findRepublishedOrigin is findOriginLink for a link that has the content of the earlier link void.
func (s *lineageSearch) findRepublishedOrigin(source sourceChain, void chain.Link) (chain.Link, bool, error) {
	if suppliers, err := listSuppliers(source.FileChain, void); err != nil || len(suppliers) > 0 {
		return chain.Link{}, false, err
	}
	return s.findOriginLink(source, void)
}

// hasOnlyEditsOf reports whether the merging scope has edits above source's link at index, which may be OffChain,
// and source made them all. A revert to that link then undoes only the work of source itself.
func (s *lineageSearch) hasOnlyEditsOf(source sourceChain, index int) (bool, error) {
	for link := s.chain.Record.Head; ; {
		position, err := source.GetPosition(chain.GetLinkSnapshot(link))
		switch {
		case err != nil || position == chain.OffChain:
			return false, err
		case position <= index:
			return link.Index < s.chain.Record.Head.Index, nil
		case link.IsBase():
			return position > source.Record.Head.BaseIndex, nil
		}
		if isTaken, err := s.isTakenFromSource(link, source); err != nil || !isTaken {
			return false, err
		}
		if link, err = s.chain.GetPreviousLink(link); err != nil {
			return false, err
		}
	}
}

// isTakenFromSource reports whether link, of the merging scope, took a version that source made, or
// had merged before. The bytes also match if source merged that version later, from this scope or from a third one.
func (s *lineageSearch) isTakenFromSource(link chain.Link, source sourceChain) (bool, error) {
	position, err := s.findSuppliedPosition(s.chain, link, source)
	if err != nil || position == chain.OffChain {
		return false, err
	}
	supplied, err := source.GetLink(position)
	if err != nil {
		return false, err
	}
	suppliers, err := listSuppliers(source.FileChain, supplied)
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
func (e *Evaluation) isSameEditAsHead(fileChain *chain.FileChain, source sourceChain, link chain.Link) (bool, error) {
	head, at := fileChain.Record.Head, chain.GetLinkSnapshot(link)
	if hasContent, err := fileChain.HasContent(at, head); err != nil || !hasContent {
		return false, err
	}
	if descends, err := e.History.IsAncestor(head.Revision, link.Revision); err != nil || descends {
		return descends, err
	}
	if position, err := e.findSuppliedPosition(fileChain, head, source); err != nil || position == link.Index {
		return true, err
	}
	if isSameMove, err := e.isSameMoveAsHead(fileChain, source, link); err != nil || isSameMove {
		return isSameMove, err
	}
	if head.IsRepeated {
		// The mark may only mean that isRepeated reached its limit, which an edit with new content disproves.
		first, err := fileChain.FindLinkAbove(chain.OffChain, at, oid.Zero)
		if err != nil {
			return false, err
		}
		if first != head.Index || link.IsRepeated || link.IsBase() {
			return fileChain.ContainsHead(at)
		}
	}
	// A head that follows a later version from source is a revert too.
	edits, err := fileChain.ListEdits(chain.OffChain, head.Index-1)
	if err != nil {
		return false, err
	}
	isRevert, err := sets.ContainsMatch(edits, func(edit chain.Link) (bool, error) {
		position, err := source.GetPosition(chain.GetLinkSnapshot(edit))
		return position > link.Index, err
	})
	return !isRevert, err
}

// isSameMoveAsHead reports whether link, of source, and the head of chain move the same version to the same paths,
// as after a squash. The asset's later edits are in the chains of those paths.
func (e *Evaluation) isSameMoveAsHead(fileChain *chain.FileChain, source sourceChain, link chain.Link) (bool, error) {
	head := fileChain.Record.Head
	if !head.Move.IsSource() || !link.Move.IsSource() || head.Content != link.Content {
		return false, nil
	}
	ownContent, ownKeys, err := e.describeMove(fileChain, head)
	if err != nil {
		return false, err
	}
	content, keys, err := e.describeMove(source.FileChain, link)
	return content == ownContent && slices.Equal(keys, ownKeys), err
}

// describeMove returns the content that link, the source of a move, took away, and the sorted keys of its destinations.
func (e *Evaluation) describeMove(fileChain *chain.FileChain, link chain.Link) (content oid.ID, keys []filekey.Key, err error) {
	move, err := e.ReadMove(fileChain, link)
	if err != nil {
		return oid.Zero, nil, err
	}
	for _, destination := range move.ListDestinations(link.Move.MoveRole) {
		keys = append(keys, destination.Key)
	}
	slices.Sort(keys)
	previous, err := fileChain.GetPreviousLink(link)
	return previous.Content, keys, err
}

// findSuppliedPosition returns the link of source that a merge or a fast-forward took to make link, or OffChain.
func (e *Evaluation) findSuppliedPosition(fileChain *chain.FileChain, link chain.Link, source sourceChain) (int, error) {
	suppliers, err := listSuppliers(fileChain, link)
	if err != nil || len(suppliers) == 0 {
		return chain.OffChain, err
	}
	supplier := suppliers[len(suppliers)-1]
	scope, _, err := e.GetScope(fileChain.File.Scope)
	if err != nil {
		return chain.OffChain, err
	}
	// A merge that keeps the version of an old commit of its own scope is a revert.
	if isOwn, err := e.IsCheckedInScope(supplier.Commit, scope); err != nil || isOwn && link.OldTip.IsZero() {
		return chain.OffChain, err
	}
	return source.GetPosition(supplier)
}

// listSuppliers returns the versions that a merge or a fast-forward took unchanged to make link.
// There are none for any other link.
func listSuppliers(fileChain *chain.FileChain, link chain.Link) ([]chain.Snapshot, error) {
	at := chain.GetLinkSnapshot(link)
	if !link.OldTip.IsZero() {
		return []chain.Snapshot{at}, nil
	}
	commit, err := fileChain.Rules.History.ReadCommit(link.Revision)
	if err != nil || len(commit.Parents) < 2 || link.IsBase() {
		return nil, err
	}
	parents, err := fileChain.Rules.ReadSnapshots(commit.Parents, fileChain.File.Key)
	return slices.DeleteFunc(parents, func(parent chain.Snapshot) bool { return !at.HasSameContent(parent) }), err
}
