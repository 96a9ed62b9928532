// Package wal stores a replica's Raft log and state in checksummed segment files.
//
// Invariants:
//  1. Each Append writes one record and syncs it, so only the last record can be torn.
//  2. A segment appears under its name only with a durable header and a first record that repeats
//     the current state and base, so older segments are needed only for their entries.
//  3. Segment numbers are consecutive, and segments are deleted oldest first.
//  4. The end marker is never beyond the durable records, so one that is proves that records were lost.
//
// Open returns the entries after the base, and ReadEntries those before it. Apart from ReadEntries, a Log is
// not safe for concurrent use.
package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"causal.example/causal/internal/consensus/wire"
)

const (
	defaultSegmentBytes = 16 << 20
	// A segment is filled with zeros ahead of the records, in zeroFillSteps steps. A sync after an
	// overwrite needs no file system journal commit, so it does not wait for other files' writes.
	zeroFillSteps = 16
	// maxRetainedBufferBytes limits the encoding buffer that is kept between appends.
	maxRetainedBufferBytes = 4 << 20
	segmentNameFormat      = "%016d.log"
	temporaryName          = "segment.tmp"
)

var (
	// ErrCorrupt reports that durable data is damaged or missing.
	ErrCorrupt = errors.New("the log is corrupt")
	// ErrUnsupportedVersion reports a log that another release of the program wrote.
	ErrUnsupportedVersion = errors.New("the log has an unsupported format version")
)

// Options locates a log.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the preallocated size of a segment, 16 MiB by default. The last record of a
	// segment may extend past it.
	SegmentBytes int64
}

func (o Options) getSegmentPath(number uint64) string {
	return o.FS.PathJoin(o.Directory, fmt.Sprintf(segmentNameFormat, number))
}

func (o Options) removeSegment(number uint64) error {
	if err := o.FS.Remove(o.getSegmentPath(number)); err != nil {
		return err
	}
	return syncDirectory(o.FS, o.Directory)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type segmentInfo struct {
	number uint64
	// highestIndex is the highest index of an entry in the segment.
	highestIndex uint64
}

// Log is an open log.
type Log struct {
	options  Options
	segments []segmentInfo
	index    entryIndex
	// file is the last segment, or nil if there is none. offset is the end of its valid data.
	file   vfs.File
	salt   [saltBytes]byte
	offset int64
	// filledLength is the length of the file's prefix that this process has written.
	filledLength int64
	state        *wire.ReplicaState
	base         *wire.LogBase
	buffer       []byte
	marker       *markerWriter
}

// Append stamps record, makes it durable and deletes the segments that its base makes obsolete. After an
// error the caller must not append again, because a failed sync leaves the file's content unknown.
func (l *Log) Append(record *wire.LogRecord) error {
	if l.file == nil || l.offset >= l.options.SegmentBytes {
		if err := l.startSegment(); err != nil {
			return fmt.Errorf("create a log segment in %s: %w", l.options.Directory, err)
		}
	}
	record.WrittenAt = time.Now().UnixNano()
	data, err := appendRecord(l.buffer[:0], l.salt, record)
	if err != nil {
		return err
	}
	end := l.offset + int64(len(data))
	if end > l.filledLength {
		l.filledLength = max(end, min(end+l.options.SegmentBytes/zeroFillSteps, l.options.SegmentBytes))
		data = append(data, make([]byte, l.filledLength-end)...)
	}
	if cap(data) <= maxRetainedBufferBytes {
		l.buffer = data
	}
	if err := writeDurably(l.file, data, l.offset); err != nil {
		return fmt.Errorf("append to the log in %s: %w", l.options.Directory, err)
	}
	l.trackRecord(record, end)
	if err := l.marker.scheduleMove(l.getEnd()); err != nil {
		return fmt.Errorf("rename the end marker of the log: %w", err)
	}
	return l.removeObsoleteSegments()
}

func (l *Log) getLastSegment() *segmentInfo { return &l.segments[len(l.segments)-1] }

// Close closes the log. Call it once.
func (l *Log) Close() error { return errors.Join(l.marker.stop(), l.closeSegment()) }

func (l *Log) closeSegment() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}

func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// trackRecord accounts for a record of the last segment, which lies between offset and end.
func (l *Log) trackRecord(record *wire.LogRecord, end int64) {
	segment := l.getLastSegment()
	location := extent{segmentNumber: segment.number, salt: l.salt, start: l.offset, end: end}
	l.index.addRecord(record, location, l.options.SegmentBytes/extentsPerSegment)
	l.offset = end
	if record.State != nil {
		l.state = record.State
	}
	if record.Base != nil {
		l.base = record.Base
	}
	if count := len(record.Entries); count > 0 {
		segment.highestIndex = max(segment.highestIndex, record.Entries[count-1].GetIndex())
	}
}

func (l *Log) removeObsoleteSegments() error {
	for len(l.segments) > 1 && l.segments[0].highestIndex <= l.base.GetIndex()-l.base.GetArchivedCount() {
		l.index.removeSegment(l.segments[0].number)
		if err := l.options.removeSegment(l.segments[0].number); err != nil {
			return err
		}
		l.segments = l.segments[1:]
	}
	return nil
}

func (l *Log) startSegment() error {
	number := uint64(1)
	if len(l.segments) > 0 {
		number = l.getLastSegment().number + 1
	}
	fs := l.options.FS
	temporaryPath := fs.PathJoin(l.options.Directory, temporaryName)
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	salt, length, err := l.initializeSegment(file)
	if err == nil {
		err = fs.Rename(temporaryPath, l.options.getSegmentPath(number))
	}
	if err == nil {
		err = errors.Join(syncDirectory(fs, l.options.Directory), l.closeSegment())
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.salt, l.offset, l.filledLength = file, salt, length, length
	l.segments = append(l.segments, segmentInfo{number: number})
	return nil
}

// initializeSegment writes the header and the first record, and returns their total length.
func (l *Log) initializeSegment(file vfs.File) (salt [saltBytes]byte, length int64, err error) {
	rand.Read(salt[:])
	data, err := encodeHeader(segmentHeader{
		Magic:          [8]byte([]byte(segmentMagic)),
		Version:        formatVersion,
		Salt:           salt,
		FileIdentity:   getFileIdentity(file),
		PreviousLength: uint64(l.offset),
	})
	if err != nil {
		return salt, 0, err
	}
	if data, err = appendRecord(data, salt, &wire.LogRecord{State: l.state, Base: l.base}); err != nil {
		return salt, 0, err
	}
	// Not every file system can preallocate. A full disk is reported by a later write.
	_ = file.Preallocate(0, l.options.SegmentBytes)
	return salt, int64(len(data)), writeDurably(file, data, 0)
}
