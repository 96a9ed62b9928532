package objectsync

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/blobstore"
	"causal.example/causal/internal/oid"
	"causal.example/causal/internal/state"
)

func (r *testReplica) collect(gracePeriod time.Duration) api.ReplicaCollection {
	r.cluster.t.Helper()
	report, err := r.CollectGarbage(r.cluster.t.Context(), gracePeriod)
	requireNoError(r.cluster.t, err)
	return report
}

func TestCollectionDeletesOnlyOldUnreferencedObjects(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	a := cluster.a
	garbage, recorded, provisional, leased := cluster.storeObject(a), cluster.storeObject(a), cluster.storeObject(a), cluster.storeObject(a)
	a.recordObjects(recorded)
	_, err := a.ListNeededUploads(t.Context(), testRepository, []blobstore.Object{leased.Object})
	requireNoError(t, err)
	retired := a.pushSmall(mainRef, oid.Zero)
	a.update(func(txn *state.Txn) { testKeys.RetiredTip(retired).Put(txn, retired) })
	tip := a.pushSmall(mainRef, oid.Zero)
	lostCommit, _ := a.createCommit(tip)
	provisionalCommit, _ := a.createCommit(tip)
	a.SetExtraRoots(func(string) (Roots, error) {
		return Roots{Git: []oid.ID{provisionalCommit}, LFS: []blobstore.ID{provisional.ID}}, nil
	})

	requireEqual(t, "report within the grace period", a.collect(time.Hour), api.ReplicaCollection{Name: "a"})
	requireEqual(t, "report", a.collect(0), api.ReplicaCollection{Name: "a", GitObjectCount: 3, LFSObjectCount: 1, LFSByteCount: garbage.Size})
	requireEqual(t, "garbage remains", a.hasValidCopy(garbage) || a.getGit().HasObject(lostCommit), false)
	for _, object := range []testObject{recorded, provisional, leased} {
		requireEqual(t, "a referenced LFS object remains", a.hasValidCopy(object), true)
	}
	for _, commit := range []oid.ID{retired, tip, provisionalCommit} {
		requireEqual(t, "a referenced commit remains", a.getGit().HasObject(commit), true)
	}
}

func TestScheduledCollectionSparesTheUploadsOfAnImport(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.a)
	requireNoError(t, os.Chtimes(cluster.a.store.GetPath(testRepository, object.ID), time.Time{}, time.Now().Add(-2*DefaultGracePeriod)))
	collectWhenDue := func() {
		cluster.a.updateNotes(func(next *notes) { next.NextCollection = time.Time{} })
		requireNoError(t, cluster.a.collectGarbageIfDue(t.Context()))
	}
	collectWhenDue()
	requireEqual(t, "the upload to a repository without refs remains", cluster.a.hasValidCopy(object), true)
	cluster.a.pushSmall(mainRef, oid.Zero)
	requireNoError(t, cluster.a.collectGarbageIfDue(t.Context()))
	requireEqual(t, "the upload remains until the next collection", cluster.a.hasValidCopy(object), true)
	collectWhenDue()
	requireEqual(t, "the upload remains", cluster.a.hasValidCopy(object), false)
}

// evaluatePush confirms object at r, and returns the command that would record it.
func (r *testReplica) evaluatePush(object testObject) (command []byte, isMissing bool) {
	command, err := r.config.State.Evaluate(func(txn *state.Txn) error {
		missing, err := r.ConfirmLFS(r.cluster.t.Context(), testRepository, testKeys.GCEpoch().GetVersion(txn), []blobstore.Object{object.Object})
		isMissing = len(missing) > 0
		testKeys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
		return err
	})
	requireNoError(r.cluster.t, err)
	return command, isMissing
}

