package lfssync

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

func (r *testReplica) uploadInBulk(object objecttest.Object) error {
	return r.UploadBulkLFS(r.Cluster.T.Context(), objecttest.Repository, "alice", object.Object, bytes.NewReader(object.Content))
}

func TestBulkUploadsWaitForNoPeerAndTheirPushWaitsForAMajority(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.B.Inbound.SetCut(true)
	cluster.C.Inbound.SetCut(true)
	var uploaded []objecttest.Object
	var objects []blobstore.Object
	for index := range 300 {
		object := objecttest.GenerateObject(100 * index)
		require.NoError(t, cluster.A.uploadInBulk(object))
		uploaded, objects = append(uploaded, object), append(objects, object.Object)
	}
	last := uploaded[len(uploaded)-1]
	content, err := cluster.A.Download(last.ID, 0)
	require.NoError(t, err)
	require.Equal(t, last.Content, content)

	cluster.B.Inbound.SetCut(false)
	missing, err := cluster.A.Confirm(objects...)
	require.NoError(t, err)
	require.Empty(t, missing)
	for _, object := range uploaded {
		require.Equal(t, 2, cluster.CountValidCopies(object), "copy count")
	}
}

func TestAPushAtAnotherReplicaCopiesABulkUploadThatWasNotForwarded(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.B.Store.IsDown.Store(true)
	cluster.C.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.uploadInBulk(object))
	_, err := cluster.A.Confirm(object.Object)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
	// Later uploads report the failure themselves.
	require.ErrorIs(t, cluster.A.uploadInBulk(objecttest.GenerateObject(1000)), peerset.ErrUnavailable)

	cluster.B.Store.IsDown.Store(false)
	missing, err := cluster.B.Confirm(object.Object)
	require.NoError(t, err)
	require.Empty(t, missing)
	require.Equal(t, 2, cluster.CountValidCopies(object), "copy count")
	require.NoError(t, cluster.A.uploadInBulk(objecttest.GenerateObject(1000)))
	require.False(t, cluster.A.Uploader.bulk.isFailing.Load())
}

func TestABulkUploadThatNoStoreKeptIsMissingFromItsPush(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.uploadInBulk(object))
	objecttest.WaitUntil(t, "all replicas have the object", func() bool { return cluster.CountValidCopies(object) == 3 })
	for _, replica := range cluster.Replicas {
		require.NoError(t, os.Remove(replica.Store.GetPath(objecttest.Repository, object.ID)))
	}
	missing, err := cluster.A.Confirm(object.Object)
	require.NoError(t, err)
	require.Equal(t, []blobstore.Object{object.Object}, missing)
}

func TestBulkUploadsAreVerifiedAndThoseOfLostObjectsWaitForAMajority(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(1000)
	for _, content := range [][]byte{object.Content[1:], make([]byte, 1000), append(bytes.Clone(object.Content), 0)} {
		require.ErrorIs(t, cluster.A.uploadInBulk(objecttest.Object{Object: object.Object, Content: content}), blobstore.ErrInvalidContent)
	}
	cluster.A.RecordObjects(object)
	require.NoError(t, cluster.A.uploadInBulk(object))
	require.GreaterOrEqual(t, cluster.CountValidCopies(object), 2)
}

func TestTheBacklogOfBulkUploadsIsBoundedPerUserAndInAll(t *testing.T) {
	uploads := newBulkUploads()
	groups := map[*uploadGroup]bool{}
	fill := func(user string) (objectCount int) {
		for ; ; objectCount++ {
			group, _, _ := uploads.add(uploaderKey{objecttest.Repository, user}, objecttest.GenerateObject(8).ID, nil)
			if group == nil {
				return objectCount
			}
			groups[group] = true
		}
	}
	for _, user := range []string{"alice", "bob", "carol", "dave"} {
		require.Equal(t, maxUserBacklogBytes/minBulkObjectCost, fill(user))
	}
	require.Zero(t, fill("erin"))
	for group := range groups {
		uploads.removeGroup(group)
	}
	expected := newBulkUploads()
	expected.shrunk = uploads.shrunk
	require.Equal(t, expected, uploads)
}

func TestABulkUploadWaitsForRoomInTheBacklogAndThenJoinsAGroup(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	blocker, _, _ := cluster.A.Uploader.bulk.add(uploaderKey{"other", "alice"}, blobstore.ID{}, make([]byte, maxUserBacklogBytes))
	object := objecttest.GenerateObject(1000)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err := cluster.A.UploadBulkLFS(ctx, objecttest.Repository, "alice", object.Object, bytes.NewReader(object.Content))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, cluster.CountValidCopies(object), "copy count")

	// Only a group's upload is acknowledged while no peer can be reached.
	cluster.B.Inbound.SetCut(true)
	cluster.C.Inbound.SetCut(true)
	time.AfterFunc(50*time.Millisecond, func() { cluster.A.Uploader.bulk.removeGroup(blocker) })
	require.NoError(t, cluster.A.uploadInBulk(object))
}

func TestAnUploadCountsTowardItsUsersQuotaUntilItFailsOrIsRecorded(t *testing.T) {
	replica := startTestCluster(t, "xyz").A
	replica.quota.maxBytes = 2500
	upload := func(user string, object objecttest.Object) error {
		return replica.ChargeUpload(objecttest.Repository, user, object.Object, func() error { return replica.Upload(object) })
	}
	first, second, third := objecttest.GenerateObject(1000), objecttest.GenerateObject(1000), objecttest.GenerateObject(1000)
	require.ErrorIs(t, upload("alice", objecttest.Object{Object: third.Object, Content: first.Content}), blobstore.ErrInvalidContent)
	for _, object := range []objecttest.Object{first, second, second} {
		require.NoError(t, upload("alice", object))
	}
	require.Equal(t, api.CodeTooLarge, api.GetCode(upload("alice", third)))
	require.NoError(t, upload("bob", objecttest.GenerateObject(1000)))

	replica.RecordObjects(first)
	require.NoError(t, upload("alice", third))
	require.NoError(t, upload("alice", first), "a referenced object is free")
}
