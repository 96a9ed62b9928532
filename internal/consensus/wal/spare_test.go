package wal

import (
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/wire"
)

const spareTestSegmentBytes = 1024

// openWithInjector returns an open log with base index 1 on disk, whose operations first pass inject.
func openWithInjector(t *testing.T, disk vfs.FS, inject func(errorfs.Op) error) (*Log, Options) {
	injectedFS := errorfs.Wrap(&atomicRenameFS{FS: disk}, errorfs.InjectorFunc(inject))
	options := Options{FS: injectedFS, Directory: "/log", SegmentBytes: spareTestSegmentBytes}
	log, _, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, log.Append(&wire.LogRecord{State: &wire.ReplicaState{MemberId: 7}, Base: &wire.LogBase{Index: 1, Term: 1}}))
	options.FS = disk
	return log, options
}

func appendEntries(t *testing.T, log *Log, firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		require.NoError(t, log.Append(&wire.LogRecord{Entries: buildEntries(1, index, index)}))
	}
}

func TestSegmentsFromSpareFilesSurviveAPowerLossAfterEachAppend(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, options := openWithInjector(t, disk, func(errorfs.Op) error { return nil })
	defer log.Close()
	for index := uint64(2); index <= 60; index++ {
		appendEntries(t, log, index, index)
		if len(log.segments) > 1 {
			require.GreaterOrEqual(t, log.filledLength, int64(spareTestSegmentBytes))
		}
		options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		requireTerms(t, options, 1, slices.Repeat([]uint64{1}, int(index-1))...)
		if log.spare != nil {
			require.NoError(t, log.spare.waitForResult())
		}
	}
	require.Greater(t, len(log.segments), 3)
}

func TestAppendContinuesWithoutASpareFileThatCannotBeWritten(t *testing.T) {
	log, options := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && path.Base(operation.Path) == spareName {
			return syscall.ENOSPC
		}
		return nil
	})
	appendEntries(t, log, 2, 60)
	require.NoError(t, log.Close())
	requireTerms(t, options, 1, slices.Repeat([]uint64{1}, 59)...)
	names, err := options.FS.List(options.Directory)
	require.NoError(t, err)
	require.NotContains(t, names, spareName)
}

func TestAppendWaitsNeitherForASpareFileNorForARemoval(t *testing.T) {
	resumed := make(chan struct{})
	log, options := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && path.Ext(operation.Path) == ".log" ||
			operation.Kind == errorfs.OpCreate && path.Base(operation.Path) == spareName {
			<-resumed
		}
		return nil
	})
	appendEntries(t, log, 2, 40)
	require.NoError(t, log.Append(&wire.LogRecord{Base: &wire.LogBase{Index: 38, Term: 1}}))
	appendEntries(t, log, 41, 60)
	close(resumed)
	require.NoError(t, log.Close())
	requireTerms(t, options, 38, slices.Repeat([]uint64{1}, 22)...)
	numbers, err := listSegments(options)
	require.NoError(t, err)
	require.Greater(t, numbers[0], uint64(1))
}

func TestFailedRemovalIsReportedByALaterAppend(t *testing.T) {
	log, _ := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && path.Ext(operation.Path) == ".log" {
			return syscall.EIO
		}
		return nil
	})
	appendEntries(t, log, 2, 40)
	require.NoError(t, log.Append(&wire.LogRecord{Base: &wire.LogBase{Index: 38, Term: 1}}))
	<-log.removal.done
	require.ErrorIs(t, log.Append(&wire.LogRecord{Entries: buildEntries(1, 41, 41)}), syscall.EIO)
	require.ErrorIs(t, log.Close(), syscall.EIO)
}

func TestSynchronousLogFinishesAllFileOperationsWithinAppend(t *testing.T) {
	options := writeLog(t, spareTestSegmentBytes, 1)
	options.IsSynchronous = true
	// Without a mutex, the race detector reports an operation on another goroutine.
	operationCount := 0
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount++
		return nil
	}))
	log, _, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	for index := uint64(2); index <= 60; index++ {
		base := &wire.LogBase{Index: index - 1, Term: 1}
		require.NoError(t, log.Append(&wire.LogRecord{Base: base, Entries: buildEntries(1, index, index)}))
		markers, err := listEndMarkers(options)
		require.NoError(t, err)
		require.Equal(t, []endMarker{{logEnd: log.getEnd()}}, markers)
		numbers, err := listSegments(options)
		require.NoError(t, err)
		require.Len(t, numbers, len(log.segments))
	}
	require.Greater(t, log.segments[0].number, uint64(2))
}
