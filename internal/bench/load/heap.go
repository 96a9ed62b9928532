package load

import (
	"runtime"
	"runtime/debug"
)

// heapHeadroom is how much the driver may allocate in a run before it collects.
const heapHeadroom = 4 << 30

// postponeCollection collects now, and then only past heapHeadroom until restore is
// called. A collection delays the driver's clients, which would count against the server.
func postponeCollection() (restore func()) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	limit, percent := debug.SetMemoryLimit(-1), debug.SetGCPercent(-1)
	debug.SetMemoryLimit(min(limit, int64(statistics.HeapAlloc+min(heapHeadroom, 8*statistics.HeapAlloc+1<<28))))
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}
