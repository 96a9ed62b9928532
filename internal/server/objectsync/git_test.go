package objectsync

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const mainRef = "refs/heads/main"

func TestSmallPushesReachAReplicaThroughTheLogAlone(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true) // The test's log still delivers.
	var tip oid.ID
	for range 20 {
		tip = cluster.a.pushSmall(mainRef, tip)
		require.Equal(t, tip, cluster.c.getServedTip(mainRef), "tip at c")
	}
	require.NoError(t, cluster.c.ingestOutbox(t.Context())) // A tip is servable before its task has ended.
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 0, cluster.c.countOutboxPacks(), "outbox length")
	require.Equal(t, int64(0), cluster.c.getGit().GetBufferedBytes(), "unflushed bytes")
}

// stopIngestion takes all workers of the outbox until resume is called. It needs an idle outbox.
func (r *testReplica) stopIngestion() (resume func()) {
	require.NoError(r.cluster.t, r.ingestOutbox(r.cluster.t.Context()))
	r.outbox.mutex.Lock()
	defer r.outbox.mutex.Unlock()
	workerCount := r.outbox.freeWorkerCount
	r.outbox.freeWorkerCount = 0
	return sync.OnceFunc(func() {
		r.outbox.mutex.Lock()
		defer r.outbox.mutex.Unlock()
		r.outbox.freeWorkerCount += workerCount
		r.advanceOutboxLocked()
	})
}

func TestARequestWaitsOnlyForThePacksThatItNeeds(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	resume := cluster.c.stopIngestion()
	slow := cluster.a.pushSmall("refs/heads/bulk", oid.Zero)
	_, err := cluster.c.queueArrivals()
	require.NoError(t, err)
	cluster.c.outbox.mutex.Lock()
	slowTask := cluster.c.outbox.tasks[0]
	slowTask.isRunning = true // The test is the worker of a large pack.
	cluster.c.outbox.freeWorkerCount--
	cluster.c.outbox.mutex.Unlock()
	dependent := cluster.a.pushSmall("refs/heads/bulk", slow)
	unrelated := cluster.a.pushSmall(mainRef, oid.Zero)
	resume()

	require.NoError(t, cluster.c.EnsureObjects(t.Context(), testRepository, unrelated))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, cluster.c.EnsureObjects(ctx, testRepository, dependent), context.DeadlineExceeded)
	require.False(t, cluster.c.outbox.hasFailedPacks(testRepository), "a repair is due")
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 3, cluster.c.countOutboxPacks(), "outbox length")

	go cluster.c.runTask(slowTask)
	require.NoError(t, cluster.c.EnsureObjects(t.Context(), testRepository, dependent))
}

func TestABacklogOfDependentPacksIsIngestedWithoutAPeer(t *testing.T) {
	const branchCount, packCount, seed = 5, 200, 1
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	resume := cluster.c.stopIngestion()
	random, commits := rand.New(rand.NewPCG(seed, seed)), []oid.ID{oid.Zero}
	for range packCount {
		parent := commits[max(0, len(commits)-1-random.IntN(branchCount))]
		commits = append(commits, cluster.a.pushSmall(mainRef, parent))
	}
	resume()
	require.NoError(t, cluster.c.EnsureObjects(t.Context(), testRepository, commits...))
	require.NoError(t, cluster.c.ingestOutbox(t.Context()))
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 0, cluster.c.countOutboxPacks(), "outbox length")
}

func TestABlockedPackIsIngestedOnceAnySourceSuppliesItsBase(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	pushBlocked := func() (tip, base oid.ID, basePack []byte) {
		base, basePack = cluster.a.createCommit(oid.Zero)
		tip = cluster.a.pushSmall(mainRef, cluster.a.pushSmall(mainRef, base))
		require.NoError(t, cluster.c.ingestOutbox(t.Context()))
		require.False(t, cluster.c.getGit().HasObject(tip))
		return tip, base, basePack
	}

	tip, base, basePack := pushBlocked()
	cluster.a.setRef("refs/heads/base", base, basePack)
	require.NoError(t, cluster.c.EnsureObjects(t.Context(), testRepository, tip), "after a later pack")

	tip, _, basePack = pushBlocked()
	require.NoError(t, ReceivePack(t.Context(), cluster.c.getGit(), bytes.NewReader(basePack)))
	require.NoError(t, cluster.c.retryFailedPacks(t.Context(), testRepository, 0))
	require.True(t, cluster.c.getGit().HasObject(tip), "after a local push and a repair")
}

func TestACutOffReplicaServesOlderTipsInsteadOfWaitingForALongBacklog(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	served := cluster.a.pushSmall(mainRef, oid.Zero)
	require.Equal(t, served, cluster.c.getServedTip(mainRef))
	resume := cluster.c.stopIngestion()
	defer resume()
	tip := served
	for range maxShortBacklog + 1 {
		tip = cluster.a.pushSmall(mainRef, tip)
	}
	cluster.c.isCutOff.Store(true)

	require.Equal(t, served, cluster.c.getServedTip(mainRef))
	isReceived, err := cluster.c.HasReceivedObject(t.Context(), testRepository, tip)
	require.NoError(t, err)
	require.False(t, isReceived)

	resume()
	require.NoError(t, cluster.c.EnsureObjects(t.Context(), testRepository, tip))
	require.Equal(t, tip, cluster.c.getServedTip(mainRef))
}

