package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// markForeignMoveDiscards sets discardedLink of each edit that the merge step takes from another scope, if the step
// thereby has a moved asset at more paths than any parent, or brings back one that another parent has removed. The
// file's own chain shows neither, and Git merges both without a conflict. It must run before the step appends a link.
func (e *evaluation) markForeignMoveDiscards(step *step) error {
	if !step.isMerge || e.push.Overwrite {
		return nil
	}
	for index, parent := range step.parents {
		var graph *assetGraph
		for _, file := range step.pending {
			if !file.isEdit() || file.change.result.isAbsent() || !file.change.result.hasSameContent(file.change.parents[index]) {
				continue
			}
			source, err := e.findOrigin(parent, step.scope)
			if err != nil {
				return err
			}
			if !source.isExternal {
				break
			}
			if graph == nil {
				graph = e.newAssetGraph(step.scope, source.scopes)
			}
			if file.discardedLink, err = graph.findDiscardedLink(step, index, file.change.key); err != nil {
				return err
			}
		}
	}
	return nil
}

// findDiscardedLink is markForeignMoveDiscards for the file key, which step takes from the parent at sourceIndex.
func (g *assetGraph) findDiscardedLink(step *step, sourceIndex int, key filekey.Key) (*Link, error) {
	group, err := g.listGroup(key)
	if err != nil || group == nil {
		return nil, err
	}
	asset, err := g.findAsset(step.commit, key)
	if err != nil || asset == (assetVersion{}) {
		return nil, err
	}
	merged, err := g.locateCommitAssets(group, step.commit)
	if err != nil {
		return nil, err
	}
	isDuplicated := true
	for _, parent := range step.parents {
		paths, err := g.locateCommitAssets(group, parent)
		if err != nil {
			return nil, err
		}
		isDuplicated = isDuplicated && len(paths[asset]) < len(merged[asset])
		if len(paths[asset]) > 0 {
			continue
		}
		for _, other := range group {
			if other == key { // supersedesHead decides that path.
				continue
			}
			if link, err := g.findRemoval(step, parent, sourceIndex, other, asset); err != nil || link != nil {
				return link, err
			}
		}
	}
	if !isDuplicated {
		return nil, nil
	}
	otherIndex := slices.IndexFunc(merged[asset], func(other filekey.Key) bool { return other != key })
	chain, err := g.getChain(step.scope, merged[asset][otherIndex])
	if err != nil {
		return nil, err
	}
	return new(chain.record.Head), nil
}

// findRemoval returns the last link of key at which parent has deleted or replaced asset, or nil if there is none
// or the parent of step at sourceIndex has that removal too.
func (g *assetGraph) findRemoval(
	step *step, parent oid.ID, sourceIndex int, key filekey.Key, asset assetVersion,
) (*Link, error) {
	chain, err := g.getChain(step.scope, key)
	if err != nil {
		return nil, err
	}
	g.readSet.add(chain.file)
	position, err := chain.getCommitPosition(parent)
	if err != nil {
		return nil, err
	}
	var removal *Link
	for index := position; index >= chain.record.Head.BaseIndex; index-- {
		link, err := chain.getLink(index)
		switch {
		case err != nil:
			return nil, err
		case link.IsVoid:
		case g.assets.findRoot(assetVersion{key, link.Content}) != asset:
			removal = &link
		case removal == nil || removal.Move.IsSource():
			return nil, nil
		default:
			isShared, err := g.isRemovalShared(chain, *removal, step.parents[sourceIndex])
			if err != nil || isShared {
				return nil, err
			}
			return removal, nil
		}
	}
	return nil, nil
}

// isRemovalShared reports whether source descends from removal, or removal came from a commit that source has.
func (g *assetGraph) isRemovalShared(chain *fileChain, removal Link, source oid.ID) (bool, error) {
	commit, err := g.History.ReadCommit(removal.Revision)
	if err != nil {
		return false, err
	}
	return containsMatch(append([]oid.ID{removal.Revision}, commit.Parents...), func(supplier oid.ID) (bool, error) {
		at, err := g.readSnapshot(supplier, chain.file.Key)
		if err != nil || at.getContent() != removal.Content {
			return false, err
		}
		return g.History.IsAncestor(supplier, source)
	})
}
