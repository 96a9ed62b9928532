package objectsync_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

// The voters' blocked stores stand for a slow link, and each cancellation for a timeout of Git LFS.
// With a fix, the repeated upload joins the running forward, and the wait for a second one fails.
func TestKnownIssueRepeatedUploadAtACacheStartsASecondForward(t *testing.T) {
	cluster := objectsynctest.StartClusterWithCache(t, cacheCapacity)
	cache, object := cluster.C, objecttest.GenerateObject(1000)
	var forwardCount atomic.Int64
	cluster.A.Store.ObservePut.Store(new(func(blobstore.Object) { forwardCount.Add(1) }))
	for _, voter := range []*objectsynctest.Replica{cluster.A, cluster.B} {
		voter.Store.PutGate.Lock()
		defer voter.Store.PutGate.Unlock()
	}

	for attempt := int64(1); attempt <= 2; attempt++ {
		ctx, cancel := context.WithCancel(t.Context())
		var upload sync.WaitGroup
		upload.Go(func() {
			// The upload ends with its cancellation.
			_ = cache.LFS.UploadLFS(ctx, objecttest.Repository, "alice", object.Object, bytes.NewReader(object.Content))
		})
		objecttest.WaitUntil(t, "the cache has the object, and voter a has one forward per attempt", func() bool {
			return cache.HasValidCopy(object) && forwardCount.Load() >= attempt
		})
		cancel()
		upload.Wait()
	}
}