func TestReplicateGitReturnsAtAMajority(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.inbound.SetCut(true)
	// b lacks the parent too, although it is named as a have.
	parent, _ := cluster.a.createCommit(oid.Zero)
	tip, _ := cluster.a.createCommit(parent)
	require.NoError(t, cluster.a.ReplicateGit(t.Context(), testRepository, []oid.ID{tip}, []oid.ID{parent}))
	for _, replica := range []*testReplica{cluster.a, cluster.b} {
		require.True(t, replica.getGit().HasObject(tip) && replica.getGit().HasObject(parent), "history is present")
		require.Equal(t, int64(0), replica.getGit().GetBufferedBytes(), "unflushed bytes")
	}

	cluster.b.isCutOff.Store(true)
	cluster.c.isCutOff.Store(true)
	next, _ := cluster.a.createCommit(tip)
	require.ErrorIs(t, cluster.a.ReplicateGit(t.Context(), testRepository, []oid.ID{next}, []oid.ID{tip}), ErrUnavailable)
}

func TestAReplicaThatMissedALargePushServesItsLastTipAndKeepsLaterPacks(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	first := cluster.a.pushSmall(mainRef, oid.Zero)
	require.Equal(t, first, cluster.c.getServedTip(mainRef), "tip at c")
	cluster.c.isCutOff.Store(true)
	large, _ := cluster.a.createCommit(first)
	require.NoError(t, cluster.a.ReplicateGit(t.Context(), testRepository, []oid.ID{large}, []oid.ID{first}))
	cluster.a.setRef(mainRef, large, nil)
	cluster.a.setRef("refs/heads/new", large, nil)
	last := cluster.a.pushSmall(mainRef, large)
	side := cluster.a.pushSmall("refs/heads/side", first)

	require.Equal(t, first, cluster.c.getServedTip(mainRef), "tip of main")
	require.Equal(t, oid.Zero, cluster.c.getServedTip("refs/heads/new"), "tip of the new branch")
	require.Equal(t, side, cluster.c.getServedTip("refs/heads/side"), "tip of the unaffected branch")
	require.ErrorIs(t, cluster.c.EnsureObjects(t.Context(), testRepository, last), ErrUnavailable)
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 2, cluster.c.countOutboxPacks(), "outbox length")

	cluster.c.isCutOff.Store(false)
	require.Equal(t, last, cluster.c.getServedTip(mainRef), "tip of main")
	// A pull makes the tip servable before it unblocks the packs, so its end is awaited.
	repository, err := cluster.c.openGitRepository(testRepository)
	require.NoError(t, err)
	require.NoError(t, repository.pullSlots.Acquire(t.Context(), pullSlotCount))
	repository.pullSlots.Release(pullSlotCount)
	require.NoError(t, cluster.c.ingestOutbox(t.Context()))
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 0, cluster.c.countOutboxPacks(), "outbox length")
}

