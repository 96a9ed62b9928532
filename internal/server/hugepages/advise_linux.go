//go:build !race

package hugepages

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// chunkBytes limits one allocation, because the runtime clears all of it if any of its pages was used before.
const chunkBytes = 64 << 20

// AdviseHeap marks the next byteCount bytes of the heap's address range, without
// making them resident. The runtime never unmaps a range and reuses the lowest
// free addresses, so later allocations inherit the advice. Call it at the start,
// before a memory limit is set.
func AdviseHeap(byteCount int64) *Range {
	advised := &Range{}
	previousPercent := debug.SetGCPercent(-1) // A collection would free a chunk, and the next one would reuse its pages.
	for ; byteCount > 0; byteCount -= chunkBytes {
		chunk := make([]byte, min(byteCount, chunkBytes))
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, and loses only speed.
		for offset := 0; offset+pageBytes <= len(chunk); offset += pageBytes {
			advised.pages = append(advised.pages, uintptr(unsafe.Pointer(&chunk[offset])))
		}
	}
	debug.SetGCPercent(previousPercent)
	runtime.GC()
	slices.Sort(advised.pages)
	return advised
}

// pageBytes is the size of a huge page on amd64, and on arm64 with pages of 4 KiB.
const pageBytes = 2 << 20

// Range is the advised part of the heap. It is not safe for concurrent use.
type Range struct {
	// pages has the address of each pageBytes, in the order in which the runtime uses them.
	pages          []uintptr
	populatedCount int
}

// Populate makes the first byteCount bytes of r resident, without changing their content, until ctx ends.
// A request that touches a new huge page first would otherwise wait while the kernel, and a hypervisor, clear it.
func (r *Range) Populate(ctx context.Context, byteCount int64) {
	// Each call holds the process's lock of its mappings, so it covers only one page.
	for ; r.populatedCount < min(len(r.pages), int(byteCount/pageBytes)) && ctx.Err() == nil; r.populatedCount++ {
		// Linux refuses before version 5.14, which loses only speed.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.pages[r.populatedCount], pageBytes, unix.MADV_POPULATE_WRITE)
	}
}
