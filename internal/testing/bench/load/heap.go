package load

import (
	"runtime"
	"runtime/debug"
)

const (
	// heapHeadroom is how much the driver may allocate in a run before it collects.
	heapHeadroom = 4 << 30
	// minGCPercent is Go's default, and maxGCPercent keeps a small driver small.
	minGCPercent, maxGCPercent = 100, 800
)

// postponeCollection collects now, and then only past heapHeadroom until restore is
// called. A collection delays the driver's clients, which would count against the server.
func postponeCollection() (restore func()) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	previous := debug.SetGCPercent(int(min(max(100*heapHeadroom/statistics.HeapAlloc, minGCPercent), maxGCPercent)))
	return func() { debug.SetGCPercent(previous) }
}
