package objectsync

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

func (r *testReplica) collect(gracePeriod time.Duration) api.ReplicaCollection {
	r.cluster.t.Helper()
	report, err := r.CollectGarbage(r.cluster.t.Context(), gracePeriod)
	require.NoError(r.cluster.t, err)
	return report
}

func TestCollectionDeletesOnlyOldUnreferencedObjects(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	a := cluster.a
	garbage, recorded, provisional, leased := cluster.storeObject(a), cluster.storeObject(a), cluster.storeObject(a), cluster.storeObject(a)
	a.recordObjects(recorded)
	_, err := a.ListNeededUploads(t.Context(), testRepository, []blobstore.Object{leased.Object})
	require.NoError(t, err)
	retired := a.pushSmall(mainRef, oid.Zero)
	a.update(func(txn *state.Txn) { testKeys.RetiredTip(retired).Put(txn, retired) })
	tip := a.pushSmall(mainRef, oid.Zero)
	lostCommit, _ := a.createCommit(tip)
	provisionalCommit, _ := a.createCommit(tip)
	a.SetExtraRoots(func(string) (Roots, error) {
		return Roots{Git: []oid.ID{provisionalCommit}, LFS: []blobstore.ID{provisional.ID}}, nil
	})

	require.Equal(t, api.ReplicaCollection{Name: "a"}, a.collect(time.Hour), "report within the grace period")
	require.Equal(t, api.ReplicaCollection{Name: "a", GitObjectCount: 3, LFSObjectCount: 1, LFSByteCount: garbage.Size}, a.collect(0), "report")
	require.False(t, a.hasValidCopy(garbage) || a.getGit().HasObject(lostCommit), "garbage remains")
	for _, object := range []testObject{recorded, provisional, leased} {
		require.True(t, a.hasValidCopy(object), "a referenced LFS object remains")
	}
	for _, commit := range []oid.ID{retired, tip, provisionalCommit} {
		require.True(t, a.getGit().HasObject(commit), "a referenced commit remains")
	}
}

func TestScheduledCollectionSparesTheUploadsOfAnImport(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.a)
	require.NoError(t, os.Chtimes(cluster.a.store.GetPath(testRepository, object.ID), time.Time{}, time.Now().Add(-2*DefaultGracePeriod)))
	collectWhenDue := func() {
		cluster.a.updateNotes(func(next *notes) { next.NextCollection = time.Time{} })
		require.NoError(t, cluster.a.collectGarbageIfDue(t.Context()))
	}
	collectWhenDue()
	require.True(t, cluster.a.hasValidCopy(object), "the upload to a repository without refs remains")
	cluster.a.pushSmall(mainRef, oid.Zero)
	require.NoError(t, cluster.a.collectGarbageIfDue(t.Context()))
	require.True(t, cluster.a.hasValidCopy(object), "the upload remains until the next collection")
	collectWhenDue()
	require.False(t, cluster.a.hasValidCopy(object), "the upload remains")
}

// evaluatePush confirms object at r, and returns the command that would record it.
func (r *testReplica) evaluatePush(object testObject) (command []byte, isMissing bool) {
	command, err := r.config.State.Evaluate(func(txn *state.Txn) error {
		missing, err := r.ConfirmLFS(r.cluster.t.Context(), testRepository, testKeys.GCEpoch().GetVersion(txn), []blobstore.Object{object.Object})
		isMissing = len(missing) > 0
		testKeys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
		return err
	})
	require.NoError(r.cluster.t, err)
	return command, isMissing
}

func TestAPushThatCommitsDuringACollectionOfASharedStoreKeepsItsObject(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	object := cluster.storeObject(cluster.a)
	command, _ := cluster.b.evaluatePush(object)
	cluster.a.beforePropose.Store(new(func() {
		require.False(t, cluster.a.hasValidCopy(object), "the object is in place before the epoch rises")
		result, err := cluster.b.Propose(t.Context(), command)
		require.NoError(t, err)
		require.False(t, result == state.ResultConflict, "the push has a conflict")
	}))
	require.Equal(t, 0, cluster.a.collect(0).LFSObjectCount, "deleted count")
	require.True(t, cluster.a.hasValidCopy(object), "the object is in place")
}

func TestAPushThatCommitsAfterACollectionMustConfirmAgain(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	object := generateObject(1000)
	require.NoError(t, cluster.b.upload(object))
	cluster.b.waitForLateForwards() // One could store the object again after the collection.
	command, isMissing := cluster.b.evaluatePush(object)
	require.False(t, isMissing, "isMissing")
	require.Equal(t, 1, cluster.a.collect(0).LFSObjectCount, "deleted count")
	result, err := cluster.b.Propose(t.Context(), command)
	require.NoError(t, err)
	require.Equal(t, uint64(state.ResultConflict), result, "result")
	_, isMissing = cluster.b.evaluatePush(object)
	require.True(t, isMissing, "isMissing")
}

