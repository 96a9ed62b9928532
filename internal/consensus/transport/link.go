package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/probe"
	"causal.example/causal/internal/timing"
)

const (
	// maxQueueBytes limits the envelopes that wait for one connection.
	maxQueueBytes = 256 << 20
	redialDelay   = 50 * time.Millisecond
	// linkIdleTimeout closes the connections to a former member. Members are pinged far more often.
	linkIdleTimeout = 10 * time.Second
)

// link is the connections to one peer. Each stays open from its first use, or from a message with OpensAllStreams.
type link struct {
	queues [core.StreamCount]queue
	ctx    context.Context
	cancel context.CancelFunc
	// isUsed records a Send since the last idle check. Transport.mutex guards it.
	isUsed bool
}

// queue holds the envelopes that wait for one connection.
type queue struct {
	kind      core.Stream
	mutex     sync.Mutex
	envelopes []*wire.Envelope
	byteCount int
	// writeInterval is the time.Duration of the latest message's WriteInterval.
	writeInterval atomic.Int64
	// isNotEmpty has a capacity of one. It is nil until the connection is needed.
	isNotEmpty chan struct{}
	// isStalled is true from a stall of the connection until it, or a later one, delivers again.
	isStalled atomic.Bool
}

func (q *queue) pushEnvelope(envelope *wire.Envelope) {
	size := proto.Size(envelope)
	q.mutex.Lock()
	if q.byteCount+size <= maxQueueBytes {
		q.envelopes, q.byteCount = append(q.envelopes, envelope), q.byteCount+size
	}
	q.mutex.Unlock()
	select {
	case q.isNotEmpty <- struct{}{}:
	default:
	}
}

func (q *queue) takeEnvelopes() []*wire.Envelope {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	envelopes := q.envelopes
	q.envelopes, q.byteCount = nil, 0
	return envelopes
}

// Send queues message without blocking.
func (t *Transport) Send(message core.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	l := t.links[message.Destination]
	if l == nil {
		l = &link{}
		l.ctx, l.cancel = context.WithCancel(t.ctx)
		t.links[message.Destination] = l
	}
	l.isUsed = true
	for kind := range core.StreamCount {
		if q := &l.queues[kind]; q.isNotEmpty == nil && (kind == message.Stream || message.OpensAllStreams) {
			q.kind, q.isNotEmpty = kind, make(chan struct{}, 1)
			t.startQueue(l.ctx, message.Destination, q)
		}
	}
	l.queues[message.Stream].writeInterval.Store(int64(message.WriteInterval))
	recordOutgoing(message.Envelope, message.Destination.Name, probe.ForwardQueued, probe.AppendQueued)
	l.queues[message.Stream].pushEnvelope(message.Envelope)
}

// IsStalled reports whether a connection to destination has stopped delivering, although it may pass pings on the
// other one.
func (t *Transport) IsStalled(destination core.Destination) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.links[destination]
	return l != nil && (l.queues[core.ControlStream].isStalled.Load() || l.queues[core.EntryStream].isStalled.Load())
}

func (t *Transport) startQueue(ctx context.Context, destination core.Destination, q *queue) {
	t.workers.Go(func() { t.serveQueue(ctx, destination, q) })
}

func (t *Transport) closeIdleLinks() {
	for timing.Sleep(t.ctx, linkIdleTimeout) {
		t.mutex.Lock()
		for destination, l := range t.links {
			if !l.isUsed {
				l.cancel()
				delete(t.links, destination)
			}
			l.isUsed = false
		}
		t.mutex.Unlock()
	}
}

// serveQueue keeps one connection open and writes q to it.
func (t *Transport) serveQueue(ctx context.Context, destination core.Destination, q *queue) {
	for {
		stream, err := t.dialStream(ctx, destination, q.kind, &q.isStalled)
		if err == nil {
			err = writeQueue(stream, q, destination.Name)
			stream.cancel(err)
			if errors.Is(context.Cause(stream.ctx), errStalled) {
				t.logger.Warn("reconnecting to a peer", "peer", destination.Name, "error", errStalled)
			}
		}
		t.logger.Debug("peer connection failed", "peer", destination.Name, "error", err)
		q.takeEnvelopes()
		if !timing.Sleep(ctx, redialDelay) {
			return
		}
	}
}

// writeQueue writes envelopes until the stream fails, joining those that wait into one write.
func writeQueue(s *stream, q *queue, recipientName string) error {
	var reusable []byte // Most streams carry only pings, or nothing.
	for {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-q.isNotEmpty:
		}
		buffer, envelopes := reusable, q.takeEnvelopes()
		for i, envelope := range envelopes {
			var err error
			if buffer, err = appendEnvelope(buffer, envelope); err != nil {
				return err
			}
			recordOutgoing(envelope, recipientName, probe.ForwardWritten, probe.AppendWritten)
			if len(buffer) >= bufferBytes/2 || i == len(envelopes)-1 {
				s.writtenBytes.Add(uint64(len(buffer)))
				if _, err := s.Write(buffer); err != nil {
					return err
				}
				if cap(buffer) <= bufferBytes {
					reusable = buffer[:0]
				}
				buffer = reusable
			}
		}
		time.Sleep(time.Duration(q.writeInterval.Load()))
	}
}
