package blobstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/durable"
)

// maxSyncBatchSize bounds the open files of a PutGroup, and the writes that another sync can have to wait for.
const maxSyncBatchSize = 32

// PutGroup implements Store. It creates and renames in one goroutine, because concurrent creates and renames
// spin on the kernel's directory locks (journal/small-lfs-objects.md).
func (d *Directory) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	if err := checkNamespaces(namespace); err != nil {
		return err
	}
	for batch := range slices.Chunk(contents, maxSyncBatchSize) {
		if err := runGated(ctx, func() error { return d.putBatch(namespace, batch) }); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) putBatch(namespace string, contents [][]byte) error {
	files, err := d.writeTemporaryFiles(contents)
	if err == nil {
		err = durable.SyncFiles(files)
	}
	for index, file := range files {
		err = errors.Join(err, file.Close())
		if err == nil {
			err = d.renameWithoutSync(file.Name(), namespace, sha256.Sum256(contents[index]))
		}
		if err != nil {
			_ = os.Remove(file.Name()) // OpenDirectory removes what this leaves.
		}
	}
	return err
}

// writeTemporaryFiles also returns the files that it has created before an error.
func (d *Directory) writeTemporaryFiles(contents [][]byte) (files []*os.File, _ error) {
	directory, byteCount := filepath.Join(d.root, spoolsName), 0
	for _, content := range contents {
		byteCount += len(content)
	}
	if err := diskspace.Check(directory, diskspace.Bulk, int64(byteCount)); err != nil {
		return nil, err
	}
	for _, content := range contents {
		file, err := os.CreateTemp(directory, "upload-")
		if err != nil {
			return files, err
		}
		files = append(files, file)
		if _, err := file.Write(content); err != nil {
			return files, err
		}
	}
	return files, nil
}

// renameWithoutSync leaves the sync of the shard's directory to the next Stat.
func (d *Directory) renameWithoutSync(sourcePath, namespace string, id ID) error {
	shard := &d.shards[id[0]]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.isSynced[namespace] = false
	return d.renameIntoShard(sourcePath, namespace, id)
}
