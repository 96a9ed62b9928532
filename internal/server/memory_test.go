package server

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/config"
)

func TestMemoryLimitFollowsALiveHeapThatApproachesIt(t *testing.T) {
	const goLimit, liveBytes = 64 << 20, 60 << 20
	getLimit := func() int64 { return debug.SetMemoryLimit(-1) }
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(goLimit))
	go memoryBudget{goLimit: goLimit}.keepHeadroom(t.Context())

	live := make([]byte, liveBytes)
	runtime.GC()
	require.Eventually(t, func() bool { return getLimit() >= liveBytes*3/2 }, time.Minute, 10*time.Millisecond)
	runtime.KeepAlive(live)
	runtime.GC()
	require.Eventually(t, func() bool { return getLimit() == goLimit }, time.Minute, 10*time.Millisecond)
}

func TestOnlyALargeLiveHeapGrowsToTheMemoryLimit(t *testing.T) {
	samples := []runtimemetrics.Sample{{Name: "/gc/gogc:percent"}}
	waitForPercent := func(expected uint64) {
		runtime.GC()
		require.Eventually(t, func() bool {
			runtimemetrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		}, time.Minute, 10*time.Millisecond)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(smallHeapGCPercent))
	go adjustGCPercent(t.Context())

	live := make([]byte, largeHeapBytes)
	waitForPercent(largeHeapGCPercent)
	runtime.KeepAlive(live)
	waitForPercent(smallHeapGCPercent)
}

func TestMemoryIsPopulatedInProportionToTheAllocationRate(t *testing.T) {
	require.Zero(t, selectPopulatedBytes(largeHeapBytes, 0), "idle")
	require.Zero(t, selectPopulatedBytes(largeHeapBytes-1, 1<<30), "small heap")
	require.EqualValues(t, 16<<20, selectPopulatedBytes(largeHeapBytes, 1<<20))
	require.EqualValues(t, 2<<30, selectPopulatedBytes(largeHeapBytes, 1<<30))
}

func TestTheCodecsMemoryIsAShareOfTheLimit(t *testing.T) {
	for limit, expected := range map[config.ByteSize]int64{256 << 20: 64 << 20, 8 << 30: 512 << 20} {
		if actual := divideMemory(limit).codec; actual != expected {
			t.Errorf("the codec has %d bytes of %d; expected %d", actual, limit, expected)
		}
	}
}
