package lfssync

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

// openPartly returns a download at r that has read the first quarter of object.
func (r *testReplica) openPartly(ctx context.Context, object objecttest.Object) io.ReadCloser {
	t := r.Cluster.T
	content, size, err := r.OpenLFS(ctx, objecttest.Repository, object.ID)
	require.NoError(t, err)
	t.Cleanup(func() { _ = content.Close() })
	start := make([]byte, size/4)
	_, err = io.ReadFull(content, start)
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(object.Content, start))
	return content
}

func requireRest(t *testing.T, object objecttest.Object, content io.Reader) {
	t.Helper()
	rest, err := io.ReadAll(content)
	require.NoError(t, err)
	require.True(t, bytes.Equal(object.Content[object.Size/4:], rest), "the rest is right")
}

func (r *testReplica) putObject(object objecttest.Object) {
	t := r.Cluster.T
	require.NoError(t, blobstore.PutObject(t.Context(), r.Store, objecttest.Repository, object.Object, bytes.NewReader(object.Content)))
}

func TestOneFetchFeedsTheStoreAndAllReadersWhileItStreams(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(4 << 20)
	cluster.B.putObject(object)
	cluster.B.Store.ReadGate.Lock()
	ctx, cancel := context.WithCancel(t.Context())
	vanished := cluster.A.openPartly(ctx, object)
	cancel()
	require.NoError(t, vanished.Close())
	var readers []io.ReadCloser
	for range 100 {
		readers = append(readers, cluster.A.openPartly(t.Context(), object))
	}
	cluster.B.Store.ReadGate.Unlock()
	objecttest.WaitUntil(t, "the store has the object, although no reader reads", func() bool { return cluster.A.HasValidCopy(object) })
	for _, content := range readers {
		requireRest(t, object, content)
	}
	require.Equal(t, int64(1), cluster.B.Store.OpenCount.Load())
}

func TestReadersShareOneFetchWhileTheLocalStoreIsDown(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(4 << 20)
	cluster.B.putObject(object)
	cluster.A.Store.IsDown.Store(true)
	cluster.B.Store.ReadGate.Lock()
	first, second := cluster.A.openPartly(t.Context(), object), cluster.A.openPartly(t.Context(), object)
	cluster.B.Store.ReadGate.Unlock()
	requireRest(t, object, first)
	requireRest(t, object, second)
	require.Equal(t, int64(1), cluster.B.Store.OpenCount.Load())
}

func TestReaderFollowsAnArrivingUploadAndLeavesAStalledOne(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(4 << 20)
	cluster.B.putObject(object)
	body, sender := io.Pipe()
	var upload sync.WaitGroup
	defer upload.Wait()
	defer sender.Close()
	upload.Go(func() {
		endTransfer, _ := cluster.A.BeginTransfer(lfsrecord.Key{Repository: objecttest.Repository, ID: object.ID})
		defer endTransfer()
		assert.Error(t, blobstore.PutObject(t.Context(), cluster.A.GetBlobs(), objecttest.Repository, object.Object, body))
	})
	_, err := sender.Write(object.Content[:object.Size/2])
	require.NoError(t, err)
	content := cluster.A.openPartly(t.Context(), object)
	requireRest(t, object, content)
}

func TestCorruptPeerNeverCompletesAReadFromAnyOffset(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(1 << 20)
	cluster.B.putObject(object)
	objecttest.FlipByte(t, cluster.B.Store.GetPath(objecttest.Repository, object.ID))
	_, err := cluster.A.Download(object.ID, 1000)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
}
