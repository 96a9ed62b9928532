package load

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/stages"
)

// kind is a kind of timed operation.
type kind int

const (
	kindGrant kind = iota
	kindRefusal
	kindRelease
	kindPush
	kindCarry
	kindCycle
	kindFetch
	kindList
	kindMultiGrant
	kindCheck
	kindMerge
	kindCatchUpMerge
	kindSubmit
	kindLanding
	kindLargeEdit
	kindBulkLock
	kindBulkUpload
	kindBulkPush
	kindBulkRelease
	kindCount
)

// metrics collects the figures of one run. A nil *metrics discards them, as during warm-up.
type metrics struct {
	offices                              [][kindCount]latency.Histogram
	lateness                             latency.Histogram
	heldCount, behindCount, droppedCount atomic.Int64

	mutex  sync.Mutex
	grants []grantSample
}

// grantSample is one granted request. Its Sent is the scheduled time.
type grantSample struct {
	record.Interval
	office int
	// startedAt is when the driver sent the request.
	startedAt record.Time
	requestID string
}

func (m *metrics) addDuration(kind kind, office int, duration time.Duration) {
	if m != nil {
		m.offices[office][kind].Add(duration)
	}
}

func (m *metrics) addDropped() {
	if m != nil {
		m.droppedCount.Add(1)
	}
}

func (m *metrics) addLock(office int, requestID string, request *record.LockRequest, scheduled record.Time) {
	if m == nil {
		return
	}
	if request.Outcome == record.Granted {
		m.addDuration(kindGrant, office, request.Received-scheduled)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.grants = append(m.grants, grantSample{record.Interval{Sent: scheduled, Received: request.Received}, office, request.Sent, requestID})
		return
	}
	m.addDuration(kindRefusal, office, request.Received-scheduled)
	if request.Outcome == record.RefusedHeld {
		m.heldCount.Add(1)
	} else {
		m.behindCount.Add(1)
	}
}

// Latencies holds the percentiles of each kind of operation.
type Latencies struct {
	Office   string          `json:"office,omitempty"`
	Grants   latency.Summary `json:"grants"`
	Refusals latency.Summary `json:"refusals"`
	Releases latency.Summary `json:"releases"`
	// Pushes times the POST of an edit whose LFS object is uploaded, and Carries that of a catch-up.
	Pushes  latency.Summary `json:"pushes"`
	Carries latency.Summary `json:"carries"`
	// Cycles times the main job from the first lock request to the release.
	Cycles  latency.Summary `json:"cycles"`
	Fetches latency.Summary `json:"fetches"`
	Lists   latency.Summary `json:"lists"`

	// The rest belong to the workload "mixed". MultiGrants are the Grants of several files.
	MultiGrants latency.Summary `json:"multi_file_grants,omitzero"`
	Checks      latency.Summary `json:"checks,omitzero"`
	// Merges times the POST of a scheduled merge of the trunk, and CatchUpMerges that of one after a refusal.
	Merges        latency.Summary `json:"merges,omitzero"`
	CatchUpMerges latency.Summary `json:"catch_up_merges,omitzero"`
	// Submits and Landings last until the trunk has the work, repetitions after an overlap included.
	Submits  latency.Summary `json:"submits,omitzero"`
	Landings latency.Summary `json:"landings,omitzero"`
	// LargeEdits times the upload and the push of a large asset.
	LargeEdits   latency.Summary `json:"large_edits,omitzero"`
	BulkLocks    latency.Summary `json:"bulk_locks,omitzero"`
	BulkUploads  latency.Summary `json:"bulk_uploads,omitzero"`
	BulkPushes   latency.Summary `json:"bulk_pushes,omitzero"`
	BulkReleases latency.Summary `json:"bulk_releases,omitzero"`
}

