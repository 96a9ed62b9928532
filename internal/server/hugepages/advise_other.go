//go:build !linux || race

package hugepages

import "context"

// AdviseHeap does nothing on other systems, or with the race detector, which takes seconds to prepare its shadow
// memory for the range.
func AdviseHeap(int64) *Range { return &Range{} }

// Range is empty on these systems.
type Range struct{}

// Populate does nothing.
func (*Range) Populate(context.Context, int64) {}
