package wal

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Allocating and freeing a file's blocks waits for a commit of the file system's journal, and so for the writes of
// other files. Every request waits for Append, so both run beside it. See journal/raft-log-storage.md.

const (
	// A crash may leave the file spareName. The next spare file replaces it, so its content is never used.
	spareName = "segment.spare"
	// zeroWriteBytes limits the page cache's folios, since an overwrite and its sync visit each block of theirs.
	zeroWriteBytes = 32 << 10
	// zeroWritebackBytes limits the bytes that a sync of the log can find ahead of it in the device's queue.
	zeroWritebackBytes = 256 << 10
)

// fileTask is work that runs beside Append. A nil fileTask has finished without an error.
type fileTask struct {
	done chan struct{}
	err  error
}

func (o Options) startTask(work func() error) *fileTask {
	task := &fileTask{done: make(chan struct{})}
	run := func() {
		defer close(task.done)
		task.err = work()
	}
	if o.IsSynchronous {
		run()
	} else {
		go run()
	}
	return task
}

func (t *fileTask) isRunning() bool {
	if t == nil {
		return false
	}
	select {
	case <-t.done:
		return false
	default:
		return true
	}
}

func (t *fileTask) waitForResult() error {
	if t == nil {
		return nil
	}
	<-t.done
	return t.err
}

// spareFile becomes the next segment. Once its task has succeeded, file is open and has SegmentBytes durable zeros.
// After a failure, such as a full disk, the file is gone and the log continues without it.
type spareFile struct {
	*fileTask
	fs          vfs.FS
	path        string
	file        vfs.File
	isDiscarded atomic.Bool
}

func (o Options) startSpareFile() *spareFile {
	spare := &spareFile{fs: o.FS, path: o.FS.PathJoin(o.Directory, spareName)}
	spare.fileTask = o.startTask(func() (err error) {
		if spare.file, err = o.FS.Create(spare.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := spare.writeZeros(o.SegmentBytes); err != nil {
			return errors.Join(err, spare.removeFile())
		}
		return nil
	})
	return spare
}

func (s *spareFile) writeZeros(byteCount int64) error {
	_ = s.file.Preallocate(0, byteCount) // Without it, the file only has more extents.
	zeros := make([]byte, min(zeroWriteBytes, byteCount))
	for offset := int64(0); offset < byteCount && !s.isDiscarded.Load(); {
		writtenBytes, err := s.file.WriteAt(zeros[:min(int64(len(zeros)), byteCount-offset)], offset)
		if offset += int64(writtenBytes); err == nil && offset%zeroWritebackBytes == 0 {
			_, err = s.file.SyncTo(offset)
		}
		if err != nil {
			return err
		}
	}
	return s.file.SyncData()
}

func (s *spareFile) removeFile() error { return errors.Join(s.file.Close(), s.fs.Remove(s.path)) }

// discard ends the task and deletes the file. s may be nil.
func (s *spareFile) discard() error {
	if s == nil {
		return nil
	}
	s.isDiscarded.Store(true)
	if isPresent := s.waitForResult() == nil; isPresent {
		return s.removeFile()
	}
	return nil
}
