package datadir

import "causal.example/causal/internal/storage/blobstore"

// OpenLFSStore opens the bucket that s3 describes or, if that is nil, PartLFS.
func (d *Directory) OpenLFSStore(s3 *blobstore.S3Config) (blobstore.Store, error) {
	if s3 != nil {
		return blobstore.OpenS3(*s3, d.GetPath(PartSpool))
	}
	return blobstore.OpenDirectory(d.GetPath(PartLFS))
}
