package blobstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultS3Region  = "us-east-1"
	s3AttemptCount   = 3
	s3MaxCopySize    = 5 << 30 // S3's limit for one CopyObject request
	s3ListPageSize   = 1000
	maxManifestBytes = 4096
	// s3QueryTimeout bounds the requests that precede every transfer, so that a
	// bucket that has gone silent is given up in time to use a peer instead.
	s3QueryTimeout = 5 * time.Second
)

// S3Config locates a bucket. Endpoint and keys are required: the store never
// takes credentials from the environment, a profile or a metadata service.
type S3Config struct {
	Endpoint        string `toml:"endpoint"` // such as https://s3.office.example:9000
	Region          string `toml:"region"`   // default us-east-1
	Bucket          string `toml:"bucket"`   // must exist
	Prefix          string `toml:"prefix"`   // optional key prefix
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
}

// S3 is a Store in an S3-compatible bucket. Several replicas may share one.
type S3 struct {
	client         minio.Core
	bucket         string
	prefix         string // empty, or ends with a slash
	spoolDirectory string
	id             atomic.Pointer[string] // nil until the bucket has been reached
}

// OpenS3 returns the store that config describes, without contacting it, so
// that a replica can start during an outage of its bucket. Uploads in progress
// are kept in spoolDirectory, which OpenS3 empties.
func OpenS3(config S3Config, spoolDirectory string) (*S3, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return nil, fmt.Errorf("S3 endpoint %q is not of the form https://HOST[:PORT] or http://HOST[:PORT]", config.Endpoint)
	}
	if config.Bucket == "" || config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, errors.New("S3 settings bucket, access_key_id and secret_access_key are required")
	}
	if config.Region == "" {
		config.Region = defaultS3Region
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure:     endpoint.Scheme == "https",
		Region:     config.Region,
		MaxRetries: s3AttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %q: %w", config.Endpoint, err)
	}
	store := &S3{client: *client, bucket: config.Bucket, spoolDirectory: spoolDirectory}
	if prefix := strings.Trim(config.Prefix, "/"); prefix != "" {
		store.prefix = prefix + "/"
	}
	return store, resetSpoolDirectory(spoolDirectory)
}

// GetID implements Store. The first successful call on an empty bucket writes the id.
func (s *S3) GetID(ctx context.Context) (string, error) {
	if id := s.id.Load(); id != nil {
		return *id, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s3QueryTimeout)
	defer cancel()
	id, err := s.readID(ctx)
	if isNoSuchKey(err) {
		if err = s.createManifest(ctx); err == nil {
			id, err = s.readID(ctx)
		}
	}
	if err != nil {
		return "", fmt.Errorf("open S3 bucket %q: %w", s.bucket, err)
	}
	s.id.Store(&id)
	return id, nil
}

func (s *S3) readID(ctx context.Context) (string, error) {
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+manifestName, minio.GetObjectOptions{})
	if err != nil {
		return "", err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxManifestBytes))
	if err != nil {
		return "", err
	}
	return parseManifest(data)
}

// createManifest writes conditionally, so that replicas that start together
// on one bucket agree on its id.
func (s *S3) createManifest(ctx context.Context) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	data := generateManifest()
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+manifestName, bytes.NewReader(data), int64(len(data)), "", "", options)
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusPreconditionFailed || status == http.StatusConflict {
		return nil
	}
	return err
}

// checkAccess validates namespaces and the bucket's format version.
func (s *S3) checkAccess(ctx context.Context, namespaces ...string) error {
	if err := checkNamespaces(namespaces...); err != nil {
		return err
	}
	_, err := s.GetID(ctx)
	return err
}

func (s *S3) formatKey(namespace string, id ID) string {
	return s.prefix + formatObjectKey(namespace, id)
}

