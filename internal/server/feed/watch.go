package feed

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

const (
	// MaxWatchers is the limit on open streams at one replica.
	MaxWatchers = 50_000

	// heartbeatInterval is the longest silence in a stream.
	heartbeatInterval = 2 * time.Second
	// cursorInterval is how often a stream without changes gets a newer cursor,
	// so that it can reconnect within maxHistoryAge.
	cursorInterval = maxHistoryAge / 2
	// maxMergedFileCount is the backlog up to which a watcher gets an event of
	// its own. A larger one is sent as shared events, one per batch.
	maxMergedFileCount = 100
)

// Sink is the connection of a stream.
type Sink interface {
	// SendMessage must fail after a timeout when the client stops reading.
	SendMessage(*Message) error
	// AbortWrite makes a SendMessage that is blocked fail. Another goroutine calls it while Watch runs.
	AbortWrite()
}

// watcher is the state of one stream, and belongs to the goroutine in Watch.
type watcher struct {
	feed   *Feed
	topic  *topic
	cancel context.CancelCauseFunc
	sink   Sink

	// position is a cursor up to which the client has every selected change.
	position cursor
	// lastSeen is the newest batch that the client has, or nil. It can have changes after position.
	lastSeen *batch
	// unsentStart is the cursor after which changes are being sent. It is nil while the stream is idle, and
	// until hasBeenCurrent: a client that is catching up knows that its view is incomplete.
	unsentStart    atomic.Pointer[cursor]
	hasBeenCurrent bool
	// owesEvent reports that the client waits for an event without has_more.
	owesEvent bool

	sentCursor                 cursor
	cursorSentAt, lastActiveAt time.Time
}

// Watch sends the records that changed after the query's cursor, in at least
// one event, and then every later change. It returns the reason why the stream
// ended. A refusal of the query is returned before the first message.
func (f *Feed) Watch(ctx context.Context, query Query, sink Sink) error {
	selection, start, err := query.parse()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream := &watcher{feed: f, cancel: cancel, sink: sink, position: start, owesEvent: true}
	if err := f.addWatcher(stream, selection); err != nil {
		return err
	}
	defer f.removeWatcher(stream)
	if err = stream.startStream(ctx); err == nil {
		err = stream.followHistory(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (f *Feed) addWatcher(stream *watcher, selection filter) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return errClosed
	}
	if len(f.watchers) >= MaxWatchers {
		return api.Refusef(api.CodeUnavailable, "This replica already has %d watchers. Use another one.", MaxWatchers)
	}
	if stream.topic = f.topics[selection]; stream.topic == nil {
		stream.topic = &topic{filter: selection}
		stream.topic.wakeWatchers()
		f.topics[selection] = stream.topic
	}
	stream.topic.watcherCount.Add(1)
	f.watchers[stream] = struct{}{}
	return nil
}

func (f *Feed) removeWatcher(stream *watcher) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.watchers, stream)
	if stream.topic.watcherCount.Add(-1) == 0 {
		delete(f.topics, stream.topic.filter)
	}
}

