package objectsync

import (
	"bytes"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

func TestUploadReturnsAtAMajorityAndTheSlowReplicaFollows(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.inbound.SetCut(true)
	objects := []testObject{generateObject(0), generateObject(1000), generateObject(maxUploadLead + 16<<20)}
	for _, object := range objects {
		require.NoError(t, cluster.a.upload(object))
		require.Equal(t, 2, cluster.countValidCopies(object), "copy count")
	}
	cluster.c.inbound.SetCut(false)
	cluster.a.recordObjects(objects...)
	for _, object := range objects {
		waitUntil(t, "c has the object", func() bool { return cluster.c.hasValidCopy(object) })
	}
}

func TestUploadWithoutASecondCopyIsNotAcknowledged(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.b.store.isDown.Store(true)
	cluster.c.store.isDown.Store(true)
	object := generateObject(1000)
	require.ErrorIs(t, cluster.a.upload(object), ErrUnavailable)
	_, err := cluster.a.confirm(object.Object)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestUploadSucceedsThroughPeersWhileTheLocalStoreIsDown(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.a.store.isDown.Store(true)
	object := generateObject(1000)
	isNeeded, err := cluster.a.ListNeededUploads(t.Context(), testRepository, []blobstore.Object{object.Object})
	require.NoError(t, err)
	require.True(t, isNeeded[0], "isNeeded")
	require.NoError(t, cluster.a.upload(object))
	require.True(t, cluster.b.hasValidCopy(object) && cluster.c.hasValidCopy(object), "copies at b and c")
}

func TestInvalidUploadIsStoredNowhere(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := generateObject(1 << 20)
	object.content[0] ^= 1
	require.ErrorIs(t, cluster.a.upload(object), blobstore.ErrInvalidContent)
	missing, err := cluster.b.confirm(object.Object)
	require.NoError(t, err)
	require.Equal(t, 1, len(missing), "missing count")
}

// A client must not finish sending long before the majority has the bytes, and a
// cut during the upload must release it.
func TestUploadIsPacedByTheMajorityUntilTheReplicaIsCutOff(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.b.inbound.SetCut(true)
	cluster.c.inbound.SetCut(true)
	object := generateObject(4 * maxUploadLead)
	body := &countingReader{bytes.NewReader(object.content), new(atomic.Int64)}
	result := make(chan error, 1)
	go func() { result <- cluster.a.UploadLFS(t.Context(), testRepository, "", object.Object, body) }()
	waitUntil(t, "the client is ahead", func() bool { return body.byteCount.Load() >= maxUploadLead })
	time.Sleep(300 * time.Millisecond)
	require.False(t, body.byteCount.Load() == object.Size, "the whole body was read")
	cluster.a.isCutOff.Store(true)
	require.NoError(t, <-result)
	require.True(t, cluster.a.hasValidCopy(object), "copy at a")
}

func TestConfirmAfterUploadAsksNoPeerUntilAHolderIsLostOrTheEpochRises(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	object := generateObject(1000)
	require.NoError(t, cluster.a.upload(object))
	requireAsksPeer := func(description string, asked *testReplica, expected bool) {
		t.Helper()
		before := asked.store.statCount.Load()
		missing, err := cluster.a.confirm(object.Object)
		require.NoError(t, err)
		require.Equal(t, 0, len(missing), "missing count")
		require.Equal(t, expected, asked.store.statCount.Load() > before, description)
	}
	requireAsksPeer("b asked after the upload", cluster.b, false)
	cluster.a.update(func(txn *state.Txn) { testKeys.GCEpoch().Put(txn, state.Marker{}) })
	requireAsksPeer("b asked in a new epoch", cluster.b, true)
	require.NoError(t, cluster.b.store.Delete(t.Context(), testRepository, object.ID))
	require.NoError(t, cluster.b.CatchUp(t.Context()))
	requireAsksPeer("b asked after it rejoined", cluster.b, true)
	require.True(t, cluster.b.hasValidCopy(object), "copy at b")
	cluster.c.isCutOff.Store(false)
	cluster.b.isCutOff.Store(true)
	requireAsksPeer("c asked after the loss of b", cluster.c, true)
	require.True(t, cluster.c.hasValidCopy(object), "copy at c")
}

func TestConfirmCopiesAnUploadMadeWhileCutOffAndReportsMissingObjects(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, absent := generateObject(1000), generateObject(10).Object
	cluster.c.isCutOff.Store(true)
	require.NoError(t, cluster.c.upload(object))
	_, err := cluster.c.confirm(object.Object)
	require.ErrorIs(t, err, ErrUnavailable)
	missing, err := cluster.c.ConfirmLocalLFS(t.Context(), testRepository, []blobstore.Object{object.Object, absent})
	require.NoError(t, err)
	require.True(t, slices.Equal(missing, []blobstore.Object{absent}), "only the absent object is missing")
	require.Equal(t, 1, cluster.countValidCopies(object), "copy count")

	cluster.c.isCutOff.Store(false)
	expected := []blobstore.Object{{ID: object.ID, Size: object.Size + 1}}
	for range 2 * lfsBatchSize {
		expected = append(expected, generateObject(10).Object)
	}
	missing, err = cluster.c.confirm(append(slices.Clone(expected), object.Object)...)
	require.NoError(t, err)
	require.True(t, slices.Equal(missing, expected), "the missing objects are as expected")
	require.True(t, cluster.countValidCopies(object) >= 2, "a majority has it")
}

func TestASharedStoreCountsOnce(t *testing.T) {
	cluster := startTestCluster(t, "xxy")
	cluster.c.isCutOff.Store(true)
	object := generateObject(1000)
	require.ErrorIs(t, cluster.a.upload(object), ErrUnavailable)
	_, err := cluster.a.confirm(object.Object)
	require.ErrorIs(t, err, ErrUnavailable)
	cluster.c.isCutOff.Store(false)
	_, err = cluster.a.confirm(object.Object)
	require.NoError(t, err)
	require.True(t, cluster.c.hasValidCopy(object), "copy at c")
}

func TestOneStoreForAllVotersIsItsOwnMajority(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	cluster.c.isCutOff.Store(true)
	require.NoError(t, cluster.a.upload(generateObject(1000)))
	waitUntil(t, "a restart would remember all three stores", func() bool {
		reloaded, err := loadNotesFile(cluster.a.config.Directory)
		return err == nil && len(storeIDTable{reloaded}.listSharing("a")) == 3
	})
}

func (r *testReplica) download(id blobstore.ID, offset int64) ([]byte, error) {
	content, _, err := r.OpenLFS(r.cluster.t.Context(), testRepository, id)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	if _, err := content.Seek(offset, io.SeekStart); err != nil {
		return nil, err
	}
	return io.ReadAll(content)
}

func TestObjectThatAPeerLosesDuringAReadIsUnavailable(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.b)
	content, _, err := cluster.a.OpenLFS(t.Context(), testRepository, object.ID)
	require.NoError(t, err)
	defer content.Close()
	require.NoError(t, os.Remove(cluster.b.store.GetPath(testRepository, object.ID)))
	_, err = io.ReadAll(content)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestDownloadReadsThroughAndRepairs(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, absent := cluster.storeObject(cluster.b), generateObject(10)
	sizes, err := cluster.a.StatLFS(t.Context(), testRepository, []blobstore.ID{absent.ID, object.ID})
	require.NoError(t, err)
	require.Equal(t, [2]int64{unknownSize, object.Size}, [2]int64(sizes), "sizes")
	content, err := cluster.a.download(object.ID, 300)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, object.content[300:]), "the range is right")
	_, err = cluster.a.download(absent.ID, 0)
	require.ErrorIs(t, err, blobstore.ErrNotFound)

	cluster.a.recordObjects(object)
	waitUntil(t, "all replicas have a recorded object", func() bool { return cluster.countValidCopies(object) == 3 })
	require.NoError(t, os.Truncate(cluster.a.store.GetPath(testRepository, object.ID), 10))
	content, err = cluster.a.download(object.ID, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, object.content), "the content is right")
	waitUntil(t, "the truncated copy is repaired", func() bool { return cluster.a.hasValidCopy(object) })
}

