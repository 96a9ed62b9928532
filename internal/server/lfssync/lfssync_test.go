package lfssync

import (
	"bytes"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

func TestUploadReturnsAtAMajorityAndTheSlowReplicaFollows(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.C.Inbound.SetCut(true)
	objects := []objecttest.Object{objecttest.GenerateObject(0), objecttest.GenerateObject(1000), objecttest.GenerateObject(maxUploadLead + 16<<20)}
	for _, object := range objects {
		require.NoError(t, cluster.A.Upload(object))
		require.Equal(t, 2, cluster.CountValidCopies(object), "copy count")
	}
	cluster.C.Inbound.SetCut(false)
	cluster.A.RecordObjects(objects...)
	for _, object := range objects {
		objecttest.WaitUntil(t, "c has the object", func() bool { return cluster.C.HasValidCopy(object) })
	}
}

func TestUploadWithoutASecondCopyIsNotAcknowledged(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.B.Store.IsDown.Store(true)
	cluster.C.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(1000)
	require.ErrorIs(t, cluster.A.Upload(object), peerset.ErrUnavailable)
	_, err := cluster.A.Confirm(object.Object)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
}

func TestUploadSucceedsThroughPeersWhileTheLocalStoreIsDown(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.A.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(1000)
	isNeeded, err := cluster.A.ListNeededUploads(t.Context(), objecttest.Repository, []blobstore.Object{object.Object})
	require.NoError(t, err)
	require.True(t, isNeeded[0], "isNeeded")
	require.NoError(t, cluster.A.Upload(object))
	require.True(t, cluster.B.HasValidCopy(object) && cluster.C.HasValidCopy(object), "copies at b and c")
}

func TestInvalidUploadIsStoredNowhere(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(1 << 20)
	object.Content[0] ^= 1
	require.ErrorIs(t, cluster.A.Upload(object), blobstore.ErrInvalidContent)
	missing, err := cluster.B.Confirm(object.Object)
	require.NoError(t, err)
	require.Equal(t, 1, len(missing), "missing count")
}

// A client must not finish sending long before the majority has the bytes, and a
// cut during the upload must release it.
func TestUploadIsPacedByTheMajorityUntilTheReplicaIsCutOff(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.B.Inbound.SetCut(true)
	cluster.C.Inbound.SetCut(true)
	object := objecttest.GenerateObject(4 * maxUploadLead)
	body := trackedReader{bytes.NewReader(object.Content), new(atomic.Int64)}
	result := make(chan error, 1)
	go func() { result <- cluster.A.UploadLFS(t.Context(), objecttest.Repository, "", object.Object, body) }()
	objecttest.WaitUntil(t, "the client is ahead", func() bool { return body.offset.Load() >= maxUploadLead })
	time.Sleep(300 * time.Millisecond)
	require.False(t, body.offset.Load() == object.Size, "the whole body was read")
	cluster.A.IsCutOff.Store(true)
	require.NoError(t, <-result)
	require.True(t, cluster.A.HasValidCopy(object), "copy at a")
}

func TestConfirmAfterUploadAsksNoPeerUntilAHolderIsLostOrTheEpochRises(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.C.IsCutOff.Store(true)
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.Upload(object))
	requireAsksPeer := func(description string, asked *testReplica, expected bool) {
		t.Helper()
		before := asked.Store.StatCount.Load()
		missing, err := cluster.A.Confirm(object.Object)
		require.NoError(t, err)
		require.Equal(t, 0, len(missing), "missing count")
		require.Equal(t, expected, asked.Store.StatCount.Load() > before, description)
	}
	requireAsksPeer("b asked after the upload", cluster.B, false)
	cluster.A.Update(func(txn *state.Txn) { objecttest.Keys.GCEpoch().Put(txn, state.Marker{}) })
	requireAsksPeer("b asked in a new epoch", cluster.B, true)
	require.NoError(t, cluster.B.Store.Delete(t.Context(), objecttest.Repository, object.ID))
	cluster.B.AnnounceRejoin(t.Context())
	requireAsksPeer("b asked after it rejoined", cluster.B, true)
	require.True(t, cluster.B.HasValidCopy(object), "copy at b")
	cluster.C.IsCutOff.Store(false)
	cluster.B.IsCutOff.Store(true)
	requireAsksPeer("c asked after the loss of b", cluster.C, true)
	require.True(t, cluster.C.HasValidCopy(object), "copy at c")
}

