package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	endMarkerNameFormat = "end-%016x-%d-%d"
	newEndMarkerName    = "end.tmp"
)

// endMarker is an empty file whose name holds its own identity and the end of the log's durable records.
// It reveals an older log that was copied into the existing segment files, which keep their identity:
//
//   - A tool that only adds and overwrites files leaves the current marker, which is beyond the old log's end.
//   - A tool that also deletes files must create the old marker again, with another identity than its name has.
//
// No change of the files' attributes affects it. A marker is renamed only after the sync that it describes, so
// it needs no sync of its own: after a crash it can only be behind the log, or absent.
type endMarker struct {
	fileIdentity  uint64
	segmentNumber uint64
	offset        int64
}

func (m endMarker) getName() string {
	return fmt.Sprintf(endMarkerNameFormat, m.fileIdentity, m.segmentNumber, m.offset)
}

func (o Options) getMarkerPath(marker endMarker) string {
	return o.FS.PathJoin(o.Directory, marker.getName())
}

func listEndMarkers(options Options) ([]endMarker, error) {
	names, err := options.FS.List(options.Directory)
	var markers []endMarker
	for _, name := range names {
		var marker endMarker
		_, err := fmt.Sscanf(name, endMarkerNameFormat, &marker.fileIdentity, &marker.segmentNumber, &marker.offset)
		if err == nil && name == marker.getName() {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// isContradictedByMarker reports whether an end marker is a copy, or is beyond the records that l has replayed.
func (l *Log) isContradictedByMarker() (bool, error) {
	markers, err := listEndMarkers(l.options)
	if err != nil {
		return false, err
	}
	lastNumber := l.getLastSegment().number
	for _, marker := range markers {
		if marker.segmentNumber > lastNumber || marker.segmentNumber == lastNumber && marker.offset > l.offset {
			return true, nil
		}
		file, err := l.options.FS.Open(l.options.getMarkerPath(marker))
		if err != nil {
			return false, err
		}
		isCopy := getFileIdentity(file) != marker.fileIdentity
		if err := file.Close(); err != nil || isCopy {
			return isCopy, err
		}
	}
	return false, nil
}

// advanceEndMarker moves this Log's end marker to the end of the last record, which must be durable. The first
// call creates the marker.
func (l *Log) advanceEndMarker() error {
	fs, previousPath := l.options.FS, l.markerPath
	if previousPath == "" {
		previousPath = fs.PathJoin(l.options.Directory, newEndMarkerName)
		file, err := fs.Create(previousPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.markerIdentity = getFileIdentity(file)
		if err := file.Close(); err != nil {
			return err
		}
	}
	l.markerPath = l.options.getMarkerPath(endMarker{l.markerIdentity, l.getLastSegment().number, l.offset})
	return fs.Rename(previousPath, l.markerPath)
}

// removeEarlierEndMarkers durably removes the end markers that this Log has not created.
func (l *Log) removeEarlierEndMarkers() error {
	markers, err := listEndMarkers(l.options)
	for _, marker := range markers {
		if path := l.options.getMarkerPath(marker); path != l.markerPath {
			err = errors.Join(err, l.options.FS.Remove(path))
		}
	}
	return errors.Join(err, syncDirectory(l.options.FS, l.options.Directory))
}
