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
	// encodingLifetime is how long a batch keeps encodings that nobody asks for.
	encodingLifetime = 2 * time.Second
)

// history is an immutable list of the batches from start to end.
type history struct {
	start, end cursor
	batches    []*batch
	fileCount  int
	// replaced is closed when the publisher has stored a newer history.
	replaced chan struct{}
}

func newHistory(position cursor) *history {
	return &history{start: position, end: position, replaced: make(chan struct{})}
}

// extend returns the history with newest appended and expired batches removed.
func (h *history) extend(newest *batch) *history {
	next := newHistory(h.start)
	next.end, next.batches, next.fileCount = newest.end, append(slices.Clip(h.batches), newest), h.fileCount+newest.fileCount
	for len(next.batches) > 1 && (next.fileCount > maxHistoryFileCount || time.Since(next.batches[0].createdAt) > maxHistoryAge) {
		next.start, next.fileCount = next.batches[0].end, next.fileCount-next.batches[0].fileCount
		next.batches = next.batches[1:]
	}
	for _, kept := range next.batches {
		kept.dropUnusedPages()
	}
	return next
}

// listBatchesAfter returns the batches that end after position, which is not before start.
func (h *history) listBatchesAfter(position cursor) []*batch {
	return h.batches[sort.Search(len(h.batches), func(index int) bool { return h.batches[index].end.isAfter(position) }):]
}

// batch has the newest version of each file that changed after start, up to end.
type batch struct {
	start, end cursor
	createdAt  time.Time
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

func newBatch(start, end cursor, files []*state.VersionedFile) *batch {
	created := &batch{start: start, end: end, createdAt: time.Now(), filesByScope: map[scopeID][]*state.VersionedFile{}, fileCount: len(files)}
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
		files := slices.Clone(b.selectFiles(selection))
		slices.SortFunc(files, compareVersions)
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
