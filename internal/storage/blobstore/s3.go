package blobstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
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
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/panics"
)

const (
	defaultS3Region  = "us-east-1"
	s3AttemptCount   = 3
	s3MaxCopySize    = 5 << 30 // S3's limit for one CopyObject request
	s3ListPageSize   = 1000
	maxManifestBytes = 4096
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
	client         *minio.Core
	probeClient    *minio.Core // makes one attempt per request
	monitor        bucketMonitor
	bucket         string
	prefix         string // empty, or ends with a slash
	spoolDirectory string
	id             atomic.Pointer[string] // from the last probe; nil if it found no manifest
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
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = assemblyLimits.timeout // Watchdogs enforce the shorter limits.
	return newS3(config, endpoint, transport, spoolDirectory)
}

func newS3(config S3Config, endpoint *url.URL, transport http.RoundTripper, spoolDirectory string) (*S3, error) {
	newClient := func(attemptCount int) (*minio.Core, error) {
		return minio.NewCore(endpoint.Host, &minio.Options{
			Creds:      credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
			Secure:     endpoint.Scheme == "https",
			Region:     cmp.Or(config.Region, defaultS3Region),
			Transport:  transport,
			MaxRetries: attemptCount,
		})
	}
	client, clientErr := newClient(s3AttemptCount)
	probeClient, probeClientErr := newClient(1)
	if err := cmp.Or(clientErr, probeClientErr); err != nil {
		return nil, fmt.Errorf("S3 endpoint %q: %w", config.Endpoint, err)
	}
	store := &S3{client: client, probeClient: probeClient, bucket: config.Bucket, spoolDirectory: spoolDirectory}
	store.monitor.sendProbe = store.loadID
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
	err := s.monitor.awaitProbe(ctx)
	if err == nil && s.id.Load() == nil {
		err = s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) error {
			if err := s.createManifest(w.ctx); err != nil {
				return fmt.Errorf("create %s: %w", manifestName, err)
			}
			return s.loadID(w.ctx)
		})
	}
	if id := s.id.Load(); id != nil {
		return *id, nil
	}
	return "", fmt.Errorf("open bucket %q: %w", s.bucket, cmp.Or(err, fmt.Errorf("%w: %s is absent after it was written", ErrUnavailable, manifestName)))
}

// GetLocation implements Store.
func (s *S3) GetLocation() string {
	return s.client.EndpointURL().JoinPath(s.bucket, s.prefix).String()
}

// loadID reads the manifest into s.id. A bucket that has been emptied loses its
// id, so that all replicas that share it agree on the next one.
func (s *S3) loadID(ctx context.Context) error {
	previous := s.id.Load()
	body, _, _, err := s.probeClient.GetObject(ctx, s.bucket, s.prefix+manifestName, minio.GetObjectOptions{})
	if isNoSuchKey(err) {
		s.id.CompareAndSwap(previous, nil) // A concurrent GetID may have written it since.
		return nil
	}
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxManifestBytes))
	if err != nil {
		return err
	}
	id, err := parseManifest(data)
	if err == nil {
		s.id.Store(&id)
	}
	return err
}

// ErrNoConditionalPut is returned for an empty bucket whose server cannot create the manifest atomically.
var ErrNoConditionalPut = errors.New("the S3 server does not implement PUT with If-None-Match; use one that does, or a directory store")

// createManifest writes conditionally, so that replicas that start together
// on one bucket agree on its id.
func (s *S3) createManifest(ctx context.Context) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	data := generateManifest()
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+manifestName, bytes.NewReader(data), int64(len(data)), "", "", options)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed, http.StatusConflict:
		return nil
	case http.StatusNotImplemented:
		// After unconditional writes, replicas could read different ids and count one bucket as several copies.
		return fmt.Errorf("%w: %w", ErrNoConditionalPut, err)
	}
	return err
}

// checkAccess validates namespaces and the bucket's format version, and fails
// at once during a known outage.
func (s *S3) checkAccess(ctx context.Context, namespaces ...string) error {
	if err := checkNamespaces(namespaces...); err != nil {
		return err
	}
	if err := s.monitor.checkAvailable(ctx); err != nil {
		return fmt.Errorf("bucket %q: %w", s.bucket, err)
	}
	_, err := s.GetID(ctx)
	return err
}

func (s *S3) formatKey(namespace string, id ID) string {
	return s.prefix + formatObjectKey(namespace, id)
}

func isNoSuchKey(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

func (s *S3) annotateError(err error, id ID) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("object %s in bucket %q: %w", id, s.bucket, err)
}

// PutGroup implements Store.
func (s *S3) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	const maxRequestCount = 16
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(maxRequestCount)
	for _, content := range contents {
		puts.Go(panics.Wrap(func() error {
			object := Object{ID: sha256.Sum256(content), Size: int64(len(content))}
			return PutObject(ctx, s, namespace, object, bytes.NewReader(content))
		}))
	}
	return puts.Wait()
}

