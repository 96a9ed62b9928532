package load

import (
	"fmt"
	"time"

	"causal.example/causal/internal/testing/bench/repogen"
)

// OfficeRoundTrips holds the round-trip time between each two of the offices a, b and c.
var OfficeRoundTrips = [3][3]time.Duration{
	{0, 66 * time.Millisecond, 81 * time.Millisecond},
	{66 * time.Millisecond, 0, 140 * time.Millisecond},
	{81 * time.Millisecond, 140 * time.Millisecond, 0},
}

// OfficeLinks is OfficeRoundTrips as a value of the flag --rtt.
var OfficeLinks = fmt.Sprintf("a-b=%v,a-c=%v,b-c=%v", OfficeRoundTrips[0][1], OfficeRoundTrips[0][2], OfficeRoundTrips[1][2])

// NoLinks is the value of --rtt for links without delay.
const NoLinks = "none"

// Scale is a repository together with the load that its studio puts on it.
type Scale struct {
	Name              string
	Size              repogen.Size
	UserCount         int
	StandingLockCount int
	// MemoryLimitBytes is the memory_limit that the targets give each replica.
	MemoryLimitBytes int64
	// Workload is "crunch", and MixedWorkload is "mixed".
	Workload, MixedWorkload Workload
}

// newScale derives the workload "mixed" from crunch. mixedFactor scales the rates that only "mixed" has.
func newScale(name string, size repogen.Size, userCount, standingLockCount int, crunch Workload, mixedFactor float64) Scale {
	mixed := crunch
	mixed.Duration, mixed.DrainTimeout, mixed.FetchRate = 2*crunch.Duration, time.Minute, 100*mixedFactor
	mixed.Mix = Mix{
		BurstFactor: 3, MultiFileShare: 1.0 / 20, CatchUpMergeShare: 0.5, SubmitShare: 1.0 / 3,
		CheckRate: 500 * mixedFactor, MergeRate: 15 * mixedFactor, LandingRate: max(mixedFactor, 0.5),
		LargeEditRate: mixedFactor, LargeEditBytes: 24 << 20, BulkFileCount: min(20_000, size.FileCount/100),
	}
	memoryLimitBytes := int64(8 << 30)
	if size.FileCount < repogen.Studio.FileCount {
		memoryLimitBytes = 1536 << 20
	}
	return Scale{name, size, userCount, standingLockCount, memoryLimitBytes, crunch, mixed}
}

var scales = []Scale{
	newScale("small", repogen.Small, 200, 1_000, Workload{
		Warmup: time.Second, Duration: 10 * time.Second, LockRate: 500, PushRate: 10, FetchRate: 2, ListRate: 2, WatcherCount: 50,
	}, 0.1),
	newScale("studio", repogen.Studio, 1_800, 50_000, Workload{
		Warmup: 5 * time.Second, Duration: 30 * time.Second, LockRate: 4_000, PushRate: 100, FetchRate: 30, ListRate: 5, WatcherCount: 1_800,
	}, 1),
	newScale("10x", repogen.TenTimes, 18_000, 500_000, Workload{
		Warmup: 10 * time.Second, Duration: 30 * time.Second, LockRate: 40_000, PushRate: 500, FetchRate: 30, ListRate: 2, WatcherCount: 18_000,
	}, 5),
}

// GetScale returns the scale called small, studio or 10x.
func GetScale(name string) (Scale, error) {
	for _, scale := range scales {
		if scale.Name == name {
			return scale, nil
		}
	}
	return Scale{}, fmt.Errorf("scale %q is not small, studio or 10x", name)
}
