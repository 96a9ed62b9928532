package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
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
	// maxPendingFiles bounds a batch. Past it, watchers read the state.
	maxPendingFiles = 1 << 20
)

// changeSet holds the changes up to sequence that are not in the history yet.
type changeSet struct {
	sequence uint64
	files    []*state.VersionedFile
	// hasGap reports that some changes are not in files.
	hasGap bool
}

// changeQueue passes changes from the applying goroutine to the publisher.
type changeQueue struct {
	mutex   sync.Mutex
	changes changeSet
	ready   chan struct{}
}

func (q *changeQueue) addEvent(event *state.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.changes.hasGap || event.IsReset || len(q.changes.files) >= maxPendingFiles {
		q.changes = changeSet{hasGap: true}
	} else {
		q.changes.files = append(q.changes.files, event.Files...)
	}
	q.changes.sequence = event.Sequence
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// waitForChanges returns false if ctx ends first.
func (q *changeQueue) waitForChanges(ctx context.Context) bool {
	select {
	case <-q.ready:
		return true
	case <-ctx.Done():
		return false
	}
}

func (q *changeQueue) takeChanges() changeSet {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.changes
	q.changes = changeSet{}
	return taken
}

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
	for len(delayed.commands) > 0 || f.queue.waitForChanges(ctx) {
		deadline := time.Now().Add(coalescingInterval)
		if changes := f.queue.takeChanges(); changes.hasGap {
			delayed = largeChanges{}
			f.restartHistory()
			f.wakeTopics(deadline, func(filter) bool { return true })
		} else if newest := f.publishBatch(changes, &delayed); newest != nil {
			f.wakeTopics(deadline, func(selection filter) bool { return len(newest.selectFiles(selection)) > 0 })
		}
		if !timing.Sleep(ctx, time.Until(deadline)) {
			return
		}
	}
}

// publishBatch returns nil if there is nothing to publish.
func (f *Feed) publishBatch(changes changeSet, delayed *largeChanges) *batch {
	previous := f.history.Load()
	newest := cursor{previous.newest.epoch, max(previous.newest.sequence, changes.sequence)}
	if newest == previous.end {
		return nil
	}
	// The queue can have changes that precede a restart of the history.
	isCovered := func(file *state.VersionedFile) bool { return file.Version <= previous.newest.sequence }
	files := delayed.selectBatchFiles(slices.DeleteFunc(changes.files, isCovered), time.Now())
	created := newBatch(previous.end, delayed.limitCursor(newest), newest, files)
	f.replaceHistory(previous.extend(created))
	return created
}

// restartHistory begins an empty history at the current state. Every later
// change is in the queue or still to come.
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
