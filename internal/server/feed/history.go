package feed

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"causal.example/causal/internal/storage/state"
)

const (
	// The history keeps its newest batch, and older ones within both limits.
	maxHistoryAge       = 30 * time.Second
	maxHistoryFileCount = 250_000
	// bytesPerHistoryFile is the heap that one decoded record takes, with a path of about 100 bytes.
	bytesPerHistoryFile = 800
	// encodingLifetime is how long a batch keeps encodings that nobody asks for.
	encodingLifetime = 2 * time.Second
)

// history is an immutable list of batches, with every change after start up to end. Like a batch,
// it may have some of those up to newest.
type history struct {
	start, end, newest cursor
	batches            []*batch
	fileCount          int
	// replaced is closed when the publisher has stored a newer history.
	replaced chan struct{}
}

func newHistory(position cursor) *history {
	return &history{start: position, end: position, newest: position, replaced: make(chan struct{})}
}

// extend returns the history with added appended and expired batches removed.
func (h *history) extend(added *batch, maxFileCount int) *history {
	next := newHistory(h.start)
	next.end, next.newest = added.end, added.newest
	next.batches, next.fileCount = append(slices.Clip(h.batches), added), h.fileCount+added.fileCount
	for len(next.batches) > 1 && (next.fileCount > maxFileCount || time.Since(next.batches[0].createdAt) > maxHistoryAge) {
		next.start, next.fileCount = next.batches[0].newest, next.fileCount-next.batches[0].fileCount
		next.batches = next.batches[1:]
	}
	for _, kept := range next.batches {
		kept.dropUnusedPages()
	}
	return next
}

// listUnseenBatches returns the batches for a client that has every change up to position, and all of
// lastSeen, which may be nil. It returns false if the history lacks some of them.
func (h *history) listUnseenBatches(position cursor, lastSeen *batch) ([]*batch, bool) {
	unseen, isContiguous := h.batches, false
	for index := len(unseen) - 1; index >= 0 && !isContiguous; index-- {
		if isContiguous = unseen[index] == lastSeen; isContiguous {
			unseen = unseen[index+1:]
		}
	}
	firstIndex := sort.Search(len(unseen), func(index int) bool { return unseen[index].newest.isAfter(position) })
	return unseen[firstIndex:], isContiguous || !h.start.isAfter(position)
}

// batch takes a client that has the earlier batches from start to end. It has files in their version as
// of newest, which is after end while a large change is incomplete.
type batch struct {
	start, end, newest cursor
	createdAt          time.Time
	// filesByScope has each scope's files in key order.
	filesByScope map[scopeID][]*state.VersionedFile
	fileCount    int

	mutex       sync.Mutex
	pages       map[batchPageKey]*page
	pagesUsedAt time.Time
}

type batchPageKey struct {
	filter
	hasMore bool
}

func newBatch(start, end, newest cursor, files []*state.VersionedFile) *batch {
	created := &batch{
		start: start, end: end, newest: newest, createdAt: time.Now(),
		filesByScope: map[scopeID][]*state.VersionedFile{}, fileCount: len(files),
	}
	for _, file := range files {
		id := scopeID{file.Repository, file.Scope}
		created.filesByScope[id] = append(created.filesByScope[id], file)
	}
	for id, scopeFiles := range created.filesByScope {
		created.filesByScope[id] = coalesceFiles(scopeFiles)
	}
	return created
}

// coalesceFiles sorts the files of one scope by key, in place, and keeps the newest version of each.
func coalesceFiles(files []*state.VersionedFile) []*state.VersionedFile {
	slices.SortFunc(files, func(left, right *state.VersionedFile) int {
		return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(right.Version, left.Version))
	})
	return slices.CompactFunc(files, func(left, right *state.VersionedFile) bool { return left.Key == right.Key })
}

// selectFiles returns a shared slice in key order.
func (b *batch) selectFiles(selection filter) []*state.VersionedFile {
	files := b.filesByScope[selection.scopeID]
	files = files[sort.Search(len(files), func(index int) bool { return files[index].Key >= selection.prefix }):]
	return files[:sort.Search(len(files), func(index int) bool { return !strings.HasPrefix(string(files[index].Key), string(selection.prefix)) })]
}

// getPage returns the page that all watchers with this filter share.
func (b *batch) getPage(selection filter, hasMore bool) *page {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := batchPageKey{selection, hasMore}
	if b.pages == nil {
		b.pages = map[batchPageKey]*page{}
	}
	if b.pages[key] == nil {
		files := b.selectFiles(selection)
		if len(files) > eventSize {
			files = slices.SortedFunc(slices.Values(files), compareVersions)
		}
		b.pages[key] = &page{files: files, end: b.end, hasMore: hasMore}
	}
	b.pagesUsedAt = time.Now()
	return b.pages[key]
}

func (b *batch) dropUnusedPages() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pages != nil && time.Since(b.pagesUsedAt) > encodingLifetime {
		b.pages = nil
	}
}
