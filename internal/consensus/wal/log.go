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
	// A sync after an overwrite needs no file system journal commit, so it does not wait for other files' writes.
	// A segment that had no spare file is therefore filled with zeros ahead of the records, in zeroFillSteps steps.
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
	// IsSynchronous makes Append prepare and delete segments and rename the end marker itself. The Log then starts
	// no goroutine, so that a simulation is deterministic.
	IsSynchronous bool
}

func (o Options) getSegmentPath(number uint64) string {
	return o.FS.PathJoin(o.Directory, fmt.Sprintf(segmentNameFormat, number))
}

// removeSegments durably deletes each segment before the next.
func (o Options) removeSegments(numbers []uint64) error {
	for _, number := range numbers {
		if err := o.FS.Remove(o.getSegmentPath(number)); err != nil {
			return err
		}
		if err := syncDirectory(o.FS, o.Directory); err != nil {
			return err
		}
	}
	return nil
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
	// spare is nil until the last segment is half full.
	spare *spareFile
	// removal deletes the segments that were last dropped from segments. It is nil before the first.
	removal *fileTask
}

// Append stamps record, makes it durable and starts to delete the segments that its base makes obsolete. After an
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
	if l.spare == nil && l.offset >= l.options.SegmentBytes/2 {
		l.spare = l.options.startSpareFile()
	}
	return l.removeObsoleteSegments()
}

func (l *Log) getLastSegment() *segmentInfo { return &l.segments[len(l.segments)-1] }

// Close closes the log. Call it once.
func (l *Log) Close() error {
	return errors.Join(l.marker.stop(), l.removal.waitForResult(), l.spare.discard(), l.closeSegment())
}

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

// removeObsoleteSegments returns the error of the previous removal. Removals never overlap, which keeps invariant 3.
func (l *Log) removeObsoleteSegments() error {
	if l.removal.isRunning() {
		return nil
	}
	if err := l.removal.waitForResult(); err != nil {
		return err
	}
	var numbers []uint64
	for len(l.segments) > 1 && l.segments[0].highestIndex <= l.base.GetIndex()-l.base.GetArchivedCount() {
		l.index.removeSegment(l.segments[0].number)
		numbers, l.segments = append(numbers, l.segments[0].number), l.segments[1:]
	}
	if len(numbers) > 0 {
		l.removal = l.options.startTask(func() error { return l.options.removeSegments(numbers) })
	}
	return nil
}

// openNextFile returns the file of the next segment, its temporary path, and the number of zeros that it starts with.
func (l *Log) openNextFile() (file vfs.File, path string, filledLength int64, err error) {
	// A spare file that is still being filled serves a later segment.
	if spare := l.spare; spare != nil && !spare.isRunning() {
		if l.spare = nil; spare.waitForResult() == nil {
			return spare.file, spare.path, l.options.SegmentBytes, nil
		}
	}
	path = l.options.FS.PathJoin(l.options.Directory, temporaryName)
	if file, err = l.options.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		// Not every file system can preallocate. A full disk is reported by a later write.
		_ = file.Preallocate(0, l.options.SegmentBytes)
	}
	return file, path, 0, err
}

func (l *Log) startSegment() error {
	number := uint64(1)
	if len(l.segments) > 0 {
		number = l.getLastSegment().number + 1
	}
	fs := l.options.FS
	file, temporaryPath, filledLength, err := l.openNextFile()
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
	l.file, l.salt, l.offset, l.filledLength = file, salt, length, max(length, filledLength)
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
	return salt, int64(len(data)), writeDurably(file, data, 0)
}
