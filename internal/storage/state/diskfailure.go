package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullDiskRetryDelay spaces Pebble's attempts to write to a full disk, which it
// would otherwise repeat without a pause.
const fullDiskRetryDelay = 500 * time.Millisecond

// watchForDiskFailure calls fail when a flush under options fails because of the
// disk. Pebble itself retries such a flush forever, and blocks its callers meanwhile.
func watchForDiskFailure(options *pebble.Options, fail context.CancelCauseFunc) {
	options.FS = vfs.OnDiskFull(options.FS, func() { time.Sleep(fullDiskRetryDelay) })
	options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if isDiskFailure(info.Err) {
			fail(fmt.Errorf("flush state: %w", info.Err))
		}
	}
}

// isDiskFailure reports whether value is an error of a full or failed disk.
func isDiskFailure(value any) bool {
	err, _ := value.(error)
	errno, _ := errors.AsType[syscall.Errno](err)
	failures := []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EIO}
	return slices.Contains(failures, errno)
}

// flushMemTables waits for a flush, or for a disk failure.
func (s *Store) flushMemTables() error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush state: %w", err)
	}
	select {
	case <-flushed:
		return nil
	case <-s.failure.Done():
		return context.Cause(s.failure)
	}
}
