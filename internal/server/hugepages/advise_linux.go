package hugepages

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// AdviseHeap marks the next byteCount bytes of the heap's address range, without
// making them resident. The runtime never unmaps a range and reuses the lowest
// free addresses, so later allocations inherit the advice. Call it at the start,
// before a memory limit is set.
func AdviseHeap(byteCount int64) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, and loses only speed.
	runtime.GC()
}
