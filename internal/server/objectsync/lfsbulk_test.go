package objectsync

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/blobstore"
)

func (s *faultyStore) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	if stalled := s.stalledContent.Load(); stalled != nil && bytes.Equal(contents[0], *stalled) {
		s.stallCount.Add(1)
		<-s.stallEnd
	}
	if s.isDown.Load() {
		return errStoreDown
	}
	return s.Directory.PutGroup(ctx, namespace, contents)
}

func (r *testReplica) uploadInBulk(object testObject) error {
	return r.UploadBulkLFS(r.cluster.t.Context(), testRepository, "alice", object.Object, bytes.NewReader(object.content))
}

func TestBulkUploadsWaitForNoPeerAndTheirPushWaitsForAMajority(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.b.inbound.SetCut(true)
	cluster.c.inbound.SetCut(true)
	var uploaded []testObject
	var objects []blobstore.Object
	for index := range 300 {
		object := generateObject(100 * index)
		require.NoError(t, cluster.a.uploadInBulk(object))
		uploaded, objects = append(uploaded, object), append(objects, object.Object)
	}
	last := uploaded[len(uploaded)-1]
	content, err := cluster.a.download(last.ID, 0)
	require.NoError(t, err)
	require.Equal(t, last.content, content)

	cluster.b.inbound.SetCut(false)
	missing, err := cluster.a.confirm(objects...)
	require.NoError(t, err)
	require.Empty(t, missing)
	for _, object := range uploaded {
		require.Equal(t, 2, cluster.countValidCopies(object), "copy count")
	}
}

func TestAPushAtAnotherReplicaCopiesABulkUploadThatWasNotForwarded(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.b.store.isDown.Store(true)
	cluster.c.store.isDown.Store(true)
	object := generateObject(1000)
	require.NoError(t, cluster.a.uploadInBulk(object))
	_, err := cluster.a.confirm(object.Object)
	require.ErrorIs(t, err, ErrUnavailable)
	// Later uploads report the failure themselves.
	require.ErrorIs(t, cluster.a.uploadInBulk(generateObject(1000)), ErrUnavailable)

	cluster.b.store.isDown.Store(false)
	missing, err := cluster.b.confirm(object.Object)
	require.NoError(t, err)
	require.Empty(t, missing)
	require.Equal(t, 2, cluster.countValidCopies(object), "copy count")
	require.NoError(t, cluster.a.uploadInBulk(generateObject(1000)))
	require.False(t, cluster.a.bulk.isFailing.Load())
}

func TestABulkUploadThatNoStoreKeptIsMissingFromItsPush(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := generateObject(1000)
	require.NoError(t, cluster.a.uploadInBulk(object))
	waitUntil(t, "all replicas have the object", func() bool { return cluster.countValidCopies(object) == 3 })
	for _, replica := range cluster.replicas {
		require.NoError(t, os.Remove(replica.store.GetPath(testRepository, object.ID)))
	}
	missing, err := cluster.a.confirm(object.Object)
	require.NoError(t, err)
	require.Equal(t, []blobstore.Object{object.Object}, missing)
}

func TestBulkUploadsAreVerifiedAndThoseOfLostObjectsWaitForAMajority(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := generateObject(1000)
	for _, content := range [][]byte{object.content[1:], make([]byte, 1000), append(bytes.Clone(object.content), 0)} {
		require.ErrorIs(t, cluster.a.uploadInBulk(testObject{object.Object, content}), blobstore.ErrInvalidContent)
	}
	cluster.a.recordObjects(object)
	require.NoError(t, cluster.a.uploadInBulk(object))
	require.GreaterOrEqual(t, cluster.countValidCopies(object), 2)
}

func TestTheBacklogOfBulkUploadsIsBoundedPerUserAndInAll(t *testing.T) {
	uploads := newBulkUploads()
	groups := map[*uploadGroup]bool{}
	fill := func(user string) (objectCount int) {
		for ; ; objectCount++ {
			group, _, _ := uploads.add(uploader{testRepository, user}, generateObject(8).ID, nil)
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
	blocker, _, _ := cluster.a.bulk.add(uploader{"other", "alice"}, blobstore.ID{}, make([]byte, maxUserBacklogBytes))
	object := generateObject(1000)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err := cluster.a.UploadBulkLFS(ctx, testRepository, "alice", object.Object, bytes.NewReader(object.content))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, cluster.countValidCopies(object), "copy count")

	// Only a group's upload is acknowledged while no peer can be reached.
	cluster.b.inbound.SetCut(true)
	cluster.c.inbound.SetCut(true)
	time.AfterFunc(50*time.Millisecond, func() { cluster.a.bulk.removeGroup(blocker) })
	require.NoError(t, cluster.a.uploadInBulk(object))
}

func TestAnUploadCountsTowardItsUsersQuotaUntilItFailsOrIsRecorded(t *testing.T) {
	replica := startTestCluster(t, "xyz").a
	replica.quota.maxBytes = 2500
	upload := func(user string, object testObject) error {
		return replica.ChargeUpload(testRepository, user, object.Object, func() error { return replica.upload(object) })
	}
	first, second, third := generateObject(1000), generateObject(1000), generateObject(1000)
	require.ErrorIs(t, upload("alice", testObject{third.Object, first.content}), blobstore.ErrInvalidContent)
	for _, object := range []testObject{first, second, second} {
		require.NoError(t, upload("alice", object))
	}
	require.Equal(t, api.CodeTooLarge, api.GetCode(upload("alice", third)))
	require.NoError(t, upload("bob", generateObject(1000)))

	replica.recordObjects(first)
	require.NoError(t, upload("alice", third))
	require.NoError(t, upload("alice", first), "a referenced object is free")
}
