package datadir

import (
	"errors"
	"io/fs"
	"os"

	"causal.example/causal/internal/storage/blobstore"
)

// OpenLFSStore opens the bucket that s3 describes or, if that is nil, PartLFS.
func (d *Directory) OpenLFSStore(s3 *blobstore.S3Config) (blobstore.Store, error) {
	if s3 != nil {
		return blobstore.OpenS3(*s3, d.GetPath(PartSpool))
	}
	return blobstore.OpenDirectory(d.GetPath(PartLFS))
}

// OpenPreviousLFSStore opens PartLFS if it exists although s3 describes a bucket, and otherwise returns nil.
func (d *Directory) OpenPreviousLFSStore(s3 *blobstore.S3Config) (blobstore.Store, error) {
	if _, err := os.Stat(d.GetPath(PartLFS)); s3 == nil || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return d.OpenLFSStore(nil)
}