func TestAPushThatCommitsDuringACollectionOfASharedStoreKeepsItsObject(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	object := cluster.storeObject(cluster.a)
	command, _ := cluster.b.evaluatePush(object)
	cluster.a.beforePropose.Store(new(func() {
		requireEqual(t, "the object is in place before the epoch rises", cluster.a.hasValidCopy(object), false)
		result, err := cluster.b.Propose(t.Context(), command)
		requireNoError(t, err)
		requireEqual(t, "the push has a conflict", result == state.ResultConflict, false)
	}))
	requireEqual(t, "deleted count", cluster.a.collect(0).LFSObjectCount, 0)
	requireEqual(t, "the object is in place", cluster.a.hasValidCopy(object), true)
}

func TestAPushThatCommitsAfterACollectionMustConfirmAgain(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	object := generateObject(1000)
	requireNoError(t, cluster.b.upload(object))
	cluster.b.waitForLateForwards() // One could store the object again after the collection.
	command, isMissing := cluster.b.evaluatePush(object)
	requireEqual(t, "isMissing", isMissing, false)
	requireEqual(t, "deleted count", cluster.a.collect(0).LFSObjectCount, 1)
	result, err := cluster.b.Propose(t.Context(), command)
	requireNoError(t, err)
	requireEqual(t, "result", result, state.ResultConflict)
	_, isMissing = cluster.b.evaluatePush(object)
	requireEqual(t, "isMissing", isMissing, true)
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
	requireNoError(t, cluster.a.Close())
	requireNoError(t, cluster.a.store.Move(t.Context(), testRepository, formatTrashNamespace(testRepository, "a"), object.ID))
	_, err := cluster.b.Propose(t.Context(), command)
	requireNoError(t, err)
	waitUntil(t, "the object is back", func() bool { return cluster.b.hasValidCopy(object) })
}

// In S3 a move is a copy and then a delete, and much can happen in between.
func TestRecoveryFromTheTrashSurvivesTheCollectorsLateDelete(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	a, object := cluster.a, cluster.storeObject(cluster.a)
	a.collectMutex.Lock()
	requireNoError(t, a.store.Move(t.Context(), testRepository, formatTrashNamespace(testRepository, "a"), object.ID))
	requireEqual(t, "b restores the object", cluster.b.restoreFromTrash(t.Context(), testRepository, object.ID), true)
	requireNoError(t, a.store.Delete(t.Context(), testRepository, object.ID))
	a.collectMutex.Unlock()
	a.recordObjects(object)
	a.collect(0)
	requireEqual(t, "the object is in place", a.hasValidCopy(object), true)
}

func TestStoreThatAnotherClusterHasUsedIsNotCollected(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	a, object := cluster.a, cluster.storeObject(cluster.a)
	cluster.id.Store(1)
	requireNoError(t, a.markStoreUsed(t.Context()))
	otherMarker, _ := a.buildUserMarker()
	cluster.id.Store(2)
	requireNoError(t, a.markStoreUsed(t.Context()))

	path := a.store.GetPath(usersNamespace, otherMarker.ID)
	_, err := a.CollectGarbage(t.Context(), 0)
	if err == nil || !strings.Contains(err.Error(), path[strings.LastIndex(path, "objects/"):]) || !a.hasValidCopy(object) {
		t.Fatalf("error is %v, expected one that names %s, and no deletion", err, path)
	}
	requireNoError(t, os.Remove(path))
	requireEqual(t, "deleted count", a.collect(0).LFSObjectCount, 1)
}

func TestCollectionOfASharedStoreRespectsProvisionalPushesOfItsOtherUsers(t *testing.T) {
	cluster := startTestCluster(t, "xxy")
	object := cluster.storeObject(cluster.b)
	cluster.b.SetExtraRoots(func(string) (Roots, error) { return Roots{LFS: []blobstore.ID{object.ID}}, nil })
	requireEqual(t, "deleted count", cluster.a.collect(0).LFSObjectCount, 0)
	cluster.b.isCutOff.Store(true)
	if _, err := cluster.a.CollectGarbage(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "replica b") {
		t.Fatalf("error is %v, expected one that names replica b", err)
	}
	requireEqual(t, "the object remains", cluster.b.hasValidCopy(object), true)
}

