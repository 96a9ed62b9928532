package simulation

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
)

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// link is one direction between two replicas.
type link struct {
	delay time.Duration
	isCut bool
	// lastArrivals keeps each stream in order, as TCP does.
	lastArrivals [core.StreamCount]time.Duration
	// bytesPerSecond is 0 for no limit. The bytes so far have left at urgentSentAt and bulkSentAt.
	bytesPerSecond           int
	urgentSentAt, bulkSentAt time.Duration
}

// queueBytes returns how long a message waits until its last byte has left. Bulk bytes yield to all others.
func (l *link) queueBytes(now time.Duration, stream core.Stream, byteCount int) time.Duration {
	if l.bytesPerSecond == 0 {
		return 0
	}
	duration := time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond)
	l.bulkSentAt = max(l.bulkSentAt, now) + duration
	if stream == core.BulkStream {
		return l.bulkSentAt - now
	}
	l.urgentSentAt = max(l.urgentSentAt, now) + duration
	return l.urgentSentAt - now
}

// conditions apply to all links and disks. Rates are probabilities per message.
type conditions struct {
	jitter        time.Duration
	lossRate      float64
	duplicateRate float64
	// reorderRate delays a message by up to maxReorderDelay and lets later ones pass it.
	reorderRate float64
	// lateRate delays a message, or a duplicate of it, by up to maxLateDelay, which outlasts most processes.
	lateRate float64
	// retransmitRate delays a message and all later ones on its connection by a TCP retransmission.
	retransmitRate float64
	syncLatency    time.Duration
}

const (
	maxReorderDelay = time.Second
	maxLateDelay    = 30 * time.Second
)

// world is the virtual clock, the network and the replicas.
type world struct {
	conditions
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount int
	replicas   []*replica
	links      map[[2]string]*link
	checker    *checker
	logger     *slog.Logger
	// retainedLogBytes is the replicas' compaction setting.
	retainedLogBytes int
	// snapshotDelay is added to every snapshot transfer.
	snapshotDelay time.Duration
	// observeMessage, if set, sees every message that is sent.
	observeMessage func(senderName string, message core.Message)
	// trace is a hash of every message, which shows that a seed replays.
	trace hash.Hash64
	// counts says how often each fault and recovery path occurred.
	counts map[string]int
}

// newWorld creates stopped replicas with empty disks. output, if not nil, receives their logs.
func newWorld(seed uint64, output io.Writer, names ...string) *world {
	w := &world{
		conditions: conditions{syncLatency: time.Millisecond},
		random:     rand.New(rand.NewPCG(seed, 0)),
		links:      map[[2]string]*link{},
		checker:    newChecker(),
		logger:     slog.New(slog.DiscardHandler),
		trace:      fnv.New64(),
		counts:     map[string]int{},
	}
	if output != nil {
		w.logger = slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: w.useVirtualTime}))
	}
	for _, name := range names {
		w.replicas = append(w.replicas, newReplica(w, name))
		for _, other := range names {
			w.links[[2]string{name, other}] = &link{delay: 100 * time.Microsecond}
		}
	}
	return w
}

func (w *world) useVirtualTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, w.now.Round(time.Millisecond))
	}
	return attribute
}

func (w *world) recordOccurrence(kind string, r *replica) {
	w.counts[kind]++
	w.logger.Info("simulation", "event", kind, "replica", r.name)
}

func (w *world) getReplica(name string) *replica {
	return w.replicas[slices.IndexFunc(w.replicas, func(r *replica) bool { return r.name == name })]
}

func (w *world) getLink(from, to string) *link { return w.links[[2]string{from, to}] }

func (w *world) setRoundTrip(first, second string, roundTrip time.Duration) {
	w.getLink(first, second).delay, w.getLink(second, first).delay = roundTrip/2, roundTrip/2
}

// setOfficeLinks places replicas a, b and c in three offices.
func (w *world) setOfficeLinks() {
	w.setRoundTrip("a", "b", 66*time.Millisecond)
	w.setRoundTrip("a", "c", 81*time.Millisecond)
	w.setRoundTrip("b", "c", 140*time.Millisecond)
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

func drawElement[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) scheduleEvent(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{at: w.now + delay, sequence: w.eventCount, run: run})
}

