package record

import (
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/latency"
)

// Change is a lock record from the feed.
type Change struct {
	File    *File
	Version uint64
	IsHeld  bool
	LockID  string
	Owner   string
}

// Event is one event of the feed, which many watchers may have received.
type Event struct {
	Changes []Change
	// FirstReceived is its arrival at the first watcher.
	FirstReceived Time
}

// Delivery is the arrival of an event at one watcher.
type Delivery struct {
	Event    *Event
	Received Time
}

// Watcher is what one watcher of the default scope received.
type Watcher struct {
	Prefix     string
	Deliveries []Delivery
}

// FeedReport is the result of CheckFeed.
type FeedReport struct {
	// Visibility has, for each watcher and each release under its prefix, the
	// time from sending the release to the arrival of that or a later record.
	Visibility latency.Summary
	// AcknowledgedVisibility counts from the release's acknowledgement instead, and is 0 for an earlier arrival.
	AcknowledgedVisibility latency.Summary
	// UnseenCount counts the pairs for which no such record arrived.
	UnseenCount int64
	// UnknownLocks are held records of locks that nobody was granted.
	UnknownLocks []Change
}

// fileReleases holds the send and acknowledgement times of a file's releases, in order.
type fileReleases struct {
	path           string
	grants         []*LockRequest
	sent, received []Time
}

// progress says that a watcher who has a change knows of the first releaseCount releases of a file.
type progress struct{ fileIndex, releaseCount int32 }

// CheckFeed matches the releases in the record, all of which must have been
// sent after the watchers connected, with what the watchers received.
func (r *Record) CheckFeed(watchers []Watcher) FeedReport {
	var releases []fileReleases
	fileIndexes := map[*File]int32{}
	files := slices.DeleteFunc(r.ListFiles(), func(file *File) bool { return file.Scope != api.DefaultScope })
	slices.SortFunc(files, func(left, right *File) int { return strings.Compare(left.Path, right.Path) })
	for _, file := range files {
		entry := fileReleases{path: file.Path, grants: file.listGrants()}
		for _, grant := range entry.grants {
			if grant.Release.Received != Never {
				entry.sent, entry.received = append(entry.sent, grant.Release.Sent), append(entry.received, grant.Release.Received)
			}
		}
		fileIndexes[file] = int32(len(releases))
		releases = append(releases, entry)
	}

	var report FeedReport
	events := resolveEvents(watchers, releases, fileIndexes, &report)
	var visibility, acknowledgedVisibility latency.Histogram
	var mutex sync.Mutex
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			var fromSent, fromReceived latency.Histogram
			var unseenCount int64
			for index := worker; index < len(watchers); index += workerCount {
				unseenCount += replayWatcher(watchers[index], events, releases, &fromSent, &fromReceived)
			}
			visibility.Merge(&fromSent)
			acknowledgedVisibility.Merge(&fromReceived)
			mutex.Lock()
			defer mutex.Unlock()
			report.UnseenCount += unseenCount
		})
	}
	workers.Wait()
	report.Visibility, report.AcknowledgedVisibility = visibility.Summarize(), acknowledgedVisibility.Summarize()
	return report
}

// resolveEvents converts the changes of each distinct event to progress.
func resolveEvents(watchers []Watcher, releases []fileReleases, fileIndexes map[*File]int32, report *FeedReport) map[*Event][]progress {
	type fileVersion struct {
		file    *File
		version uint64
	}
	events := map[*Event][]progress{}
	firstReceived := map[fileVersion]Time{}
	for _, watcher := range watchers {
		for _, delivery := range watcher.Deliveries {
			events[delivery.Event] = nil
		}
	}
	for event := range events {
		for _, change := range event.Changes {
			key := fileVersion{change.File, change.Version}
			if earliest, isKnown := firstReceived[key]; !isKnown || event.FirstReceived < earliest {
				firstReceived[key] = event.FirstReceived
			}
		}
	}
	for event := range events {
		steps := make([]progress, 0, len(event.Changes))
		for _, change := range event.Changes {
			fileIndex := fileIndexes[change.File]
			entry := &releases[fileIndex]
			count := slices.IndexFunc(entry.grants, func(grant *LockRequest) bool { return grant.LockID == change.LockID })
			switch {
			case count >= 0 && !change.IsHeld:
				count++
			case count < 0:
				// A record without a known lock stands for the releases sent before any watcher had it.
				count, _ = slices.BinarySearch(entry.sent, firstReceived[fileVersion{change.File, change.Version}])
				if change.IsHeld && !change.File.hasUncertainRequest(change.Owner, event.FirstReceived) {
					report.UnknownLocks = append(report.UnknownLocks, change)
				}
			}
			steps = append(steps, progress{fileIndex, int32(min(count, len(entry.sent)))})
		}
		events[event] = steps
	}
	return events
}

// replayWatcher adds the watcher's delays to the histograms and counts the releases that it missed.
func replayWatcher(
	watcher Watcher, events map[*Event][]progress, releases []fileReleases, fromSent, fromReceived *latency.Histogram,
) (unseenCount int64) {
	first := sort.Search(len(releases), func(index int) bool { return releases[index].path >= watcher.Prefix })
	watched := releases[first:]
	watched = watched[:sort.Search(len(watched), func(index int) bool { return !strings.HasPrefix(watched[index].path, watcher.Prefix) })]
	seenCounts := make([]int32, len(watched))
	for _, delivery := range watcher.Deliveries {
		for _, step := range events[delivery.Event] {
			index := int(step.fileIndex) - first
			for ; index >= 0 && index < len(watched) && seenCounts[index] < step.releaseCount; seenCounts[index]++ {
				fromSent.Add(delivery.Received - watched[index].sent[seenCounts[index]])
				fromReceived.Add(delivery.Received - watched[index].received[seenCounts[index]])
			}
		}
	}
	for index, seenCount := range seenCounts {
		unseenCount += int64(len(watched[index].sent)) - int64(seenCount)
	}
	return unseenCount
}
