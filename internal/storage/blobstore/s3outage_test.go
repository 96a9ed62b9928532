package blobstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests run on synctest's virtual clock, against a transport without sockets.

type responder func(*http.Request) (*http.Response, error)

// fakeBucket is a transport that answers requests for the manifest and for objects apart.
type fakeBucket struct{ manifest, objects atomic.Pointer[responder] }

func (b *fakeBucket) setResponders(manifest, objects responder) {
	b.manifest.Store(&manifest)
	b.objects.Store(&objects)
}

func (b *fakeBucket) RoundTrip(request *http.Request) (*http.Response, error) {
	if path.Base(request.URL.Path) == manifestName {
		return (*b.manifest.Load())(request)
	}
	return (*b.objects.Load())(request)
}

func respondWith(status int, body string) responder {
	return func(request *http.Request) (*http.Response, error) {
		header := http.Header{"Last-Modified": {"Mon, 01 Jan 2024 00:00:00 GMT"}, "Content-Length": {"100"}}
		response := &http.Response{StatusCode: status, Header: header, Body: http.NoBody}
		if request.Method != http.MethodHead {
			response.Body = io.NopCloser(strings.NewReader(body))
		}
		return response, nil
	}
}

func respondNever(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func refuseConnection(*http.Request) (*http.Response, error) {
	return nil, errors.New("connection refused")
}

var (
	respondOK       = respondWith(http.StatusOK, "")
	respondManifest = respondWith(http.StatusOK, `{"version": 1, "store_id": "first"}`)
)

// answerHeadOr answers HEAD with an object of 100 bytes, and leaves the rest to transfer.
func answerHeadOr(transfer responder) responder {
	return func(request *http.Request) (*http.Response, error) {
		if request.Method == http.MethodHead {
			return respondOK(request)
		}
		return transfer(request)
	}
}

// runWithFakeBucket calls check with a store whose last successful probe has expired.
func runWithFakeBucket(t *testing.T, name string, check func(*testing.T, *S3, *fakeBucket)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			bucket := new(fakeBucket)
			bucket.setResponders(respondManifest, respondOK)
			config := S3Config{Bucket: "causal", AccessKeyID: "id", SecretAccessKey: "key"}
			store, err := newS3(config, &url.URL{Scheme: "http", Host: "bucket.invalid"}, bucket, t.TempDir())
			require.NoError(t, err)
			_, err = store.GetID(t.Context())
			require.NoError(t, err)
			time.Sleep(probeValidity)
			defer time.Sleep(probeTimeout) // A running probe ends.
			check(t, store, bucket)
		})
	})
}

func expectUnavailableWithin(t *testing.T, limit time.Duration, operation func() error) {
	t.Helper()
	start := time.Now()
	require.ErrorIs(t, operation(), ErrUnavailable)
	if elapsed := time.Since(start); elapsed > limit {
		t.Fatalf("the operation failed after %v, expected at most %v", elapsed, limit)
	}
}

func putZeros(ctx context.Context, store Store, size int) (unreadCount int, err error) {
	content := make([]byte, size)
	body := bytes.NewReader(content)
	err = PutObject(ctx, store, "game", Object{ID: sha256.Sum256(content), Size: int64(size)}, body)
	return body.Len(), err
}

func TestS3OutageFailsQuicklyAndEnds(t *testing.T) {
	for name, outage := range map[string]responder{
		"silent":         respondNever,
		"refused":        refuseConnection,
		"overloaded":     respondWith(http.StatusServiceUnavailable, ""),
		"forbidden":      respondWith(http.StatusForbidden, ""),
		"bucket missing": respondWith(http.StatusNotFound, "<Error><Code>NoSuchBucket</Code></Error>"),
		"proxy's 404":    respondWith(http.StatusNotFound, "no route"),
	} {
		runWithFakeBucket(t, name, func(t *testing.T, store *S3, bucket *fakeBucket) {
			bucket.setResponders(outage, outage)
			stat := func() error { _, err := store.Stat(t.Context(), "game", ID{}); return err }
			expectUnavailableWithin(t, 2*time.Second, stat)
			for range 20 {
				expectUnavailableWithin(t, 750*time.Millisecond, func() error {
					unreadCount, err := putZeros(t.Context(), store, 100)
					if unreadCount != 100 {
						t.Errorf("%d of 100 bytes are unread, expected all", unreadCount)
					}
					return err
				})
				time.Sleep(time.Second)
			}
			bucket.setResponders(respondManifest, respondOK)
			time.Sleep(probeTimeout)
			require.NoError(t, stat())
		})
	}
}

