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

// CheckSize returns ErrNotFound or ErrInvalidContent unless the store has a file with object's size.
func (r *DirectoryReader) CheckSize(ctx context.Context, namespace string, object Object) error {
	content, size, err := r.Open(ctx, namespace, object.ID)
	if err != nil {
		return err
	}
	if size != object.Size {
		err = fmt.Errorf("%w: object %s has %d bytes, expected %d", ErrInvalidContent, object.ID, size, object.Size)
	}
	return errors.Join(err, content.Close())
}
