//go:build !linux || race

package hugepages

// AdviseHeap does nothing on other systems, or with the race detector, which takes seconds to prepare its shadow
// memory for the range.
func AdviseHeap(int64) {}