// runUntil runs events until isDone or timeout, and reports the former.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.now + timeout
	for !isDone() {
		if len(w.events) == 0 || w.events[0].at > deadline {
			w.now = deadline
			return false
		}
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

// requireWithin runs events until isDone, and fails after timeout.
func (w *world) requireWithin(timeout time.Duration, description string, isDone func() bool) {
	if w.runUntil(timeout, isDone) {
		return
	}
	for _, r := range w.replicas {
		description += fmt.Sprintf("\n%+v", r.getStatus())
	}
	failRun("timed out at %v waiting until %s", w.now, description)
}

func (w *world) sendMessage(senderName string, message core.Message) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message.Envelope)
	requireNoError(err)
	w.trace.Write(data)
	if w.observeMessage != nil {
		w.observeMessage(senderName, message)
	}
	recipient, path := w.getReplica(message.Destination.Name), w.getLink(senderName, message.Destination.Name)
	sender := w.getReplica(senderName)
	author, addressee := sender.process, recipient.process
	queueDelay := path.queueBytes(w.now, message.Stream, len(data))
	for isDuplicate := false; !path.isCut && !w.drawChance(w.lossRate); isDuplicate = true {
		w.scheduleEvent(queueDelay+w.drawDelay(path, message.Stream, isDuplicate), func() {
			envelope := &wire.Envelope{}
			requireNoError(proto.Unmarshal(data, envelope))
			if p := recipient.process; p != nil {
				if p != addressee {
					w.counts["delivery to a later process"]++
				}
				if sender.process != author {
					w.counts["delivery from a dead process"]++
				}
				p.handleInput(func() { p.core.Receive(senderName, envelope) })
			}
		})
		if !w.drawChance(w.duplicateRate) {
			return
		}
	}
}

func (w *world) drawDelay(path *link, stream core.Stream, isDuplicate bool) time.Duration {
	delay := path.delay + w.drawDuration(w.jitter)
	if w.lateRate > 0 && w.drawChance(w.lateRate) {
		return delay + w.drawDuration(maxLateDelay)
	}
	if isDuplicate || w.drawChance(w.reorderRate) {
		return delay + w.drawDuration(maxReorderDelay)
	}
	if w.drawChance(w.retransmitRate) {
		// The loss is detected when a later segment is acknowledged, which takes a round trip.
		delay += 2*path.delay + 50*time.Millisecond
	}
	path.lastArrivals[stream] = max(path.lastArrivals[stream], w.now+delay)
	return path.lastArrivals[stream] - w.now
}

// formCluster bootstraps the first of the voters, starts them all and waits until they serve.
func (w *world) formCluster(voters []*replica) {
	var members []core.Member
	for _, r := range voters {
		members = append(members, r.getMember(core.RoleVoter))
	}
	voters[0].bootstrapCluster(members)
	for _, r := range voters {
		r.startProcess()
	}
	w.waitUntilReady(voters)
}

// areReady reports whether exactly these replicas are members, and all serve under one leader.
func areReady(replicas []*replica) bool {
	leader := replicas[0].getStatus().Leader
	for _, r := range replicas {
		status := r.getStatus()
		if leader == "" || status.Leader != leader || !status.IsCaughtUp || !status.HasQuorum || len(status.Members) != len(replicas) ||
			slices.ContainsFunc(status.Members, func(member core.MemberStatus) bool { return member.IsLearner }) {
			return false
		}
	}
	return true
}

func (w *world) waitUntilReady(replicas []*replica) {
	w.requireWithin(time.Minute, "every member serves", func() bool { return areReady(replicas) })
}

func (w *world) stopAllProcesses() {
	for _, r := range w.replicas {
		r.killProcess()
	}
}

// violation is the panic value that ends a run.
type violation string

func failRun(format string, values ...any) { panic(violation(fmt.Sprintf(format, values...))) }

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