func TestReplicaDoesNotConfirmGitObjectsThatARunningPruneDrops(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	base := cluster.a.pushSmall(mainRef, oid.Zero)
	tip, _ := cluster.a.createCommit(base)
	replicate := func(ctx context.Context) error {
		return cluster.a.ReplicateGit(ctx, testRepository, []oid.ID{tip}, []oid.ID{base})
	}
	requireNoError(t, replicate(t.Context()))
	// The extra roots are read between the raise of the epoch and the prune.
	cluster.b.SetExtraRoots(func(string) (Roots, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		requireErrorIs(t, replicate(ctx), ErrUnavailable)
		return Roots{}, nil
	})
	requireEqual(t, "pruned count", cluster.b.collect(0).GitObjectCount, 3)
	requireNoError(t, replicate(t.Context()))
	requireEqual(t, "b has the commit", cluster.b.getGit().HasObject(tip), true)
}

func TestCheckReplacesCorruptObjectsAndReportsLostOnes(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	c := cluster.c
	damaged, lost := cluster.storeObject(cluster.replicas...), cluster.storeObject(cluster.replicas...)
	cluster.a.recordObjects(damaged, lost)
	tip := cluster.a.pushSmall(mainRef, cluster.a.pushSmall(mainRef, oid.Zero))
	requireEqual(t, "tip", c.getServedTip(mainRef), tip)
	requireNoError(t, c.trimOutbox(t.Context()))
	requireNoError(t, c.getGit().Repack(t.Context()))
	packs, _ := filepath.Glob(filepath.Join(c.getGit().GetDirectory(), "objects", "pack", "*.pack"))
	flipByte(t, packs[0])
	flipByte(t, c.store.GetPath(testRepository, damaged.ID))
	for _, replica := range cluster.replicas {
		flipByte(t, replica.store.GetPath(testRepository, lost.ID))
	}

	report, err := c.CheckObjects(t.Context(), testRepository, true)
	requireNoError(t, err)
	requireEqual(t, "corrupt count", report.CorruptCount, 3)
	if len(report.Problems) != 1 || !strings.Contains(report.Problems[0], lost.ID.String()) {
		t.Fatalf("problems are %q, expected one about %s", report.Problems, lost.ID)
	}
	requireEqual(t, "the LFS object is replaced", c.hasValidCopy(damaged), true)
	_, err = c.getGit().ReadCommit(tip)
	requireNoError(t, err)
	_, err = os.Stat(c.store.GetPath(formatCorruptNamespace(testRepository), lost.ID))
	requireNoError(t, err)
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
		requireNoError(t, cluster.a.scrubIfDue(t.Context()))
	}
	scrubFrom(testRepository, low.ID)
	requireEqual(t, "valid copies", [2]bool{cluster.a.hasValidCopy(low), cluster.a.hasValidCopy(high)}, [2]bool{false, true})
	requireEqual(t, "the next scrub is scheduled", cluster.a.notes.get().NextScrub.After(time.Now()), true)
	scrubFrom("", low.ID)
	requireEqual(t, "valid copy", cluster.a.hasValidCopy(low), true)
}

// A collection holds mutexes that the background jobs, and so Close, wait for.
func TestCloseCancelsARequestedCollection(t *testing.T) {
	a := startTestCluster(t, "xyz").a
	repository, err := a.openGitRepository(testRepository)
	requireNoError(t, err)
	requireNoError(t, repository.pruneSlot.Acquire(t.Context(), 1)) // The collection cannot finish.
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := a.CollectGarbage(ctx, 0)
		result <- err
	}()
	requireNoError(t, a.Close())
	requireErrorIs(t, <-result, context.Canceled)
}