func TestAFailedCollectionRestoresItsTrash(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.a)
	cluster.a.beforePropose.Store(new(func() { cluster.a.isCutOff.Store(true) }))
	if _, err := cluster.a.CollectGarbage(t.Context(), 0); err == nil {
		t.Fatal("a collection without a majority succeeded")
	}
	waitUntil(t, "the object is back", func() bool { return cluster.a.hasValidCopy(object) })
}

func TestAnObjectInTheTrashOfADeadCollectorIsRecovered(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	object := cluster.storeObject(cluster.a)
	command, _ := cluster.b.evaluatePush(object)
	require.NoError(t, cluster.a.Close())
	require.NoError(t, cluster.a.store.Move(t.Context(), testRepository, formatTrashNamespace(testRepository, "a"), object.ID))
	_, err := cluster.b.Propose(t.Context(), command)
	require.NoError(t, err)
	waitUntil(t, "the object is back", func() bool { return cluster.b.hasValidCopy(object) })
}

// In S3 a move is a copy and then a delete, and much can happen in between.
func TestRecoveryFromTheTrashSurvivesTheCollectorsLateDelete(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	a, object := cluster.a, cluster.storeObject(cluster.a)
	a.collectMutex.Lock()
	require.NoError(t, a.store.Move(t.Context(), testRepository, formatTrashNamespace(testRepository, "a"), object.ID))
	require.NoError(t, cluster.b.restoreFromTrash(t.Context(), testRepository, object.ID))
	require.NoError(t, a.store.Delete(t.Context(), testRepository, object.ID))
	a.collectMutex.Unlock()
	a.recordObjects(object)
	a.collect(0)
	require.True(t, a.hasValidCopy(object), "the object is in place")
}

func TestObjectSurvivesADeleteThatArrivesAfterItsCollectionFailed(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	a, object, trash := cluster.a, cluster.storeObject(cluster.a), formatTrashNamespace(testRepository, "a")
	a.store.maxDeleteDelay.Store(int64(time.Hour))
	a.store.postponesDeletes.Store(true)
	_, err := a.CollectGarbage(t.Context(), 0)
	require.ErrorIs(t, err, errStoreDown)
	a.store.postponesDeletes.Store(false)
	require.NoError(t, a.sweepLFS(t.Context()))
	require.Equal(t, 0, a.collect(0).LFSObjectCount, "deleted count")
	a.recordObjects(object)
	a.collect(0)

	require.NoError(t, a.store.Delete(t.Context(), testRepository, object.ID))
	content, err := cluster.b.download(object.ID, 0)
	require.NoError(t, err)
	require.Equal(t, object.content, content)

	a.store.maxDeleteDelay.Store(0)
	a.collect(0)
	require.NoFileExists(t, a.store.GetPath(trash, object.ID))
	require.True(t, a.hasValidCopy(object), "the object is in place")
}

func TestStoreThatAnotherClusterHasUsedIsNotCollected(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	a, object := cluster.a, cluster.storeObject(cluster.a)
	cluster.id.Store(1)
	require.NoError(t, a.markStoreUsed(t.Context()))
	otherMarker, _ := buildUserMarker(a.getStatus().ClusterID)
	cluster.id.Store(2)
	require.NoError(t, a.markStoreUsed(t.Context()))

	path := a.store.GetPath(usersNamespace, otherMarker.ID)
	_, err := a.CollectGarbage(t.Context(), 0)
	if err == nil || !strings.Contains(err.Error(), path[strings.LastIndex(path, "objects/"):]) || !a.hasValidCopy(object) {
		t.Fatalf("error is %v, expected one that names %s, and no deletion", err, path)
	}
	require.NoError(t, os.Remove(path))
	require.Equal(t, 1, a.collect(0).LFSObjectCount, "deleted count")
}

func TestCollectionOfASharedStoreRespectsProvisionalPushesOfItsOtherUsers(t *testing.T) {
	cluster := startTestCluster(t, "xxy")
	object := cluster.storeObject(cluster.b)
	cluster.b.SetExtraRoots(func(string) (Roots, error) { return Roots{LFS: []blobstore.ID{object.ID}}, nil })
	require.Equal(t, 0, cluster.a.collect(0).LFSObjectCount, "deleted count")
	cluster.b.isCutOff.Store(true)
	if _, err := cluster.a.CollectGarbage(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "replica b") {
		t.Fatalf("error is %v, expected one that names replica b", err)
	}
	require.True(t, cluster.b.hasValidCopy(object), "the object remains")
}

