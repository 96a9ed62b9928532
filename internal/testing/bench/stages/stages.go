// Package stages divides the time of a follower's grants into stages, from the events of package probe.
//
// The driver and the replicas must share a clock. Grants that were sent as bulk commands, or during a change of the
// leader, have no complete chain of events and are only counted.
package stages

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"causal.example/causal/internal/probe"
)

// The stages in order. A message passes stageSend, stageLink and stageReceive in each direction.
const (
	// stageTrip is the shortest time on the link, in both directions.
	stageTrip = iota
	stageDriver
	stageAccept
	stageEvaluate
	// stageRetry lasts from the first proposal or barrier to the last proposal.
	stageRetry
	stagePace
	stageSend
	// stageLink is the queueing on the link, and the wait for the repeat of a lost datagram.
	stageLink
	stageReceive
	stageAppend
	stageLogWait
	stageSync
	stageCommit
	stageApply
	stageWake
	stageReply
	stageCount
)

var stageNames = strings.Fields("trip driver accept evaluate retry pace send link receive append logwait sync commit apply wake reply")

// Grant is one granted request as the driver saw it. Times are Unix nanoseconds.
type Grant struct {
	RequestID                 string
	Scheduled, Sent, Received int64
}

// Band describes the grants around one percentile.
type Band struct {
	Name string `json:"name"`
	// Milliseconds has the mean of each element of Summary.StageNames.
	Milliseconds []float64 `json:"mean_ms"`
	// MarkPercent is the share of these grants that overlapped a mark phase at the follower or the leader.
	MarkPercent float64 `json:"in_collection_percent"`
}

// Summary describes the grants of one office.
type Summary struct {
	Office        string   `json:"office"`
	JoinedCount   int      `json:"joined"`
	UnjoinedCount int      `json:"unjoined"`
	StageNames    []string `json:"stages"`
	Bands         []Band   `json:"bands"`
	// MarkPercent is Band.MarkPercent of all grants, and OutsideMarkP99 the p99 of the others in milliseconds.
	MarkPercent    float64 `json:"in_collection_percent"`
	OutsideMarkP99 float64 `json:"outside_collection_p99_ms"`
	// MarkMilliseconds has the duration of each mark phase of the follower.
	MarkMilliseconds []float64 `json:"mark_ms"`
	// MarkStartSeconds has their starts, which count as Episode.StartSeconds does.
	MarkStartSeconds []float64 `json:"mark_start_s"`
	// GainMilliseconds is how much lower the p99 would be if each stage never exceeded its median.
	GainMilliseconds []float64 `json:"p99_gain_ms"`
	Episodes         []Episode `json:"episodes"`
}

// replicaEvents indexes the events of one replica.
type replicaEvents struct {
	// byKind is in the order of time.
	byKind [probe.KindCount][]probe.Event
	// firstByKey and lastByKey have the kinds whose Key is a request or a batch.
	firstByKey, lastByKey map[[2]uint64]probe.Event
}

// indexEvents omits the appends to other replicas than followerName.
func indexEvents(events []probe.Event, followerName string) *replicaEvents {
	r := &replicaEvents{firstByKey: map[[2]uint64]probe.Event{}, lastByKey: map[[2]uint64]probe.Event{}}
	slices.SortStableFunc(events, func(left, right probe.Event) int { return cmp.Compare(left.Time, right.Time) })
	followerHash := int64(probe.HashName(followerName))
	for _, event := range events {
		isOutgoingAppend := event.Kind == probe.AppendQueued || event.Kind == probe.AppendWritten
		if event.Kind >= probe.KindCount || isOutgoingAppend && event.Value != followerHash {
			continue
		}
		r.byKind[event.Kind] = append(r.byKind[event.Kind], event)
		if key := [2]uint64{uint64(event.Kind), event.Key}; event.Kind <= probe.ForwardReceived {
			r.firstByKey[key], r.lastByKey[key] = cmp.Or(r.firstByKey[key], event), event
		}
	}
	return r
}

func (r *replicaEvents) findFirst(kind probe.Kind, key uint64) probe.Event {
	return r.firstByKey[[2]uint64{uint64(kind), key}]
}

func (r *replicaEvents) findLast(kind probe.Kind, key uint64) probe.Event {
	return r.lastByKey[[2]uint64{uint64(kind), key}]
}

// search returns the first event of kind that isReached accepts, and the one before it. A missing event is zero.
func (r *replicaEvents) search(kind probe.Kind, isReached func(probe.Event) bool) (previous, found probe.Event) {
	events := r.byKind[kind]
	index := sort.Search(len(events), func(index int) bool { return isReached(events[index]) })
	if index > 0 {
		previous = events[index-1]
	}
	if index < len(events) {
		found = events[index]
	}
	return previous, found
}