func isNoSuchKey(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

func (s *S3) translateError(err error, id ID) error {
	switch {
	case err == nil:
		return nil
	case isNoSuchKey(err):
		return fmt.Errorf("%w: %s", ErrNotFound, id)
	default:
		return fmt.Errorf("S3 bucket %q, object %s: %w", s.bucket, id, err)
	}
}

// Stat implements Store.
func (s *S3) Stat(ctx context.Context, namespace string, id ID) (Info, error) {
	if err := s.checkAccess(ctx, namespace); err != nil {
		return Info{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, s3QueryTimeout)
	defer cancel()
	stored, err := s.client.StatObject(ctx, s.bucket, s.formatKey(namespace, id), minio.StatObjectOptions{})
	if err != nil {
		return Info{}, s.translateError(err, id)
	}
	return Info{Object: Object{ID: id, Size: stored.Size}, ModifiedAt: stored.LastModified}, nil
}

// Open implements Store.
func (s *S3) Open(ctx context.Context, namespace string, id ID) (io.ReadSeekCloser, int64, error) {
	info, err := s.Stat(ctx, namespace, id)
	if err != nil {
		return nil, 0, err
	}
	return NewRangeReader(info.Size, func(offset int64) (io.ReadCloser, error) {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, info.Size-1); err != nil {
			return nil, err
		}
		body, _, _, err := s.client.GetObject(ctx, s.bucket, s.formatKey(namespace, id), options)
		return body, s.translateError(err, id)
	}), info.Size, nil
}

// Move implements Store by a copy inside the bucket, followed by a delete.
func (s *S3) Move(ctx context.Context, source, destination string, id ID) error {
	if err := checkNamespaces(destination); err != nil {
		return err
	}
	info, err := s.Stat(ctx, source, id)
	if err != nil {
		return err
	}
	from := minio.CopySrcOptions{Bucket: s.bucket, Object: s.formatKey(source, id)}
	to := minio.CopyDestOptions{Bucket: s.bucket, Object: s.formatKey(destination, id)}
	if info.Size <= s3MaxCopySize {
		_, err = s.client.Client.CopyObject(ctx, to, from)
	} else {
		_, err = s.client.ComposeObject(ctx, to, from)
	}
	if err != nil {
		return s.translateError(err, id)
	}
	return s.Delete(ctx, source, id)
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, namespace string, id ID) error {
	if err := s.checkAccess(ctx, namespace); err != nil {
		return err
	}
	return s.translateError(s.client.RemoveObject(ctx, s.bucket, s.formatKey(namespace, id), minio.RemoveObjectOptions{}), id)
}

// List implements Store.
func (s *S3) List(ctx context.Context, namespace string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := s.checkAccess(ctx, namespace); err != nil {
			yield(Info{}, err)
			return
		}
		options := minio.ListObjectsOptions{Prefix: s.prefix + objectsName + "/" + namespace + "/", Recursive: true}
		for stored := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if stored.Err != nil {
				yield(Info{}, fmt.Errorf("list S3 bucket %q: %w", s.bucket, stored.Err))
				return
			}
			id, err := ParseID(path.Base(stored.Key))
			if err == nil && !yield(Info{Object: Object{ID: id, Size: stored.Size}, ModifiedAt: stored.LastModified}, nil) {
				return
			}
		}
		if err := ctx.Err(); err != nil {
			yield(Info{}, err)
		}
	}
}

// DeleteAbandonedUploads implements Store by aborting multipart uploads.
func (s *S3) DeleteAbandonedUploads(ctx context.Context, cutoff time.Time) (int, error) {
	deletedCount := 0
	page := minio.ListMultipartUploadsResult{IsTruncated: true}
	for page.IsTruncated {
		var err error
		page, err = s.client.ListMultipartUploads(ctx, s.bucket, s.prefix+objectsName+"/", page.NextKeyMarker, page.NextUploadIDMarker, "", s3ListPageSize)
		if err != nil {
			return deletedCount, fmt.Errorf("list multipart uploads in S3 bucket %q: %w", s.bucket, err)
		}
		for _, upload := range page.Uploads {
			if startTime := s.findStartTime(ctx, upload); startTime.IsZero() || !startTime.Before(cutoff) {
				continue
			}
			if err := s.client.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID); err != nil {
				return deletedCount, fmt.Errorf("abort multipart upload of %q: %w", upload.Key, err)
			}
			deletedCount++
		}
	}
	return deletedCount, nil
}

// findStartTime returns when a multipart upload began, or zero if that is unknown.
// SeaweedFS does not report it, so the time of the first part stands in.
func (s *S3) findStartTime(ctx context.Context, upload minio.ObjectMultipartInfo) time.Time {
	if upload.Initiated.IsZero() {
		if page, err := s.client.ListObjectParts(ctx, s.bucket, upload.Key, upload.UploadID, 0, 1); err == nil && len(page.ObjectParts) > 0 {
			return page.ObjectParts[0].LastModified
		}
	}
	return upload.Initiated
}