func TestDownloadOfACorruptCopyFailsAndReplacesIt(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.replicas...)
	cluster.a.recordObjects(object)
	flipByte(t, cluster.a.store.GetPath(testRepository, object.ID))
	flipByte(t, cluster.b.store.GetPath(testRepository, object.ID))
	if content, err := cluster.a.download(object.ID, 0); err == nil && !bytes.Equal(content, object.content) {
		t.Fatal("a corrupt object was served completely")
	}
	waitUntil(t, "the copy is replaced", func() bool { return cluster.a.hasValidCopy(object) })
}

func TestAClientCanRestoreAnObjectThatAllReplicasLost(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	lost, remote := generateObject(1000), cluster.storeObject(cluster.b)
	cluster.a.recordObjects(lost, remote)
	_, err := cluster.a.download(lost.ID, 0)
	require.ErrorIs(t, err, ErrUnavailable)
	isNeeded, err := cluster.a.ListNeededUploads(t.Context(), testRepository, []blobstore.Object{lost.Object, remote.Object})
	require.NoError(t, err)
	require.Equal(t, [2]bool{true, false}, [2]bool(isNeeded), "isNeeded")
}

func TestCatchUpCopiesObjectsWithTooFewCopiesBeforeItReturns(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	var objects []testObject
	for range 20 {
		objects = append(objects, cluster.storeObject(cluster.replicas...))
	}
	cluster.a.recordObjects(append(objects, generateObject(10))...) // Nobody has the last one.
	cluster.b.isCutOff.Store(true)
	for _, object := range objects {
		require.NoError(t, cluster.c.store.Delete(t.Context(), testRepository, object.ID))
	}
	require.ErrorContains(t, cluster.c.CatchUp(t.Context()), "can only be at replica b")
	for _, object := range objects {
		require.True(t, cluster.c.hasValidCopy(object), "copy at c")
	}
	cluster.b.isCutOff.Store(false)
	require.NoError(t, cluster.c.CatchUp(t.Context()))
}

