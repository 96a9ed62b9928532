package load

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/record"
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
	kindCount
)

// metrics collects the figures of one run. A nil *metrics discards them, as during warm-up.
type metrics struct {
	offices                              [][kindCount]latency.Histogram
	lateness                             latency.Histogram
	heldCount, behindCount, droppedCount atomic.Int64

	mutex      sync.Mutex
	grantTimes []record.Time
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

func (m *metrics) addLock(office int, request *record.LockRequest, scheduled record.Time) {
	if m == nil {
		return
	}
	if request.Outcome == record.Granted {
		m.addDuration(kindGrant, office, request.Received-scheduled)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.grantTimes = append(m.grantTimes, request.Received)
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
}

func summarizeKinds(office string, histograms *[kindCount]latency.Histogram) Latencies {
	return Latencies{
		Office: office,
		Grants: histograms[kindGrant].Summarize(), Refusals: histograms[kindRefusal].Summarize(),
		Releases: histograms[kindRelease].Summarize(), Pushes: histograms[kindPush].Summarize(),
		Carries: histograms[kindCarry].Summarize(), Cycles: histograms[kindCycle].Summarize(),
		Fetches: histograms[kindFetch].Summarize(), Lists: histograms[kindList].Summarize(),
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
	// DriverLateness is how long after its scheduled time each client started. Latencies include it.
	DriverLateness latency.Summary `json:"driver_lateness"`
	// DroppedCount counts clients that never started because too many others were still waiting.
	DroppedCount int64             `json:"dropped_clients"`
	Violations   record.Violations `json:"violations"`
	// VoidReasons says why the figures do not describe the workload.
	VoidReasons []string `json:"void_reasons,omitempty"`
}

// summarize returns the figures of a measured period that ended at end.
func (m *metrics) summarize(offices []Office, duration time.Duration, end record.Time) *Result {
	result := &Result{
		Seconds: duration.Seconds(), DriverLateness: m.lateness.Summarize(),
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
	slices.Sort(m.grantTimes)
	for index := 1; index < len(m.grantTimes) && m.grantTimes[index-1] < end; index++ {
		result.LongestGrantGap = max(result.LongestGrantGap, latency.ToMilliseconds(m.grantTimes[index]-m.grantTimes[index-1]))
	}
	return result
}

// A run is void if it has less than these shares of its scheduled lock requests and edits.
const (
	minGrantShare   = 0.25
	minRefusalShare = 0.005
	minPushShare    = 0.5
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
		requireCount("pushes", r.Total.Pushes.Count, minPushShare*r.Workload.PushRate*r.Seconds)
	}
	if r.DroppedCount > 0 {
		r.VoidReasons = append(r.VoidReasons, fmt.Sprintf("%d clients never started, because the server was too far behind", r.DroppedCount))
	}
}

func newMetrics(officeCount int) *metrics {
	return &metrics{offices: make([][kindCount]latency.Histogram, officeCount)}
}
