package load

import (
	"os"
	"runtime"
	"runtime/debug"

	"causal.example/causal/internal/server/hugepages"
)

const (
	// The driver allocates about this much for each client, with the traffic that comes in proportion to it.
	bytesPerLockClient, bytesPerEditor = 12 << 10, 1 << 20
	// maxHeapHeadroom is the most that the driver may allocate in a run before it collects.
	maxHeapHeadroom = 12 << 30
	// minGCPercent is Go's default, and maxGCPercent keeps a small driver small.
	minGCPercent, maxGCPercent = 100, 1000
)

// estimateAllocation returns the bytes that the driver allocates during a run of w.
func (w Workload) estimateAllocation() uint64 {
	return uint64((w.LockRate*bytesPerLockClient + w.PushRate*bytesPerEditor) * (w.Warmup + w.Duration).Seconds())
}

// postponeCollection collects now, and then only after about headroomBytes until restore is called. It makes those
// bytes resident. A collection or a page fault delays the driver's clients, which would count against the server.
func postponeCollection(headroomBytes uint64) (restore func()) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	headroomBytes = min(headroomBytes, maxHeapHeadroom, statistics.HeapAlloc*maxGCPercent/100)
	previous := debug.SetGCPercent(max(int(100*headroomBytes/statistics.HeapAlloc), minGCPercent))
	hugepages.AdviseHeap(int64(headroomBytes))
	touchHeap(headroomBytes)
	runtime.GC()
	return func() { debug.SetGCPercent(previous) }
}

// touchHeap writes to each page of byteCount bytes of garbage.
func touchHeap(byteCount uint64) {
	garbage := make([]byte, byteCount)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.KeepAlive(garbage)
}
