package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// Contents is what a log holds.
type Contents struct {
	State *wire.ReplicaState
	// Base is nil if the log is empty.
	Base *wire.LogBase
	// Entries are consecutive and start right after Base.
	Entries []*raftpb.Entry
	// ArchivedCount is the number of entries up to Base that ReadEntries can return, and ArchivedBytes their size.
	ArchivedCount uint64
	ArchivedBytes int
	// PendingSnapshot is the last snapshot whose installation was announced.
	PendingSnapshot *wire.LogBase
	// LastEntryWrittenAt is when the last entry or snapshot was stored, in Unix nanoseconds, or 0 if unknown.
	LastEntryWrittenAt int64
}

// Open reads the log, ignoring a torn last record. It creates the directory if that is missing. If the files
// are copies of the ones that were written, or have lost durable records, it durably sets State.IsCopy.
func Open(options Options) (*Log, *Contents, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	if err := options.FS.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, nil, err
	}
	if err := syncDirectory(options.FS, options.FS.PathDir(options.Directory)); err != nil {
		return nil, nil, err
	}
	numbers, err := listSegments(options)
	if err != nil {
		return nil, nil, err
	}
	log, contents := &Log{options: options, state: &wire.ReplicaState{}}, &Contents{}
	log.marker = &markerWriter{options: options, stopping: make(chan struct{})}
	var last decodedSegment
	for _, number := range numbers {
		if last, err = log.replaySegment(number, contents); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", options.getSegmentPath(number), err)
		}
	}
	contents.State, contents.Base = log.state, log.base
	contents.ArchivedCount, contents.ArchivedBytes = log.index.measureArchive(log.base)
	if err := contents.checkEntries(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", options.Directory, err)
	}
	if len(numbers) > 0 {
		err = log.reopenSegment(numbers[len(numbers)-1], last)
	}
	// The earlier markers are the evidence of a copy, so they stay until State.IsCopy is durable.
	if err == nil {
		err = log.replaceEndMarkers()
	}
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return log, contents, nil
}

// Erase deletes a log that is not open. If it is interrupted, Open finds either the complete log or
// ErrCorrupt.
func Erase(options Options) error {
	numbers, err := listSegments(options)
	if err != nil {
		return err
	}
	return options.removeSegments(numbers)
}

func listSegments(options Options) ([]uint64, error) {
	names, err := options.FS.List(options.Directory)
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && name == fmt.Sprintf(segmentNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

func (l *Log) replaySegment(number uint64, contents *Contents) (decodedSegment, error) {
	data, err := readFile(l.options.FS, l.options.getSegmentPath(number))
	if err != nil {
		return decodedSegment{}, err
	}
	segment, err := decodeSegment(data)
	if err != nil {
		return decodedSegment{}, err
	}
	if count := len(l.segments); count > 0 &&
		(l.segments[count-1].number+1 != number || segment.header.PreviousLength != uint64(l.offset)) {
		return decodedSegment{}, fmt.Errorf("%w: the preceding segment is missing or truncated", ErrCorrupt)
	}
	l.segments = append(l.segments, segmentInfo{number: number})
	l.salt, l.offset = segment.header.Salt, headerBytes
	for i, record := range segment.records {
		l.trackRecord(record, int64(segment.ends[i]))
		if record.IsSnapshot {
			contents.Entries = nil
		}
		contents.Entries = wire.MergeEntries(contents.Entries, record.Entries)
		if record.IsSnapshot || len(record.Entries) > 0 {
			contents.LastEntryWrittenAt = record.WrittenAt
		}
		contents.PendingSnapshot = cmp.Or(record.PendingSnapshot, contents.PendingSnapshot)
	}
	// The archive can be far larger than memory.
	contents.Entries = slices.DeleteFunc(contents.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= l.base.GetIndex()
	})
	return segment, nil
}

// reopenSegment prepares the last segment for appends, which overwrite a torn record.
func (l *Log) reopenSegment(number uint64, segment decodedSegment) error {
	file, err := l.options.FS.OpenReadWrite(l.options.getSegmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file = file
	// After a process crash, the last record or the segment's name may be only in the page cache.
	// After a failed sync, Linux marks the record's pages clean, so only writing it again stores it.
	err = writeDurably(file, segment.lastRecord, int64(segment.length-len(segment.lastRecord)))
	if err := errors.Join(err, syncDirectory(l.options.FS, l.options.Directory)); err != nil {
		return err
	}
	isContradicted, err := l.isContradictedByMarker()
	if err != nil {
		return err
	}
	if isContradicted || getFileIdentity(file) != segment.header.FileIdentity {
		l.state.IsCopy = true
		return l.startSegment()
	}
	return nil
}

// checkEntries checks that the entries follow Base without a gap, and reach the commit index.
func (c *Contents) checkEntries() error {
	for i, entry := range c.Entries {
		if expected := c.Base.GetIndex() + 1 + uint64(i); entry.GetIndex() != expected {
			return fmt.Errorf("%w: entry %d is missing", ErrCorrupt, expected)
		}
	}
	if lastIndex := c.Base.GetIndex() + uint64(len(c.Entries)); c.State.Commit > lastIndex {
		return fmt.Errorf("%w: commit index %d is above the last index %d", ErrCorrupt, c.State.Commit, lastIndex)
	}
	return nil
}

// GetTerm returns the term of the base or the entry at index, or 0 if the log has neither.
func (c *Contents) GetTerm(index uint64) uint64 {
	switch baseIndex := c.Base.GetIndex(); {
	case index == baseIndex:
		return c.Base.GetTerm()
	case index < baseIndex || index > baseIndex+uint64(len(c.Entries)):
		return 0
	default:
		return c.Entries[index-baseIndex-1].GetTerm()
	}
}
