package atomicfile

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestRetryRepeatsOnlyASharingViolationUntilItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		cause           error
		failureDuration time.Duration
		expectedError   error
		isRepeated      bool
	}{
		"transient sharing violation": {errSharingViolation, retryTimeout / 4, nil, true},
		"transient denial":            {fs.ErrPermission, retryTimeout / 4, nil, true},
		"permanent denial":            {fs.ErrPermission, time.Hour, fs.ErrPermission, true},
		"absent source":               {fs.ErrNotExist, time.Hour, fs.ErrNotExist, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start, attemptCount := time.Now(), 0

				err := Retry(func() error {
					if attemptCount++; time.Since(start) < test.failureDuration {
						return &os.LinkError{Op: "rename", Err: test.cause}
					}
					return nil
				})

				require.ErrorIs(t, err, test.expectedError)
				require.Equal(t, test.isRepeated, attemptCount > 1)
				require.LessOrEqual(t, time.Since(start), retryTimeout)
			})
		})
	}
}

func TestReaderSeesOnlyWholeContentsOfConcurrentWrites(t *testing.T) {
	const contentSize, writeCount = 256 << 10, 10
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, WriteFile(path, make([]byte, contentSize), 0o600))
	var writers errgroup.Group
	for value := range byte(writeCount) {
		writers.Go(func() error { return WriteFile(path, bytes.Repeat([]byte{value}, contentSize), 0o666) })
	}
	finished := make(chan error, 1)
	go func() { finished <- writers.Wait() }()

	for len(finished) == 0 {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Len(t, content, contentSize)
		require.Equal(t, contentSize, bytes.Count(content, content[:1]))
	}

	require.NoError(t, <-finished)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "state"), 0o777))

	require.Error(t, WriteFile(filepath.Join(directory, "state"), []byte("content"), 0o666))

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