func TestConfirmCopiesAnUploadMadeWhileCutOffAndReportsMissingObjects(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, absent := objecttest.GenerateObject(1000), objecttest.GenerateObject(10).Object
	cluster.C.IsCutOff.Store(true)
	require.NoError(t, cluster.C.Upload(object))
	_, err := cluster.C.Confirm(object.Object)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
	missing, err := cluster.C.ConfirmLocalLFS(t.Context(), objecttest.Repository, []blobstore.Object{object.Object, absent})
	require.NoError(t, err)
	require.True(t, slices.Equal(missing, []blobstore.Object{absent}), "only the absent object is missing")
	require.Equal(t, 1, cluster.CountValidCopies(object), "copy count")

	cluster.C.IsCutOff.Store(false)
	expected := []blobstore.Object{{ID: object.ID, Size: object.Size + 1}}
	for range 2 * lfsrecord.BatchSize {
		expected = append(expected, objecttest.GenerateObject(10).Object)
	}
	missing, err = cluster.C.Confirm(append(slices.Clone(expected), object.Object)...)
	require.NoError(t, err)
	require.True(t, slices.Equal(missing, expected), "the missing objects are as expected")
	require.True(t, cluster.CountValidCopies(object) >= 2, "a majority has it")
}

func TestConfirmReportsAnObjectAsMissingIfItsLastCopyIsCollectedMeanwhile(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.Store.PutGroup(t.Context(), objecttest.Repository, [][]byte{object.Content}))
	deleted := make(chan error, 1)
	cluster.A.Store.AfterStat.Store(new(func() { deleted <- cluster.A.Store.Delete(t.Context(), objecttest.Repository, object.ID) }))

	missing, err := cluster.A.Confirm(object.Object)

	require.NoError(t, <-deleted)
	require.NoError(t, err)
	require.Equal(t, []blobstore.Object{object.Object}, missing)
}

func TestASharedStoreCountsOnce(t *testing.T) {
	cluster := startTestCluster(t, "xxy")
	cluster.C.IsCutOff.Store(true)
	object := objecttest.GenerateObject(1000)
	require.ErrorIs(t, cluster.A.Upload(object), peerset.ErrUnavailable)
	_, err := cluster.A.Confirm(object.Object)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
	cluster.C.IsCutOff.Store(false)
	_, err = cluster.A.Confirm(object.Object)
	require.NoError(t, err)
	require.True(t, cluster.C.HasValidCopy(object), "copy at c")
}

func TestOneStoreForAllVotersIsItsOwnMajority(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	cluster.C.IsCutOff.Store(true)
	require.NoError(t, cluster.A.Upload(objecttest.GenerateObject(1000)))
	objecttest.WaitUntil(t, "a restart would remember all three stores", func() bool {
		reloaded, err := objectnotes.Load(cluster.A.Directory, cluster.A.Logger)
		return err == nil && len(reloaded.Get().StoreIDs) == 3 && len(slices.Compact(slices.Collect(maps.Values(reloaded.Get().StoreIDs)))) == 1
	})
}

func TestObjectThatAPeerLosesDuringAReadIsUnavailable(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.StoreObject(cluster.B)
	content, _, err := cluster.A.OpenLFS(t.Context(), objecttest.Repository, object.ID)
	require.NoError(t, err)
	defer content.Close()
	require.NoError(t, os.Remove(cluster.B.Store.GetPath(objecttest.Repository, object.ID)))
	_, err = io.ReadAll(content)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
}

