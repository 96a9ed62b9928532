package server

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/hugepages"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/timing"
)

// A collection delays the requests in flight for a time that grows with the live heap. So from largeHeapBytes
// on, the heap grows to the memory limit before each. The runtime still collects an idle heap every two minutes.
const (
	smallHeapGCPercent, largeHeapGCPercent = 300, 2000
	largeHeapBytes                         = 256 << 20
)

func selectGCPercent(liveBytes uint64) int {
	if liveBytes >= largeHeapBytes {
		return largeHeapGCPercent
	}
	return smallHeapGCPercent
}

const (
	// minHeadroomPercent is the least share of the live heap that may be garbage. With
	// less, collections run back to back, and a busy replica falls behind for good.
	minHeadroomPercent  = 50
	limitUpdateInterval = 250 * time.Millisecond
)

// memoryBudget is the division of memory_limit, in bytes.
type memoryBudget struct {
	// Pebble takes its memtables out of its cache. With cgo, that is outside the Go heap.
	stateCache, stateMemTable int64
	goLimit                   int64
	// gitCache, requests, feedHistory and codec are parts of goLimit.
	gitCache, requests, feedHistory, codec int64
}

func divideMemory(limit config.ByteSize) memoryBudget {
	const maxMemTableBytes = 64 << 20
	total := int64(limit)
	division := memoryBudget{stateCache: total / 8, stateMemTable: min(total/56, maxMemTableBytes), gitCache: total / 4}
	division.goLimit, division.requests, division.feedHistory = total-division.stateCache, total/2, total/8
	division.codec = min(total/4, lfswire.MaxCodecMemory)
	return division
}

// configureHeap applies the budget to the Go runtime until ctx ends. GOMEMLIMIT and GOGC take precedence.
func (b memoryBudget) configureHeap(ctx context.Context) {
	go b.populateAhead(ctx, hugepages.AdviseHeap(b.goLimit))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.goLimit)
		go b.keepHeadroom(ctx)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(smallHeapGCPercent)
		go adjustGCPercent(ctx)
		go budget.ScheduleCollections(ctx)
	}
}

// populateAhead keeps the memory that a large heap will soon grow into resident, until ctx ends.
func (b memoryBudget) populateAhead(ctx context.Context, heap *hugepages.Range) {
	// The rest of goLimit is for the runtime's own memory.
	maxBytes := b.goLimit / 10 * 9
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	for ctx.Err() == nil {
		runtimemetrics.Read(samples)
		previousAllocatedBytes := samples[2].Value.Uint64()
		timing.Sleep(ctx, limitUpdateInterval)
		runtimemetrics.Read(samples)
		aheadBytes := selectPopulatedBytes(samples[0].Value.Uint64(), samples[2].Value.Uint64()-previousAllocatedBytes)
		if aheadBytes > 0 {
			heap.Populate(ctx, min(maxBytes, int64(samples[1].Value.Uint64()+aheadBytes)))
		}
	}
}

// selectPopulatedBytes returns how far above the heap memory should be resident, if the process has allocated
// recentBytes in the last limitUpdateInterval. An idle replica thus takes no memory that it would not use.
func selectPopulatedBytes(liveBytes, recentBytes uint64) uint64 {
	const horizon, maxAheadBytes = 4 * time.Second, 2 << 30
	if liveBytes < largeHeapBytes {
		return 0
	}
	return min(recentBytes*uint64(horizon/limitUpdateInterval), maxAheadBytes)
}

// adjustGCPercent applies selectGCPercent until ctx ends.
func adjustGCPercent(ctx context.Context) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := smallHeapGCPercent; timing.Sleep(ctx, limitUpdateInterval); {
		runtimemetrics.Read(samples)
		if next := selectGCPercent(samples[0].Value.Uint64()); next != percent { // Setting it stops the world.
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// keepHeadroom raises the limit while the live heap is close to it, as it is when
// a replica has a backlog of entries to apply, or during a very large push.
func (b memoryBudget) keepHeadroom(ctx context.Context) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for limit := b.goLimit; timing.Sleep(ctx, limitUpdateInterval); {
		runtimemetrics.Read(samples)
		neededBytes := samples[0].Value.Uint64()*(100+minHeadroomPercent)/100 + samples[1].Value.Uint64()
		if next := max(b.goLimit, int64(neededBytes)); next != limit { // Setting the limit stops the world.
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}
