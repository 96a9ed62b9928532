package server

import (
	"os"
	"runtime/debug"

	"causal.example/causal/internal/config"
	"causal.example/causal/internal/hugepages"
)

// gcPercent lets the heap grow to the memory limit under load, because each
// collection delays the requests in flight.
const gcPercent = 300

// memoryBudget is the division of memory_limit, in bytes.
type memoryBudget struct {
	// Pebble takes its memtables out of its cache. With cgo, that is outside the Go heap.
	stateCache, stateMemTable int64
	goLimit                   int64
	// gitCache is a part of goLimit.
	gitCache int64
}

func divideMemory(limit config.ByteSize) memoryBudget {
	const maxMemTableBytes = 64 << 20
	total := int64(limit)
	budget := memoryBudget{stateCache: total / 8, stateMemTable: min(total/56, maxMemTableBytes), gitCache: total / 4}
	budget.goLimit = total - budget.stateCache
	return budget
}

// configureHeap applies the budget to the Go runtime. GOMEMLIMIT and GOGC take precedence.
func (b memoryBudget) configureHeap() {
	hugepages.AdviseHeap(b.goLimit)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.goLimit)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
