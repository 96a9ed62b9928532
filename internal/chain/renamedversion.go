package chain

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// findRenameDiscard returns the link that the merge step discards if it got content, which no parent has at its path,
// by renaming a parent's superseded version, and otherwise nil. Git's rename detection does that: it applies a
// reverted or retracted edit to the moved file without a conflict, and it adds a deleted file to a renamed directory.
func (e *evaluation) findRenameDiscard(step *step, content oid.ID) (*Link, error) {
	if content.IsZero() {
		return nil, nil
	}
	if err := e.addTrunkChanges(step, content); err != nil {
		return nil, err
	}
	var discarded *Link
	for _, key := range step.changes.listRemovedKeys(content) {
		// Files can have equal content, so one source that is not superseded explains the rename.
		link, err := e.findSupersedingLink(step, key, content)
		if err != nil || link == nil {
			return nil, err
		}
		discarded = link
	}
	return discarded, nil
}

// addTrunkChanges completes step.changes if a parent can have content in a file that they omit. A parent has
// such a file as an accepted commit has it, so its blob is not new.
func (e *evaluation) addTrunkChanges(step *step, content oid.ID) error {
	if !step.changes.omitsTrunkChanges {
		return nil
	}
	isNew, err := e.History.IsNew(content)
	if err == nil && !isNew {
		step.changes, err = e.listAllChanges(step)
	}
	return err
}

// findSupersedingLink returns the highest link of key in the parents of step, or nil unless each parent that has
// content is at a lower or a void one. This scope's chain does not order the version of a parent from another scope.
func (e *evaluation) findSupersedingLink(step *step, key filekey.Key, content oid.ID) (*Link, error) {
	parents, err := e.readSnapshots(step.parents, key)
	if err != nil {
		return nil, err
	}
	chain, err := e.getChain(step.scope, key, parents[0])
	if err != nil {
		return nil, err
	}
	e.readSet.add(chain.file)
	all, err := chain.locateParents(parents)
	if err != nil || all.position == OffChain {
		return nil, err
	}
	for index, parent := range parents {
		if parent.getContent() != content {
			continue
		}
		if !all.locations[index].isSupersededBy(all.position) {
			return nil, nil
		}
		if source, err := e.findOrigin(parent.commit, step.scope); err != nil || source.isExternal {
			return nil, err
		}
	}
	link, err := chain.getLink(all.position)
	return &link, err
}

// isSupersededBy reports whether the live link at position replaces the version at l.
func (l location) isSupersededBy(position int) bool {
	if l.voidIndex != OffChain {
		return l.floor <= position
	}
	return l.position != OffChain && l.position < position
}
