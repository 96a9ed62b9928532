package objectgc_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/objectgc"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

func collect(r *objectsynctest.Replica, gracePeriod time.Duration) api.ReplicaCollection {
	r.Cluster.T.Helper()
	report, err := r.Collector.CollectGarbage(r.Cluster.T.Context(), gracePeriod)
	require.NoError(r.Cluster.T, err)
	return report
}

func TestCollectionDeletesOnlyOldUnreferencedObjects(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	a := cluster.A
	garbage, recorded, provisional, leased := cluster.StoreObject(a), cluster.StoreObject(a), cluster.StoreObject(a), cluster.StoreObject(a)
	a.RecordObjects(recorded)
	_, err := a.LFS.ListNeededUploads(t.Context(), objecttest.Repository, []blobstore.Object{leased.Object})
	require.NoError(t, err)
	retired := a.PushSmall(objecttest.MainRef, oid.Zero)
	a.Update(func(txn *state.Txn) { objecttest.Keys.RetiredTip(retired).Put(txn, retired) })
	tip := a.PushSmall(objecttest.MainRef, oid.Zero)
	lostCommit, _ := a.CreateCommit(tip)
	provisionalCommit, _ := a.CreateCommit(tip)
	a.Git.SetExtraRoots(func(string) (gitsync.Roots, error) {
		return gitsync.Roots{Git: []oid.ID{provisionalCommit}, LFS: []blobstore.ID{provisional.ID}}, nil
	})

	require.Equal(t, api.ReplicaCollection{Name: "a"}, collect(a, time.Hour), "report within the grace period")
	require.Equal(t, api.ReplicaCollection{Name: "a", GitObjectCount: 3, LFSObjectCount: 1, LFSByteCount: garbage.Size}, collect(a, 0), "report")
	require.False(t, a.HasValidCopy(garbage) || a.GetGit().HasObject(lostCommit), "garbage remains")
	for _, object := range []objecttest.Object{recorded, provisional, leased} {
		require.True(t, a.HasValidCopy(object), "a referenced LFS object remains")
	}
	for _, commit := range []oid.ID{retired, tip, provisionalCommit} {
		require.True(t, a.GetGit().HasObject(commit), "a referenced commit remains")
	}
}

func TestScheduledCollectionSparesTheUploadsOfAnImport(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object := cluster.StoreObject(cluster.A)
	require.NoError(t, os.Chtimes(cluster.A.Store.GetPath(objecttest.Repository, object.ID), time.Time{}, time.Now().Add(-2*objectgc.DefaultGracePeriod)))
	collectWhenDue := func() {
		cluster.A.Collector.GetNotes().Update(func(next *objectnotes.Notes) { next.NextCollection = time.Time{} })
		require.NoError(t, cluster.A.Collector.CollectGarbageIfDue(t.Context()))
	}
	collectWhenDue()
	require.True(t, cluster.A.HasValidCopy(object), "the upload to a repository without refs remains")
	cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	require.NoError(t, cluster.A.Collector.CollectGarbageIfDue(t.Context()))
	require.True(t, cluster.A.HasValidCopy(object), "the upload remains until the next collection")
	collectWhenDue()
	require.False(t, cluster.A.HasValidCopy(object), "the upload remains")
}

// evaluatePush confirms object at r, and returns the command that would record it.
func evaluatePush(r *objectsynctest.Replica, object objecttest.Object) (command []byte, isMissing bool) {
	command, err := r.State.Evaluate(func(txn *state.Txn) error {
		missing, err := r.LFS.ConfirmLFS(r.Cluster.T.Context(), objecttest.Repository, objecttest.Keys.GCEpoch().GetVersion(txn), []blobstore.Object{object.Object})
		isMissing = len(missing) > 0
		objecttest.Keys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
		return err
	})
	require.NoError(r.Cluster.T, err)
	return command, isMissing
}

func TestAPushThatCommitsDuringACollectionOfASharedStoreKeepsItsObject(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxx")
	object := cluster.StoreObject(cluster.A)
	command, _ := evaluatePush(cluster.B, object)
	cluster.A.BeforePropose.Store(new(func() {
		require.False(t, cluster.A.HasValidCopy(object), "the object is in place before the epoch rises")
		result, err := cluster.B.Propose(t.Context(), command)
		require.NoError(t, err)
		require.False(t, result == state.ResultConflict, "the push has a conflict")
	}))
	require.Equal(t, 0, collect(cluster.A, 0).LFSObjectCount, "deleted count")
	require.True(t, cluster.A.HasValidCopy(object), "the object is in place")
}

func TestAPushThatCommitsAfterACollectionMustConfirmAgain(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxx")
	object := objecttest.GenerateObject(1000)
	cluster.C.IsCutOff.Store(true) // A late transfer to c could store the object again after the collection.
	require.NoError(t, cluster.B.Upload(object))
	cluster.C.IsCutOff.Store(false)
	command, isMissing := evaluatePush(cluster.B, object)
	require.False(t, isMissing, "isMissing")
	require.Equal(t, 1, collect(cluster.A, 0).LFSObjectCount, "deleted count")
	result, err := cluster.B.Propose(t.Context(), command)
	require.NoError(t, err)
	require.Equal(t, uint64(state.ResultConflict), result, "result")
	_, isMissing = evaluatePush(cluster.B, object)
	require.True(t, isMissing, "isMissing")
}

