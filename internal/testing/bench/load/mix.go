package load

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	// MaxBurstPeriod is the time from one burst of lock requests to the next, in which all hot files are replaced.
	// A shorter run is one period.
	MaxBurstPeriod  = 20 * time.Second
	burstShare      = 3.0 / 20
	burstStartShare = 8.0 / 20
	// The bulk user starts a round every bulkPeriod, the first after bulkStartShare of a burst period.
	bulkPeriod     = time.Minute
	bulkStartShare = 0.25

	maxLockedFileCount  = 200
	maxCheckedFileCount = 20
	maxFetchLag         = 1_000
)

// Mix is what the workload "mixed" adds to "crunch". Rates are per second, and zero switches a kind of traffic off.
type Mix struct {
	// BurstFactor is the lock rate during a burst over the quiet rate. 1 gives even arrivals.
	BurstFactor float64 `json:"burst_factor"`
	// MultiFileShare of the lock requests for cold files name several.
	MultiFileShare float64 `json:"multi_file_share"`
	CheckRate      float64 `json:"check_rate"`
	// MergeRate counts merges of the trunk into stale branches. CatchUpMergeShare of the catch-ups add to them.
	MergeRate         float64 `json:"merge_rate"`
	CatchUpMergeShare float64 `json:"catch_up_merge_share"`
	LandingRate       float64 `json:"landing_rate"`
	// SubmitShare of the edits are submits to the trunk, and LargeEditRate of them upload LargeEditBytes.
	SubmitShare    float64 `json:"submit_share"`
	LargeEditRate  float64 `json:"large_edit_rate"`
	LargeEditBytes int     `json:"large_edit_bytes"`
	BulkFileCount  int     `json:"bulk_files"`
	// FarOffice has half of the clients.
	FarOffice int `json:"far_office"`
}

func (m Mix) validate() error {
	if m == (Mix{}) {
		return nil
	}
	lowestRate := min(m.CheckRate, m.MergeRate, m.LandingRate, m.LargeEditRate, float64(m.BulkFileCount))
	lowestShare := min(m.MultiFileShare, m.CatchUpMergeShare, m.SubmitShare)
	highestShare := max(m.MultiFileShare, m.CatchUpMergeShare, m.SubmitShare)
	if m.BurstFactor >= 1 && lowestRate >= 0 && lowestShare >= 0 && highestShare <= 1 {
		return nil
	}
	return errors.New(
		"the workload mixed needs a burst factor of at least 1, shares from 0 to 1, and no negative value",
	)
}

func (w Workload) getBurstPeriod() time.Duration { return min(w.Duration, MaxBurstPeriod) }

// getPhase returns the burst periods in elapsed, plus a whole number that keeps the warm-up positive.
func (w Workload) getPhase(elapsed time.Duration) float64 {
	period := w.getBurstPeriod().Seconds()
	return elapsed.Seconds()/period + math.Ceil(w.Warmup.Seconds()/period)
}

// GetFirstBurstPeak returns the time from the end of the warm-up to the middle of the first burst.
func (w Workload) GetFirstBurstPeak() time.Duration {
	return time.Duration((burstStartShare + burstShare/2) * float64(w.getBurstPeriod()))
}

func (w Workload) isInBurst(elapsed time.Duration) bool {
	_, fraction := math.Modf(w.getPhase(elapsed))
	return fraction >= burstStartShare && fraction < burstStartShare+burstShare
}

// getPeakLockRate returns the rate, during a burst, of the lock clients that edit nothing.
// Editors arrive evenly, and all lock requests together average LockRate.
func (w Workload) getPeakLockRate() float64 {
	quietRate := w.LockRate / (1 + burstShare*(w.Mix.BurstFactor-1))
	return quietRate*w.Mix.BurstFactor - w.PushRate
}

// getLockRate returns the rate of those clients at a time since the warm-up's end.
func (w Workload) getLockRate(elapsed time.Duration) float64 {
	if w.isInBurst(elapsed) {
		return w.getPeakLockRate()
	}
	return (w.getPeakLockRate()+w.PushRate)/w.Mix.BurstFactor - w.PushRate
}

// pickHotFile draws from a window that slides over the editable files.
func (w Workload) pickHotFile(random *rand.Rand, layout *repogen.Layout, elapsed time.Duration) int {
	firstRank := int((w.getPhase(elapsed) - w.getPhase(-w.Warmup)) * repogen.HotFileCount)
	return layout.GetEditableFile((firstRank + random.IntN(repogen.HotFileCount)) % layout.GetEditableCount())
}

// drawFileCount returns a count from lowest to highest whose logarithm is uniform, so that small selections are common.
func drawFileCount(random *rand.Rand, lowest, highest int) int {
	return int(float64(lowest) * math.Pow(float64(highest+1)/float64(lowest), random.Float64()))
}