// The peers have deleted their copies, and the replica applies the purge only in a read barrier.
func TestObjectThatIsPurgedDuringItsSearchIsReportedAsPurged(t *testing.T) {
	replica := startTestCluster(t, "xyz").A
	newPurgedObject := func(isRecorded bool) blobstore.ID {
		object := objecttest.GenerateObject(10)
		if isRecorded {
			replica.RecordObjects(object)
		}
		replica.BeforeReadBarrier.Store(new(sync.OnceFunc(func() {
			replica.Update(func(txn *state.Txn) {
				objecttest.Keys.WriteTombstone(txn, state.Tombstone{OID: object.ID, Size: object.Size})
			})
		})))
		return object.ID
	}
	for _, isRecorded := range []bool{false, true} {
		sizes, err := replica.StatLFS(t.Context(), objecttest.Repository, []blobstore.ID{newPurgedObject(isRecorded)})
		require.NoError(t, err)
		require.Equal(t, []int64{PurgedSize}, sizes)
		_, err = replica.Download(newPurgedObject(isRecorded), 0)
		require.Equal(t, api.CodePurged, api.GetCode(err), "%v", err)
	}
}

func TestDownloadReadsThroughAndRepairs(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, absent := cluster.StoreObject(cluster.B), objecttest.GenerateObject(10)
	sizes, err := cluster.A.StatLFS(t.Context(), objecttest.Repository, []blobstore.ID{absent.ID, object.ID})
	require.NoError(t, err)
	require.Equal(t, [2]int64{lfsrecord.UnknownSize, object.Size}, [2]int64(sizes), "sizes")
	content, err := cluster.A.Download(object.ID, 300)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, object.Content[300:]), "the range is right")
	_, err = cluster.A.Download(absent.ID, 0)
	require.ErrorIs(t, err, blobstore.ErrNotFound)

	cluster.A.RecordObjects(object)
	objecttest.WaitUntil(t, "all replicas have a recorded object", func() bool { return cluster.CountValidCopies(object) == 3 })
	require.NoError(t, os.Truncate(cluster.A.Store.GetPath(objecttest.Repository, object.ID), 10))
	content, err = cluster.A.Download(object.ID, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, object.Content), "the content is right")
	objecttest.WaitUntil(t, "the truncated copy is repaired", func() bool { return cluster.A.HasValidCopy(object) })
}

func TestDownloadOfACorruptCopyFailsAndReplacesIt(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.StoreObject(cluster.Replicas...)
	cluster.A.RecordObjects(object)
	objecttest.FlipByte(t, cluster.A.Store.GetPath(objecttest.Repository, object.ID))
	objecttest.FlipByte(t, cluster.B.Store.GetPath(objecttest.Repository, object.ID))
	if content, err := cluster.A.Download(object.ID, 0); err == nil && !bytes.Equal(content, object.Content) {
		t.Fatal("a corrupt object was served completely")
	}
	objecttest.WaitUntil(t, "the copy is replaced", func() bool { return cluster.A.HasValidCopy(object) })
}

func TestAClientCanRestoreAnObjectThatAllReplicasLost(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	lost, remote := objecttest.GenerateObject(1000), cluster.StoreObject(cluster.B)
	cluster.A.RecordObjects(lost, remote)
	_, err := cluster.A.Download(lost.ID, 0)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
	isNeeded, err := cluster.A.ListNeededUploads(t.Context(), objecttest.Repository, []blobstore.Object{lost.Object, remote.Object})
	require.NoError(t, err)
	require.Equal(t, [2]bool{true, false}, [2]bool(isNeeded), "isNeeded")
}

func TestScanFindsAbsentObjectsAcrossBatches(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.StoreObject(cluster.A) // It has no record.
	objects, expected := []objecttest.Object{cluster.StoreObject(cluster.A), cluster.StoreObject(cluster.A)}, map[blobstore.Object]bool{}
	for range lfsrecord.BatchSize + 10 {
		object := objecttest.GenerateObject(10)
		objects, expected[object.Object] = append(objects, object), true
	}
	cluster.A.RecordObjects(objects...)
	require.NoError(t, cluster.A.ScanAbsentLFS(t.Context(), objecttest.Repository, func(absent []blobstore.Object) error {
		for _, object := range absent {
			require.True(t, expected[object], "the object is expected once")
			delete(expected, object)
		}
		return nil
	}))
	require.Equal(t, 0, len(expected), "unreported count")
}

