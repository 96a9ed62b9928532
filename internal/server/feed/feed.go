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
//  3. A stream ends within 3 s after its replica stops being current.
//  4. No watcher can delay the state machine or another watcher.
package feed

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

const (
	// barrierInterval and barrierTimeout add up to the longest time for which
	// a stream can outlive its replica's majority.
	barrierInterval = 500 * time.Millisecond
	barrierTimeout  = 2 * time.Second
)

var errClosed = api.Refusef(api.CodeUnavailable, "This replica is shutting down. Resume at another one.")

// Feed serves the lock changes of one replica. It is safe for concurrent use.
type Feed struct {
	database *state.Database
	// scanSlots bounds the cores that catching up takes in a reconnect storm.
	scanSlots *semaphore.Weighted
	pages     *otter.Cache[pageKey, *page]

	queue   changeQueue
	history atomic.Pointer[history]

	mutex       sync.Mutex
	topics      map[filter]*topic
	watchers    map[*watcher]struct{}
	resetGroups map[filter]*resetGroup
	isClosed    bool

	stop  func()
	loops sync.WaitGroup
}

// New starts the feed of database.
func New(database *state.Database) *Feed {
	feed := &Feed{
		database:    database,
		scanSlots:   semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
		pages:       newPageCache(),
		queue:       changeQueue{ready: make(chan struct{}, 1)},
		topics:      map[filter]*topic{},
		resetGroups: map[filter]*resetGroup{},
		watchers:    map[*watcher]struct{}{},
	}
	ctx, cancel := context.WithCancel(context.Background())
	unsubscribe := database.Subscribe(feed.queue.addEvent)
	feed.restartHistory()
	feed.stop = func() { cancel(); unsubscribe() }
	feed.loops.Go(func() { feed.runPublisher(ctx) })
	feed.loops.Go(func() { feed.runBarrierCheck(ctx) })
	return feed
}

// Close ends all streams and refuses new ones. It may be called more than once.
func (f *Feed) Close() {
	f.mutex.Lock()
	f.isClosed = true
	f.mutex.Unlock()
	f.endStreams(errClosed)
	f.stop()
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

// runBarrierCheck ends all streams whenever a read barrier fails. Unlike a
// quorum flag, a barrier also detects a connected replica that stopped applying.
func (f *Feed) runBarrierCheck(ctx context.Context) {
	for timing.Sleep(ctx, barrierInterval) {
		if f.CountWatchers() == 0 {
			continue
		}
		barrierContext, cancel := context.WithTimeout(ctx, barrierTimeout)
		if err := f.database.ReadBarrier(barrierContext); err != nil {
			f.endStreams(err)
		}
		cancel()
	}
}
