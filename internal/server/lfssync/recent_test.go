package lfssync

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

func TestRecentUploadsAreConfirmedOnlyWhileThisReplicaWouldNotAskAgain(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	replica, recorded, pending := cluster.C, objecttest.GenerateObject(100), objecttest.GenerateObject(100)
	for _, object := range []objecttest.Object{recorded, pending} {
		require.NoError(t, replica.UploadLFS(t.Context(), objecttest.Repository, "alice", object.Object, bytes.NewReader(object.Content)))
	}
	replica.RecordObjects(recorded)
	listConfirmed := func(user string) []blobstore.Object {
		confirmation, err := replica.ConfirmRecentUploads(objecttest.Repository, user)
		require.NoError(t, err)
		return confirmation.Objects
	}
	require.Equal(t, []blobstore.Object{pending.Object}, listConfirmed("alice"))
	require.Empty(t, listConfirmed("bob"))

	replica.Update(func(txn *state.Txn) { objecttest.Keys.GCEpoch().Put(txn, state.Marker{}) })
	require.Empty(t, listConfirmed("alice"), "after a garbage collection has begun")
}