func (r *replicaEvents) searchTime(kind probe.Kind, time int64) (previous, found probe.Event) {
	return r.search(kind, func(event probe.Event) bool { return event.Time >= time })
}

func (r *replicaEvents) searchIndex(kind probe.Kind, logIndex uint64) (previous, found probe.Event) {
	return r.search(kind, func(event probe.Event) bool { return event.Key >= logIndex })
}

func (r *replicaEvents) overlapsMark(grant Grant) bool {
	_, mark := r.searchTime(probe.MarkFinished, grant.Sent)
	return mark.Time != 0 && mark.Value <= grant.Received
}

// transit is a message's way to the event loop of its recipient.
type transit struct{ written, arrived, received int64 }

// buildTransit takes the arrival from the last read before receipt was decoded. A connection over TCP reports none.
func (r *replicaEvents) buildTransit(written, receipt probe.Event) transit {
	arrived := receipt.Value
	if read, _ := r.searchTime(probe.StreamRead, receipt.Value); read.Value != 0 && read.Time > written.Time {
		arrived = read.Value
	}
	return transit{written.Time, arrived, receipt.Time}
}

type sample struct {
	scheduled    int64
	total        int64
	durations    [stageCount]int64
	transits     [2]transit
	overlapsMark bool
}

// joinGrant fills in everything but the stages of the transits. It reports false if an event is missing.
func joinGrant(grant Grant, followerName string, follower, leader *replicaEvents) (sample, bool) {
	request := probe.HashName(grant.RequestID)
	started, proposed := follower.findFirst(probe.RequestStarted, request), follower.findLast(probe.ProposalStarted, request)
	submitted, finished := follower.findLast(probe.ProposalSubmitted, request), follower.findLast(probe.ProposalFinished, request)
	evaluatedAt := follower.findFirst(probe.ProposalStarted, request).Time
	if barrier := follower.findFirst(probe.BarrierStarted, request); barrier.Time != 0 {
		evaluatedAt = min(evaluatedAt, barrier.Time)
	}
	_, forwardQueued := follower.searchTime(probe.ForwardQueued, submitted.Time)
	forwardWritten := follower.findFirst(probe.ForwardWritten, forwardQueued.Key)
	forwardReceived := leader.findFirst(probe.ForwardReceived, forwardQueued.Key+probe.HashName(followerName))
	_, appendQueued := leader.searchTime(probe.AppendQueued, forwardReceived.Time)
	logIndex := appendQueued.Key
	_, appendWritten := leader.searchIndex(probe.AppendWritten, logIndex)
	_, appendReceived := follower.searchIndex(probe.AppendReceived, logIndex)
	_, writeStarted := follower.searchIndex(probe.WriteStarted, logIndex)
	_, writeFinished := follower.searchIndex(probe.WriteFinished, logIndex)
	_, applyStarted := follower.searchIndex(probe.ApplyStarted, logIndex)
	previousApply, applyFinished := follower.searchIndex(probe.ApplyFinished, logIndex)
	chain := []int64{
		1, started.Time, proposed.Time, submitted.Time, forwardQueued.Time, forwardWritten.Time, forwardReceived.Time,
		appendQueued.Time, appendWritten.Time, appendReceived.Time, writeStarted.Time, writeFinished.Time,
		applyStarted.Time, applyFinished.Time, finished.Time, grant.Received,
	}
	// The wait for the previous apply counts as part of this one.
	applyWait := max(previousApply.Time-writeFinished.Time, 0)
	return sample{
		scheduled: grant.Scheduled,
		total:     grant.Received - grant.Scheduled,
		durations: [stageCount]int64{
			stageDriver:   grant.Sent - grant.Scheduled,
			stageAccept:   started.Time - grant.Sent,
			stageEvaluate: evaluatedAt - started.Time,
			stageRetry:    proposed.Time - evaluatedAt,
			stagePace:     forwardQueued.Time - proposed.Time,
			stageSend:     forwardWritten.Time - forwardQueued.Time + appendWritten.Time - appendQueued.Time,
			stageAppend:   appendQueued.Time - forwardReceived.Time,
			stageLogWait:  writeStarted.Time - appendReceived.Time,
			stageSync:     writeFinished.Time - writeStarted.Time,
			stageCommit:   applyStarted.Time - writeFinished.Time - applyWait,
			stageApply:    applyFinished.Time - applyStarted.Time + applyWait,
			stageWake:     finished.Time - applyFinished.Time,
			stageReply:    grant.Received - finished.Time,
		},
		transits:     [2]transit{leader.buildTransit(forwardWritten, forwardReceived), follower.buildTransit(appendWritten, appendReceived)},
		overlapsMark: follower.overlapsMark(grant) || leader.overlapsMark(grant),
	}, slices.IsSorted(chain)
}

