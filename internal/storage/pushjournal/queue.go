package pushjournal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/durable"
)

var errPredecessorFailed = errors.New("an earlier provisional push could not be stored")

// queuedEntry is an entry whose temporary directory is written, but not synced.
type queuedEntry struct {
	entry *Entry
	// paths are its files and that directory.
	paths []string
	// isFinished and err are guarded by syncMutex.
	isFinished bool
	err        error
}

// GetGeneration returns a number that changes whenever queued entries fail.
// Read it before ListWithQueued, and pass it to Enqueue.
func (j *Journal) GetGeneration() uint64 {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.generation
}

// ListWithQueued is List followed by the entries that are not durable yet.
func (j *Journal) ListWithQueued() []*Entry {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	entries := slices.Clone(j.entries)
	for _, queued := range j.queue {
		entries = append(entries, queued.entry)
	}
	return entries
}

// Enqueue writes entry and its attachments after all other entries. The caller must then call
// waitUntilDurable. After an error from either, the journal does not have the entry.
func (j *Journal) Enqueue(
	entry Entry,
	generation uint64,
	attachments ...Attachment,
) (waitUntilDurable func() error, err error) {
	j.enqueueMutex.Lock()
	defer j.enqueueMutex.Unlock()
	j.lastIndex++
	entry.Format, entry.Index = entryFormat, j.lastIndex
	descriptions, err := encodeDescriptions(entry)
	if err != nil {
		return nil, err
	}
	queued, temporaryPath := &queuedEntry{entry: &entry}, j.getPath(&entry)+temporarySuffix
	queued.paths, err = writeDirectory(temporaryPath, append(descriptions, attachments...))
	if err == nil {
		err = j.addToQueue(queued, generation)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("store provisional push: %w", err), os.RemoveAll(temporaryPath))
	}
	return func() error { return j.waitUntilDurable(queued) }, nil
}

// writeDirectory creates the directory at path with files, and returns the paths that need a sync.
func writeDirectory(path string, files []Attachment) (paths []string, err error) {
	if err := os.Mkdir(path, 0o700); err != nil {
		return nil, err
	}
	for _, attachment := range files {
		file, err := os.OpenFile(filepath.Join(path, attachment.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return nil, err
		}
		metered := io.MultiWriter(&diskspace.Meter{Directory: path}, file)
		if err := errors.Join(attachment.Write(metered), file.Close()); err != nil {
			return nil, err
		}
		paths = append(paths, file.Name())
	}
	return append(paths, path), nil
}

func (j *Journal) addToQueue(queued *queuedEntry, generation uint64) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if generation != j.generation {
		return errPredecessorFailed
	}
	j.queue = append(j.queue, queued)
	return nil
}

// waitUntilDurable syncs the whole queue, unless another caller's sync has covered queued.
func (j *Journal) waitUntilDurable(queued *queuedEntry) error {
	j.syncMutex.Lock()
	defer j.syncMutex.Unlock()
	if queued.isFinished {
		return queued.err
	}
	j.mutex.Lock()
	batch := slices.Clone(j.queue)
	j.mutex.Unlock()
	err := j.syncBatch(batch)
	for _, finished := range j.dequeueBatch(batch, err == nil) {
		finished.isFinished = true
		if err != nil {
			path := j.getPath(finished.entry)
			finished.err = errors.Join(
				fmt.Errorf("store provisional push: %w", err),
				os.RemoveAll(path+temporarySuffix),
				j.removeDirectories(path),
			)
		}
	}
	return queued.err
}

// syncBatch renames a directory only once its files are durable, so a crash leaves no partial entry.
func (j *Journal) syncBatch(batch []*queuedEntry) error {
	var paths []string
	for _, queued := range batch {
		paths = append(paths, queued.paths...)
	}
	if err := durable.SyncPathsConcurrently(paths...); err != nil {
		return err
	}
	for _, queued := range batch {
		path := j.getPath(queued.entry)
		if err := os.Rename(path+temporarySuffix, path); err != nil {
			return err
		}
	}
	return durable.SyncPaths(j.directory)
}

// dequeueBatch returns the entries that are finished: batch, or after a failure the whole queue, which may build on it.
func (j *Journal) dequeueBatch(batch []*queuedEntry, isDurable bool) []*queuedEntry {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if !isDurable {
		batch, j.queue = j.queue, nil
		j.generation++
		return batch
	}
	for _, queued := range batch {
		j.entries = append(j.entries, queued.entry)
	}
	j.queue = j.queue[len(batch):]
	return batch
}
