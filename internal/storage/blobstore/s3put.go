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

	"causal.example/causal/internal/panics"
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
		return fillForReaders(ctx, spool, body, err)
	}
	if spool.object.Size > s3MinPartSize {
		return s.putMultipart(ctx, key, spool, body)
	}
	if err := fillWithoutStoring(ctx, spool, body); err != nil {
		return err
	}
	return s.annotateError(s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) error {
		// The id is the payload's SHA-256, so the bucket checks the bytes too.
		content := watchedUpload{io.NewSectionReader(spool.file, 0, spool.object.Size), w}
		options := minio.PutObjectOptions{DisableContentSha256: true}
		_, err := s.client.PutObject(w.ctx, s.bucket, key, content, spool.object.Size, "", spool.object.ID.String(), options)
		return err
	}), spool.object.ID)
}

func fillWithoutStoring(ctx context.Context, spool *Spool, body io.Reader) error {
	return spool.fill(ctx, body, MaxObjectSize, func(*io.SectionReader) error { return nil })
}

// fillForReaders ends a Put that failed with storeErr before it read body.
func fillForReaders(ctx context.Context, spool *Spool, body io.Reader, storeErr error) error {
	if !spool.hasReaders() {
		return storeErr
	}
	return cmp.Or(fillWithoutStoring(ctx, spool, body), storeErr)
}

// putMultipart sends each part as soon as the spool has it, and completes the
// upload, which makes the object visible, only after verification.
func (s *S3) putMultipart(ctx context.Context, key string, spool *Spool, body io.Reader) error {
	var uploadID string
	err := s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) (err error) {
		uploadID, err = s.client.NewMultipartUpload(w.ctx, s.bucket, key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return fillForReaders(ctx, spool, body, s.annotateError(err, spool.object.ID))
	}
	parts, err := s.putParts(ctx, key, uploadID, spool, body)
	if err != nil {
		s.abortUpload(context.WithoutCancel(ctx), key, uploadID)
		return err
	}
	// A completion can outlast the 30 s for which git-lfs waits, at every attempt. So it goes on after ctx has ended,
	// within assemblyLimits, and a later attempt finds the object.
	completed := make(chan error, 1)
	go func() {
		completed <- panics.Catch(func() error { return s.completeUpload(context.WithoutCancel(ctx), key, uploadID, parts) })
	}()
	select {
	case err := <-completed:
		return s.annotateError(err, spool.object.ID)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *S3) completeUpload(ctx context.Context, key, uploadID string, parts []minio.CompletePart) error {
	err := s.monitor.runRequest(ctx, assemblyLimits, func(w *watchdog) error {
		_, err := s.client.CompleteMultipartUpload(w.ctx, s.bucket, key, uploadID, parts, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		s.abortUpload(ctx, key, uploadID)
	}
	return err
}

// abortUpload leaves an upload that cannot be aborted now to DeleteAbandonedUploads.
func (s *S3) abortUpload(ctx context.Context, key, uploadID string) {
	if s.monitor.checkAvailable(ctx) == nil {
		_ = s.monitor.runRequest(ctx, queryLimits, func(w *watchdog) error {
			return s.client.AbortMultipartUpload(w.ctx, s.bucket, key, uploadID)
		})
	}
}

func (s *S3) putParts(ctx context.Context, key, uploadID string, spool *Spool, body io.Reader) ([]minio.CompletePart, error) {
	partSize := max(s3MinPartSize, spool.object.Size/s3MaxPartCount+1)
	parts := make([]minio.CompletePart, (spool.object.Size+partSize-1)/partSize)
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(s3ParallelPartCount)
	hasReaders := spool.hasReaders()
	fillErr := spool.fill(ctx, body, partSize, func(content *io.SectionReader) error {
		_, offset, _ := content.Outer()
		index := int(offset / partSize)
		uploads.Go(panics.Wrap(func() (err error) {
			parts[index], err = s.putPart(uploadCtx, key, uploadID, index+1, content)
			return s.annotateError(err, spool.object.ID)
		}))
		if hasReaders {
			return nil
		}
		return context.Cause(uploadCtx)
	})
	return parts, cmp.Or(fillErr, uploads.Wait())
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
	var part minio.ObjectPart
	err := s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) (err error) {
		part, err = s.client.PutObjectPart(w.ctx, s.bucket, key, uploadID, number, watchedUpload{content, w}, content.Size(), options)
		return err
	})
	return minio.CompletePart{PartNumber: number, ETag: part.ETag}, err
}
