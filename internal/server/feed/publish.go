package feed

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

const (
	// coalescingInterval is the least time between two batches.
	coalescingInterval = 100 * time.Millisecond
	// The publisher sleeps for wakeupPause after waking wakeupGroupSize
	// watchers, so that lock requests do not wait behind thousands of runnable
	// goroutines. It stops sleeping after coalescingInterval.
	wakeupGroupSize = 64
	wakeupPause     = time.Millisecond
)

// topic is what the watchers with one filter share.
type topic struct {
	filter       filter
	watcherCount atomic.Int64
	// changed is closed and replaced when the history has news for the topic.
	changed atomic.Pointer[chan struct{}]
}

func (t *topic) wakeWatchers() {
	next := make(chan struct{})
	if previous := t.changed.Swap(&next); previous != nil {
		close(*previous)
	}
}

func (f *Feed) runPublisher(ctx context.Context) {
	var delayed largeChanges
	for len(delayed.commands) > 0 || f.changes.waitForChanges(ctx) {
		startTime := time.Now()
		deadline := startTime.Add(coalescingInterval)
		if f.changes.takeGap() {
			delayed = largeChanges{}
			f.restartHistory()
			f.wakeTopics(deadline, func(filter) bool { return true })
		} else if newest := f.publishBatch(&delayed); newest != nil {
			f.wakeTopics(deadline, func(selection filter) bool { return len(newest.selectFiles(selection)) > 0 })
		}
		if len(delayed.commands) > 0 {
			deadline = startTime.Add(largeChangeInterval)
		}
		if !timing.Sleep(ctx, time.Until(deadline)) {
			return
		}
	}
}

// publishBatch returns nil if there is nothing to publish, or if the log has a new gap.
func (f *Feed) publishBatch(delayed *largeChanges) *batch {
	previous := f.history.Load()
	changed, end, isComplete := f.changes.listChanges(previous.newest.sequence)
	newest := cursor{previous.newest.epoch, end}
	if newest == previous.end || !isComplete {
		return nil
	}
	files := delayed.selectBatchFiles(changed, time.Now())
	created := newBatch(previous.end, delayed.limitCursor(newest), newest, files)
	f.replaceHistory(previous.extend(created, f.historyCapacity))
	return created
}

// restartHistory begins an empty history at the current state. Every later
// change is in the log or still to come.
func (f *Feed) restartHistory() { f.replaceHistory(newHistory(f.getStateCursor())) }

func (f *Feed) getStateCursor() (current cursor) {
	// Only a closed store fails, and then every watcher's read fails too.
	_ = f.database.Read(func(view *state.View) error {
		current = getCursor(view)
		return nil
	})
	return current
}

func (f *Feed) replaceHistory(next *history) {
	f.changes.trim(next.start.sequence)
	if previous := f.history.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

func (f *Feed) wakeTopics(deadline time.Time, isAffected func(filter) bool) {
	f.mutex.Lock()
	topics := slices.Collect(maps.Values(f.topics))
	f.mutex.Unlock()
	var wakeupCount int64
	for _, topic := range topics {
		if !isAffected(topic.filter) {
			continue
		}
		if wakeupCount >= wakeupGroupSize {
			time.Sleep(min(wakeupPause, time.Until(deadline)))
			wakeupCount = 0
		}
		topic.wakeWatchers()
		wakeupCount += topic.watcherCount.Load()
	}
}
