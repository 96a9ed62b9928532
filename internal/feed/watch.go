package feed

import (
	"context"
	"time"

	"causal.example/causal/api"
)

const (
	// MaxWatchers is the limit on open streams at one replica.
	MaxWatchers = 50_000

	// heartbeatInterval is the longest silence in a stream.
	heartbeatInterval = 2 * time.Second
	// cursorInterval is how often a stream without changes gets a newer cursor,
	// which shortens the scan of the change index when it reconnects.
	cursorInterval = 30 * time.Second
	// maxEventAge is the lag at which a watcher abandons its backlog of events
	// and reads the change index, where each file appears once.
	maxEventAge = 2 * time.Second
)

// watcher is the state of one stream, and belongs to the goroutine in Watch.
type watcher struct {
	feed   *Feed
	topic  *topic
	cancel context.CancelCauseFunc
	send   func(*Message) error

	// position is the last cursor sent, at positionSentAt.
	position       cursor
	positionSentAt time.Time
	nextEvent      *event
}

// Watch sends the records that changed after the query's cursor, in at least
// one event, and then every later change. It returns the reason why the stream
// ended. A refusal of the query is returned before the first call of send.
//
// send must fail after a timeout when the client stops reading.
func (f *Feed) Watch(ctx context.Context, query Query, send func(*Message) error) error {
	selection, start, err := query.parse()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream := &watcher{feed: f, cancel: cancel, send: send, position: start}
	if err := f.addWatcher(stream, selection); err != nil {
		return err
	}
	defer f.removeWatcher(stream)

	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for err = stream.catchUp(ctx); err == nil && ctx.Err() == nil; {
		heartbeat.Reset(heartbeatInterval)
		select {
		case <-stream.nextEvent.ready:
			err = stream.sendNextEvent(ctx)
		case <-heartbeat.C:
			err = stream.sendHeartbeat()
		case <-ctx.Done():
		}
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
		stream.topic.tail.Store(newEvent())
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

// catchUp sends what changed after position, from the state itself.
func (w *watcher) catchUp(ctx context.Context) error {
	w.nextEvent = nil
	if err := w.feed.database.ReadBarrier(ctx); err != nil {
		return err
	}
	for {
		// The tail is taken before the view, so every change is in one or both.
		tail := w.topic.tail.Load()
		found, err := w.feed.readPage(ctx, w.topic.filter, w.position, false)
		if err != nil {
			return err
		}
		for part := range found.split() {
			if err := w.sendLargePage(ctx, part); err != nil {
				return err
			}
		}
		if !found.hasMore {
			w.nextEvent = tail
			return nil
		}
	}
}

// sendLargePage holds a scan slot while it encodes, but not while it waits for the client.
func (w *watcher) sendLargePage(ctx context.Context, part page) error {
	var message *Message
	err := w.feed.runInScanSlot(ctx, func() (err error) {
		if message, err = part.encodeMessage(); err == nil {
			message.GetSegment()
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.sendMessages(part.end, message)
}

func (w *watcher) sendNextEvent(ctx context.Context) error {
	current := w.nextEvent
	if current.hasGap || time.Since(current.publishedAt) > maxEventAge {
		return w.catchUp(ctx)
	}
	w.nextEvent = current.next
	messages, err := current.getMessages(w.position)
	if err != nil || len(messages) == 0 {
		return err
	}
	return w.sendMessages(cursor{w.position.epoch, current.sequence}, messages...)
}

func (w *watcher) sendHeartbeat() error {
	// If the topic has no newer event after this load, none is missing up to it.
	published := cursor{w.position.epoch, w.feed.publishedSequence.Load()}
	if w.topic.tail.Load() != w.nextEvent || !published.isAfter(w.position) || time.Since(w.positionSentAt) < cursorInterval {
		return w.send(heartbeatMessage)
	}
	message, err := page{end: published}.encodeMessage()
	if err != nil {
		return err
	}
	return w.sendMessages(published, message)
}

func (w *watcher) sendMessages(end cursor, messages ...*Message) error {
	for _, message := range messages {
		if err := w.send(message); err != nil {
			return err
		}
	}
	w.position, w.positionSentAt = end, time.Now()
	return nil
}
