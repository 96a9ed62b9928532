//go:build !race

package hugepages

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var garbage []byte

func TestAdviceAfterACollectionDoesNotMakeTheRangeResident(t *testing.T) {
	const advisedBytes = 2 << 30
	// With one processor and its collector already started, nothing is allocated above garbage.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC()
	garbage = make([]byte, 16<<20)
	garbage = nil
	runtime.GC()

	AdviseHeap(advisedBytes)

	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, usage.Maxrss<<10, int64(advisedBytes/2))
}
