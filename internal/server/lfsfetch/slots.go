package lfsfetch

import (
	"context"
	"slices"
	"sync"
)

// Priority orders the fetches that wait for slots. A lower value goes first.
type Priority int

// The fetch of an object that a client waits for has no Priority. It starts at once, and reduces the slots of the
// priorities after PriorityAtRisk.
const (
	// PriorityUrgent is for objects without a majority that a push waits for or a tip has.
	PriorityUrgent Priority = iota
	// PriorityAtRisk is for the other objects without a majority.
	PriorityAtRisk
	// PriorityTrunk is for the files of the trunks' tips and of recent pushes.
	PriorityTrunk
	// PriorityTip is for the files of the other branches' tips.
	PriorityTip
	// PriorityHistory is for all other objects.
	PriorityHistory
	priorityCount
)

const (
	// A fetch takes one slot per slotSize bytes, up to maxSlotsPerFetch:
	// many small objects hide the round trip, and a few large ones fill the link.
	slotCount        = 64
	slotSize         = 1 << 20
	maxSlotsPerFetch = 8
	// requestedWeight multiplies the slots of a fetch for a client, so that two large ones get the whole link.
	requestedWeight = 4
)

func countSlots(size int64) int64 { return min(1+size/slotSize, maxSlotsPerFetch) }

type slotWaiter struct {
	count   int64
	granted chan struct{}
}

// slotPool is a weighted semaphore that serves its waiters by priority, and then in order. The zero value is ready.
type slotPool struct {
	mutex sync.Mutex
	// usedCount is held by the fetches that have a Priority, and requestedCount by those for clients.
	usedCount, requestedCount int64
	waiters                   [priorityCount][]*slotWaiter
}

// acquire takes count slots, unless it returns an error.
func (p *slotPool) acquire(ctx context.Context, priority Priority, count int64) error {
	waiter := &slotWaiter{count: count, granted: make(chan struct{})}
	p.update(func() { p.waiters[priority] = append(p.waiters[priority], waiter) })
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	p.update(func() {
		if index := slices.Index(p.waiters[priority], waiter); index >= 0 {
			p.waiters[priority] = slices.Delete(p.waiters[priority], index, index+1)
		} else {
			p.usedCount -= count
		}
	})
	return context.Cause(ctx)
}

func (p *slotPool) release(count int64) { p.update(func() { p.usedCount -= count }) }

// addRequested counts the start of a fetch for a client, or with a negative count its end.
func (p *slotPool) addRequested(count int64) {
	p.update(func() { p.requestedCount += requestedWeight * count })
}

// update calls change, and then grants slots until the first waiter does not fit.
func (p *slotPool) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	for priority := range priorityCount {
		limit := int64(slotCount)
		if priority > PriorityAtRisk {
			limit -= p.requestedCount
		}
		for ; len(p.waiters[priority]) > 0; p.waiters[priority] = p.waiters[priority][1:] {
			waiter := p.waiters[priority][0]
			if p.usedCount+waiter.count > limit {
				return
			}
			p.usedCount += waiter.count
			close(waiter.granted)
		}
	}
}
