package checker

import (
	"cmp"
	"slices"
	"time"

	"causal.example/causal/internal/testing/faults/history"
)

// lagLimit is the longest time for which a follower may report a majority while it lacks an entry that another replica has applied.
const lagLimit = 10 * time.Second

// checkStatus requires a follower that is catching up to say so, because clients and load balancers choose replicas by their status.
func checkStatus(report *Report, record *history.History, status *timeline) {
	probes := slices.SortedStableFunc(slices.Values(record.Probes), func(left, right *history.Probe) int { return cmp.Compare(left.Time, right.Time) })
	// expectedIndex is the highest index in probes[:oldCount], which are older than lagLimit.
	var expectedIndex uint64
	oldCount := 0
	for _, probe := range probes {
		period := history.Interval{Start: probe.Time - lagLimit, End: probe.Time}
		for ; probes[oldCount].Time < period.Start; oldCount++ {
			expectedIndex = max(expectedIndex, probes[oldCount].AppliedIndex)
		}
		if status.following.contains(probe.Replica, period) {
			report.require(RuleStatusCurrent, probe.AppliedIndex >= expectedIndex, "replica %s reported a majority in %v and reached index %d; expected at least %d",
				probe.Replica, period, probe.AppliedIndex, expectedIndex)
		}
	}
}
