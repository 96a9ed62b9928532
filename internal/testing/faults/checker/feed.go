package checker

import (
	"math"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	visibilityLimit = 5 * time.Second
	streamEndLimit  = 3 * time.Second
)

// delivery is a record with the time at which a watcher received it.
type delivery struct {
	*history.Record
	time history.Time
}

// deliveries maps a path, and then a watcher, to what that watcher received.
type deliveries map[string]map[string][]delivery

func checkFeed(report *Report, record *history.History, status *timeline) {
	received := checkFeedOrder(report, record)
	streams := trimDeadStreams(record, status)
	checkReleaseVisibility(report, record, streams, status, received)
	for _, stream := range streams {
		for _, period := range slices.Concat(status.withoutQuorum[stream.Replica], status.isolated[stream.Replica]) {
			if stream.End < period.Start || stream.Start > period.End {
				continue
			}
			limit := history.Interval{Start: period.Start, End: max(period.Start+streamEndLimit, stream.Start)}
			if period.Contains(limit) && status.responsive.contains(stream.Replica, limit) {
				report.addDuration(RuleStreamEnds, min(stream.End, period.End)-period.Start)
				report.require(RuleStreamEnds, stream.End <= limit.End, "replica %s had no majority in %v, and streamed to %s in %v",
					stream.Replica, period, stream.Watcher, stream.Interval)
			}
		}
	}
}

// trimDeadStreams ends each stream with the process that served it, because a power loss closes no
// connection. A start or an event in the second half of a restart comes from the next process.
func trimDeadStreams(record *history.History, status *timeline) []*history.Stream {
	eventTimes := map[string][]history.Time{}
	for _, event := range record.Events {
		eventTimes[event.Watcher] = append(eventTimes[event.Watcher], event.Time)
	}
	streams := make([]*history.Stream, len(record.Streams))
	for index, stream := range record.Streams {
		lastAlive, times := stream.Start, eventTimes[stream.Watcher]
		if count, _ := slices.BinarySearch(times, stream.End+1); count > 0 {
			lastAlive = max(lastAlive, times[count-1])
		}
		streams[index] = new(*stream)
		for _, restart := range status.restarts[stream.Replica] {
			if lastAlive < (restart.Start+restart.End)/2 {
				streams[index].End = min(streams[index].End, max(lastAlive, restart.Start))
			}
		}
	}
	return streams
}

// checkFeedOrder requires that versions never fall, that a version means the
// same at every replica, and that a released lock never returns.
func checkFeedOrder(report *Report, record *history.History) deliveries {
	type version struct {
		path   string
		number uint64
	}
	owners := map[string]string{}
	for _, operation := range record.Operations {
		for _, file := range operation.Files {
			if file.Owner != "" {
				owners[file.LockID] = file.Owner
			}
		}
	}
	received, records := deliveries{}, map[version]*history.Record{}
	for _, event := range record.Events {
		report.require(RuleFeedOrder, !event.IsReset, "%s was reset at %v, although it has a cursor", event.Watcher, event.Time)
		for index := range event.Records {
			current := &event.Records[index]
			key := version{current.Path, current.Version}
			if records[key] == nil {
				records[key] = current
			}
			if received[current.Path] == nil {
				received[current.Path] = map[string][]delivery{}
			}
			earlier := received[current.Path][event.Watcher]
			conflict := slices.IndexFunc(earlier, func(old delivery) bool {
				return old.Version > current.Version || old.Owner == "" && current.Owner != "" && old.LockID == current.LockID
			})
			owner, isOwnerKnown := owners[current.LockID]
			report.require(RuleFeedOrder, conflict < 0 && *records[key] == *current && (current.Owner == "" || !isOwnerKnown || owner == current.Owner),
				"%s received %+v at %v, which contradicts an earlier record or the lock's grant", event.Watcher, current, event.Time)
			received[current.Path][event.Watcher] = append(earlier, delivery{current, event.Time})
		}
	}
	return received
}

// findVisibleTime returns when a watcher's view of a file first included a
// release. Coalescing may hide the marker, so any record counts that does not
// show the released lock and is newer than all that had reached anyone when the release was sent.
func findVisibleTime(byWatcher map[string][]delivery, watcher, lockID string, sent history.Time) history.Time {
	var oldVersion uint64
	for _, records := range byWatcher {
		for _, record := range records {
			if record.time < sent || record.Owner != "" && record.LockID == lockID {
				oldVersion = max(oldVersion, record.Version)
			}
		}
	}
	for _, record := range byWatcher[watcher] {
		if record.Version > oldVersion {
			return record.time
		}
	}
	return math.MaxInt64
}

func checkReleaseVisibility(report *Report, record *history.History, allStreams []*history.Stream, status *timeline, received deliveries) {
	streams := map[string][]*history.Stream{}
	for _, stream := range allStreams {
		if stream.End-stream.Start >= visibilityLimit {
			streams[stream.Watcher] = append(streams[stream.Watcher], stream)
		}
	}
	firstSent, isChecked := map[string]history.Time{}, map[string]bool{}
	for _, operation := range record.Operations {
		if operation.Scope != api.DefaultScope || operation.Kind != history.KindRelease && !operation.HasUnlock {
			continue
		}
		if _, isRepeated := firstSent[operation.RequestID]; !isRepeated {
			firstSent[operation.RequestID] = operation.Start
		}
		if operation.Code != history.Accepted || isChecked[operation.RequestID] {
			continue
		}
		isChecked[operation.RequestID] = true
		for watcher, streams := range streams {
			limit, isConnected := findConnectedPeriod(streams, status, operation.End)
			for _, file := range operation.Files {
				if isConnected && file.Code == "" {
					visible := findVisibleTime(received[file.Path], watcher, file.LockID, firstSent[operation.RequestID])
					report.addDuration(RuleReleaseVisible, min(visible, limit.End)-limit.Start)
					report.require(RuleReleaseVisible, visible <= limit.End, "%s was connected in %v and did not see %v", watcher, limit, describedOperation{operation})
				}
			}
		}
	}
}

// findConnectedPeriod returns a period of visibilityLimit in which a watcher was
// connected to a running replica. It starts at from, or else when a later stream does.
func findConnectedPeriod(streams []*history.Stream, status *timeline, from history.Time) (history.Interval, bool) {
	for _, stream := range streams {
		start := max(from, stream.Start)
		if period := (history.Interval{Start: start, End: start + visibilityLimit}); stream.Contains(period) && status.responsive.contains(stream.Replica, period) {
			return period, true
		}
	}
	return history.Interval{}, false
}
