package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// markMovesOfDeletedAssets makes a conflict of each file to which Theirs has moved an asset that Ours has removed.
// Both sides lack the source, so the destination alone looks like a new file.
func (p *mergePlanner) markMovesOfDeletedAssets() error {
	for _, group := range p.groups.partition(p.keys.values) {
		p.markEditsOfVoidMove(group)
		hasRestoredSource, err := containsMatch(group, p.isRestoredOnlyInBase)
		if err != nil {
			return err
		}
		for _, key := range group {
			file := p.files[key]
			if !file.isWrittenByTheirs() {
				continue
			}
			isDeleted, err := containsMatch(p.source.scopes, func(scope Scope) (bool, error) {
				return p.hasDeletedSource(scope, file)
			})
			if err != nil {
				return err
			}
			file.isConflict = file.isConflict || hasRestoredSource || isDeleted
		}
	}
	return nil
}

// markEditsOfVoidMove marks as refused each unpushed edit at a destination of a retracted move in group, if the chains
// put the source back. After a retracted delete of that destination, the push check takes the edit for a new file.
func (p *mergePlanner) markEditsOfVoidMove(group []filekey.Key) {
	if !slices.ContainsFunc(group, func(key filekey.Key) bool { return p.files[key].isVoidReplacedByFile() }) {
		return
	}
	for _, key := range group {
		if file := p.files[key]; file.ours.position.IsEdit && file.isChangedByOurs() && file.base.at.isAbsent() {
			p.isRefused[key] = true
		}
	}
}

// isVoidReplacedByFile reports that the chains replace a retracted version in Ours with a live file.
func (f *mergedFile) isVoidReplacedByFile() bool {
	return !f.isMergeable && f.ours.position.IsVoid && !f.ordered.at.isAbsent() && !f.ordered.at.hasSameContent(f.ours.at)
}

// isRestoredOnlyInBase reports whether a cherry-pick removes a file that Ours lacks, and that Base has only from an
// unpushed commit or as the destination of a retracted move. The correction of a merge has that result if the merge
// discarded a delete, took a retracted move, or followed a rename to a path that no chain has the asset at.
func (p *mergePlanner) isRestoredOnlyInBase(key filekey.Key) (bool, error) {
	file := p.files[key]
	base, ours := file.base.position, file.ours.position
	isRemoved := file.isChangedByTheirs() && file.ours.at.isAbsent() && file.theirs.at.isAbsent()
	if p.query.Kind != KindCherryPick || !isRemoved {
		return false, nil
	}
	if base.IsEdit && base.Index == ours.Index {
		return true, nil
	}
	return file.stored.hasVoidMove(file.base.at)
}

// isRemovedAsText reports whether one side removed file while it was mergeable, and the other has made it unmergeable
// with an edit. That link follows the absent base link, although its author never had the removal.
func (p *mergePlanner) isRemovedAsText(file *mergedFile) (bool, error) {
	removed, edited := file.ours, file.theirs
	if edited.at.isAbsent() {
		removed, edited = edited, removed
	}
	isMerge := (p.query.Kind == KindMerge || p.query.Kind == KindSquash) && !p.source.isExternal
	isUnlinked := !file.base.at.isAbsent() && file.base.position.Index == OffChain && !file.base.position.IsVoid
	isEdited := !edited.at.isAbsent() && !edited.at.hasSameContent(file.base.at) && !edited.position.IsVoid
	isRemoved := removed.at.isAbsent() && removed.position.Index == file.stored.record.Head.BaseIndex
	if !isMerge || !isUnlinked || !isEdited || !isRemoved {
		return false, nil
	}
	isOpaque, err := p.History.IsOpaque(file.base.at.getContent())
	if err != nil || isOpaque {
		return false, err
	}
	// A side that has the removal from a squash has created the file again.
	commits, err := p.listCommits(edited.at.commit, func(commit oid.ID) (bool, error) { return p.History.IsAncestor(commit, p.query.Base) })
	if err != nil {
		return false, err
	}
	versions, err := p.readSnapshots(commits, file.key)
	return err == nil && !slices.ContainsFunc(versions, snapshot.isAbsent), err
}

