package objectsync

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

func TestRecentUploadsAreConfirmedOnlyWhileThisReplicaWouldNotAskAgain(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	replica, recorded, pending := cluster.c, generateObject(100), generateObject(100)
	for _, object := range []testObject{recorded, pending} {
		require.NoError(t, replica.UploadLFS(t.Context(), testRepository, "alice", object.Object, bytes.NewReader(object.content)))
	}
	replica.recordObjects(recorded)
	listConfirmed := func(user string) []blobstore.Object {
		confirmation, err := replica.ConfirmRecentUploads(testRepository, user)
		require.NoError(t, err)
		return confirmation.Objects
	}
	require.Equal(t, []blobstore.Object{pending.Object}, listConfirmed("alice"))
	require.Empty(t, listConfirmed("bob"))

	replica.update(func(txn *state.Txn) { testKeys.GCEpoch().Put(txn, state.Marker{}) })
	require.Empty(t, listConfirmed("alice"), "after a garbage collection has begun")
}
