package blobstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// DirectoryReader reads the objects of a Directory, and writes nothing to its file system.
type DirectoryReader struct{ directory Directory }

// OpenDirectoryReader checks the format version of the store at root. A store that does not exist is empty.
func OpenDirectoryReader(root string) (*DirectoryReader, error) {
	data, err := os.ReadFile(filepath.Join(root, manifestName))
	if err == nil && json.Valid(data) {
		_, err = parseManifest(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open LFS store %s: %w", root, err)
	}
	return &DirectoryReader{Directory{root: root}}, nil
}

// Open is Store.Open.
func (r *DirectoryReader) Open(ctx context.Context, namespace string, id ID) (io.ReadSeekCloser, int64, error) {
	return r.directory.Open(ctx, namespace, id)
}

// CheckMounted returns an error unless the store's manifest exists. Without it, ErrNotFound says nothing about an object.
func (r *DirectoryReader) CheckMounted() error {
	_, err := os.Stat(filepath.Join(r.directory.root, manifestName))
	return err
}
