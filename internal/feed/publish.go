package feed

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/filekey"
	"causal.example/causal/internal/state"
)

const (
	// coalescingInterval is the least time between two batches.
	coalescingInterval = 100 * time.Millisecond
	// The publisher sleeps for wakeupPause after waking wakeupGroupSize
	// watchers, so that lock requests never wait behind thousands of runnable
	// goroutines.
	wakeupGroupSize = 64
	wakeupPause     = time.Millisecond
	// maxPendingFiles bounds a batch. Past it, watchers read the change index.
	maxPendingFiles = 1 << 20
)

// batch holds the changes after previousSequence, up to sequence.
type batch struct {
	previousSequence, sequence uint64

	files []*state.VersionedFile
	// hasGap reports that some changes are not in files.
	hasGap bool
}

// pendingBatch passes changes from the applying goroutine to the publisher.
type pendingBatch struct {
	mutex sync.Mutex
	batch batch
	ready chan struct{}
}

func (p *pendingBatch) addEvent(event *state.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.batch.hasGap || event.IsReset || len(p.batch.files) >= maxPendingFiles {
		p.batch = batch{hasGap: true}
	} else {
		p.batch.files = append(p.batch.files, event.Files...)
	}
	p.batch.sequence = event.Sequence
	select {
	case p.ready <- struct{}{}:
	default:
	}
}

// takeBatch waits for changes, and returns false if ctx ends first.
func (p *pendingBatch) takeBatch(ctx context.Context) (batch, bool) {
	select {
	case <-p.ready:
	case <-ctx.Done():
		return batch{}, false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := p.batch
	p.batch = batch{previousSequence: taken.sequence, sequence: taken.sequence}
	return taken, true
}

// topic is the list of events for one filter. Only watchers refer to events
// before the tail, so those that every watcher has passed are garbage.
type topic struct {
	filter filter
	// tail is the event that the publisher fills next.
	tail         atomic.Pointer[event]
	watcherCount atomic.Int64
}

// event is one batch as a topic sees it. The other fields may be read once
// ready is closed.
type event struct {
	ready       chan struct{}
	next        *event
	publishedAt time.Time
	batch

	encodeOnce sync.Once
	messages   []*Message
	err        error
}

func newEvent() *event { return &event{ready: make(chan struct{})} }

// getMessages returns the event's changes after position. Callers share one
// encoding, except one that has just caught up to the middle of the batch. All
// are in one epoch, because the epoch changes only across a gap.
func (e *event) getMessages(position cursor) ([]*Message, error) {
	if position.sequence > e.previousSequence {
		return e.encodeMessages(position)
	}
	e.encodeOnce.Do(func() { e.messages, e.err = e.encodeMessages(position) })
	return e.messages, e.err
}

func (b batch) encodeMessages(position cursor) (messages []*Message, err error) {
	files := slices.DeleteFunc(slices.Clone(b.files), func(file *state.VersionedFile) bool { return file.Version <= position.sequence })
	if len(files) == 0 {
		return nil, nil
	}
	slices.SortFunc(files, compareVersions)
	for part := range (page{files: files, end: cursor{position.epoch, b.sequence}}).split() {
		message, err := part.encodeMessage()
		if err != nil {
			return nil, err
		}
		messages = append(messages, message)
	}
	return messages, nil
}

func (t *topic) appendEvent(changes batch) {
	filled := t.tail.Load()
	filled.next, filled.publishedAt, filled.batch = newEvent(), time.Now(), changes
	t.tail.Store(filled.next)
	close(filled.ready)
}

func (f *Feed) runPublisher(ctx context.Context) {
	for {
		changes, ok := f.pending.takeBatch(ctx)
		if !ok {
			return
		}
		start := time.Now()
		f.publishBatch(changes)
		f.publishedSequence.Store(changes.sequence)
		if !sleepUnlessDone(ctx, coalescingInterval-time.Since(start)) {
			return
		}
	}
}

// publishBatch appends an event to each topic that the batch affects. A topic
// that is created meanwhile does not need it: its watcher first catches up to
// a view that includes the batch.
func (f *Feed) publishBatch(changes batch) {
	f.mutex.Lock()
	topics := slices.Collect(maps.Values(f.topics))
	f.mutex.Unlock()
	if len(topics) == 0 {
		return
	}
	filesByScope := coalesceFiles(changes.files)
	var wakeupCount int64
	for _, topic := range topics {
		changes.files = selectPrefix(filesByScope[topic.filter.scopeID], topic.filter.prefix)
		if len(changes.files) == 0 && !changes.hasGap {
			continue
		}
		if wakeupCount >= wakeupGroupSize {
			time.Sleep(wakeupPause)
			wakeupCount = 0
		}
		topic.appendEvent(changes)
		wakeupCount += topic.watcherCount.Load()
	}
}

// coalesceFiles returns each scope's files in key order, each at its newest version.
func coalesceFiles(files []*state.VersionedFile) map[scopeID][]*state.VersionedFile {
	filesByScope := map[scopeID][]*state.VersionedFile{}
	for _, file := range files {
		id := scopeID{file.Repository, file.Scope}
		filesByScope[id] = append(filesByScope[id], file)
	}
	for id, scopeFiles := range filesByScope {
		slices.SortFunc(scopeFiles, func(left, right *state.VersionedFile) int {
			return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(right.Version, left.Version))
		})
		filesByScope[id] = slices.CompactFunc(scopeFiles, func(left, right *state.VersionedFile) bool { return left.Key == right.Key })
	}
	return filesByScope
}

// selectPrefix returns the files, which are in key order, whose keys start with prefix.
func selectPrefix(files []*state.VersionedFile, prefix filekey.Key) []*state.VersionedFile {
	files = files[sort.Search(len(files), func(index int) bool { return files[index].Key >= prefix }):]
	return files[:sort.Search(len(files), func(index int) bool { return !strings.HasPrefix(string(files[index].Key), string(prefix)) })]
}
