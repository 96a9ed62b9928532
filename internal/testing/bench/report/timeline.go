package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// Timeline is what a replica's metrics showed during a run. Its slices have an element for each second.
type Timeline struct {
	Replica          string    `json:"replica"`
	Cores            []float64 `json:"cores"`
	CollectionCounts []uint64  `json:"collections"`
	// SlowWakeupPercents is the share of goroutines that waited over 0.9 ms for a processor.
	SlowWakeupPercents []float64 `json:"slow_wakeup_percent"`
	// AllocationRate and the values of ReplyRates, which are by route, are in MB/s.
	AllocationRate float64            `json:"allocated_mb_per_second"`
	ReplyRates     map[string]float64 `json:"reply_mb_per_second"`
}

func (t Timeline) writeText(output io.Writer) {
	fmt.Fprintf(output, "  %s, cores by second: %.1f\n", t.Replica, t.Cores)
	fmt.Fprintf(output, "  %s, collections by second: %d, of %.0f MB/s\n", t.Replica, t.CollectionCounts, t.AllocationRate)
	fmt.Fprintf(output, "  %s, percent of wake-ups over 0.9 ms: %.0f\n", t.Replica, t.SlowWakeupPercents)
	for _, route := range slices.Sorted(maps.Keys(t.ReplyRates)) {
		fmt.Fprintf(output, "  %s sent %.1f MB/s for %s\n", t.Replica, t.ReplyRates[route], route)
	}
}
