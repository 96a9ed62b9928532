package feed

import (
	"context"
	"time"

	"causal.example/causal/api"
)

const (
	// barrierInterval and barrierTimeout add up to the longest time for which
	// a stream can outlive its replica's majority.
	barrierInterval = 500 * time.Millisecond
	barrierTimeout  = 2 * time.Second
	// deliveryTimeout is the time from a change's commit until a stream that has not sent it ends. Of
	// the 5 s in which a client must see a release, it leaves one for resuming at another replica.
	deliveryTimeout = 4 * time.Second
)

var (
	errFeedIsBehind = api.Refusef(api.CodeUnavailable, "This replica's lock feed is behind. Resume at another one.")
	errStreamIsSlow = api.Refusef(api.CodeUnavailable, "This stream is slower than the changes. Resume from its cursor.")
)

// runDeadlineChecks ends all streams whenever a read barrier fails. Unlike a quorum flag, a barrier
// also detects a connected replica that stopped applying. After a barrier, the state has every change
// that was committed before it, and streams must send those in time.
func (f *Feed) runDeadlineChecks(ctx context.Context, timeout time.Duration) {
	ticker := time.NewTicker(barrierInterval)
	defer ticker.Stop()
	for barrierStart := time.Now(); ; {
		// A change that no earlier barrier covers was committed after previousStart.
		previousStart := barrierStart
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		barrierStart = time.Now()
		if f.CountWatchers() == 0 {
			continue
		}
		barrierContext, cancel := context.WithTimeout(ctx, barrierTimeout)
		err := f.database.ReadBarrier(barrierContext)
		cancel()
		if err != nil {
			f.endStreams(err)
			continue
		}
		due := f.getStateCursor()
		time.AfterFunc(timeout-time.Since(previousStart), func() { f.endLateStreams(due) })
	}
}

// endLateStreams ends the streams that have not sent the changes up to due.
func (f *Feed) endLateStreams(due cursor) {
	if due.isAfter(f.history.Load().end) {
		f.endStreams(errFeedIsBehind)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for watcher := range f.watchers {
		if start := watcher.unsentStart.Load(); start != nil && due.isAfter(*start) {
			watcher.cancel(errStreamIsSlow)
			watcher.sink.AbortWrite()
		}
	}
}
