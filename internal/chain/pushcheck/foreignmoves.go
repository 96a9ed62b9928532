package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// markForeignMoveDiscards sets discardedLink of each edit that the merge step takes from another scope, if the step
// thereby has a moved asset at more paths than any parent, or brings back one that another parent has removed. The
// file's own chain shows neither, and Git merges both without a conflict. It must run before the step appends a link.
func (e *Evaluation) markForeignMoveDiscards(step *step) error {
	if !step.isMerge || e.Push.Overwrite {
		return nil
	}
	for index, parent := range step.parents {
		var merge *foreignMerge
		for _, file := range step.pending {
			if !file.isEdit() || file.change.result.IsAbsent() || !file.change.result.HasSameContent(file.change.parents[index]) {
				continue
			}
			source, err := e.FindOrigin(parent, step.scope)
			if err != nil {
				return err
			}
			if !source.IsExternal {
				break
			}
			if merge == nil {
				merge = &foreignMerge{
					AssetGraph: moves.NewAssetGraph(e.Overlay, step.scope, source.Scopes), check: e, step: step, source: parent,
					discards: map[moves.AssetVersion][]discard{}, isChecked: map[filekey.Key]bool{},
				}
			}
			if file.discardedLink, err = merge.findDiscardedLink(file.change.key); err != nil {
				return err
			}
		}
	}
	return nil
}

// foreignMerge checks the files that step takes from source, a parent from another scope. It reads each group once.
type foreignMerge struct {
	*moves.AssetGraph
	check  *Evaluation
	step   *step
	source oid.ID
	// discards has what step discards by having each asset of the groups that are checked, which isChecked has by first key.
	discards  map[moves.AssetVersion][]discard
	isChecked map[filekey.Key]bool
}

// discard is a link of key that a merge contradicts by having an asset at any other path.
type discard struct {
	key  filekey.Key
	link chain.Link
}

// findDiscardedLink ignores the links of key itself, which supersedesHead judges.
func (m *foreignMerge) findDiscardedLink(key filekey.Key) (*chain.Link, error) {
	group, err := m.ListGroup(key)
	if err != nil || group == nil {
		return nil, err
	}
	if !m.isChecked[group[0]] {
		m.isChecked[group[0]] = true
		if err := m.addDiscards(group); err != nil {
			return nil, err
		}
	}
	asset, err := m.FindAsset(m.step.commit, key)
	if index := slices.IndexFunc(m.discards[asset], func(other discard) bool { return other.key != key }); index >= 0 {
		return &m.discards[asset][index].link, err
	}
	return nil, err
}

// addDiscards adds the removals of each asset that a parent lacks, and the heads of each that step duplicates.
func (m *foreignMerge) addDiscards(group []filekey.Key) error {
	merged, err := m.LocateCommitAssets(group, m.step.commit)
	if err != nil {
		return err
	}
	maxCounts := map[moves.AssetVersion]int{}
	for _, parent := range m.step.parents {
		paths, err := m.LocateCommitAssets(group, parent)
		if err != nil {
			return err
		}
		for asset, keys := range paths {
			maxCounts[asset] = max(maxCounts[asset], len(keys))
		}
		isRevived := func(asset moves.AssetVersion) bool { return len(merged[asset]) > 0 && len(paths[asset]) == 0 }
		for index := 0; index < len(group) && parent != m.source; index++ {
			if err := m.addRemovals(parent, group[index], isRevived); err != nil {
				return err
			}
		}
	}
	for asset, keys := range merged {
		for index := 0; index < len(keys) && len(keys) > max(1, maxCounts[asset]); index++ {
			fileChain, err := m.GetChain(m.step.scope, keys[index])
			if err != nil {
				return err
			}
			m.discards[asset] = append(m.discards[asset], discard{keys[index], fileChain.Record.Head})
		}
	}
	return nil
}

// addRemovals adds, for each asset that isRevived selects, the last link of key at which parent has deleted or replaced
// it, unless m.source has that removal too.
func (m *foreignMerge) addRemovals(parent oid.ID, key filekey.Key, isRevived func(moves.AssetVersion) bool) error {
	fileChain, err := m.GetChain(m.step.scope, key)
	if err != nil {
		return err
	}
	m.check.readSet.Add(fileChain.File)
	position, err := fileChain.GetCommitPosition(parent)
	if err != nil {
		return err
	}
	var laterAssets sets.Ordered[moves.AssetVersion]
	var next *chain.Link
	for index := position; index >= fileChain.Record.Head.BaseIndex; index-- {
		link, err := fileChain.GetLink(index)
		if err != nil {
			return err
		}
		if link.IsVoid {
			continue
		}
		asset, removal := m.Assets.FindRoot(moves.AssetVersion{Key: key, Blob: link.Content}), next
		if next = &link; !laterAssets.Add(asset) || removal == nil || removal.Move.IsSource() || !isRevived(asset) {
			continue
		}
		isShared, err := m.isRemovalShared(fileChain, *removal)
		if err != nil {
			return err
		}
		if !isShared {
			m.discards[asset] = append(m.discards[asset], discard{key, *removal})
		}
	}
	return nil
}

// isRemovalShared reports whether m.source descends from removal, or removal came from a commit that m.source has.
func (m *foreignMerge) isRemovalShared(fileChain *chain.FileChain, removal chain.Link) (bool, error) {
	commit, err := m.History.ReadCommit(removal.Revision)
	if err != nil {
		return false, err
	}
	return sets.ContainsMatch(append([]oid.ID{removal.Revision}, commit.Parents...), func(supplier oid.ID) (bool, error) {
		at, err := m.ReadSnapshot(supplier, fileChain.File.Key)
		if err != nil || at.GetContent() != removal.Content {
			return false, err
		}
		return m.History.IsAncestor(supplier, m.source)
	})
}