func TestAFailedCollectionRestoresItsTrash(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object := cluster.StoreObject(cluster.A)
	cluster.A.BeforePropose.Store(new(func() { cluster.A.IsCutOff.Store(true) }))
	if _, err := cluster.A.Collector.CollectGarbage(t.Context(), 0); err == nil {
		t.Fatal("a collection without a majority succeeded")
	}
	objecttest.WaitUntil(t, "the object is back", func() bool { return cluster.A.HasValidCopy(object) })
}

func TestAnObjectInTheTrashOfADeadCollectorIsRecovered(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxx")
	object := cluster.StoreObject(cluster.A)
	command, _ := evaluatePush(cluster.B, object)
	require.NoError(t, cluster.A.Close())
	require.NoError(t, cluster.A.Store.Move(t.Context(), objecttest.Repository, lfslocal.FormatTrashNamespace(objecttest.Repository, "a"), object.ID))
	_, err := cluster.B.Propose(t.Context(), command)
	require.NoError(t, err)
	objecttest.WaitUntil(t, "the object is back", func() bool { return cluster.B.HasValidCopy(object) })
}

// In S3 a move is a copy and then a delete, and much can happen in between.
func TestRecoveryFromTheTrashSurvivesTheCollectorsLateDelete(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxx")
	a, object := cluster.A, cluster.StoreObject(cluster.A)
	a.LFS.TrashMutex.Lock()
	require.NoError(t, a.Store.Move(t.Context(), objecttest.Repository, lfslocal.FormatTrashNamespace(objecttest.Repository, "a"), object.ID))
	require.NoError(t, cluster.B.LFS.RestoreLocalCopy(t.Context(), objecttest.Repository, object.ID))
	require.NoError(t, a.Store.Delete(t.Context(), objecttest.Repository, object.ID))
	a.LFS.TrashMutex.Unlock()
	a.RecordObjects(object)
	collect(a, 0)
	require.True(t, a.HasValidCopy(object), "the object is in place")
}

func TestObjectSurvivesADeleteThatArrivesAfterItsCollectionFailed(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxx")
	a, object, trash := cluster.A, cluster.StoreObject(cluster.A), lfslocal.FormatTrashNamespace(objecttest.Repository, "a")
	a.Store.MaxDeleteDelay.Store(int64(time.Hour))
	a.Store.PostponesDeletes.Store(true)
	_, err := a.Collector.CollectGarbage(t.Context(), 0)
	require.ErrorIs(t, err, objecttest.ErrStoreDown)
	a.Store.PostponesDeletes.Store(false)
	require.NoError(t, a.LFS.SweepLFS(t.Context()))
	require.Equal(t, 0, collect(a, 0).LFSObjectCount, "deleted count")
	a.RecordObjects(object)
	collect(a, 0)

	require.NoError(t, a.Store.Delete(t.Context(), objecttest.Repository, object.ID))
	content, err := cluster.B.Download(object.ID, 0)
	require.NoError(t, err)
	require.Equal(t, object.Content, content)

	a.Store.MaxDeleteDelay.Store(0)
	collect(a, 0)
	require.NoFileExists(t, a.Store.GetPath(trash, object.ID))
	require.True(t, a.HasValidCopy(object), "the object is in place")
}

func TestStoreThatAnotherClusterHasUsedIsNotCollected(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	a, object := cluster.A, cluster.StoreObject(cluster.A)
	cluster.ID.Store(1)
	require.NoError(t, a.LFS.MarkStoreUsed(t.Context()))
	var path string
	for marker, err := range a.Store.List(t.Context(), "store@clusters") {
		require.NoError(t, err)
		path = a.Store.GetPath("store@clusters", marker.ID)
	}
	cluster.ID.Store(2)
	require.NoError(t, a.LFS.MarkStoreUsed(t.Context()))

	_, err := a.Collector.CollectGarbage(t.Context(), 0)
	if err == nil || !strings.Contains(err.Error(), path[strings.LastIndex(path, "objects/"):]) || !a.HasValidCopy(object) {
		t.Fatalf("error is %v, expected one that names %s, and no deletion", err, path)
	}
	require.NoError(t, os.Remove(path))
	require.Equal(t, 1, collect(a, 0).LFSObjectCount, "deleted count")
}

func TestCollectionOfASharedStoreRespectsProvisionalPushesOfItsOtherUsers(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxy")
	object := cluster.StoreObject(cluster.B)
	cluster.B.Git.SetExtraRoots(func(string) (gitsync.Roots, error) { return gitsync.Roots{LFS: []blobstore.ID{object.ID}}, nil })
	require.Equal(t, 0, collect(cluster.A, 0).LFSObjectCount, "deleted count")
	cluster.B.IsCutOff.Store(true)
	if _, err := cluster.A.Collector.CollectGarbage(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "replica b") {
		t.Fatalf("error is %v, expected one that names replica b", err)
	}
	require.True(t, cluster.B.HasValidCopy(object), "the object remains")
}

// A collection holds mutexes that the background jobs, and so Close, wait for.
func TestCloseCancelsARequestedCollection(t *testing.T) {
	a := objectsynctest.StartCluster(t, "xyz").A
	resume, err := a.Collector.PostponeCollections(t.Context()) // The collection cannot finish.
	require.NoError(t, err)
	defer resume()
	ctx, cancel := context.WithTimeout(t.Context(), objecttest.WaitTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := a.Collector.CollectGarbage(ctx, 0)
		result <- err
	}()
	require.NoError(t, a.Close())
	require.ErrorIs(t, <-result, context.Canceled)
}
