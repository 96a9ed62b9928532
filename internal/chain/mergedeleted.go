package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
)

// markMovesOfDeletedAssets makes a conflict of each file to which Theirs has moved an asset that Ours has removed.
// Both sides lack the source, so the destination alone looks like a new file.
func (p *mergePlanner) markMovesOfDeletedAssets() error {
	for _, group := range p.groups.partition(p.keys.values) {
		hasRestoredSource := slices.ContainsFunc(group, p.isRestoredOnlyInBase)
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

// isRestoredOnlyInBase reports whether a cherry-pick removes a file that an unpushed commit had put back above the
// delete that Ours is at. The correction of a merge that discarded the delete has that result.
func (p *mergePlanner) isRestoredOnlyInBase(key filekey.Key) bool {
	file := p.files[key]
	base, ours := file.base.position, file.ours.position
	isRemoved := file.isChangedByTheirs() && file.ours.at.isAbsent() && file.theirs.at.isAbsent()
	return p.query.Kind == KindCherryPick && isRemoved && base.IsEdit && base.Index == ours.Index &&
		ours.Index > file.stored.record.Head.BaseIndex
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
	deleted, err := p.findTheirSource(scope, file, isFollowed, func(source MoveMember) (bool, error) {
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
	source, err := p.getChain(scope, file.key)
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
	if file.stored.record.Head.Content.IsZero() {
		hasDelete, err := containsMatch(links[:len(links)-1], func(link Link) (bool, error) {
			return p.isSameEditAsHead(file.stored, sourceChain{source, scope}, link)
		})
		if err != nil || hasDelete {
			return false, err
		}
	}
	return file.stored.isVersionMoved(links)
}