// Stat implements Store.
func (s *S3) Stat(ctx context.Context, namespace string, id ID) (Info, error) {
	if err := s.checkAccess(ctx, namespace); err != nil {
		return Info{}, err
	}
	var stored minio.ObjectInfo
	err := s.monitor.runRequest(ctx, queryLimits, func(w *watchdog) (err error) {
		stored, err = s.client.StatObject(w.ctx, s.bucket, s.formatKey(namespace, id), minio.StatObjectOptions{})
		return err
	})
	if errors.Is(err, ErrNotFound) {
		// A response to HEAD has no body, so a missing bucket, or a proxy without
		// a route to it, gives the same 404 as a missing key.
		err = cmp.Or(s.monitor.checkRecentlyAvailable(ctx), s.checkAccess(ctx), err)
	}
	if err != nil {
		return Info{}, s.annotateError(err, id)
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
		w := s.monitor.startWatchdog(ctx, transferLimits)
		body, _, _, err := s.client.GetObject(w.ctx, s.bucket, s.formatKey(namespace, id), options)
		if err != nil {
			defer w.stop()
			return nil, s.annotateError(w.translateError(err), id)
		}
		w.pause()
		return watchedDownload{body, w}, nil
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
	err = s.monitor.runRequest(ctx, assemblyLimits, func(w *watchdog) (err error) {
		if info.Size <= s3MaxCopySize {
			_, err = s.client.Client.CopyObject(w.ctx, to, from)
		} else {
			_, err = s.client.ComposeObject(w.ctx, to, from)
		}
		return err
	})
	if err != nil {
		return s.annotateError(err, id)
	}
	// A copy can fail after its status line of 200.
	if copied, err := s.Stat(ctx, destination, id); err != nil || copied.Size != info.Size {
		return s.annotateError(fmt.Errorf("%w: its copy in namespace %q is not confirmed", ErrUnavailable, destination), id)
	}
	// A successful retry would hide an attempt that the server may still execute.
	return s.deleteObject(ctx, s.probeClient, source, id)
}

// GetMaxDeleteDelay implements Store. It allows for the longest copy, for the kernel's retransmissions of a
// canceled request, and for the server's clock.
func (s *S3) GetMaxDeleteDelay() time.Duration { return assemblyLimits.timeout + 2*time.Hour }

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, namespace string, id ID) error {
	return s.deleteObject(ctx, s.client, namespace, id)
}

func (s *S3) deleteObject(ctx context.Context, client *minio.Core, namespace string, id ID) error {
	if err := s.checkAccess(ctx, namespace); err != nil {
		return err
	}
	return s.annotateError(s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) error {
		return client.RemoveObject(w.ctx, s.bucket, s.formatKey(namespace, id), minio.RemoveObjectOptions{})
	}), id)
}

// List implements Store.
func (s *S3) List(ctx context.Context, namespace string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := s.checkAccess(ctx, namespace); err != nil {
			yield(Info{}, err)
			return
		}
		options := minio.ListObjectsOptions{Prefix: s.prefix + objectsName + "/" + namespace + "/", Recursive: true}
		err := s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) error {
			for stored := range s.client.ListObjectsIter(w.ctx, s.bucket, options) {
				if stored.Err != nil {
					return fmt.Errorf("prefix %q: %w", options.Prefix, stored.Err)
				}
				w.pause()
				id, err := ParseID(path.Base(stored.Key))
				if err == nil && !yield(Info{Object: Object{ID: id, Size: stored.Size}, ModifiedAt: stored.LastModified}, nil) {
					return nil
				}
				w.restart()
			}
			return w.ctx.Err() // The client ends a canceled listing as if it were complete.
		})
		if err != nil {
			yield(Info{}, fmt.Errorf("list bucket %q: %w", s.bucket, err))
		}
	}
}

// DeleteAbandonedUploads implements Store by aborting multipart uploads.
func (s *S3) DeleteAbandonedUploads(ctx context.Context, cutoff time.Time) (deletedCount int, err error) {
	if err := s.checkAccess(ctx); err != nil {
		return 0, err
	}
	err = s.monitor.runRequest(ctx, transferLimits, func(w *watchdog) (err error) {
		for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; w.restart() {
			page, err = s.client.ListMultipartUploads(w.ctx, s.bucket, s.prefix+objectsName+"/", page.NextKeyMarker, page.NextUploadIDMarker, "", s3ListPageSize)
			if err != nil {
				return fmt.Errorf("list multipart uploads in bucket %q: %w", s.bucket, err)
			}
			for _, upload := range page.Uploads {
				w.restart()
				if startTime := s.findStartTime(w.ctx, upload); startTime.IsZero() || !startTime.Before(cutoff) {
					continue
				}
				switch err := s.client.AbortMultipartUpload(w.ctx, s.bucket, upload.Key, upload.UploadID); {
				case err == nil:
					deletedCount++
				case minio.ToErrorResponse(err).Code != minio.NoSuchUpload: // Replicas that share the bucket collect at the same time.
					return fmt.Errorf("abort multipart upload of %q: %w", upload.Key, err)
				}
			}
		}
		return nil
	})
	return deletedCount, err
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
