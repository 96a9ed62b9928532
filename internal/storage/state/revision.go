package state

import (
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// base is the state as of the last merged overlay. It is immutable, and shared
// by reference counting.
type base struct {
	snapshot *pebble.Snapshot
	// sequence is that of the last command in the base.
	sequence uint64
	// deletedPackSequence is a sequence up to which the outbox has only tombstones, which no scan should cross.
	deletedPackSequence uint64
	memory              memoryIndex
	cache               *readCache
	refCount            atomic.Int64
	onClose             func()
}

// newBase pairs memory with what Pebble holds now.
func (s *Store) newBase(memory memoryIndex, sequence uint64) *base {
	created := &base{snapshot: s.db.NewSnapshot(), sequence: sequence, memory: memory, cache: &s.cache, onClose: s.openBases.Done}
	created.refCount.Store(1)
	s.openBases.Add(1)
	return created
}

func (b *base) tryAcquire() bool {
	for {
		count := b.refCount.Load()
		if count == 0 {
			return false
		}
		if b.refCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (b *base) release() {
	if b.refCount.Add(-1) == 0 {
		_ = b.snapshot.Close() // Closing a snapshot cannot fail.
		b.onClose()
	}
}

// revision is the whole state after command meta.Sequence. It is immutable.
type revision struct {
	*base
	// overlays holds the writes since the base, oldest first.
	overlays []*overlay
	meta     meta
	// trimmedSequence hides the packs in the outbox up to it.
	trimmedSequence uint64
}

// findWrite returns the write that hides the base's value of key, or nil.
func (r *revision) findWrite(key string) *write {
	hash := hashKey(key)
	for _, layer := range slices.Backward(r.overlays) {
		if found := layer.findWrite(key, hash, r.meta.Sequence); found != nil {
			return found
		}
	}
	return nil
}

// publish makes an edited copy of the current revision visible to new views.
func (s *Store) publish(edit func(next *revision)) {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	previous := s.current.Load()
	if previous == nil {
		return // The store is closed.
	}
	next := *previous
	edit(&next)
	s.current.Store(&next)
	if next.base != previous.base {
		previous.release()
	}
}

// acquireRevision returns the current revision, which the caller releases.
func (s *Store) acquireRevision() (*revision, error) {
	for {
		current := s.current.Load()
		if current == nil {
			return nil, ErrClosed
		}
		if current.tryAcquire() {
			return current, nil
		}
	}
}
