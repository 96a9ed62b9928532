package objectsync

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesFromPeersWaitForEachOtherOnlyWithoutAMajority(t *testing.T) {
	replica := startTestCluster(t, "xyz").c
	require.NoError(t, replica.copySyncSlot.Acquire(t.Context(), 1))
	storeCopy := func(ctx context.Context) error {
		object := generateObject(1000)
		return replica.storeFromPeer(ctx, testRepository, object.Object, nil, bytes.NewReader(object.content))
	}
	require.NoError(t, storeCopy(t.Context()))

	replica.isCutOff.Store(true)
	require.NoError(t, replica.upload(generateObject(1000)), "a client's upload")
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, storeCopy(ctx), context.DeadlineExceeded)
	replica.copySyncSlot.Release(1)
	require.NoError(t, storeCopy(t.Context()))
}