func TestStalledGroupsInABucketDoNotBlockAnotherUsersUpload(t *testing.T) {
	a := startTestCluster(t, "xyz").A
	stalled, other := objecttest.GenerateObject(100), objecttest.GenerateObject(100)
	a.Store.StallEnd = make(chan struct{})
	defer close(a.Store.StallEnd)
	a.Store.StalledContent.Store(&stalled.Content)
	for _, user := range []string{"alice", "carol"} {
		require.NoError(t, a.UploadBulkLFS(t.Context(), objecttest.Repository, user, stalled.Object, bytes.NewReader(stalled.Content)))
	}
	objecttest.WaitUntil(t, "both groups stall", func() bool { return a.Store.StallCount.Load() == parallelGroupPutCount })
	require.NoError(t, a.UploadBulkLFS(t.Context(), objecttest.Repository, "bob", other.Object, bytes.NewReader(other.Content)))
	objecttest.WaitUntil(t, "bob's object is stored", func() bool { return a.HasValidCopy(other) })
}

func TestConfirmWaitsForAMajorityWhoseBatchOfLookupsIsSlow(t *testing.T) {
	const roundCount = 64
	cluster := startTestCluster(t, "xxx")
	var objects []blobstore.Object
	var contents [][]byte
	for range roundCount * lfslocal.ParallelStatCount {
		object := objecttest.GenerateObject(20)
		objects, contents = append(objects, object.Object), append(contents, object.Content)
	}
	require.NoError(t, cluster.A.Store.PutGroup(t.Context(), objecttest.Repository, contents))
	for _, replica := range []*testReplica{cluster.B, cluster.C} {
		replica.Store.StatDelay.Store(int64((peerset.QueryTimeout + 3*peerset.StragglerTimeout) / roundCount))
	}
	missing, err := cluster.A.Confirm(objects...)
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestReplicaLearnsTheStoreOfAnUnreachableVoterFromAPeer(t *testing.T) {
	for storeNames, expectedErr := range map[string]error{"xxx": nil, "xxy": peerset.ErrUnavailable} {
		t.Run(storeNames, func(t *testing.T) {
			cluster := startTestCluster(t, storeNames)
			cluster.C.IsCutOff.Store(true)
			for _, name := range []string{"b", "c"} { // This drops the ids that they have relayed.
				cluster.A.RecordStoreIDs(name, lfslocal.Report{StoreID: cluster.A.GetStoreID(name)})
			}
			cluster.A.Notes.Update(func(next *objectnotes.Notes) { delete(next.StoreIDs, "c") })
			require.ErrorIs(t, cluster.A.Upload(objecttest.GenerateObject(1000)), expectedErr)
		})
	}
}

func TestRejoinReplacesTheStoreIDThatPeersRemember(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	cluster.A.RecordStoreID("c", "an earlier store")
	objecttest.WaitUntil(t, "a has the id of c's store", func() bool {
		cluster.C.AnnounceRejoin(t.Context())
		return cluster.A.GetStoreID("c") == cluster.C.GetStoreID("c")
	})
}

func TestConfirmationOmitsAReplicaThatRejoinedWithoutAnAnnouncement(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.A.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.B.Upload(object))
	listUnconfirmed := func() []blobstore.Object {
		gcEpoch, err := cluster.B.ReadGCEpoch(objecttest.Repository)
		require.NoError(t, err)
		unconfirmed, err := cluster.B.ListUnconfirmedLFS(objecttest.Repository, gcEpoch, []blobstore.Object{object.Object})
		require.NoError(t, err)
		return unconfirmed
	}
	require.Empty(t, listUnconfirmed())
	cluster.C.ContactID.Add(1)
	require.Len(t, listUnconfirmed(), 1)
}
