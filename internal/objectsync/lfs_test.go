package objectsync

import (
	"bytes"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causal.example/causal/internal/blobstore"
	"causal.example/causal/internal/state"
)

func TestUploadReturnsAtAMajorityAndTheSlowReplicaFollows(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.inbound.SetCut(true)
	objects := []testObject{generateObject(0), generateObject(1000), generateObject(maxUploadLead + 16<<20)}
	for _, object := range objects {
		requireNoError(t, cluster.a.upload(object))
		requireEqual(t, "copy count", cluster.countValidCopies(object), 2)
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
	requireErrorIs(t, cluster.a.upload(object), ErrUnavailable)
	_, err := cluster.a.confirm(object.Object)
	requireErrorIs(t, err, ErrUnavailable)
}

func TestUploadSucceedsThroughPeersWhileTheLocalStoreIsDown(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.a.store.isDown.Store(true)
	object := generateObject(1000)
	isNeeded, err := cluster.a.ListNeededUploads(t.Context(), testRepository, []blobstore.Object{object.Object})
	requireNoError(t, err)
	requireEqual(t, "isNeeded", isNeeded[0], true)
	requireNoError(t, cluster.a.upload(object))
	requireEqual(t, "copies at b and c", cluster.b.hasValidCopy(object) && cluster.c.hasValidCopy(object), true)
}

func TestInvalidUploadIsStoredNowhere(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := generateObject(1 << 20)
	object.content[0] ^= 1
	requireErrorIs(t, cluster.a.upload(object), blobstore.ErrInvalidContent)
	missing, err := cluster.b.confirm(object.Object)
	requireNoError(t, err)
	requireEqual(t, "missing count", len(missing), 1)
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
	go func() { result <- cluster.a.UploadLFS(t.Context(), testRepository, object.Object, body) }()
	waitUntil(t, "the client is ahead", func() bool { return body.byteCount.Load() >= maxUploadLead })
	time.Sleep(300 * time.Millisecond)
	requireEqual(t, "the whole body was read", body.byteCount.Load() == object.Size, false)
	cluster.a.isCutOff.Store(true)
	requireNoError(t, <-result)
	requireEqual(t, "copy at a", cluster.a.hasValidCopy(object), true)
}

func TestConfirmAfterUploadAsksNoPeerUntilAHolderIsLostOrTheEpochRises(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	object := generateObject(1000)
	requireNoError(t, cluster.a.upload(object))
	requireAsksPeer := func(description string, asked *testReplica, expected bool) {
		t.Helper()
		before := asked.store.statCount.Load()
		missing, err := cluster.a.confirm(object.Object)
		requireNoError(t, err)
		requireEqual(t, "missing count", len(missing), 0)
		requireEqual(t, description, asked.store.statCount.Load() > before, expected)
	}
	requireAsksPeer("b asked after the upload", cluster.b, false)
	cluster.a.update(func(txn *state.Txn) { testKeys.GCEpoch().Put(txn, state.Marker{}) })
	requireAsksPeer("b asked in a new epoch", cluster.b, true)
	requireNoError(t, cluster.b.store.Delete(t.Context(), testRepository, object.ID))
	requireNoError(t, cluster.b.CatchUp(t.Context()))
	requireAsksPeer("b asked after it rejoined", cluster.b, true)
	requireEqual(t, "copy at b", cluster.b.hasValidCopy(object), true)
	cluster.c.isCutOff.Store(false)
	cluster.b.isCutOff.Store(true)
	requireAsksPeer("c asked after the loss of b", cluster.c, true)
	requireEqual(t, "copy at c", cluster.c.hasValidCopy(object), true)
}

func TestConfirmCopiesAnUploadMadeWhileCutOffAndReportsMissingObjects(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, absent := generateObject(1000), generateObject(10).Object
	cluster.c.isCutOff.Store(true)
	requireNoError(t, cluster.c.upload(object))
	_, err := cluster.c.confirm(object.Object)
	requireErrorIs(t, err, ErrUnavailable)
	missing, err := cluster.c.ConfirmLocalLFS(t.Context(), testRepository, []blobstore.Object{object.Object, absent})
	requireNoError(t, err)
	requireEqual(t, "only the absent object is missing", slices.Equal(missing, []blobstore.Object{absent}), true)
	requireEqual(t, "copy count", cluster.countValidCopies(object), 1)

	cluster.c.isCutOff.Store(false)
	expected := []blobstore.Object{{ID: object.ID, Size: object.Size + 1}}
	for range 2 * lfsBatchSize {
		expected = append(expected, generateObject(10).Object)
	}
	missing, err = cluster.c.confirm(append(slices.Clone(expected), object.Object)...)
	requireNoError(t, err)
	requireEqual(t, "the missing objects are as expected", slices.Equal(missing, expected), true)
	requireEqual(t, "a majority has it", cluster.countValidCopies(object) >= 2, true)
}

func TestASharedStoreCountsOnce(t *testing.T) {
	cluster := startTestCluster(t, "xxy")
	cluster.c.isCutOff.Store(true)
	object := generateObject(1000)
	requireErrorIs(t, cluster.a.upload(object), ErrUnavailable)
	_, err := cluster.a.confirm(object.Object)
	requireErrorIs(t, err, ErrUnavailable)
	cluster.c.isCutOff.Store(false)
	_, err = cluster.a.confirm(object.Object)
	requireNoError(t, err)
	requireEqual(t, "copy at c", cluster.c.hasValidCopy(object), true)
}

func TestOneStoreForAllVotersIsItsOwnMajority(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	cluster.c.isCutOff.Store(true)
	requireNoError(t, cluster.a.upload(generateObject(1000)))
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
	requireNoError(t, err)
	defer content.Close()
	requireNoError(t, os.Remove(cluster.b.store.GetPath(testRepository, object.ID)))
	_, err = io.ReadAll(content)
	requireErrorIs(t, err, ErrUnavailable)
}

func TestDownloadReadsThroughAndRepairs(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, absent := cluster.storeObject(cluster.b), generateObject(10)
	sizes, err := cluster.a.StatLFS(t.Context(), testRepository, []blobstore.ID{absent.ID, object.ID})
	requireNoError(t, err)
	requireEqual(t, "sizes", [2]int64(sizes), [2]int64{unknownSize, object.Size})
	content, err := cluster.a.download(object.ID, 300)
	requireNoError(t, err)
	requireEqual(t, "the range is right", bytes.Equal(content, object.content[300:]), true)
	_, err = cluster.a.download(absent.ID, 0)
	requireErrorIs(t, err, blobstore.ErrNotFound)

	cluster.a.recordObjects(object)
	waitUntil(t, "all replicas have a recorded object", func() bool { return cluster.countValidCopies(object) == 3 })
	requireNoError(t, os.Truncate(cluster.a.store.GetPath(testRepository, object.ID), 10))
	content, err = cluster.a.download(object.ID, 0)
	requireNoError(t, err)
	requireEqual(t, "the content is right", bytes.Equal(content, object.content), true)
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
	requireErrorIs(t, err, ErrUnavailable)
	isNeeded, err := cluster.a.ListNeededUploads(t.Context(), testRepository, []blobstore.Object{lost.Object, remote.Object})
	requireNoError(t, err)
	requireEqual(t, "isNeeded", [2]bool(isNeeded), [2]bool{true, false})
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
		requireNoError(t, cluster.c.store.Delete(t.Context(), testRepository, object.ID))
	}
	requireNoError(t, cluster.c.CatchUp(t.Context()))
	for _, object := range objects {
		requireEqual(t, "copy at c", cluster.c.hasValidCopy(object), true)
	}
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
	requireNoError(t, cluster.a.scanAbsentLFS(t.Context(), testRepository, func(absent []blobstore.Object) error {
		for _, object := range absent {
			requireEqual(t, "the object is expected once", expected[object], true)
			delete(expected, object)
		}
		return nil
	}))
	requireEqual(t, "unreported count", len(expected), 0)
}
