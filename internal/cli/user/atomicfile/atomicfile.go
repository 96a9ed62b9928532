// Package atomicfile replaces files atomically on every platform, and retries operations that a concurrent reader blocks.
//
// On Windows, and on an SMB share that another system mounts, a rename fails while a virus scanner, an indexer or
// another git-causal has either file open. All platforms run the same code, so the tests on Linux cover it.
package atomicfile

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	initialRetryInterval = 5 * time.Millisecond
	// retryTimeout bounds the delay before a permanent failure, such as a missing permission, is reported.
	retryTimeout = 2 * time.Second
)

// Retry repeats operation for up to retryTimeout while its error may be a sharing violation, and returns its last error.
func Retry(operation func() error) error {
	intervals := backoff.NewExponentialBackOff()
	intervals.InitialInterval = initialRetryInterval
	_, err := backoff.Retry(context.Background(), func() (struct{}, error) {
		err := operation()
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errSharingViolation) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(intervals), backoff.WithMaxElapsedTime(retryTimeout))
	return err
}

// Rename is os.Rename with Retry.
func Rename(source, destination string) error {
	return Retry(func() error { return os.Rename(source, destination) })
}

// WriteFile is like os.WriteFile, except that path has either its old or its new content at all times, also after a crash.
// A new file gets those bits of mode that its directory has, whatever the umask.
func WriteFile(path string, content []byte, mode fs.FileMode) (err error) {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text()[:12]+".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = os.Remove(temporaryPath) // No reader opens a file with that name.
		}
	}()
	if existing, err := os.Stat(path); err == nil && existing.Mode().IsRegular() {
		_ = file.Chmod(existing.Mode().Perm()) // Some file systems, such as exFAT, have no modes.
	} else {
		inheritMode(temporaryPath, mode)
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return Rename(temporaryPath, path)
}

// WriteJSON is WriteFile for the JSON encoding of record.
func WriteJSON(path string, record any) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return WriteFile(path, encoded, 0o666)
}

// RemoveExpired deletes the files of directory that are older than lifetime. It ignores errors, since the next call tries again.
func RemoveExpired(directory string, lifetime time.Duration) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > lifetime {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
