package lfssync

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

const resumedObjectSize, cutOffset = 8 << 20, 6 << 20

func getPeerKey(object objecttest.Object) blobstore.PartialKey {
	return blobstore.PartialKey{Namespace: objecttest.Repository, Object: object.Object}
}

// uploadFrom sends rest as alice's resumable upload of object.
func (r *testReplica) uploadFrom(object objecttest.Object, offset int64, rest io.Reader) error {
	key := blobstore.PartialKey{Namespace: objecttest.Repository, Owner: "alice", Object: object.Object}
	return r.ChargeUpload(key.Namespace, key.Owner, key.Object, func() error {
		return r.Codec.Receive(r.Cluster.T.Context(), key, lfswire.Format{IsResumable: true, Offset: offset}, rest, func(ctx context.Context, content io.Reader) error {
			return r.UploadLFS(ctx, key.Namespace, key.Owner, key.Object, content)
		})
	})
}

func TestCutForwardResumes(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.C.Store.IsDown.Store(true)
	cluster.B.Store.CutOffset.Store(resumedObjectSize - 1000)
	object := objecttest.GenerateObject(resumedObjectSize)
	require.NoError(t, cluster.A.Upload(object))
	require.True(t, cluster.B.HasValidCopy(object))
	require.Less(t, cluster.B.Inbound.GetSentBytes(), int64(resumedObjectSize+1<<20))
}

func TestResumedUploadResumesItsForwarding(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.A.quota.maxBytes = resumedObjectSize
	cluster.C.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(resumedObjectSize)
	silent, connection := io.Pipe()
	result := make(chan error)
	go func() {
		result <- cluster.A.uploadFrom(object, 0, io.MultiReader(bytes.NewReader(object.Content[:cutOffset]), silent))
	}()
	objecttest.WaitUntil(t, "b has most of the prefix", func() bool { return cluster.B.Codec.Partials.GetOffset(getPeerKey(object)) > cutOffset-1<<20 })
	connection.CloseWithError(io.ErrClosedPipe)
	require.Error(t, <-result)
	require.NoError(t, cluster.A.uploadFrom(object, cutOffset, bytes.NewReader(object.Content[cutOffset:])))
	require.True(t, cluster.B.HasValidCopy(object))
	require.Less(t, cluster.B.Inbound.GetSentBytes(), int64(resumedObjectSize+2<<20))
}

func TestCutUploadCountsTowardTheQuotaUntilAnotherNeedsItsRoom(t *testing.T) {
	replica := startTestCluster(t, "xyz").A
	replica.quota.maxBytes = resumedObjectSize
	cut := objecttest.GenerateObject(resumedObjectSize)
	require.Error(t, replica.uploadFrom(cut, 0, objecttest.CutReader(bytes.NewReader(cut.Content), cutOffset)))
	key := blobstore.PartialKey{Namespace: objecttest.Repository, Owner: "alice", Object: cut.Object}
	for _, step := range []struct{ size, expectedOffset int }{{resumedObjectSize - cutOffset, cutOffset}, {1, 0}} {
		object := objecttest.GenerateObject(step.size)
		require.NoError(t, replica.uploadFrom(object, 0, bytes.NewReader(object.Content)))
		require.EqualValues(t, step.expectedOffset, replica.Codec.Partials.GetOffset(key))
	}
}

func TestCutUploadOfAReferencedObjectIsKeptOnlyWithinTheQuota(t *testing.T) {
	replica := startTestCluster(t, "xyz").A
	for maxBytes, expectedOffset := range map[int64]int64{cutOffset: cutOffset, cutOffset - 1: 0} {
		replica.quota.maxBytes = maxBytes
		cut := objecttest.GenerateObject(resumedObjectSize)
		replica.RecordObjects(cut)
		require.Error(t, replica.uploadFrom(cut, 0, objecttest.CutReader(bytes.NewReader(cut.Content), cutOffset)))
		require.Equal(t, expectedOffset, replica.Codec.Partials.GetOffset(blobstore.PartialKey{Namespace: objecttest.Repository, Owner: "alice", Object: cut.Object}))
	}
}

func TestRunningDeltaCannotCopyABaseAfterItsPurge(t *testing.T) {
	replica, base := startTestCluster(t, "xyz").A, objecttest.GenerateObject(resumedObjectSize)
	require.NoError(t, blobstore.PutObject(t.Context(), replica.Store, objecttest.Repository, base.Object, bytes.NewReader(base.Content)))
	var delta bytes.Buffer
	require.NoError(t, blobcodec.Encode(&delta, bytes.NewReader(base.Content), blobcodec.Base{Content: bytes.NewReader(base.Content), Size: base.Size}, 0, base.Size))
	content, release, err := replica.Codec.Decode(t.Context(), objecttest.Repository, base.Object, lfswire.Format{IsEncoded: true, Base: base.ID}, &delta)
	require.NoError(t, err)
	defer release()
	_, err = io.CopyN(io.Discard, content, cutOffset)
	require.NoError(t, err)
	replica.Update(func(txn *state.Txn) {
		objecttest.Keys.WriteTombstone(txn, state.Tombstone{OID: base.ID, Size: base.Size})
	})
	_, err = io.Copy(io.Discard, content)
	require.ErrorIs(t, err, blobcodec.ErrMalformed)
}

func TestPullResumesAndReplacesAWrongPrefix(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	source, receiver := cluster.A, cluster.B
	store := func(replica *testReplica, object objecttest.Object) lfswire.PutFunc {
		return func(ctx context.Context, content io.Reader) error {
			return blobstore.PutObject(ctx, replica.Store, objecttest.Repository, object.Object, content)
		}
	}
	pull := func(object objecttest.Object) error {
		return receiver.endpoint.PullLFS(t.Context(), source.Network.GetAddress(), objecttest.Repository, object.Object, store(receiver, object))
	}
	for name, prepare := range map[string]func(objecttest.Object){
		"cut response": func(objecttest.Object) { source.Store.CutOffset.Store(cutOffset) },
		"cut pull": func(object objecttest.Object) {
			receiver.Store.CutOffset.Store(cutOffset)
			require.Error(t, pull(object))
			// A pull from offset 0 would now fail.
			damaged := append(make([]byte, cutOffset), object.Content[cutOffset:]...)
			require.NoError(t, os.WriteFile(source.Store.GetPath(objecttest.Repository, object.ID), damaged, 0o600))
		},
		"wrong prefix": func(object objecttest.Object) {
			wrong := objecttest.CutReader(bytes.NewReader(make([]byte, cutOffset)), cutOffset)
			require.Error(t, receiver.Codec.Partials.Resume(t.Context(), getPeerKey(object), 0, wrong, store(receiver, object)))
		},
	} {
		object := objecttest.GenerateObject(resumedObjectSize)
		require.NoError(t, store(source, object)(t.Context(), bytes.NewReader(object.Content)))
		prepare(object)
		require.NoError(t, pull(object), name)
		require.True(t, receiver.HasValidCopy(object), name)
	}
}
