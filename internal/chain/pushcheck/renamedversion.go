package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// findRenameDiscard returns the link that the merge step discards if it got content, which no parent has at its path,
// by renaming a parent's superseded version, and otherwise nil. Git's rename detection does that: it applies a
// reverted or retracted edit to the moved file without a conflict, and it adds a deleted file to a renamed directory.
func (e *Evaluation) findRenameDiscard(step *step, content oid.ID) (*chain.Link, error) {
	if content.IsZero() {
		return nil, nil
	}
	if err := e.addTrunkChanges(step, content); err != nil {
		return nil, err
	}
	var discarded *chain.Link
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
func (e *Evaluation) addTrunkChanges(step *step, content oid.ID) error {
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
func (e *Evaluation) findSupersedingLink(step *step, key filekey.Key, content oid.ID) (*chain.Link, error) {
	parents, err := e.ReadSnapshots(step.parents, key)
	if err != nil {
		return nil, err
	}
	fileChain, err := e.GetChain(step.scope, key, parents[0])
	if err != nil {
		return nil, err
	}
	e.readSet.Add(fileChain.File)
	all, err := fileChain.LocateParents(parents)
	if err != nil || all.Position == chain.OffChain {
		return nil, err
	}
	for index, parent := range parents {
		if parent.GetContent() != content {
			continue
		}
		if !isSupersededBy(all.Locations[index], all.Position) {
			return nil, nil
		}
		if source, err := e.FindOrigin(parent.Commit, step.scope); err != nil || source.IsExternal {
			return nil, err
		}
	}
	link, err := fileChain.GetLink(all.Position)
	return &link, err
}

// isSupersededBy reports whether the live link at position replaces the version at l.
func isSupersededBy(located chain.Location, position int) bool {
	if located.VoidIndex != chain.OffChain {
		return located.Floor <= position
	}
	return located.Position != chain.OffChain && located.Position < position
}
