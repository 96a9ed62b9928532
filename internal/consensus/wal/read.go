package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// extentsPerSegment sets the granularity of reads.
	extentsPerSegment = 16
	// readBytes is the size from which ReadEntries reads no further extent.
	readBytes = 4 << 20
)

// extent is a run of records in one segment that holds the current entries from firstIndex to lastIndex.
type extent struct {
	segmentNumber         uint64
	salt                  [saltBytes]byte
	start, end            int64
	firstIndex, lastIndex uint64
}

// entryIndex locates entries on disk. Its methods are safe for concurrent use.
type entryIndex struct {
	mutex sync.Mutex
	// extents is sorted by index, and has no gaps.
	extents []extent
}

// addRecord accounts for record, whose position is in location. An extent grows up to about maxBytes.
func (x *entryIndex) addRecord(record *wire.LogRecord, location extent, maxBytes int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if record.IsSnapshot {
		x.extents = nil
	}
	if len(record.Entries) == 0 {
		return
	}
	location.firstIndex = record.Entries[0].GetIndex()
	location.lastIndex = record.Entries[len(record.Entries)-1].GetIndex()
	if count := len(x.extents); count > 0 {
		last := &x.extents[count-1]
		hasRoom := last.segmentNumber == location.segmentNumber && last.end-last.start < maxBytes
		if hasRoom && last.lastIndex+1 == location.firstIndex {
			last.end, last.lastIndex = location.end, location.lastIndex
			return
		}
	}
	// The record replaces the entries from its first one on.
	x.extents = x.extents[:x.countUpTo(location.firstIndex-1)]
	if count := len(x.extents); count > 0 {
		x.extents[count-1].lastIndex = min(x.extents[count-1].lastIndex, location.firstIndex-1)
	}
	x.extents = append(x.extents, location)
}

// countUpTo returns the number of extents that start at or before index.
func (x *entryIndex) countUpTo(index uint64) int {
	return sort.Search(len(x.extents), func(i int) bool { return x.extents[i].firstIndex > index })
}

func (x *entryIndex) removeSegment(number uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.extents = slices.DeleteFunc(x.extents, func(e extent) bool { return e.segmentNumber == number })
}

func (x *entryIndex) findExtent(index uint64) (extent, bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if count := x.countUpTo(index); count > 0 && index <= x.extents[count-1].lastIndex {
		return x.extents[count-1], true
	}
	return extent{}, false
}

// measureArchive returns the number and the approximate size of the archived entries of base that exist.
func (x *entryIndex) measureArchive(base *wire.LogBase) (entryCount uint64, byteCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	extents := x.extents[:x.countUpTo(base.GetIndex())]
	if len(extents) == 0 || base.GetArchivedCount() == 0 {
		return 0, 0
	}
	for _, e := range extents {
		byteCount += int(e.end - e.start)
	}
	return min(base.ArchivedCount, base.Index+1-extents[0].firstIndex), byteCount
}

// ReadEntries returns a few MiB of consecutive entries from firstIndex up to at most lastIndex, or none if
// they were deleted. It may run concurrently with Append, provided that Append does not replace them.
func (l *Log) ReadEntries(firstIndex, lastIndex uint64) (entries []*raftpb.Entry, err error) {
	for byteCount := int64(0); byteCount < readBytes && firstIndex <= lastIndex; {
		location, isFound := l.index.findExtent(firstIndex)
		if !isFound {
			break
		}
		found, err := l.readExtent(location)
		if err != nil || len(found) == 0 {
			return entries, err
		}
		endIndex := min(lastIndex, location.lastIndex) + 1
		entries = append(entries, found[firstIndex-location.firstIndex:endIndex-location.firstIndex]...)
		firstIndex, byteCount = endIndex, byteCount+location.end-location.start
	}
	return entries, nil
}

// readExtent returns the entries in the records of location, or none if their segment was deleted.
func (l *Log) readExtent(location extent) ([]*raftpb.Entry, error) {
	path := l.options.getSegmentPath(location.segmentNumber)
	file, err := l.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, location.end-location.start)
	if count, err := file.ReadAt(data, location.start); count < len(data) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	var entries []*raftpb.Entry
	for len(data) > 0 {
		payload, record := getPayload(data, location.salt), &wire.LogRecord{}
		if payload == nil || proto.Unmarshal(payload, record) != nil {
			offset := location.end - int64(len(data))
			return nil, fmt.Errorf("%s: %w: damaged record at offset %d", path, ErrCorrupt, offset)
		}
		entries, data = append(entries, record.Entries...), data[recordHeaderBytes+len(payload):]
	}
	return entries, nil
}