func summarizeKinds(office string, histograms *[kindCount]latency.Histogram) Latencies {
	return Latencies{
		Office: office,
		Grants: histograms[kindGrant].Summarize(), Refusals: histograms[kindRefusal].Summarize(),
		Releases: histograms[kindRelease].Summarize(), Pushes: histograms[kindPush].Summarize(),
		Carries: histograms[kindCarry].Summarize(), Cycles: histograms[kindCycle].Summarize(),
		Fetches: histograms[kindFetch].Summarize(), Lists: histograms[kindList].Summarize(),
		MultiGrants: histograms[kindMultiGrant].Summarize(), Checks: histograms[kindCheck].Summarize(),
		Merges: histograms[kindMerge].Summarize(), CatchUpMerges: histograms[kindCatchUpMerge].Summarize(),
		Submits: histograms[kindSubmit].Summarize(), Landings: histograms[kindLanding].Summarize(),
		LargeEdits: histograms[kindLargeEdit].Summarize(),
		BulkLocks:  histograms[kindBulkLock].Summarize(), BulkUploads: histograms[kindBulkUpload].Summarize(),
		BulkPushes: histograms[kindBulkPush].Summarize(), BulkReleases: histograms[kindBulkRelease].Summarize(),
	}
}

// Result is the outcome of one run.
type Result struct {
	Workload Workload `json:"workload"`
	// Seconds is the length of the measured period.
	Seconds float64 `json:"seconds"`
	// WorstGrantP99 is the headline figure: the highest p99 wait for a granted lock in any office.
	WorstGrantP99 float64     `json:"worst_office_grant_p99_ms"`
	Offices       []Latencies `json:"offices"`
	Total         Latencies   `json:"total"`
	// LockRequestsPerSecond counts answered lock requests, retries included and releases excluded.
	LockRequestsPerSecond float64         `json:"lock_requests_per_second"`
	HeldCount             int64           `json:"refused_held"`
	BehindCount           int64           `json:"refused_behind"`
	ReleaseVisibility     latency.Summary `json:"release_visibility"`
	LongestGrantGap       float64         `json:"longest_grant_gap_ms"`
	// AcknowledgedVisibility is record.FeedReport.AcknowledgedVisibility.
	AcknowledgedVisibility latency.Summary `json:"release_visibility_from_acknowledgement"`
	// GrantP99BySecond has WorstGrantP99 for the requests that were scheduled in each second.
	GrantP99BySecond []float64 `json:"worst_office_grant_p99_by_second_ms"`
	// DriverLateness is how long after its scheduled time each client started. Latencies include it.
	DriverLateness latency.Summary `json:"driver_lateness"`
	// LockConnectionWait and LockReplyWait are the protocol.AttemptTimes of locks and releases, warm-up included.
	LockConnectionWait latency.Summary `json:"lock_connection_wait,omitzero"`
	LockReplyWait      latency.Summary `json:"lock_reply_wait,omitzero"`
	// DrainSeconds is the time from the end of the measured period until the last client ended, or the run was abandoned.
	DrainSeconds float64 `json:"drain_seconds"`
	// DriverCollectionCount counts the driver's garbage collections, and DriverAllocatedMiB what it allocated.
	DriverCollectionCount uint32 `json:"driver_collections"`
	DriverAllocatedMiB    uint64 `json:"driver_allocated_mib"`
	// DroppedCount counts clients that never started because too many others were still waiting.
	DroppedCount int64             `json:"dropped_clients"`
	Violations   record.Violations `json:"violations"`
	// VoidReasons says why the figures do not describe the workload.
	VoidReasons []string `json:"void_reasons,omitempty"`
	// IsAbandoned reports that clients outlasted Workload.DrainTimeout. They go on, so the Driver is of no further use.
	IsAbandoned bool `json:"is_abandoned,omitempty"`

	// grants is in the order of the scheduled times.
	grants []grantSample
}

// FindWorstGrantP99 returns WorstGrantP99 for the requests that were scheduled from start until end.
func (r *Result) FindWorstGrantP99(start, end record.Time) (p99 float64) {
	histograms := make([]latency.Histogram, len(r.Offices))
	first := sort.Search(len(r.grants), func(index int) bool { return r.grants[index].Sent >= start })
	for _, grant := range r.grants[first:] {
		if grant.Sent >= end {
			break
		}
		histograms[grant.office].Add(grant.Received - grant.Sent)
	}
	for index := range histograms {
		p99 = max(p99, histograms[index].Summarize().P99)
	}
	return p99
}

// ListGrants returns the grants of one office, with the times of clock converted to Unix nanoseconds.
func (r *Result) ListGrants(office int, clock *record.Record) (grants []stages.Grant) {
	origin := clock.GetOrigin().UnixNano()
	for _, grant := range r.grants {
		if grant.office == office {
			grants = append(grants, stages.Grant{
				RequestID: grant.requestID,
				Scheduled: origin + int64(grant.Sent), Sent: origin + int64(grant.startedAt), Received: origin + int64(grant.Received),
			})
		}
	}
	return grants
}