// divideTransits fills in the stages of each transit. The fastest one in a direction gives the link's own delay.
func divideTransits(samples []sample) {
	delays := [2]int64{math.MaxInt64, math.MaxInt64}
	for _, s := range samples {
		for direction, t := range s.transits {
			delays[direction] = min(delays[direction], t.received-t.written)
		}
	}
	for index := range samples {
		s := &samples[index]
		for direction, t := range s.transits {
			earliest := t.written + delays[direction]
			arrived := max(t.arrived, earliest)
			s.durations[stageTrip] += delays[direction]
			s.durations[stageLink] += arrived - earliest
			s.durations[stageReceive] += t.received - arrived
		}
	}
}

func toMilliseconds(nanoseconds int64) float64 { return float64(nanoseconds) / 1e6 }

// buildBand describes the sorted samples from the fraction low to the fraction high, and at least one.
func buildBand(name string, sorted []sample, low, high float64) Band {
	first := int(low * float64(len(sorted)))
	selected := sorted[first:max(int(high*float64(len(sorted))), first+1)]
	band := Band{Name: name, Milliseconds: make([]float64, stageCount)}
	for _, s := range selected {
		for stage, duration := range s.durations {
			band.Milliseconds[stage] += toMilliseconds(duration) / float64(len(selected))
		}
		if s.overlapsMark {
			band.MarkPercent += 100 / float64(len(selected))
		}
	}
	return band
}

// Summarize joins the grants of the office followerName with the events of its replica and of the leader.
// It sorts the events.
func Summarize(followerName string, grants []Grant, followerEvents, leaderEvents []probe.Event) *Summary {
	follower, leader := indexEvents(followerEvents, followerName), indexEvents(leaderEvents, followerName)
	var samples []sample
	for _, grant := range grants {
		if s, isComplete := joinGrant(grant, followerName, follower, leader); isComplete {
			samples = append(samples, s)
		}
	}
	summary := &Summary{Office: followerName, JoinedCount: len(samples), UnjoinedCount: len(grants) - len(samples), StageNames: stageNames}
	if len(samples) == 0 {
		return summary
	}
	origin := slices.MinFunc(samples, compareSchedules).scheduled
	for _, mark := range follower.byKind[probe.MarkFinished] {
		summary.MarkMilliseconds = append(summary.MarkMilliseconds, toMilliseconds(mark.Time-mark.Value))
		summary.MarkStartSeconds = append(summary.MarkStartSeconds, time.Duration(mark.Value-origin).Seconds())
	}
	divideTransits(samples)
	slices.SortFunc(samples, func(left, right sample) int { return cmp.Compare(left.total, right.total) })
	summary.Bands = []Band{buildBand("p50", samples, 0.45, 0.55), buildBand("p90", samples, 0.88, 0.92), buildBand("p99", samples, 0.985, 0.995)}
	summary.GainMilliseconds, summary.Episodes = estimateGains(samples), listEpisodes(samples, origin)
	summary.MarkPercent = buildBand("", samples, 0, 1).MarkPercent
	if inside := slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !s.overlapsMark }); len(inside) > 0 {
		summary.Bands = append(summary.Bands, buildBand("all inside", inside, 0, 1))
	}
	if outside := slices.DeleteFunc(samples, func(s sample) bool { return s.overlapsMark }); len(outside) > 0 {
		summary.OutsideMarkP99 = toMilliseconds(outside[len(outside)*99/100].total)
		summary.Bands = append(summary.Bands, buildBand("p99 outside", outside, 0.985, 0.995))
	}
	return summary
}

// WriteText prints one line for each band.
func (s *Summary) WriteText(output io.Writer) {
	fmt.Fprintf(output, "stages of %d grants in %s (%d not joined), mean ms: %s\n", s.JoinedCount, s.Office, s.UnjoinedCount, s.StageNames)
	for _, band := range s.Bands {
		fmt.Fprintf(output, "  %s: %.1f, %.0f%% in collections\n", band.Name, band.Milliseconds, band.MarkPercent)
	}
	fmt.Fprintf(output, "  p99 gain at its median: %.1f\n  slowest 2%%, as start:grants*stage=ms: %s\n", s.GainMilliseconds, s.Episodes)
	const maxListedCount = 12
	listedCount := min(len(s.MarkMilliseconds), maxListedCount)
	fmt.Fprintf(output, "  %.1f%% overlap a collection, p99 outside %.1f ms; %d mark phases, ms: %.0f, from s: %.1f\n",
		s.MarkPercent, s.OutsideMarkP99, len(s.MarkMilliseconds), s.MarkMilliseconds[:listedCount], s.MarkStartSeconds[:listedCount])
}