func (f *mergedFile) isAbsentInBaseAndOurs() bool {
	return f.base.at.isAbsent() && f.ours.at.isAbsent()
}

// hasDeletedSource follows the asset in file back through the moves of scope, and reports whether Ours has removed
// it from one of those paths. If a squash copied the asset between the scopes, Base has it at none of them.
func (p *mergePlanner) hasDeletedSource(scope Scope, file *mergedFile) (bool, error) {
	if !file.isAbsentInBaseAndOurs() {
		return false, nil
	}
	isFollowed := func(source MoveMember) bool {
		sourceFile := p.files[source.Key] // The planner has no file for a move that Base has.
		return sourceFile != nil && sourceFile.isAbsentInBaseAndOurs()
	}
	deleted, err := p.findVersionSource(scope, file.key, file.theirs.at, isFollowed, func(source MoveMember) (bool, error) {
		return p.isDeletedByOurs(scope, p.files[source.Key], source.Index)
	})
	return deleted != nil, err
}

// isDeletedByOurs reports whether Ours has removed from file the asset that the link of scope at moveIndex moves
// away, and scope lacks that removal. Base and Ours both lack file.
func (p *mergePlanner) isDeletedByOurs(scope Scope, file *mergedFile, moveIndex int) (bool, error) {
	if !file.base.getVersion().IsBelow(file.ours.getVersion()) {
		return false, nil
	}
	return p.isMovedWithoutRemoval(file.stored, scope, moveIndex)
}

// isMovedWithoutRemoval reports whether the link of scope at moveIndex moves away an asset that chain has removed from
// the same path, and scope lacks that removal.
func (e *evaluation) isMovedWithoutRemoval(chain *fileChain, scope Scope, moveIndex int) (bool, error) {
	source, err := e.getChain(scope, chain.file.Key)
	if err != nil {
		return false, err
	}
	baseLink, err := source.getLink(source.record.Head.BaseIndex)
	if err != nil {
		return false, err
	}
	links, err := source.listEdits(baseLink.Index, moveIndex)
	if err != nil {
		return false, err
	}
	links = slices.Insert(links, 0, baseLink)
	if chain.record.Head.Content.IsZero() {
		hasDelete, err := containsMatch(links[:len(links)-1], func(link Link) (bool, error) {
			return e.isSameEditAsHead(chain, sourceChain{source, scope}, link)
		})
		if err != nil || hasDelete {
			return false, err
		}
	}
	return chain.isVersionMoved(links)
}

// findUndoneDelete returns nil unless another scope has moved the asset in parent from a path at which a parent of step
// has deleted it, or from which it moved it before that. It then returns the link that removed it from that path. Git
// merges the two without a conflict at the destination if the move changed the bytes.
func (e *evaluation) findUndoneDelete(step *step, chain *fileChain, parent snapshot) (*Link, error) {
	if parent.isAbsent() || !chain.record.Head.Content.IsZero() {
		return nil, nil
	}
	merged, err := e.findOrigin(parent.commit, step.scope)
	if err != nil {
		return nil, err
	}
	for _, scope := range merged.scopes {
		if link, err := e.findDeleteOfMovedAsset(step, scope, chain.file.Key, parent); err != nil || link != nil {
			return link, err
		}
	}
	return nil, nil
}

// findDeleteOfMovedAsset is findUndoneDelete for the moves of one scope, which end at key. It follows them back only
// through paths that are absent in all parents of step.
func (e *evaluation) findDeleteOfMovedAsset(step *step, scope Scope, key filekey.Key, parent snapshot) (*Link, error) {
	var readError error
	var deleteBeforeReuse *Link
	isAbsentInParents := func(source MoveMember) bool {
		versions, err := e.readSnapshots(step.parents, source.Key)
		if err == nil && deleteBeforeReuse == nil {
			deleteBeforeReuse, err = e.findDeleteBeforeReuse(step, scope, source.LinkID, parent.commit)
		}
		readError = cmp.Or(readError, err)
		return !slices.ContainsFunc(versions, func(at snapshot) bool { return !at.isAbsent() })
	}
	deleted, err := e.findVersionSource(scope, key, parent, isAbsentInParents,
		func(source MoveMember) (bool, error) { return e.isDeletedByParent(step, scope, source.LinkID) })
	if err := cmp.Or(readError, err); err != nil || deleted == nil {
		return deleteBeforeReuse, err
	}
	deletedChain, err := e.getChain(step.scope, deleted.Key)
	if err != nil {
		return nil, err
	}
	return new(deletedChain.record.Head), nil
}