func TestOnlyAFetchOfItsRefWaitsForALargePush(t *testing.T) {
	const bulkRef = "refs/heads/bulk"
	cluster := startTestCluster(t, "xyz")
	first := cluster.a.pushSmall(mainRef, oid.Zero)
	require.NoError(t, cluster.c.repairGit(t.Context(), testRepository))
	repository, err := cluster.c.openGitRepository(testRepository)
	require.NoError(t, err)
	require.NoError(t, repository.pullSlots.Acquire(t.Context(), pullSlotCount)) // The transfer takes long.
	large, _ := cluster.a.createCommit(first)
	cluster.a.setRef(bulkRef, large, nil)
	getTip := func(list *RefList, err error) func(refName string) oid.ID {
		require.NoError(t, err)
		return func(refName string) oid.ID { ref, _ := list.Get(refName); return ref.ID }
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Equal(t, large, getTip(cluster.c.ListRefsForPush(ctx, testRepository))(bulkRef))
	isMain := func(refName string) bool { return refName == mainRef }
	require.Equal(t, first, getTip(cluster.c.ListSelectedRefs(ctx, testRepository, isMain))(mainRef))
	require.False(t, repository.HasObject(large))

	repository.pullSlots.Release(pullSlotCount)
	require.Equal(t, large, cluster.c.getServedTip(bulkRef))

	cluster.a.setRef(bulkRef, oid.ID{1}, nil)
	// The background repair that fetched large may record its success after the first of these failures.
	waitUntil(t, "a push sees large in place of the lost tip", func() bool {
		require.Error(t, cluster.c.repairGit(ctx, testRepository))
		return getTip(cluster.c.ListRefsForPush(ctx, testRepository))(bulkRef) == large
	})
}

func TestRepairFetchesRetiredTipsInTheBackground(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	retired, _ := cluster.a.createCommit(oid.Zero)
	tip, _ := cluster.a.createCommit(oid.Zero)
	cluster.a.update(func(txn *state.Txn) {
		testKeys.RetiredTip(retired).Put(txn, retired)
		testKeys.Ref(mainRef).Put(txn, state.Ref{Name: mainRef, Tip: tip})
	})
	waitUntil(t, "c has both commits", func() bool { return cluster.c.getGit().HasObject(retired) && cluster.c.getGit().HasObject(tip) })

	require.NoError(t, cluster.c.SyncRefMirror(t.Context(), testRepository))
	mirrored, err := cluster.c.getGit().ReadRefs()
	require.NoError(t, err)
	require.Equal(t, [2]gitstore.Ref{{Name: RetiredPrefix + retired.String(), ID: retired}, {Name: mainRef, ID: tip}}, [2]gitstore.Ref(mirrored), "mirror")
	require.Equal(t, oid.Zero, cluster.c.getServedTip(RetiredPrefix+retired.String()), "advertised retired tip")
}

func TestEnsureObjectsTellsAnUnknownObjectFromUnreachablePeers(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	require.NoError(t, cluster.b.EnsureObjects(t.Context(), testRepository, oid.Zero))
	require.ErrorIs(t, cluster.b.EnsureObjects(t.Context(), testRepository, oid.ID{1}), gitstore.ErrMissingObject)
	cluster.a.isCutOff.Store(true) // The leader.
	require.ErrorIs(t, cluster.b.EnsureObjects(t.Context(), testRepository, oid.ID{1}), ErrUnavailable)
}

func TestSnapshotHookStoresObjectsDurablyOrFails(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	tip, _ := cluster.a.createCommit(oid.Zero)
	roots := map[string][]oid.ID{testRepository: {tip, {1}}} // Nobody has the second.
	cluster.a.isCutOff.Store(true)
	require.ErrorIs(t, cluster.c.fetchSnapshotObjects(t.Context(), roots), ErrUnavailable)
	cluster.a.isCutOff.Store(false)
	require.NoError(t, cluster.c.fetchSnapshotObjects(t.Context(), roots))
	require.True(t, cluster.c.getGit().HasObject(tip) && cluster.c.getGit().GetBufferedBytes() == 0, "tip is durable")
}

func TestRefListsAreImmutableAndOrdered(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	tip := cluster.a.pushSmall(mainRef, oid.Zero)
	for _, name := range []string{"refs/tags/v1", "refs/heads/a", "refs/heads/z"} {
		cluster.a.setRef(name, tip, nil)
	}
	before, err := cluster.b.ListServableRefs(t.Context(), testRepository)
	require.NoError(t, err)
	cluster.a.setRef("refs/heads/a", oid.Zero, nil)
	after, err := cluster.b.ListServableRefs(t.Context(), testRepository)
	require.NoError(t, err)
	for expected, list := range map[string]*RefList{"[refs/heads/a refs/heads/main refs/heads/z]": before, "[refs/heads/main refs/heads/z]": after} {
		var names []string
		for ref := range list.ListPrefix("refs/heads/") {
			names = append(names, ref.Name)
		}
		require.Equal(t, expected, fmt.Sprint(names), "branches")
	}
	require.Equal(t, 3, len(slices.Collect(after.All())), "ref count")
}

// BenchmarkListServableRefs lists 120,000 refs after one of them has changed.
func BenchmarkListServableRefs(b *testing.B) {
	cluster := newTestCluster(b, "xyz")
	tips := []oid.ID{cluster.a.pushSmall(mainRef, oid.Zero), cluster.a.pushSmall(mainRef, oid.Zero)}
	cluster.a.update(func(txn *state.Txn) {
		for index := range 120_000 {
			name := fmt.Sprintf("refs/heads/branch-%d", index)
			testKeys.Ref(name).Put(txn, state.Ref{Name: name, Tip: tips[0]})
		}
	})
	cluster.a.getServedTip(mainRef)
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		cluster.a.setRef(mainRef, tips[index%2], nil)
		b.StartTimer()
		require.Equal(b, tips[index%2], cluster.a.getServedTip(mainRef), "tip")
	}
}

func TestRestartDoesNotTakeAMirroredProvisionalTipForCommitted(t *testing.T) {
	const newRef = "refs/heads/new"
	a := startTestCluster(t, "xyz").a
	committed := a.pushSmall(mainRef, oid.Zero)
	provisional, _ := a.createCommit(committed)
	a.SetExtraRoots(func(string) (Roots, error) {
		return Roots{Tips: map[string]oid.ID{mainRef: provisional, newRef: provisional}}, nil
	})
	require.NoError(t, a.SyncRefMirror(t.Context(), testRepository))
	mirrored, err := a.getGit().ReadRefs()
	require.NoError(t, err)
	require.Contains(t, mirrored, gitstore.Ref{Name: mainRef, ID: provisional})

	repository, err := a.openGitRepository(testRepository)
	require.NoError(t, err)
	restored := a.readRefMirror(repository)
	ref, _ := restored.Get(mainRef)
	require.Equal(t, committed, ref.ID)
	_, exists := restored.Get(newRef)
	require.False(t, exists, "the provisional branch exists")
}
