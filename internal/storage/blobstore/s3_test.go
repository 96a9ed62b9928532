package blobstore_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/s3test"
	"causal.example/causal/internal/testing/testcluster"
)

func openS3(t *testing.T, config blobstore.S3Config) *blobstore.S3 {
	t.Helper()
	store, err := blobstore.OpenS3(config, t.TempDir())
	require.NoError(t, err)
	return store
}

func TestS3(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	runStoreTests(t, openS3(t, server.NewConfig("/office/a/")))
	for name, check := range map[string]func(*testing.T, *s3test.Server){
		"replicas that share a prefix agree on its id": checkSharedID,
		"only old multipart uploads are aborted":       checkAbandonedUploads,
		"a completion goes on after its caller left":   checkAbandonedCompletion,
		"an outage is an error and not an absence":     checkOutage,
		"wrong settings are errors and not an absence": checkWrongSettings,
	} {
		t.Run(name, func(t *testing.T) { check(t, server) })
	}
}

func checkSharedID(t *testing.T, server *s3test.Server) {
	prefixes := []string{"shared", "shared", "shared", "other"}
	ids, failures := make([]string, len(prefixes)), make([]error, len(prefixes))
	var starts sync.WaitGroup
	for index, prefix := range prefixes {
		store := openS3(t, server.NewConfig(prefix))
		starts.Go(func() { ids[index], failures[index] = store.GetID(t.Context()) })
	}
	starts.Wait()
	require.NoError(t, errors.Join(failures...))
	if ids[0] != ids[1] || ids[0] != ids[2] || ids[0] == ids[3] {
		t.Fatalf("prefixes %q have ids %q", prefixes, ids)
	}
}

func checkAbandonedUploads(t *testing.T, server *s3test.Server) {
	config := server.NewConfig("abandoned")
	store := openS3(t, config)
	object, _ := generateObject(multipartSize)
	require.ErrorIs(t, blobstore.PutObject(t.Context(), store, "game", object, bytes.NewReader(make([]byte, multipartSize))), blobstore.ErrInvalidContent)
	for _, key := range []string{"abandoned/objects/game/00/crashed", "unrelated/file"} {
		uploadID, err := server.Client.NewMultipartUpload(t.Context(), config.Bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		_, err = server.Client.PutObjectPart(t.Context(), config.Bucket, key, uploadID, 1, strings.NewReader("part"), 4, minio.PutObjectPartOptions{})
		require.NoError(t, err)
	}
	for _, step := range []struct {
		cutoffOffset  time.Duration
		expectedCount int
	}{{-time.Hour, 0}, {time.Hour, 1}, {time.Hour, 0}} {
		count, err := store.DeleteAbandonedUploads(t.Context(), time.Now().Add(step.cutoffOffset))
		require.NoError(t, err)
		if count != step.expectedCount {
			t.Fatalf("a cutoff of now + %v aborted %d uploads, expected %d", step.cutoffOffset, count, step.expectedCount)
		}
	}
}

func checkAbandonedCompletion(t *testing.T, server *s3test.Server) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hasReturned := make(chan struct{})
	bucket := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", server.Address
	}}
	slowBucket := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
			cancel()
			<-hasReturned
		}
		bucket.ServeHTTP(writer, request)
	}))
	defer slowBucket.Close()
	config := server.NewConfig("slow")
	config.Endpoint = slowBucket.URL
	store := openS3(t, config)
	object, content := generateObject(multipartSize)
	err := blobstore.PutObject(ctx, store, "game", object, bytes.NewReader(content))
	close(hasReturned)
	require.ErrorIs(t, err, context.Canceled)
	testcluster.WaitUntil(t, "the bucket has the object", func() bool {
		info, err := store.Stat(t.Context(), "game", object.ID)
		return err == nil && info.Object == object
	})
}

func checkOutage(t *testing.T, server *s3test.Server) {
	proxy, err := netem.Listen(testcluster.ReservePorts(t).GetHTTPAddress(0), server.Address, new(netem.Link), new(netem.Link))
	require.NoError(t, err)
	config := server.NewConfig("outage")
	config.Endpoint = "http://" + proxy.GetAddress()
	store := openS3(t, config)
	stored, _ := putRandomObject(t, store, "game", 100)
	require.NoError(t, proxy.Close())

	if _, err := store.Stat(t.Context(), "game", stored.ID); err == nil || errors.Is(err, blobstore.ErrNotFound) {
		t.Fatalf("Stat during the outage returned %v", err)
	}
	object, content := generateObject(multipartSize)
	spool, err := store.CreateSpool(object)
	require.NoError(t, err)
	defer spool.Close()
	forwarded := spool.NewReader(t.Context())
	defer forwarded.Close()
	if err := store.Put(t.Context(), "game", spool, bytes.NewReader(content)); err == nil || spool.GetError() != nil {
		t.Fatalf("Put during the outage returned %v, and its spool %v", err, spool.GetError())
	}
	require.NoError(t, blobstore.VerifyContent(object, forwarded))
	startedDuringOutage := openS3(t, config)

	proxy, err = netem.Listen(proxy.GetAddress(), server.Address, new(netem.Link), new(netem.Link))
	require.NoError(t, err)
	defer proxy.Close()
	requireContent(t, store, "game", stored)
	requireContent(t, startedDuringOutage, "game", stored)
}

func checkWrongSettings(t *testing.T, server *s3test.Server) {
	wrongKey := server.NewConfig("settings")
	wrongKey.SecretAccessKey = "wrong"
	if _, err := openS3(t, wrongKey).Stat(t.Context(), "game", blobstore.ID{}); err == nil || errors.Is(err, blobstore.ErrNotFound) {
		t.Fatalf("Stat with a wrong key returned %v", err)
	}
}

func TestS3NeedsExplicitSettings(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "ambient")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "ambient")
	for expected, config := range map[string]blobstore.S3Config{
		"endpoint":          {Bucket: "causal", AccessKeyID: "id", SecretAccessKey: "key"},
		"http://HOST":       {Endpoint: "127.0.0.1:9", Bucket: "causal", AccessKeyID: "id", SecretAccessKey: "key"},
		"secret_access_key": {Endpoint: "http://127.0.0.1:9", Bucket: "causal"},
	} {
		if _, err := blobstore.OpenS3(config, t.TempDir()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}
