// Package probe records when a lock request and its log entry pass each stage of a replica.
//
// Nothing is recorded outside a call of Record, and each probe then costs one atomic load. Times are Unix
// nanoseconds, so that the benchmark can join the events of several processes.
package probe

import (
	"context"
	"errors"
	"hash/fnv"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Kind identifies a stage.
type Kind uint64

// The Key of these kinds is the result of HashName for the request id.
const (
	RequestStarted Kind = iota
	BarrierStarted
	ProposalStarted
	// ProposalSubmitted is recorded in the event loop, so the next ForwardQueued has the command.
	ProposalSubmitted
	ProposalFinished
)

// The Key of these kinds is the sequence number of a batch of commands that a follower forwards to the leader.
const (
	ForwardQueued Kind = iota + ProposalFinished + 1
	ForwardWritten
	// ForwardReceived is recorded in the event loop. Its Key adds HashName of the sender, and its Value is the time
	// at which the envelope was decoded.
	ForwardReceived
)

// The Key of these kinds is the last log index that the event covers.
const (
	// The Value of AppendQueued and AppendWritten is HashName of the recipient.
	AppendQueued Kind = iota + ForwardReceived + 1
	AppendWritten
	// The Value of AppendReceived is that of ForwardReceived.
	AppendReceived
	WriteStarted
	WriteFinished
	ApplyStarted
	ApplyFinished
)

// These kinds have no Key.
const (
	// The Value of StreamRead is the time at which the kernel received the first datagram of the bytes read.
	StreamRead Kind = iota + ApplyFinished + 1
	// The Value of MarkFinished is the time at which the mark phase of that garbage collection began.
	MarkFinished
	// KindCount is the number of kinds.
	KindCount
)

// Event is one observation. It has a fixed size for package encoding/binary.
type Event struct {
	Time  int64
	Kind  Kind
	Key   uint64
	Value int64
}

const (
	// maxEventCount covers two minutes of a large studio's peak.
	maxEventCount                       = 3 << 20
	markPollInterval, markSettlingDelay = 2 * time.Millisecond, 100 * time.Millisecond
)

// ErrBusy reports a Record during another.
var ErrBusy = errors.New("another recording of stages is in progress")

var (
	isRecording atomic.Bool
	// recordMutex is held throughout Record. eventsMutex is held shared by each writer of an element of events.
	recordMutex sync.Mutex
	eventsMutex sync.RWMutex
	eventCount  atomic.Int64
	// events is outside the heap, where it would delay collections. Its pages are not resident until a recording.
	events [maxEventCount]Event
)

// IsRecording reports whether Add has any effect.
func IsRecording() bool { return isRecording.Load() }

// GetTime returns the current time, or 0 unless IsRecording.
func GetTime() int64 {
	if !IsRecording() {
		return 0
	}
	return time.Now().UnixNano()
}

// Add records an event at the current time.
func Add(kind Kind, key uint64, value int64) {
	if IsRecording() {
		storeEvent(Event{time.Now().UnixNano(), kind, key, value})
	}
}

func storeEvent(event Event) {
	eventsMutex.RLock()
	defer eventsMutex.RUnlock()
	if index := eventCount.Add(1) - 1; index < maxEventCount && IsRecording() {
		events[index] = event
	}
}

// Record returns the first maxEventCount events of the process until ctx ends.
func Record(ctx context.Context) ([]Event, error) {
	if !recordMutex.TryLock() {
		return nil, ErrBusy
	}
	defer recordMutex.Unlock()
	eventsMutex.Lock()
	eventCount.Store(0)
	isRecording.Store(true)
	eventsMutex.Unlock()

	recordMarkPhases(ctx)

	eventsMutex.Lock()
	defer eventsMutex.Unlock()
	isRecording.Store(false)
	return slices.Clone(events[:min(eventCount.Load(), maxEventCount)]), nil
}

// recordMarkPhases polls until ctx ends. A mark phase begins with a pause, and the pause that ends it is counted a
// moment after the completed cycle.
func recordMarkPhases(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/pauses/total/gc:seconds"}}
	readCounts := func() (cycleCount, pauseCount uint64) {
		metrics.Read(samples)
		for _, count := range samples[1].Value.Float64Histogram().Counts {
			pauseCount += count
		}
		return samples[0].Value.Uint64(), pauseCount
	}
	lastCycleCount, lastPauseCount := readCounts()
	for idleAt := GetTime(); ctx.Err() == nil; {
		time.Sleep(markPollInterval)
		cycleCount, pauseCount := readCounts()
		if cycleCount != lastCycleCount {
			Add(MarkFinished, 0, idleAt)
			time.Sleep(markSettlingDelay)
			lastCycleCount, lastPauseCount = readCounts()
			pauseCount = lastPauseCount
		}
		if pauseCount == lastPauseCount {
			idleAt = GetTime()
		}
	}
}

// HashName returns a positive number that every process computes alike for a request id or a replica's name.
func HashName(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()>>1 | 1
}

type requestKey struct{}

// StartRequest records RequestStarted, and returns the context for the request's calls of AddForRequest.
func StartRequest(ctx context.Context, requestID string) context.Context {
	key := HashName(requestID)
	Add(RequestStarted, key, 0)
	return context.WithValue(ctx, requestKey{}, key)
}

// AddForRequest records an event if ctx descends from a result of StartRequest.
func AddForRequest(ctx context.Context, kind Kind) {
	if !IsRecording() {
		return
	}
	if key, isFound := ctx.Value(requestKey{}).(uint64); isFound {
		Add(kind, key, 0)
	}
}