// slowReader yields one byte per interval.
type slowReader struct {
	ctx      context.Context
	interval time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	select {
	case <-time.After(r.interval):
		return copy(buffer, "x"), nil
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

func respondSlowly(interval time.Duration) responder {
	return func(request *http.Request) (*http.Response, error) {
		response, err := respondOK(request)
		body := io.LimitReader(slowReader{request.Context(), interval}, 100)
		if request.Method == http.MethodGet {
			response.Body = io.NopCloser(body)
			return response, err
		}
		for buffer := make([]byte, 1); err == nil; {
			if _, err = body.Read(buffer); err == nil {
				_, err = request.Body.Read(buffer)
			}
		}
		if err := request.Context().Err(); err != nil {
			return nil, err
		}
		return response, nil
	}
}

func TestS3TransferFailsOnlyWhenItStalls(t *testing.T) {
	for name, transfer := range map[string]func(context.Context, *S3) error{
		"upload": func(ctx context.Context, store *S3) error { _, err := putZeros(ctx, store, 100); return err },
		"download": func(ctx context.Context, store *S3) error {
			content, _, err := store.Open(ctx, "game", ID{})
			if err != nil {
				return err
			}
			defer content.Close()
			_, err = io.Copy(io.Discard, content)
			return err
		},
	} {
		runWithFakeBucket(t, "slow "+name+" that starves probes", func(t *testing.T, store *S3, bucket *fakeBucket) {
			bucket.setResponders(respondNever, answerHeadOr(respondSlowly(transferLimits.probeInterval-time.Second)))
			verdicts := make(chan error, 1)
			time.AfterFunc(time.Minute, func() { verdicts <- store.monitor.awaitProbe(t.Context()) })
			require.NoError(t, transfer(t.Context(), store))
			require.ErrorIs(t, <-verdicts, ErrUnavailable)
		})
		runWithFakeBucket(t, name+" when the bucket falls silent", func(t *testing.T, store *S3, bucket *fakeBucket) {
			bucket.setResponders(respondNever, answerHeadOr(respondSlowly(time.Hour)))
			expectUnavailableWithin(t, 12*time.Second, func() error { return transfer(t.Context(), store) })
		})
		runWithFakeBucket(t, name+" that hangs alone", func(t *testing.T, store *S3, bucket *fakeBucket) {
			bucket.setResponders(respondManifest, answerHeadOr(respondSlowly(time.Hour)))
			expectUnavailableWithin(t, transferLimits.timeout, func() error { return transfer(t.Context(), store) })
		})
	}
}

func TestS3Responses(t *testing.T) {
	runWithFakeBucket(t, "a pause of the reader is no stall", func(t *testing.T, store *S3, bucket *fakeBucket) {
		bucket.setResponders(respondManifest, answerHeadOr(respondSlowly(time.Millisecond)))
		content, _, err := store.Open(t.Context(), "game", ID{})
		require.NoError(t, err)
		defer content.Close()
		for range 3 {
			_, err = content.Read(make([]byte, 1))
			require.NoError(t, err)
			time.Sleep(time.Hour)
		}
	})
	runWithFakeBucket(t, "a copy may be silent for minutes", func(t *testing.T, store *S3, bucket *fakeBucket) {
		bucket.setResponders(respondManifest, answerHeadOr(func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodDelete {
				return respondWith(http.StatusNoContent, "")(request)
			}
			if _, err := (slowReader{request.Context(), 10 * time.Minute}).Read(nil); err != nil {
				return nil, err
			}
			return respondWith(http.StatusOK, "<CopyObjectResult/>")(request)
		}))
		require.NoError(t, store.Move(t.Context(), "game", "trash", ID{}))
	})
	runWithFakeBucket(t, "a silent listing is an error", func(t *testing.T, store *S3, bucket *fakeBucket) {
		bucket.setResponders(respondNever, respondNever)
		expectUnavailableWithin(t, 12*time.Second, func() error {
			for _, err := range store.List(t.Context(), "game") {
				return err
			}
			return nil
		})
	})
	runWithFakeBucket(t, "a replaced bucket has a new id", func(t *testing.T, store *S3, bucket *fakeBucket) {
		bucket.setResponders(respondWith(http.StatusOK, `{"version": 1, "store_id": "second"}`), respondWith(http.StatusNotFound, ""))
		_, err := store.Stat(t.Context(), "game", ID{})
		require.ErrorIs(t, err, ErrNotFound)
		if id, err := store.GetID(t.Context()); id != "second" {
			t.Fatalf("GetID returned %q and %v, expected \"second\"", id, err)
		}
	})
	runWithFakeBucket(t, "an upload that a peer has aborted is no error", func(t *testing.T, store *S3, bucket *fakeBucket) {
		bucket.setResponders(respondManifest, func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodDelete {
				return respondWith(http.StatusNotFound, "<Error><Code>NoSuchUpload</Code></Error>")(request)
			}
			return respondWith(http.StatusOK, "<Result><Upload><Key>k</Key><UploadId>u</UploadId><Initiated>1999-01-01T00:00:00Z</Initiated></Upload></Result>")(request)
		})
		_, err := store.DeleteAbandonedUploads(t.Context(), time.Now())
		require.NoError(t, err)
	})
}

func TestS3WithoutConditionalPutIsReportedAsSuch(t *testing.T) {
	runWithFakeBucket(t, "empty bucket", func(t *testing.T, store *S3, bucket *fakeBucket) {
		bucket.setResponders(func(request *http.Request) (*http.Response, error) {
			if request.Header.Get("If-None-Match") != "" {
				return respondWith(http.StatusNotImplemented, "<Error><Code>NotImplemented</Code></Error>")(request)
			}
			return respondWith(http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>")(request)
		}, respondOK)
		store.id.Store(nil)
		_, err := store.GetID(t.Context())
		require.ErrorIs(t, err, ErrNoConditionalPut)
	})
}
