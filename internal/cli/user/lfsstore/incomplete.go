package lfsstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/lfspointer"
)

const (
	// incompleteDirectoryName has the downloads that can resume. Those of Git LFS are in "incomplete".
	incompleteDirectoryName = "causal-incomplete"
	// minResumableSize is the size below which a download starts again.
	minResumableSize   = 1 << 20
	incompleteLifetime = 7 * 24 * time.Hour
	lockPollInterval   = 20 * time.Millisecond
	lockSuffix         = ".lock"
)

// ReceiveObject stores pointer's object, which complete must leave, verified, in its file. That file has what earlier
// calls have left there, also those of a killed process. A concurrent call for the same large object waits for this one.
func (s Store) ReceiveObject(ctx context.Context, pointer lfspointer.Pointer, complete func(*os.File) error) error {
	receiveInto := func(file *os.File) error {
		if err := errors.Join(complete(file), file.Close()); err != nil {
			return err
		}
		return s.moveIntoStore(file.Name(), pointer)
	}
	if pointer.Size < minResumableSize {
		file, err := s.createTemporaryFile()
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		return receiveInto(file)
	}
	path := filepath.Join(s.Directory, incompleteDirectoryName, pointer.OID)
	if err := s.createDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	lock := atomicfile.NewLock(path + lockSuffix)
	if _, err := lock.TryLockContext(ctx, lockPollInterval); err != nil {
		return err
	}
	// A waiter can get the lock of a deleted file, so that is deleted only once the waiter would find the object.
	defer func() {
		if _ = lock.Close(); s.HasObject(pointer) {
			_ = os.Remove(lock.Path()) // RemoveExpiredDownloads repeats it.
		}
	}()
	if s.HasObject(pointer) {
		return nil
	}
	now := time.Now()
	_ = os.Chtimes(lock.Path(), now, now) // It only delays the expiry.
	file, err := s.openFile(path, 0)
	if err != nil {
		return err
	}
	if err := receiveInto(file); err != nil {
		return err
	}
	if info, err := os.Stat(s.GetPath(pointer)); err == nil {
		receivedObjects.Store(s.GetPath(pointer), info)
	}
	return nil
}

// receivedObjects maps the path of each large object that this process has received, and so verified, to its
// fs.FileInfo. That saves the WriteObject which follows a download a second hash.
var receivedObjects sync.Map

// consumeVerification reports, once for each download, that the object in file is unchanged since then.
func consumeVerification(file *os.File) bool {
	received, isReceived := receivedObjects.LoadAndDelete(file.Name())
	current, err := file.Stat()
	return isReceived && err == nil && isUnchanged(received.(fs.FileInfo), current)
}

// RemoveExpiredDownloads deletes the incomplete downloads that nothing has resumed for incompleteLifetime.
// Whatever it cannot delete stays for the next call.
func (s Store) RemoveExpiredDownloads() {
	atomicfile.RemoveExpired(filepath.Join(s.Directory, incompleteDirectoryName), incompleteLifetime)
}
