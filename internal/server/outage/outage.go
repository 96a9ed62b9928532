// Package outage tells a replica how old a request may be. A stock Git LFS
// request has no version and no time, and it can wait in a socket while the
// replica is paused, or in the network while the replica is cut off.
//
// An outage is an interval in which the process did not run or had no majority.
// Invariants:
//   - A request was sent after its connection was accepted, and after the previous
//     reply on it. So it can have waited for an outage only if its connection was
//     last active before that outage had drained.
//   - The package affects only whether a request is refused as late, never who
//     holds a lock. A wrong clock makes it refuse a request that a repetition
//     then passes, or miss a late one.
package outage

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minPauseDuration is the shortest gap between two samples that counts as a pause.
	minPauseDuration = 100 * time.Millisecond
	sampleInterval   = 20 * time.Millisecond
	// maxDrainDuration bounds the time that a replica takes to accept the connections
	// that waited. A shorter outage drains in its own duration.
	maxDrainDuration = time.Second
	// maxRetransmissionDelay is the limit of TCP's backoff, which is otherwise about
	// as long as the outage that caused it.
	maxRetransmissionDelay = 2 * time.Minute
)

// Sample is the replica's state at one instant.
type Sample struct {
	Time time.Time
	// Sequence is that of the last applied command.
	Sequence  uint64
	HasQuorum bool
}

// interval is one outage.
type interval struct {
	// before is the last sample that preceded it.
	before Sample
	end    time.Time
}

func (i interval) getDrainedAt() time.Time {
	return i.end.Add(min(getElapsed(i.before.Time, i.end), maxDrainDuration))
}

// getExpiresAt returns when no request that waited for the outage can arrive any more.
func (i interval) getExpiresAt() time.Time {
	return i.getDrainedAt().Add(min(2*getElapsed(i.before.Time, i.end), maxRetransmissionDelay))
}

// getElapsed consults the wall clock too, because the monotonic one stops while the machine is suspended.
func getElapsed(start, end time.Time) time.Duration {
	return max(end.Sub(start), end.Round(0).Sub(start.Round(0)))
}

// timeline is an immutable record of the recent outages, as of the sample last.
type timeline struct {
	last Sample
	// hasStarted is set by the first majority. No request is older than the process,
	// so the wait for that majority is no outage.
	hasStarted bool
	// outages have not expired, and are in order.
	outages []interval
}

// extend returns the timeline up to a later sample.
func (t *timeline) extend(sample Sample) *timeline {
	next := &timeline{last: sample, hasStarted: t.hasStarted || sample.HasQuorum, outages: slices.Clone(t.outages)}
	wasPaused := getElapsed(t.last.Time, sample.Time) >= minPauseDuration
	wasCutOff := t.hasStarted && (!t.last.HasQuorum || !sample.HasQuorum)
	switch lastIndex := len(next.outages) - 1; {
	case !wasPaused && !wasCutOff:
	case lastIndex >= 0 && next.outages[lastIndex].end.Equal(t.last.Time):
		next.outages[lastIndex].end = sample.Time
	default:
		next.outages = append(next.outages, interval{before: t.last, end: sample.Time})
	}
	isExpired := func(past interval) bool { return sample.Time.After(past.getExpiresAt()) }
	next.outages = slices.DeleteFunc(next.outages, isExpired)
	return next
}

// Monitor records a replica's recent outages. It is safe for concurrent use.
type Monitor struct {
	takeSample func() Sample
	// mutex orders the samples that replace timeline.
	mutex    sync.Mutex
	timeline atomic.Pointer[timeline]
}

// NewMonitor returns a monitor. The caller runs Run.
func NewMonitor(takeSample func() Sample) *Monitor {
	monitor, first := &Monitor{takeSample: takeSample}, takeSample()
	monitor.timeline.Store(&timeline{last: first, hasStarted: first.HasQuorum})
	return monitor
}

// Run takes samples until ctx ends, so that an idle replica is not taken for a paused one.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		m.advance()
	}
}

// advance extends the timeline by a new sample.
func (m *Monitor) advance() *timeline {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := m.timeline.Load().extend(m.takeSample())
	m.timeline.Store(next)
	return next
}