// startStream makes sure that the first event without has_more is current.
func (w *watcher) startStream(ctx context.Context) error {
	if err := w.feed.database.ReadBarrier(ctx); err != nil {
		return err
	}
	current, err := w.feed.checkFilter(w.topic.filter)
	if err != nil {
		return err
	}
	if !w.position.leadsTo(current) {
		found, err := w.feed.readPage(ctx, pageKey{filter: w.topic.filter}, current, formEvents)
		if err != nil {
			return err
		}
		return w.sendPage(ctx, found)
	}
	for recent := w.feed.history.Load(); current.isAfter(recent.end); recent = w.feed.history.Load() {
		select {
		case <-recent.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *watcher) followHistory(ctx context.Context) error {
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		// Loading the channel before the history cannot miss a wakeup.
		changed := *w.topic.changed.Load()
		if err := w.sendBacklog(ctx); err != nil {
			return err
		}
		if time.Since(w.lastActiveAt) >= heartbeatInterval {
			if err := w.sendHeartbeat(ctx); err != nil {
				return err
			}
		}
		heartbeat.Reset(heartbeatInterval - time.Since(w.lastActiveAt))
		select {
		case <-changed:
		case <-heartbeat.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendBacklog sends what the state has before the history's start, and then the history.
func (w *watcher) sendBacklog(ctx context.Context) error {
	defer w.unsentStart.Store(nil)
	recent := w.feed.history.Load()
	unseen, isComplete := recent.listUnseenBatches(w.position, w.lastSeen)
	for !isComplete {
		position := w.position
		w.markUnsent(&position)
		found, err := w.feed.readPage(ctx, pageKey{w.topic.filter, position}, recent.end, formEvents)
		if err == nil {
			err = w.sendPage(ctx, found)
		}
		if err != nil {
			return err
		}
		recent = w.feed.history.Load()
		unseen, isComplete = recent.listUnseenBatches(w.position, nil)
	}
	if err := w.sendBatches(ctx, unseen, recent.end); err != nil {
		return err
	}
	if len(recent.batches) > 0 {
		w.lastSeen = recent.batches[len(recent.batches)-1]
	}
	w.advancePosition(recent.end)
	if w.owesEvent {
		return w.sendPage(ctx, &page{end: w.position})
	}
	return nil
}

func (w *watcher) markUnsent(start *cursor) {
	if w.hasBeenCurrent {
		w.unsentStart.Store(start)
	}
}

func (w *watcher) advancePosition(reached cursor) {
	if reached.isAfter(w.position) {
		w.position = reached
	}
}

// sendBatches takes the client to end, with the shared events of the batches or with one of its own.
func (w *watcher) sendBatches(ctx context.Context, unseen []*batch, end cursor) error {
	var affected []*batch
	var fileCount int
	for _, candidate := range unseen {
		if count := len(candidate.selectFiles(w.topic.filter)); count > 0 {
			affected, fileCount = append(affected, candidate), fileCount+count
		}
	}
	if len(affected) == 0 {
		return nil
	}
	// A shared event of a batch that starts before position could lower the client's cursor.
	isAhead := func(index int) bool { return !w.position.isAfter(affected[index].start) }
	mergedCount := sort.Search(len(affected), isAhead)
	if isInStep := len(affected) == 1 && mergedCount == 0; !isInStep && fileCount <= maxMergedFileCount {
		mergedCount = len(affected)
	}
	if mergedCount > 0 {
		hasMore := mergedCount < len(affected)
		if hasMore {
			end = affected[mergedCount-1].end
		}
		w.markUnsent(&affected[0].start)
		if err := w.sendMergedBatches(ctx, affected[:mergedCount], end, hasMore); err != nil {
			return err
		}
	}
	for index := mergedCount; index < len(affected); index++ {
		w.markUnsent(&affected[index].start)
		if err := w.sendPage(ctx, affected[index].getPage(w.topic.filter, index < len(affected)-1)); err != nil {
			return err
		}
	}
	return nil
}

// sendMergedBatches sends what the client lacks of affected. During a large change, end can be before position.
func (w *watcher) sendMergedBatches(ctx context.Context, affected []*batch, end cursor, hasMore bool) error {
	var files []*state.VersionedFile
	for _, merged := range affected {
		files = append(files, merged.selectFiles(w.topic.filter)...)
	}
	isKnown := func(file *state.VersionedFile) bool { return file.Version <= w.position.sequence }
	files = slices.DeleteFunc(coalesceFiles(files), isKnown)
	if len(files) == 0 {
		return nil
	}
	slices.SortFunc(files, compareVersions)
	w.advancePosition(end)
	return w.sendPage(ctx, &page{files: files, end: w.position, hasMore: hasMore})
}

func (w *watcher) sendHeartbeat(ctx context.Context) error {
	if w.position != w.sentCursor && time.Since(w.cursorSentAt) >= cursorInterval {
		return w.sendPage(ctx, &page{end: w.position})
	}
	w.lastActiveAt = time.Now()
	return w.sink.SendMessage(heartbeatMessage)
}

func (w *watcher) sendPage(ctx context.Context, next *page) error {
	messages, err := next.getMessages(formEvents)
	if err != nil {
		return err
	}
	for _, message := range messages {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.sink.SendMessage(message); err != nil {
			return err
		}
	}
	if next.isReset {
		w.position, w.lastSeen = next.end, nil
	}
	w.advancePosition(next.end)
	w.sentCursor, w.owesEvent = next.end, next.hasMore
	w.hasBeenCurrent = w.hasBeenCurrent || !next.hasMore
	w.cursorSentAt = time.Now()
	w.lastActiveAt = w.cursorSentAt
	return nil
}