func TestScanFindsAbsentObjectsAcrossBatches(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.storeObject(cluster.a) // It has no record.
	objects, expected := []testObject{cluster.storeObject(cluster.a), cluster.storeObject(cluster.a)}, map[blobstore.Object]bool{}
	for range lfsBatchSize + 10 {
		object := generateObject(10)
		objects, expected[object.Object] = append(objects, object), true
	}
	cluster.a.recordObjects(objects...)
	require.NoError(t, cluster.a.scanAbsentLFS(t.Context(), testRepository, func(absent []blobstore.Object) error {
		for _, object := range absent {
			require.True(t, expected[object], "the object is expected once")
			delete(expected, object)
		}
		return nil
	}))
	require.Equal(t, 0, len(expected), "unreported count")
}

func TestStalledGroupsInABucketDoNotBlockAnotherUsersUpload(t *testing.T) {
	a := startTestCluster(t, "xyz").a
	stalled, other := generateObject(100), generateObject(100)
	a.store.stallEnd = make(chan struct{})
	defer close(a.store.stallEnd)
	a.store.stalledContent.Store(&stalled.content)
	for _, user := range []string{"alice", "carol"} {
		require.NoError(t, a.UploadBulkLFS(t.Context(), testRepository, user, stalled.Object, bytes.NewReader(stalled.content)))
	}
	waitUntil(t, "both groups stall", func() bool { return a.store.stallCount.Load() == parallelGroupPutCount })
	require.NoError(t, a.UploadBulkLFS(t.Context(), testRepository, "bob", other.Object, bytes.NewReader(other.content)))
	waitUntil(t, "bob's object is stored", func() bool { return a.hasValidCopy(other) })
}

func TestConfirmWaitsForAMajorityWhoseBatchOfLookupsIsSlow(t *testing.T) {
	const roundCount = 64
	cluster := startTestCluster(t, "xxx")
	var objects []blobstore.Object
	var contents [][]byte
	for range roundCount * parallelStatCount {
		object := generateObject(20)
		objects, contents = append(objects, object.Object), append(contents, object.content)
	}
	require.NoError(t, cluster.a.store.PutGroup(t.Context(), testRepository, contents))
	for _, replica := range []*testReplica{cluster.b, cluster.c} {
		replica.store.statDelay.Store(int64((queryTimeout + 3*stragglerTimeout) / roundCount))
	}
	missing, err := cluster.a.confirm(objects...)
	require.NoError(t, err)
	require.Empty(t, missing)
}
