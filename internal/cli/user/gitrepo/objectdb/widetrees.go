package objectdb

import (
	"sync"

	"causal.example/causal/internal/git/oid"
)

// minWideTreeSize is the size in bytes of a tree with about 1,000 entries.
const minWideTreeSize = 48 << 10

// wideTreeCache has the last wide trees that were read. Each check of a command compares the same few versions of the
// directories that it changes, and inflating one with 20,000 entries takes milliseconds.
type wideTreeCache struct {
	mutex sync.Mutex
	// trees has the newest first.
	trees [8]wideTree
}

type wideTree struct {
	id      oid.ID
	content []byte
}

// find returns nil if the cache lacks id.
func (c *wideTreeCache) find(id oid.ID) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, tree := range c.trees {
		if tree.id == id {
			return tree.content
		}
	}
	return nil
}

// add ignores content below minWideTreeSize.
func (c *wideTreeCache) add(id oid.ID, content []byte) {
	if len(content) < minWideTreeSize {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copy(c.trees[1:], c.trees[:])
	c.trees[0] = wideTree{id, content}
}
