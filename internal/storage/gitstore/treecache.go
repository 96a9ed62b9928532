package gitstore

import (
	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/storage/gitstore/treeindex"
)

// treeCache holds valid trees, the wide ones as patches on a similar one where possible.
type treeCache struct {
	entries memcache.Cache[oid.ID, treeindex.Tree]
	bases   treeindex.SimilarityIndex // wide trees that were cached whole
}

// loadedTree is a tree with its base, if it is a patch.
type loadedTree struct{ tree, base treeindex.Tree }

var emptyTree, _ = treeindex.NewTree(delta.Rope{})

func (t *loadedTree) getContent() delta.Rope { return t.tree.GetContent(&t.base) }

func isEmptyTree(id oid.ID) bool { return id.IsZero() || id == object.EmptyTreeID }

// findTree treats a patch whose base was evicted as absent.
func (c *treeCache) findTree(id oid.ID) (found loadedTree, isCached bool) {
	found.tree, isCached = c.entries.GetIfPresent(id)
	if baseID, isPatch := found.tree.GetBaseID(); isPatch {
		found.base, isCached = c.findWholeTree(baseID)
	}
	return found, isCached
}

func (c *treeCache) findWholeTree(id oid.ID) (_ treeindex.Tree, isCachedWhole bool) {
	tree, isCached := c.entries.GetIfPresent(id)
	_, isPatch := tree.GetBaseID()
	return tree, isCached && !isPatch
}

// addTree caches a tree unless it is cached. previousID is zero or probably another version of it.
// It fails if content does not parse.
func (c *treeCache) addTree(id oid.ID, content delta.Rope, previousID oid.ID) (added loadedTree, err error) {
	if cached, isCached := c.findTree(id); isCached {
		return cached, nil
	}
	isWide := content.Len() >= treeindex.MinWideSize
	if isWide {
		if patched, isSimilar := c.buildPatch(id, content, previousID); isSimilar {
			c.entries.Set(id, patched.tree)
			return patched, nil
		}
	}
	if added.tree, err = treeindex.NewTree(content); err != nil {
		return added, newCorruptionError(id, err)
	}
	c.entries.Set(id, added.tree)
	if isWide {
		c.bases.Add(id, content)
	}
	return added, nil
}

// buildPatch searches the cached whole trees for a base.
func (c *treeCache) buildPatch(id oid.ID, content delta.Rope, previousID oid.ID) (_ loadedTree, isSimilar bool) {
	if previous, isCached := c.entries.GetIfPresent(previousID); isCached {
		if baseID, isPatch := previous.GetBaseID(); isPatch {
			previousID = baseID
		}
		if patched, isSimilar := c.buildPatchOn(previousID, id, content); isSimilar {
			return patched, true
		}
	}
	for _, baseID := range c.bases.FindSimilar(content) {
		if patched, isSimilar := c.buildPatchOn(baseID, id, content); isSimilar {
			return patched, true
		}
	}
	return loadedTree{}, false
}

func (c *treeCache) buildPatchOn(baseID, id oid.ID, content delta.Rope) (_ loadedTree, isSimilar bool) {
	base, isCached := c.findWholeTree(baseID)
	if !isCached || baseID == id {
		return loadedTree{}, false
	}
	tree, isSimilar := treeindex.NewPatch(baseID, &base, content)
	return loadedTree{tree, base}, isSimilar
}

// loadTree returns a tree that is known to be present.
func (r *Reader) loadTree(id oid.ID) (loadedTree, error) {
	if isEmptyTree(id) {
		return loadedTree{tree: emptyTree}, nil
	}
	if cached, isCached := r.caches.trees.findTree(id); isCached {
		return cached, nil
	}
	content, _, err := r.readTypedLocation(id, object.TypeTree, wholeContent)
	if err != nil {
		return loadedTree{}, err
	}
	return r.caches.trees.addTree(id, content, oid.Zero)
}

// readTree returns the content of a tree that is known to be present.
func (r *Reader) readTree(id oid.ID) (delta.Rope, error) {
	loaded, err := r.loadTree(id)
	if err != nil {
		return delta.Rope{}, err
	}
	return loaded.getContent(), nil
}

// checkTreePresent guards the caches against a tree ID that comes from a caller.
func (r *Reader) checkTreePresent(id oid.ID) error {
	if isEmptyTree(id) {
		return nil
	}
	_, err := r.getTypedLocation(id, object.TypeTree)
	return err
}
