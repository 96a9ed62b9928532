package feed

import (
	"context"
	"slices"
	"sort"
	"sync"

	"causal.example/causal/internal/storage/state"
)

// maxLoggedFileCount bounds the log when the publisher falls behind. Past it, watchers read the state.
const maxLoggedFileCount = maxHistoryFileCount + 1<<20

// changeLog passes changes from the applying goroutine to the publisher, which trims it to the history's range.
type changeLog struct {
	mutex sync.Mutex
	// files has, in order of version, every change after the sequence start up to end. Its elements never change.
	files      []*state.VersionedFile
	start, end uint64
	// trimmedCount counts the elements that precede files in its array.
	trimmedCount int
	// hasGap reports that changes were dropped since the last call of takeGap.
	hasGap bool
	ready  chan struct{}
}

func (l *changeLog) addEvent(event *state.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if event.IsReset || len(l.files) >= maxLoggedFileCount {
		l.files, l.start, l.end, l.hasGap = nil, event.Sequence, event.Sequence, true
	} else {
		l.files, l.end = append(l.files, event.Files...), max(l.end, event.Sequence)
	}
	select {
	case l.ready <- struct{}{}:
	default:
	}
}

// waitForChanges returns false if ctx ends first.
func (l *changeLog) waitForChanges(ctx context.Context) bool {
	select {
	case <-l.ready:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *changeLog) takeGap() (hasGap bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasGap, l.hasGap = l.hasGap, false
	return hasGap
}

// countUpTo requires mutex.
func (l *changeLog) countUpTo(sequence uint64) int {
	return sort.Search(len(l.files), func(index int) bool { return l.files[index].Version > sequence })
}

func (l *changeLog) listChanges(afterSequence uint64) (files []*state.VersionedFile, end uint64, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isComplete = afterSequence >= l.start && !l.hasGap
	return slices.Clip(l.files[l.countUpTo(afterSequence):]), max(l.end, afterSequence), isComplete
}

// trim drops the changes up to sequence, which the state must have reached.
func (l *changeLog) trim(sequence uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.countUpTo(sequence)
	l.files, l.start, l.trimmedCount = l.files[count:], max(l.start, sequence), l.trimmedCount+count
	if l.trimmedCount > len(l.files) {
		l.files, l.trimmedCount = slices.Clone(l.files), 0
	}
}

// ListRecentChanges returns every version of a file in any repository after afterSequence, up to the sequence end, in
// order. isComplete is false if memory no longer has all of them. The slice is shared and must not be changed.
func (f *Feed) ListRecentChanges(afterSequence uint64) (files []*state.VersionedFile, end uint64, isComplete bool) {
	return f.changes.listChanges(afterSequence)
}
