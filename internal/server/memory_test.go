package server

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
