//go:build !race

package hugepages

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// chunkBytes limits one allocation, because the runtime clears all of it if any of its pages was used before.
const chunkBytes = 64 << 20

// AdviseHeap marks the next byteCount bytes of the heap's address range, without
// making them resident. The runtime never unmaps a range and reuses the lowest
// free addresses, so later allocations inherit the advice. Call it at the start,
// before a memory limit is set.
func AdviseHeap(byteCount int64) {
	previousPercent := debug.SetGCPercent(-1) // A collection would free a chunk, and the next one would reuse its pages.
	for ; byteCount > 0; byteCount -= chunkBytes {
		chunk := make([]byte, min(byteCount, chunkBytes))
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, and loses only speed.
	}
	debug.SetGCPercent(previousPercent)
	runtime.GC()
}
