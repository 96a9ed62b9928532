package invocation

import (
	"runtime"
	"runtime/debug"
)

// delayedGCPercent starts the first collection at a heap of 96 MiB instead of 4, which fits two versions of an index with 200,000 entries.
const delayedGCPercent = 2400

// DelayFirstCollection spares a short command the garbage collections of a growing heap. After the first, the usual setting applies.
func DelayFirstCollection() {
	usualPercent := debug.SetGCPercent(delayedGCPercent)
	// The runtime may batch an object without pointers with live ones.
	runtime.AddCleanup(new(*byte), func(percent int) { debug.SetGCPercent(percent) }, usualPercent)
}
