// Package feed tells clones which lock records changed.
//
// Changes are coalesced into batches, of which a history in memory keeps the
// newest. Each batch is encoded and compressed once per filter (repository,
// scope, prefix), for all watchers that are current, lag or reconnect. A watcher
// therefore costs no more when it falls behind, and the feed recovers from
// overload. Older cursors are served from the state.
//
// Guarantees:
//
//  1. A client that has applied everything up to a cursor has, for each
//     selected file, a record at least as new as the file was at that cursor.
//     The cursor is valid at every replica.
//  2. Versions of one file never decrease within a stream. Intermediate versions
//     may be skipped, and a large backlog may repeat a version.
//  3. A stream ends within 3 s after its replica stops being current. Once it has been current, it
//     also ends when it has not sent a change 4 s after the commit.
//  4. No watcher can delay the state machine or another watcher, and no large change a later one.
package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/storage/state"
)

var errClosed = api.Refusef(api.CodeUnavailable, "This replica is shutting down. Resume at another one.")

// Feed serves the lock changes of one replica. It is safe for concurrent use.
type Feed struct {
	database *state.Database
	// scanSlots bounds the cores that catching up takes in a reconnect storm.
	scanSlots scanQueue
	pages     pageCache

	changes changeLog
	history atomic.Pointer[history]
	// historyCapacity is at most maxHistoryFileCount.
	historyCapacity int

	mutex      sync.Mutex
	topics     map[filter]*topic
	watchers   map[*watcher]struct{}
	pageGroups map[pageKey]*pageGroup
	isClosed   bool

	stop, unsubscribe func()
	loops             sync.WaitGroup
}

// New starts the feed of database. Its history takes about historyBytes at most.
func New(database *state.Database, historyBytes int64) *Feed {
	return newFeed(database, int(min(historyBytes/bytesPerHistoryFile, maxHistoryFileCount)), deliveryTimeout)
}

func newFeed(database *state.Database, historyCapacity int, deliveryTimeout time.Duration) *Feed {
	feed := &Feed{
		database:   database,
		scanSlots:  scanQueue{freeSlotCount: max(1, budget.CountCores()/4)},
		changes:    changeLog{ready: make(chan struct{}, 1)},
		topics:     map[filter]*topic{},
		pageGroups: map[pageKey]*pageGroup{},
		watchers:   map[*watcher]struct{}{},

		historyCapacity: historyCapacity,
	}
	ctx, cancel := context.WithCancel(context.Background())
	feed.unsubscribe = database.Subscribe(feed.changes.addEvent)
	feed.restartHistory()
	feed.stop = cancel
	feed.loops.Go(func() { feed.runPublisher(ctx) })
	feed.loops.Go(func() { feed.runDeadlineChecks(ctx, deliveryTimeout) })
	return feed
}

// Close ends all streams and refuses new ones. It may be called more than once.
func (f *Feed) Close() {
	f.mutex.Lock()
	f.isClosed = true
	f.mutex.Unlock()
	f.endStreams(errClosed)
	f.stop()
	f.unsubscribe()
	f.loops.Wait()
}

// CountWatchers returns the number of open streams.
func (f *Feed) CountWatchers() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.watchers)
}

func (f *Feed) endStreams(cause error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for watcher := range f.watchers {
		watcher.cancel(cause)
	}
}