// findDeleteBeforeReuse is isDeletedByParent for a path that another asset has taken since, after a delete or by a move
// over the old asset. It returns that delete or move, or nil. It ignores mover, the parent of step that is from scope.
func (e *evaluation) findDeleteBeforeReuse(step *step, scope Scope, source LinkID, mover oid.ID) (*Link, error) {
	chain, err := e.getChain(step.scope, source.Key)
	if err != nil {
		return nil, err
	}
	e.readSet.add(chain.file)
	head := chain.record.Head
	lastRemovalIndex := head.Index - 1
	if head.Move.IsDestination() {
		lastRemovalIndex = head.Index
	}
	if lastRemovalIndex <= head.BaseIndex {
		return nil, nil
	}
	lastIndex, arrival, err := e.findLastSharedVersion(chain, scope, source.Index)
	if err != nil || lastIndex == OffChain {
		return nil, err
	}
	links, err := chain.listEdits(lastIndex, lastRemovalIndex)
	index := slices.IndexFunc(links, func(link Link) bool {
		return link.Content.IsZero() || link.Move.IsSource() || link.Move.IsDestination()
	})
	if err != nil || index < 0 || links[index].Move.IsSource() {
		return nil, err
	}
	removal := links[index]
	if !arrival.IsBase() {
		// scope has put the asset back after it merged the delete.
		if hasDelete, err := e.History.IsAncestor(removal.Revision, arrival.Revision); err != nil || hasDelete {
			return nil, err
		}
	}
	hasDelete, err := containsMatch(step.parents, func(parent oid.ID) (bool, error) {
		position, err := chain.getCommitPosition(parent)
		return parent != mover && position >= removal.Index, err
	})
	if err != nil || !hasDelete {
		return nil, err
	}
	return &removal, nil
}

// findLastSharedVersion returns the index of the last live link of chain that has a version of the asset which the link
// of scope at moveIndex moves away, or OffChain. arrival is the first link of scope with that asset at this path.
func (e *evaluation) findLastSharedVersion(chain *fileChain, scope Scope, moveIndex int) (_ int, arrival Link, _ error) {
	source, err := e.getChain(scope, chain.file.Key)
	if err != nil {
		return OffChain, arrival, err
	}
	lastIndex := OffChain
	for index := moveIndex - 1; index >= source.record.Head.BaseIndex && !arrival.Move.IsDestination(); index-- {
		link, err := source.getLink(index)
		if err != nil {
			return OffChain, arrival, err
		}
		if link.IsVoid {
			continue
		}
		if link.Content.IsZero() {
			break
		}
		arrival = link
		for {
			found, err := chain.findLinkAbove(lastIndex, getLinkSnapshot(link), oid.Zero)
			if err != nil {
				return OffChain, arrival, err
			}
			if found == OffChain {
				break
			}
			lastIndex = found
		}
	}
	return lastIndex, arrival, nil
}

// isDeletedByParent reports whether a parent of step has deleted the asset that source, a link of scope, moves away.
func (e *evaluation) isDeletedByParent(step *step, scope Scope, source LinkID) (bool, error) {
	chain, err := e.getChain(step.scope, source.Key)
	if err != nil {
		return false, err
	}
	e.readSet.add(chain.file)
	if head := chain.record.Head; head.IsBase() || !head.Content.IsZero() {
		return false, nil
	} else if head.Move.IsSource() {
		if current, err := e.NewMoveFinder().FindMove(chain.file, head); err != nil || current.Count > 0 {
			return false, err
		}
	}
	hasDelete, err := containsMatch(step.parents, func(parent oid.ID) (bool, error) {
		return chain.containsHead(snapshot{commit: parent})
	})
	if err != nil || !hasDelete {
		return false, err
	}
	return e.isMovedWithoutRemoval(chain, scope, source.Index)
}
