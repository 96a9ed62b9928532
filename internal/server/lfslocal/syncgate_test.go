package lfslocal

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

type testNode struct{ *objecttest.Replica }

func (testNode) StartJobs() {}

func TestCopiesFromPeersWaitForEachOtherOnlyWithoutAMajority(t *testing.T) {
	replica := objecttest.NewCluster(t, "xyz", func(replica *objecttest.Replica) testNode { return testNode{replica} }).C
	store := &Store{peers: replica.NewDependencies().Peers, copySyncSlot: semaphore.NewWeighted(1)}
	store.peers.Start(replica)
	require.NoError(t, store.copySyncSlot.Acquire(t.Context(), 1))
	putObject := func(ctx context.Context) error {
		object := objecttest.GenerateObject(1000)
		return blobstore.PutObject(ctx, replica.Store, objecttest.Repository, object.Object, bytes.NewReader(object.Content))
	}
	require.NoError(t, putObject(store.YieldToClients(t.Context())))

	replica.IsCutOff.Store(true)
	require.NoError(t, putObject(t.Context()), "a client's upload")
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, putObject(store.YieldToClients(ctx)), context.DeadlineExceeded)
	store.copySyncSlot.Release(1)
	require.NoError(t, putObject(store.YieldToClients(t.Context())))
}
