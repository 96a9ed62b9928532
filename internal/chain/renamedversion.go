package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// findRenameDiscard returns the link that the merge step discards if it got content, which no parent has at its path,
// by renaming a parent's superseded version, and otherwise nil. Git's rename detection does that: it applies a
// reverted edit to the moved file without a conflict, and it adds a deleted file to a renamed directory.
func (e *evaluation) findRenameDiscard(step *step, content oid.ID) (*Link, error) {
	if content.IsZero() {
		return nil, nil
	}
	if err := e.indexRemovedFiles(step); err != nil {
		return nil, err
	}
	var discarded *Link
	for _, key := range step.removedKeysByBlob[content] {
		// Files can have equal content, so one source that is not superseded explains the rename.
		link, err := e.findSupersedingLink(step, key, content)
		if err != nil || link == nil {
			return nil, err
		}
		discarded = link
	}
	return discarded, nil
}

// indexRemovedFiles sets step.removedKeysByBlob, unless it is set.
func (e *evaluation) indexRemovedFiles(step *step) error {
	if step.removedKeysByBlob != nil {
		return nil
	}
	keys := map[oid.ID][]filekey.Key{}
	for _, parent := range step.parents {
		err := e.History.Diff(parent, step.commit, func(change Change) error {
			if change.NewBlob.IsZero() {
				keys[change.OldBlob] = append(keys[change.OldBlob], filekey.FromPath(change.Path))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	step.removedKeysByBlob = keys
	return nil
}

// findSupersedingLink returns the highest link of key in the parents of step, or nil unless each parent that has
// content is at a lower one. This scope's chain does not order the version of a parent from another scope.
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
	positions := make([]int, len(parents))
	for index, parent := range parents {
		if positions[index], err = chain.getPosition(parent); err != nil {
			return nil, err
		}
	}
	for index, parent := range parents {
		if parent.getContent() != content {
			continue
		}
		if positions[index] == OffChain || positions[index] == slices.Max(positions) {
			return nil, nil
		}
		if source, err := e.findOrigin(parent.commit, step.scope); err != nil || source.isExternal {
			return nil, err
		}
	}
	link, err := chain.getLink(slices.Max(positions))
	return &link, err
}
