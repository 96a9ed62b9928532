package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACollectionStartsEarlyOnlyOutsideABurst(t *testing.T) {
	const mebibyte, quietLoad, burstLoad = 1 << 20, 0.4, 0.9
	var planner collectionPlanner
	heap := heapSample{cycleCount: 1, liveBytes: 1000 * mebibyte, goalBytes: 6000 * mebibyte}
	// allocateUntilCollection returns the samples up to a collection, or 0 if sampleCount pass without one.
	allocateUntilCollection := func(load float64, sampleCount int) int {
		for index := range sampleCount {
			heap.allocatedBytes += 25 * mebibyte
			if planner.addSample(heap, load) {
				heap.cycleCount++
				return index + 1
			}
		}
		return 0
	}
	require.Equal(t, 131, allocateUntilCollection(quietLoad, 200), "at 65% of the headroom")
	require.Zero(t, allocateUntilCollection(quietLoad, 120))
	require.Zero(t, allocateUntilCollection(burstLoad, 30), "the collection is due during the burst")
	require.Equal(t, 2, allocateUntilCollection(quietLoad, 30), "after two quiet samples")

	heap.liveBytes, heap.goalBytes = 10*mebibyte, 40*mebibyte
	require.Zero(t, allocateUntilCollection(0, 100), "with a small heap")
}
