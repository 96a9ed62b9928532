package budget

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"causal.example/causal/internal/timing"
)

const (
	// A collection starts early once earlyCollectionShare of the heap's headroom is used. The rest outlasts a burst.
	earlyCollectionShare = 0.65
	// minScheduledLiveBytes leaves a small heap, whose mark phase is short, to the runtime.
	minScheduledLiveBytes = 64 << 20
	loadSampleInterval    = 100 * time.Millisecond
	// maxAveragedSampleCount is the time constant of the average load.
	maxAveragedSampleCount = 100
	// Below idleLoad, which is a share of the cores, a mark phase finds idle cores whatever the average is.
	idleLoad = 0.25
)

// heapSample is one reading of the runtime's metrics.
type heapSample struct{ cycleCount, allocatedBytes, liveBytes, goalBytes uint64 }

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	return heapSample{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// collectionPlanner decides when to collect.
type collectionPlanner struct {
	// cycleStart is the first sample after the last collection.
	cycleStart                heapSample
	previousLoad, averageLoad float64
	sampleCount               int
}

// addSample takes the share of the cores that was used in the last loadSampleInterval, and reports whether to collect.
func (p *collectionPlanner) addSample(heap heapSample, load float64) bool {
	if heap.cycleCount != p.cycleStart.cycleCount {
		p.cycleStart = heap
	}
	isQuiet := max(load, p.previousLoad) <= max(p.averageLoad, idleLoad)
	p.previousLoad = load
	p.sampleCount = min(p.sampleCount+1, maxAveragedSampleCount)
	p.averageLoad += (load - p.averageLoad) / float64(p.sampleCount)
	usedBytes, headroomBytes := float64(heap.allocatedBytes-p.cycleStart.allocatedBytes), float64(heap.goalBytes)-float64(heap.liveBytes)
	return isQuiet && heap.liveBytes >= minScheduledLiveBytes && usedBytes >= earlyCollectionShare*headroomBytes
}

// ScheduleCollections starts garbage collections early while the load is below its average, until ctx ends.
//
// The runtime collects when the heap is full, which is most often during a burst. The mark phase then takes cores that
// requests need, and delays more of them. See journal/grant-path.md.
func ScheduleCollections(ctx context.Context) {
	var planner collectionPlanner
	for sampledAt, cpuTime := time.Now(), readCPUTime(); timing.Sleep(ctx, loadSampleInterval); sampledAt, cpuTime = time.Now(), readCPUTime() {
		load := (readCPUTime() - cpuTime).Seconds() / time.Since(sampledAt).Seconds() / float64(CountCores())
		if planner.addSample(readHeapSample(), load) {
			runtime.GC()
		}
	}
}
