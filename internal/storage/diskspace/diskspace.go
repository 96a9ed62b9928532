// Package diskspace keeps part of a file system free for the log and the state, without which a replica can
// neither vote nor collect garbage.
//
// Invariant: no write of objects begins unless its Class's part of the reserve stays free.
package diskspace

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// The reserve is a tenth of the file system within these bounds, and never more than half of it. The log
	// levels off below minReserveBytes, unless a member is far behind.
	minReserveBytes = 128 << 20
	maxReserveBytes = 2 << 30
	// smallStreamBytes is how much of a pack counts as Small.
	smallStreamBytes = 1 << 20
	// maxBufferedBytes is how much of a pack its receiver may hold in memory, and write later.
	maxBufferedBytes = 4 << 20
)

// Class is the number of quarters of the reserve that a write must leave free.
type Class uint64

const (
	// Bulk is for LFS objects and large packs.
	Bulk Class = 4
	// Small is for small pushes and for temporary packs, which go on after Bulk writes have used up their space.
	Small Class = 3
	// Committed is for the small pushes that the log has already committed.
	Committed Class = 2
)

// Usage describes a file system.
type Usage struct {
	// FreeBytes is what an unprivileged process can still write.
	FreeBytes    uint64
	ReserveBytes uint64
}

// readSize is a variable for the build tag simulateddisk.
var readSize = func(path string) (totalBytes, freeBytes uint64, err error) {
	var status unix.Statfs_t
	err = unix.Statfs(path, &status)
	return status.Blocks * uint64(status.Bsize), status.Bavail * uint64(status.Bsize), err
}

// GetUsage describes the file system of path.
func GetUsage(path string) (Usage, error) {
	totalBytes, freeBytes, err := readSize(path)
	if err != nil {
		return Usage{}, fmt.Errorf("read the free space of %s: %w", path, err)
	}
	return Usage{
		FreeBytes:    freeBytes,
		ReserveBytes: min(max(totalBytes/10, minReserveBytes), maxReserveBytes, totalBytes/2),
	}, nil
}

// Check returns an error that matches syscall.ENOSPC unless class may write byteCount bytes to the file system
// of path. It accepts any write where the file system reports no size.
func Check(path string, class Class, byteCount int64) error {
	usage, err := GetUsage(path)
	keptBytes := usage.ReserveBytes / 4 * uint64(class)
	if err != nil || keptBytes == 0 || usage.FreeBytes >= keptBytes+uint64(byteCount) {
		return err
	}
	return fmt.Errorf("%w: %d more bytes do not fit in %s, where %d MiB are free and %d MiB are reserved",
		syscall.ENOSPC, byteCount, path, usage.FreeBytes>>20, keptBytes>>20)
}

// IsFull reports whether err comes from Check, from a full file system or from a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Meter is a Writer that stores nothing. It calls Check for each write of one pack to Directory, as Small up to
// smallStreamBytes and then as Bulk.
type Meter struct {
	Directory string
	// IsCommitted selects Committed in place of Small.
	IsCommitted bool
	totalBytes  int64
}

var _ io.Writer = (*Meter)(nil)

func (m *Meter) Write(data []byte) (int, error) {
	m.totalBytes += int64(len(data))
	unwrittenBytes := max(int64(len(data)), min(m.totalBytes, maxBufferedBytes))
	class := Small
	if m.totalBytes > smallStreamBytes {
		class = Bulk
	} else if m.IsCommitted {
		class = Committed
	}
	if err := Check(m.Directory, class, unwrittenBytes); err != nil {
		return 0, err
	}
	return len(data), nil
}
