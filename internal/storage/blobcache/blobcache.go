// Package blobcache bounds the size of an LFS directory whose objects all have copies elsewhere.
package blobcache

import (
	"bytes"
	"cmp"
	"container/list"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"causal.example/causal/internal/storage/blobstore"
)

const (
	// maxObjectCount bounds the memory of the index.
	maxObjectCount = 1_000_000
	// minObjectCost is what the smallest object counts toward the capacity: one disk block.
	minObjectCost = 4 << 10
	// maxSkippedCount bounds the pinned objects that one eviction passes over. The next one continues behind them.
	maxSkippedCount = 4096
)

type key struct {
	namespace string
	id        blobstore.ID
}

type entry struct {
	key
	cost int64
}

func getCost(size int64) int64 { return max(size, minObjectCost) }

// Usage describes a Cache.
type Usage struct {
	// StoredBytes is the cost of the stored objects, and Capacity its limit.
	StoredBytes, Capacity int64
	// EvictedBytes is the cost of all objects that were evicted since Open.
	EvictedBytes uint64
}

// Cache is a blobstore.Store that deletes its least recently opened objects to stay within a capacity.
//
// Invariants:
//
//  1. Every stored object has an entry. An entry may outlive its object, which only wastes capacity until its eviction.
//  2. Once the running writes have ended, the entries cost at most the capacity, unless they are pinned.
//
// An evicted object stays readable through the files that are open.
type Cache struct {
	blobstore.Store
	id string

	mutex sync.Mutex
	usage Usage
	// reservedBytes is the cost of the running writes.
	reservedBytes int64
	// recency has each entry, the least recently used first.
	recency  list.List
	elements map[key]*list.Element
	isPinned func(namespace string, id blobstore.ID) bool
}

// Open indexes the objects of directory, in the order of their arrival. The cache reports id as its store id, whatever
// the directory's manifest says, so that a copied directory never looks like a store that it shares with another replica.
// It evicts nothing before EnableEviction.
func Open(ctx context.Context, directory *blobstore.Directory, id string, capacity int64) (*Cache, error) {
	namespaces, err := directory.ListNamespaces()
	if err != nil {
		return nil, err
	}
	type storedEntry struct {
		entry
		modifiedAt int64
	}
	var stored []storedEntry
	for _, namespace := range namespaces {
		for info, err := range directory.List(ctx, namespace) {
			if err != nil {
				return nil, err
			}
			stored = append(stored, storedEntry{entry{key{namespace, info.ID}, getCost(info.Size)}, info.ModifiedAt.UnixNano()})
		}
	}
	slices.SortFunc(stored, func(first, second storedEntry) int { return cmp.Compare(first.modifiedAt, second.modifiedAt) })
	c := &Cache{Store: directory, id: id, usage: Usage{Capacity: capacity}, elements: make(map[key]*list.Element, len(stored))}
	for _, found := range stored {
		c.addEntry(found.entry)
	}
	return c, nil
}

// EnableEviction lets the cache delete the objects that isPinned rejects. isPinned must not call the cache.
func (c *Cache) EnableEviction(ctx context.Context, isPinned func(namespace string, id blobstore.ID) bool) error {
	c.mutex.Lock()
	c.isPinned = isPinned
	c.mutex.Unlock()
	return c.evictExcess(ctx)
}

// GetUsage returns the current values.
func (c *Cache) GetUsage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usage
}

// addEntry requires mutex. An object above the capacity is evicted first, so that it displaces no other.
func (c *Cache) addEntry(added entry) {
	c.removeEntry(added.key)
	c.elements[added.key] = c.recency.PushBack(added)
	if c.usage.StoredBytes += added.cost; added.cost > c.usage.Capacity {
		c.recency.MoveToFront(c.elements[added.key])
	}
}

// removeEntry requires mutex. It returns the zero value if there is no entry.
func (c *Cache) removeEntry(removedKey key) (removed entry) {
	if element, exists := c.elements[removedKey]; exists {
		removed = c.recency.Remove(element).(entry)
		delete(c.elements, removedKey)
		c.usage.StoredBytes -= removed.cost
	}
	return removed
}

