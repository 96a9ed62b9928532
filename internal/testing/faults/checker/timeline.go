package checker

import (
	"slices"
	"sort"
	"time"

	"causal.example/causal/internal/testing/faults/history"
)

const (
	// maxProbeGap is the longest silence of a replica that still counts as running and connected.
	maxProbeGap = 750 * time.Millisecond
	// maxClockOffset is the largest Probe.ClockOffset of a correct clock. It allows for the duration of the probe.
	maxClockOffset = time.Second
)

// periods holds, by replica, disjoint intervals in time order.
type periods map[string][]history.Interval

// contains reports whether one period of replica contains all of interval.
func (p periods) contains(replica string, interval history.Interval) bool {
	intervals := p[replica]
	index := sort.Search(len(intervals), func(index int) bool { return intervals[index].End >= interval.End })
	return index < len(intervals) && intervals[index].Contains(interval)
}

// overlapsAny reports whether a period of any replica overlaps interval.
func (p periods) overlapsAny(interval history.Interval) bool {
	for _, intervals := range p {
		if slices.ContainsFunc(intervals, func(period history.Interval) bool {
			return period.Start <= interval.End && interval.Start <= period.End
		}) {
			return true
		}
	}
	return false
}

// timeline says when each replica was in which condition.
type timeline struct {
	// responsive, withoutQuorum and cutOff come from the probes, and each implies the one before.
	responsive, withoutQuorum, cutOff periods
	// following and withWrongClock come from the probes too. A replica in following has a majority and another leader.
	following, withWrongClock periods
	// isolated comes from the injected faults.
	isolated periods
	// restarts last from the last probe of one process to the first probe of the next.
	restarts periods
}

func newTimeline(record *history.History) *timeline {
	status := &timeline{
		responsive:     findPeriods(record.Probes, func(*history.Probe) bool { return true }),
		withoutQuorum:  findPeriods(record.Probes, func(probe *history.Probe) bool { return !probe.HasQuorum }),
		cutOff:         findPeriods(record.Probes, func(probe *history.Probe) bool { return probe.IsCutOff }),
		following:      findPeriods(record.Probes, func(probe *history.Probe) bool { return probe.HasQuorum && !probe.IsLeader }),
		withWrongClock: findPeriods(record.Probes, func(probe *history.Probe) bool { return probe.ClockOffset.Abs() > maxClockOffset }),
		isolated:       periods{},
		restarts:       findRestarts(record.Probes),
	}
	for _, fault := range record.Faults {
		for _, replica := range fault.Isolated {
			status.isolated[replica] = append(status.isolated[replica], fault.Interval)
		}
	}
	for _, intervals := range status.isolated {
		slices.SortFunc(intervals, func(left, right history.Interval) int { return int(left.Start - right.Start) })
	}
	return status
}

// findPeriods returns the runs of probes that all match, with no gap above maxProbeGap.
func findPeriods(probes []*history.Probe, isMatch func(*history.Probe) bool) periods {
	found, isOpen := periods{}, map[string]bool{}
	for _, probe := range probes {
		intervals, wasOpen := found[probe.Replica], isOpen[probe.Replica]
		switch isOpen[probe.Replica] = isMatch(probe); {
		case !isOpen[probe.Replica]:
		case wasOpen && probe.Time-intervals[len(intervals)-1].End <= maxProbeGap:
			intervals[len(intervals)-1].End = probe.Time
		default:
			found[probe.Replica] = append(intervals, history.Interval{Start: probe.Time, End: probe.Time})
		}
	}
	return found
}

func findRestarts(probes []*history.Probe) periods {
	found, previousTimes := periods{}, map[string]history.Time{}
	for _, probe := range probes {
		if probe.IsRestarted {
			found[probe.Replica] = append(found[probe.Replica], history.Interval{Start: previousTimes[probe.Replica], End: probe.Time})
		}
		previousTimes[probe.Replica] = probe.Time
	}
	return found
}
