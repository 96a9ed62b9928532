package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// scanQueue gives slots in turn to the waiter with the oldest and with the newest cursor. The oldest reader catches up with
// each other one, and they share all later pages, so any number of cursors costs about one scan. The newest has the least left,
// so a clone that was never offline does not wait for those that were. In order of arrival, all would advance equally and never meet.
type scanQueue struct {
	mutex         sync.Mutex
	freeSlotCount int
	// waiters is sorted by sequence.
	waiters       []*scanWaiter
	prefersOldest bool
}

type scanWaiter struct {
	sequence uint64
	granted  chan struct{}
}

// acquireSlot takes a slot for a scan after sequence. It takes a free one even if ctx has ended. After success, call releaseSlot.
func (q *scanQueue) acquireSlot(ctx context.Context, sequence uint64) error {
	waiter := q.enqueue(sequence)
	if waiter == nil {
		return nil
	}
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, waiter)
	if index < 0 {
		return nil // It was granted meanwhile.
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
	return context.Cause(ctx)
}

// enqueue returns nil if it has taken a free slot.
func (q *scanQueue) enqueue(sequence uint64) *scanWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		return nil
	}
	waiter := &scanWaiter{sequence: sequence, granted: make(chan struct{})}
	index, _ := slices.BinarySearchFunc(q.waiters, sequence, func(other *scanWaiter, sequence uint64) int {
		return cmp.Compare(other.sequence, sequence)
	})
	q.waiters = slices.Insert(q.waiters, index, waiter)
	return waiter
}

func (q *scanQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) == 0 {
		q.freeSlotCount++
		return
	}
	index := len(q.waiters) - 1
	if q.prefersOldest {
		index = 0
	}
	q.prefersOldest = !q.prefersOldest
	close(q.waiters[index].granted)
	q.waiters = slices.Delete(q.waiters, index, index+1)
}