// summarize returns the figures of a measured period from start until end.
func (m *metrics) summarize(offices []Office, start, end record.Time) *Result {
	m.mutex.Lock()
	grants := slices.Clone(m.grants)
	m.mutex.Unlock()
	result := &Result{
		Seconds: (end - start).Seconds(), grants: grants, DriverLateness: m.lateness.Summarize(),
		HeldCount: m.heldCount.Load(), BehindCount: m.behindCount.Load(), DroppedCount: m.droppedCount.Load(),
	}
	var total [kindCount]latency.Histogram
	for index, office := range offices {
		result.Offices = append(result.Offices, summarizeKinds(office.Name, &m.offices[index]))
		result.WorstGrantP99 = max(result.WorstGrantP99, result.Offices[index].Grants.P99)
		for kind := range total {
			total[kind].Merge(&m.offices[index][kind])
		}
	}
	result.Total = summarizeKinds("", &total)
	result.LockRequestsPerSecond = float64(result.Total.Grants.Count+result.Total.Refusals.Count) / result.Seconds
	slices.SortFunc(grants, func(left, right grantSample) int { return cmp.Compare(left.Received, right.Received) })
	for index := 1; index < len(grants) && grants[index-1].Received < end; index++ {
		gap := grants[index].Received - grants[index-1].Received
		result.LongestGrantGap = max(result.LongestGrantGap, latency.ToMilliseconds(gap))
	}
	slices.SortFunc(grants, func(left, right grantSample) int { return cmp.Compare(left.Sent, right.Sent) })
	for second := start; second+time.Second/2 < end; second += time.Second {
		result.GrantP99BySecond = append(result.GrantP99BySecond, result.FindWorstGrantP99(second, second+time.Second))
	}
	return result
}

// A run is void if it has less than these shares of its scheduled lock requests and of its other clients.
const (
	minGrantShare   = 0.25
	minRefusalShare = 0.005
	minShare        = 0.5
)

// findVoidReasons fills VoidReasons.
func (r *Result) findVoidReasons() {
	requireCount := func(name string, count int64, minimum float64) {
		if float64(count) < minimum {
			r.VoidReasons = append(r.VoidReasons, fmt.Sprintf("%d %s are fewer than the required %.0f", count, name, minimum))
		}
	}
	lockCount := r.Workload.LockRate * r.Seconds
	requireCount("grants", r.Total.Grants.Count, minGrantShare*lockCount)
	requireCount("refusals as held", r.HeldCount, minRefusalShare*lockCount)
	if r.Workload.PushRate > 0 {
		requireCount("refusals as behind", r.BehindCount, minRefusalShare*lockCount)
		requireCount("pushes", r.Total.Pushes.Count+r.Total.Submits.Count, minShare*r.Workload.PushRate*r.Seconds)
	}
	if mix := r.Workload.Mix; mix != (Mix{}) {
		// A Poisson process with a small mean often gives under half of it.
		requireRate := func(name string, summary latency.Summary, rate float64) {
			requireCount(name, summary.Count, minShare*rate*r.Seconds-math.Sqrt(rate*r.Seconds))
		}
		requireRate("grants of several files", r.Total.MultiGrants, minShare*mix.MultiFileShare*r.Workload.LockRate)
		requireRate("checks", r.Total.Checks, mix.CheckRate)
		requireRate("fetches", r.Total.Fetches, r.Workload.FetchRate)
		requireRate("merges", r.Total.Merges, mix.MergeRate)
		requireRate("landings", r.Total.Landings, mix.LandingRate)
		requireRate("submits", r.Total.Submits, mix.SubmitShare*r.Workload.PushRate)
		requireRate("large edits", r.Total.LargeEdits, mix.LargeEditRate)
		requireCount("bulk pushes", r.Total.BulkPushes.Count, float64(min(mix.BulkFileCount, 1)))
	}
	if r.DroppedCount > 0 {
		r.VoidReasons = append(r.VoidReasons, fmt.Sprintf("%d clients never started, because the server was too far behind", r.DroppedCount))
	}
}

func newMetrics(officeCount int) *metrics {
	return &metrics{offices: make([][kindCount]latency.Histogram, officeCount)}
}
