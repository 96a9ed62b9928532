package stages

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// tailShare of the grants, the slowest ones, are divided into episodes.
	tailShare = 0.02
	// episodeGap is the time without a slow grant that ends an episode.
	episodeGap      = 50 * time.Millisecond
	maxEpisodeCount = 10
)

// Episode is a run of slow grants that were scheduled close together.
type Episode struct {
	// StartSeconds counts from the first grant of the run.
	StartSeconds float64 `json:"start_s"`
	GrantCount   int     `json:"grants"`
	// Stage has the largest mean duration apart from the trip, which is Milliseconds.
	Stage        string  `json:"stage"`
	Milliseconds float64 `json:"mean_ms"`
}

func (e Episode) String() string {
	return fmt.Sprintf("%.1fs:%d*%s=%.0f", e.StartSeconds, e.GrantCount, e.Stage, e.Milliseconds)
}

func compareSchedules(left, right sample) int { return cmp.Compare(left.scheduled, right.scheduled) }

// listEpisodes returns the episodes with the most grants, in that order. sorted is in the order of total.
func listEpisodes(sorted []sample, origin int64) []Episode {
	tail := slices.SortedFunc(slices.Values(sorted[int((1-tailShare)*float64(len(sorted))):]), compareSchedules)
	var episodes []Episode
	for len(tail) > 0 {
		count := 1
		for count < len(tail) && tail[count].scheduled-tail[count-1].scheduled < int64(episodeGap) {
			count++
		}
		means := buildBand("", tail[:count], 0, 1).Milliseconds
		means[stageTrip] = 0
		largest := slices.Max(means)
		episodes = append(episodes, Episode{
			StartSeconds: time.Duration(tail[0].scheduled - origin).Seconds(), GrantCount: count,
			Stage: stageNames[slices.Index(means, largest)], Milliseconds: largest,
		})
		tail = tail[count:]
	}
	slices.SortStableFunc(episodes, func(left, right Episode) int { return cmp.Compare(right.GrantCount, left.GrantCount) })
	return episodes[:min(len(episodes), maxEpisodeCount)]
}

// estimateGains returns, for each stage, by how many milliseconds the p99 of samples would fall if that stage never
// took longer than its median.
func estimateGains(samples []sample) []float64 {
	values := make([]int64, len(samples))
	findPercentile := func(percent int, getValue func(*sample) int64) int64 {
		for index := range samples {
			values[index] = getValue(&samples[index])
		}
		slices.Sort(values)
		return values[len(values)*percent/100]
	}
	p99 := findPercentile(99, func(s *sample) int64 { return s.total })
	gains := make([]float64, stageCount)
	for stage := range gains {
		median := findPercentile(50, func(s *sample) int64 { return s.durations[stage] })
		gains[stage] = toMilliseconds(p99 - findPercentile(99, func(s *sample) int64 { return s.total - max(s.durations[stage]-median, 0) }))
	}
	return gains
}
