package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	endMarkerNameFormat = "end-%016x-%d-%d"
	newEndMarkerName    = "end.tmp"
	// markerRequiredName is an empty file that is created after the first durable marker, and never renamed.
	markerRequiredName = "end-required"
	// markerInterval separates two renames, and so bounds how far the marker is behind after a kill.
	markerInterval = 100 * time.Millisecond
)

// endMarker is an empty file whose name holds its own identity and the end of the log's durable records.
// It reveals an older log that was copied into the existing segment files, which keep their identity:
//
//   - A tool that only adds and overwrites files leaves the current marker, which is beyond the old log's end.
//   - A tool that also deletes files must create the old marker again, with another identity than its name has.
//   - A copy that was taken during a rename has no marker, but it has the file markerRequiredName.
//
// No change of the files' attributes affects it. A marker is renamed only after the sync that it describes, so
// it needs no sync of its own: after a crash it can only be behind the log.
type endMarker struct {
	fileIdentity uint64
	logEnd
}

// logEnd is the position after a log's last record.
type logEnd struct {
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

// isContradictedByMarker reports whether the end marker is missing, is a copy, or is beyond the records that l
// has replayed.
func (l *Log) isContradictedByMarker() (bool, error) {
	markers, err := listEndMarkers(l.options)
	if err != nil {
		return false, err
	}
	if len(markers) == 0 {
		names, err := l.options.FS.List(l.options.Directory)
		return slices.Contains(names, markerRequiredName), err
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

func (l *Log) getEnd() logEnd {
	if len(l.segments) == 0 {
		return logEnd{}
	}
	return logEnd{l.getLastSegment().number, l.offset}
}

// replaceEndMarkers durably replaces all end markers with one for the end of l.
func (l *Log) replaceEndMarkers() error {
	fs, directory := l.options.FS, l.options.Directory
	// A crash must not leave the directory without a marker, so the new one is durable before any is removed.
	if err := errors.Join(l.marker.moveMarker(l.getEnd()), syncDirectory(fs, directory)); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(fs.PathJoin(directory, markerRequiredName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), removeEndMarkers(l.options, l.marker.path))
}

// markerWriter keeps the end marker of one open Log. Its renames run on a goroutine, because a rename can wait for
// other files' syncs.
type markerWriter struct {
	options Options
	// path is "" until the marker is created. While a goroutine runs, it alone uses path and fileIdentity.
	path         string
	fileIdentity uint64
	goroutines   sync.WaitGroup
	// stopping is closed by stop.
	stopping chan struct{}

	mutex     sync.Mutex
	target    logEnd
	isRunning bool
	// err is the first failure of a goroutine.
	err error
}

// moveMarker renames the marker for end, which must be durable. The first call creates it.
func (w *markerWriter) moveMarker(end logEnd) error {
	fs, previousPath := w.options.FS, w.path
	if previousPath == "" {
		previousPath = fs.PathJoin(w.options.Directory, newEndMarkerName)
		file, err := fs.Create(previousPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.fileIdentity = getFileIdentity(file)
		if err := file.Close(); err != nil {
			return err
		}
	}
	w.path = w.options.getMarkerPath(endMarker{w.fileIdentity, end})
	return fs.Rename(previousPath, w.path)
}

// scheduleMove starts a moveMarker, at once unless one is recent. It returns the error of an earlier one.
func (w *markerWriter) scheduleMove(end logEnd) error {
	if w.options.IsSynchronous {
		return w.moveMarker(end)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.target = end
	if !w.isRunning && w.err == nil {
		w.isRunning = true
		w.goroutines.Go(w.followTarget)
	}
	return w.err
}

func (w *markerWriter) followTarget() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for reached := (logEnd{}); reached != w.target && w.err == nil; {
		reached = w.target
		w.mutex.Unlock()
		err := w.moveMarker(reached)
		select {
		case <-time.After(markerInterval):
		case <-w.stopping:
		}
		w.mutex.Lock()
		w.err = err
	}
	w.isRunning = false
}

// stop returns once the marker has reached its target. Call it once.
func (w *markerWriter) stop() error {
	close(w.stopping)
	w.goroutines.Wait()
	return w.err
}

// removeEndMarkers durably removes all end markers except the one at keptPath.
func removeEndMarkers(options Options, keptPath string) error {
	markers, err := listEndMarkers(options)
	for _, marker := range markers {
		if path := options.getMarkerPath(marker); path != keptPath {
			err = errors.Join(err, options.FS.Remove(path))
		}
	}
	return errors.Join(err, syncDirectory(options.FS, options.Directory))
}