func TestReplicaDoesNotConfirmGitObjectsThatARunningPruneDrops(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	base := cluster.a.pushSmall(mainRef, oid.Zero)
	tip, _ := cluster.a.createCommit(base)
	replicate := func(ctx context.Context) error {
		return cluster.a.ReplicateGit(ctx, testRepository, []oid.ID{tip}, []oid.ID{base})
	}
	require.NoError(t, replicate(t.Context()))
	// The extra roots are read between the raise of the epoch and the prune.
	// The background job that writes the ref mirror reads them too, so it must not run.
	repository, err := cluster.b.openGitRepository(testRepository)
	require.NoError(t, err)
	repository.refs.mirrorMutex.Lock()
	defer repository.refs.mirrorMutex.Unlock()
	defer cluster.b.extraRoots.Store(nil)
	cluster.b.SetExtraRoots(func(string) (Roots, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, replicate(ctx), ErrUnavailable)
		return Roots{}, nil
	})
	require.Equal(t, 3, cluster.b.collect(0).GitObjectCount, "pruned count")
	require.NoError(t, replicate(t.Context()))
	require.True(t, cluster.b.getGit().HasObject(tip), "b has the commit")
}

func TestCheckReplacesCorruptObjectsAndReportsLostOnes(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	c := cluster.c
	damaged, lost := cluster.storeObject(cluster.replicas...), cluster.storeObject(cluster.replicas...)
	cluster.a.recordObjects(damaged, lost)
	tip := cluster.a.pushSmall(mainRef, cluster.a.pushSmall(mainRef, oid.Zero))
	require.Equal(t, tip, c.getServedTip(mainRef), "tip")
	require.NoError(t, c.trimOutbox(t.Context()))
	require.NoError(t, c.getGit().Repack(t.Context()))
	packs, _ := filepath.Glob(filepath.Join(c.getGit().GetDirectory(), "objects", "pack", "*.pack"))
	flipByte(t, packs[0])
	flipByte(t, c.store.GetPath(testRepository, damaged.ID))
	for _, replica := range cluster.replicas {
		flipByte(t, replica.store.GetPath(testRepository, lost.ID))
	}

	report, err := c.CheckObjects(t.Context(), testRepository, true)
	require.NoError(t, err)
	require.Equal(t, 3, report.CorruptCount, "corrupt count")
	if len(report.Problems) != 1 || !strings.Contains(report.Problems[0], lost.ID.String()) {
		t.Fatalf("problems are %q, expected one about %s", report.Problems, lost.ID)
	}
	require.True(t, c.hasValidCopy(damaged), "the LFS object is replaced")
	_, err = c.getGit().ReadCommit(tip)
	require.NoError(t, err)
	_, err = os.Stat(c.store.GetPath(formatCorruptNamespace(testRepository), lost.ID))
	require.NoError(t, err)
}

func TestQuickCheckReplacesDeletedPacks(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	c, tip := cluster.c, cluster.a.pushSmall(mainRef, oid.Zero)
	require.Equal(t, tip, c.getServedTip(mainRef), "tip")
	require.NoError(t, c.getGit().Flush())
	pattern := filepath.Join(c.getGit().GetDirectory(), "objects", "pack", "*.pack")
	paths, _ := filepath.Glob(pattern)
	require.NoError(t, os.Remove(paths[0]))

	report, err := c.CheckObjects(t.Context(), testRepository, false)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Equal(t, 1, report.CorruptCount, "corrupt count")
	require.NoError(t, exec.CommandContext(t.Context(), "git", "--git-dir", c.getGit().GetDirectory(), "rev-list", "--objects", tip.String()).Run())
}

func TestBackgroundScrubResumesWhereItStopped(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	low, high := cluster.storeObject(cluster.replicas...), cluster.storeObject(cluster.replicas...)
	if low.ID.String() > high.ID.String() {
		low, high = high, low
	}
	cluster.a.recordObjects(low, high)
	flipByte(t, cluster.a.store.GetPath(testRepository, low.ID))
	flipByte(t, cluster.a.store.GetPath(testRepository, high.ID))
	scrubFrom := func(repository string, id blobstore.ID) {
		cluster.a.updateNotes(func(next *notes) { next.NextScrub, next.ScrubRepository, next.ScrubbedID = time.Time{}, repository, id })
		require.NoError(t, cluster.a.scrubIfDue(t.Context()))
	}
	scrubFrom(testRepository, low.ID)
	require.Equal(t, [2]bool{false, true}, [2]bool{cluster.a.hasValidCopy(low), cluster.a.hasValidCopy(high)}, "valid copies")
	require.True(t, cluster.a.notes.get().NextScrub.After(time.Now()), "the next scrub is scheduled")
	scrubFrom("", low.ID)
	require.True(t, cluster.a.hasValidCopy(low), "valid copy")
}

// A collection holds mutexes that the background jobs, and so Close, wait for.
func TestCloseCancelsARequestedCollection(t *testing.T) {
	a := startTestCluster(t, "xyz").a
	repository, err := a.openGitRepository(testRepository)
	require.NoError(t, err)
	require.NoError(t, repository.pruneSlot.Acquire(t.Context(), 1)) // The collection cannot finish.
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := a.CollectGarbage(ctx, 0)
		result <- err
	}()
	require.NoError(t, a.Close())
	require.ErrorIs(t, <-result, context.Canceled)
}
