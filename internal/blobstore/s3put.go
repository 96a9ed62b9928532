package blobstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	s3MinPartSize       = 16 << 20
	s3MaxPartCount      = 10_000 // S3's limit
	s3ParallelPartCount = 4
)

// CreateSpool implements Store.
func (s *S3) CreateSpool(object Object) (*Spool, error) { return createSpool(s.spoolDirectory, object) }

// Put implements Store.
func (s *S3) Put(ctx context.Context, namespace string, spool *Spool, body io.Reader) error {
	key := s.formatKey(namespace, spool.object.ID)
	// Stat notices a silent bucket much sooner than a transfer would.
	if _, err := s.Stat(ctx, namespace, spool.object.ID); err != nil && !errors.Is(err, ErrNotFound) {
		return cmp.Or(fillWithoutStoring(ctx, spool, body), err)
	}
	if spool.object.Size > s3MinPartSize {
		return s.putMultipart(ctx, key, spool, body)
	}
	if err := fillWithoutStoring(ctx, spool, body); err != nil {
		return err
	}
	// The id is the payload's SHA-256, so the bucket checks the bytes too.
	content := io.NewSectionReader(spool.file, 0, spool.object.Size)
	options := minio.PutObjectOptions{DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, key, content, content.Size(), "", spool.object.ID.String(), options)
	return s.translateError(err, spool.object.ID)
}

func fillWithoutStoring(ctx context.Context, spool *Spool, body io.Reader) error {
	return spool.fill(ctx, body, MaxObjectSize, func(*io.SectionReader) {})
}

// putMultipart sends each part as soon as the spool has it, and completes the
// upload, which makes the object visible, only after verification.
func (s *S3) putMultipart(ctx context.Context, key string, spool *Spool, body io.Reader) error {
	uploadID, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return cmp.Or(fillWithoutStoring(ctx, spool, body), s.translateError(err, spool.object.ID))
	}
	partSize := max(s3MinPartSize, spool.object.Size/s3MaxPartCount+1)
	parts := make([]minio.CompletePart, (spool.object.Size+partSize-1)/partSize)
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(s3ParallelPartCount)
	fillErr := spool.fill(ctx, body, partSize, func(content *io.SectionReader) {
		_, offset, _ := content.Outer()
		index := int(offset / partSize)
		uploads.Go(func() (err error) {
			parts[index], err = s.putPart(uploadCtx, key, uploadID, index+1, content)
			return err
		})
	})
	if err = uploads.Wait(); err == nil && fillErr == nil {
		_, err = s.client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, minio.PutObjectOptions{})
	}
	if err = cmp.Or(fillErr, s.translateError(err, spool.object.ID)); err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s3QueryTimeout)
		defer cancel()
		_ = s.client.AbortMultipartUpload(abortCtx, s.bucket, key, uploadID) // DeleteAbandonedUploads retries.
	}
	return err
}

// putPart sends Content-MD5, the one part checksum that every S3 server verifies.
func (s *S3) putPart(ctx context.Context, key, uploadID string, number int, content *io.SectionReader) (minio.CompletePart, error) {
	if err := ctx.Err(); err != nil {
		return minio.CompletePart{}, err
	}
	hash := md5.New()
	if _, err := CopyBuffered(hash, io.NewSectionReader(content.Outer())); err != nil {
		return minio.CompletePart{}, err
	}
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(hash.Sum(nil)), DisableContentSha256: true}
	part, err := s.client.PutObjectPart(ctx, s.bucket, key, uploadID, number, content, content.Size(), options)
	return minio.CompletePart{PartNumber: number, ETag: part.ETag}, err
}