// observe returns a new sample and the outages before it. It takes the mutex only if an outage may have
// begun or ended, or if Run is late, as it is after a pause: every request would otherwise queue for it twice.
func (m *Monitor) observe() (Sample, []interval) {
	known, sample := m.timeline.Load(), m.takeSample()
	if known.last.HasQuorum && sample.HasQuorum && getElapsed(known.last.Time, sample.Time) < 2*sampleInterval {
		return sample, known.outages
	}
	known = m.advance()
	return known.last, known.outages
}

// BeginRequest returns the arrival of the request that ctx belongs to. Call EndRequest after its reply.
func (m *Monitor) BeginRequest(ctx context.Context) Arrival {
	client, isTracked := ctx.Value(connectionKey{}).(*connection)
	sample, outages := m.observe()
	arrival := Arrival{time: sample.Time, appliedSequence: sample.Sequence, sequence: sample.Sequence}
	for _, past := range outages {
		if drainedAt := past.getDrainedAt(); isTracked && client.isIdleSince(drainedAt) {
			arrival.sequence, arrival.outageEnd = min(arrival.sequence, past.before.Sequence), past.end
			arrival.drainDelay = max(arrival.drainDelay, drainedAt.Sub(arrival.time))
		}
	}
	return arrival
}

// EndRequest notes that the next request on the connection of ctx will be sent after now.
func (m *Monitor) EndRequest(ctx context.Context) {
	sample, _ := m.observe()
	if client, isTracked := ctx.Value(connectionKey{}).(*connection); isTracked {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		client.activeAt = sample.Time
	}
}

type connectionKey struct{}

// connection has a mutex because HTTP/2 serves several requests at once.
type connection struct {
	mutex    sync.Mutex
	activeAt time.Time
}

// isIdleSince reports whether the connection was last active before instant.
func (c *connection) isIdleSince(instant time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.activeAt.Before(instant)
}

// TrackConnection returns the base context for the requests of a connection that was accepted at acceptedAt.
func TrackConnection(ctx context.Context, acceptedAt time.Time) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{activeAt: acceptedAt})
}

// Arrival bounds when a request was sent. The zero Arrival precedes nothing.
type Arrival struct {
	time time.Time
	// appliedSequence had been applied here at time.
	appliedSequence uint64
	// sequence had been applied here before the request was sent.
	sequence uint64
	// outageEnd is that of the last outage for which the request may have waited, or zero.
	outageEnd  time.Time
	drainDelay time.Duration
}

// listFields returns pointers to all fields, in their encoded order.
func (a *Arrival) listFields() []any {
	return []any{&a.time, &a.appliedSequence, &a.sequence, &a.outageEnd, &a.drainDelay}
}

// MarshalBinary encodes a for a peer that evaluates the request.
func (a Arrival) MarshalBinary() ([]byte, error) { return json.Marshal(a.listFields()) }

// UnmarshalBinary decodes the result of MarshalBinary.
func (a *Arrival) UnmarshalBinary(encoded []byte) error {
	return json.Unmarshal(encoded, new(a.listFields()))
}

// MayPrecede reports whether the request may have been sent before a command that
// has sequence, and that some replica evaluated at commandTime. The sequence alone
// would also hold for a command that this replica applied a moment late.
func (a Arrival) MayPrecede(sequence uint64, commandTime time.Time) bool {
	return a.MayPrecedeSequence(sequence) && (commandTime.After(a.time) || commandTime.Before(a.outageEnd))
}

// MayPrecedeSequence is MayPrecede for a command whose time is unknown.
func (a Arrival) MayPrecedeSequence(sequence uint64) bool {
	return !a.time.IsZero() && sequence > a.sequence
}

// MayHaveWaited reports whether the request may have been sent before or during an outage.
func (a Arrival) MayHaveWaited() bool { return !a.outageEnd.IsZero() }

// IsAfter reports whether the command that has sequence was applied here before the request was read.
func (a Arrival) IsAfter(sequence uint64) bool { return sequence <= a.appliedSequence }

// GetRetryTime returns the time from which a repetition of the request counts as new.
func (a Arrival) GetRetryTime() time.Time { return a.time.Add(a.drainDelay) }