// takeVictims removes and returns the entries that exceed the limits. Running writes reserve at most half of the
// capacity, so that a burst of them does not empty the cache before any has succeeded.
func (c *Cache) takeVictims() (victims []entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxBytes := c.usage.Capacity - min(c.reservedBytes, c.usage.Capacity/2)
	for skippedCount := 0; c.isPinned != nil && skippedCount < min(maxSkippedCount, len(c.elements)); {
		if c.usage.StoredBytes <= maxBytes && len(c.elements) <= maxObjectCount {
			break
		}
		oldest := c.recency.Front()
		if candidate := oldest.Value.(entry); c.isPinned(candidate.namespace, candidate.id) {
			c.recency.MoveToBack(oldest)
			skippedCount++
		} else {
			victims = append(victims, c.removeEntry(candidate.key))
			c.usage.EvictedBytes += uint64(candidate.cost)
		}
	}
	return victims
}

// evictExcess deletes outside mutex, since the deletion of a large file takes long.
func (c *Cache) evictExcess(ctx context.Context) (failures error) {
	for _, victim := range c.takeVictims() {
		if err := c.Store.Delete(ctx, victim.namespace, victim.id); err != nil {
			failures = errors.Join(failures, fmt.Errorf("evict LFS object %s: %w", victim.id, err))
			c.mutex.Lock()
			c.addEntry(victim)
			c.mutex.Unlock()
		}
	}
	return failures
}

// admit makes room for added, and indexes it if write succeeds.
func (c *Cache) admit(ctx context.Context, write func() error, added entry) error {
	cost := added.cost
	if cost > c.usage.Capacity {
		cost = 0
	}
	c.mutex.Lock()
	c.reservedBytes += cost
	c.mutex.Unlock()
	// write runs in any case, because the readers of a spool depend on it.
	evictionErr := c.evictExcess(ctx)
	err := write()
	c.mutex.Lock()
	if c.reservedBytes -= cost; err == nil {
		c.addEntry(added)
	}
	c.mutex.Unlock()
	return errors.Join(err, evictionErr, c.evictExcess(ctx))
}

// GetID implements blobstore.Store.
func (c *Cache) GetID(context.Context) (string, error) { return c.id, nil }

// Put implements blobstore.Store, except that the object may be evicted before it returns.
func (c *Cache) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	object := spool.GetObject()
	return c.admit(ctx, func() error { return c.Store.Put(ctx, namespace, spool, body) }, entry{key{namespace, object.ID}, getCost(object.Size)})
}

// PutGroup implements blobstore.Store. It stores the objects one by one, so that each stored one has an entry.
func (c *Cache) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	for _, content := range contents {
		object := blobstore.Object{ID: sha256.Sum256(content), Size: int64(len(content))}
		if err := blobstore.PutObject(ctx, c, namespace, object, bytes.NewReader(content)); err != nil {
			return err
		}
	}
	return nil
}

// Open implements blobstore.Store. It counts as a use.
func (c *Cache) Open(ctx context.Context, namespace string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	c.mutex.Lock()
	if element, exists := c.elements[key{namespace, id}]; exists {
		c.recency.MoveToBack(element)
	}
	c.mutex.Unlock()
	return c.Store.Open(ctx, namespace, id)
}

// Move implements blobstore.Store.
func (c *Cache) Move(ctx context.Context, source, destination string, id blobstore.ID) error {
	info, err := c.Stat(ctx, source, id)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.Store.Move(ctx, source, destination, id); err != nil {
		return err
	}
	c.removeEntry(key{source, id})
	c.addEntry(entry{key{destination, id}, getCost(info.Size)})
	return nil
}

// Delete implements blobstore.Store. The entry goes first, so that a concurrent Put cannot leave an object without one.
func (c *Cache) Delete(ctx context.Context, namespace string, id blobstore.ID) error {
	c.mutex.Lock()
	removed := c.removeEntry(key{namespace, id})
	c.mutex.Unlock()
	err := c.Store.Delete(ctx, namespace, id)
	if err != nil && removed != (entry{}) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addEntry(removed)
	}
	return err
}
