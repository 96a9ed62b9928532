package gitsync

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

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

func TestSmallPushesReachAReplicaThroughTheLogAlone(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.C.IsCutOff.Store(true) // The test's log still delivers.
	var tip oid.ID
	for range 20 {
		tip = cluster.A.PushSmall(objecttest.MainRef, tip)
		require.Equal(t, tip, cluster.C.GetServedTip(objecttest.MainRef), "tip at c")
	}
	require.NoError(t, cluster.C.IngestOutbox(t.Context())) // A tip is servable before its task has ended.
	require.NoError(t, cluster.C.TrimOutbox(t.Context()))
	require.Equal(t, 0, cluster.C.CountOutboxPacks(), "outbox length")
	require.Equal(t, int64(0), cluster.C.GetGit().GetBufferedBytes(), "unflushed bytes")
}

// stopIngestion takes all workers of the outbox until resume is called. It needs an idle outbox.
func (r *testReplica) stopIngestion() (resume func()) {
	require.NoError(r.Cluster.T, r.IngestOutbox(r.Cluster.T.Context()))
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
	cluster := startTestCluster(t)
	cluster.C.IsCutOff.Store(true)
	resume := cluster.C.stopIngestion()
	slow := cluster.A.PushSmall("refs/heads/bulk", oid.Zero)
	_, err := cluster.C.queueArrivals()
	require.NoError(t, err)
	cluster.C.outbox.mutex.Lock()
	slowTask := cluster.C.outbox.tasks[0]
	slowTask.isRunning = true // The test is the worker of a large pack.
	cluster.C.outbox.freeWorkerCount--
	cluster.C.outbox.mutex.Unlock()
	dependent := cluster.A.PushSmall("refs/heads/bulk", slow)
	unrelated := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	resume()

	require.NoError(t, cluster.C.EnsureObjects(t.Context(), objecttest.Repository, unrelated))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, cluster.C.EnsureObjects(ctx, objecttest.Repository, dependent), context.DeadlineExceeded)
	require.False(t, cluster.C.outbox.hasFailedPacks(objecttest.Repository), "a repair is due")
	require.NoError(t, cluster.C.TrimOutbox(t.Context()))
	require.Equal(t, 3, cluster.C.CountOutboxPacks(), "outbox length")

	go cluster.C.runTask(slowTask)
	require.NoError(t, cluster.C.EnsureObjects(t.Context(), objecttest.Repository, dependent))
}

func TestABacklogOfDependentPacksIsIngestedWithoutAPeer(t *testing.T) {
	const branchCount, packCount, seed = 5, 200, 1
	cluster := startTestCluster(t)
	cluster.C.IsCutOff.Store(true)
	resume := cluster.C.stopIngestion()
	random, commits := rand.New(rand.NewPCG(seed, seed)), []oid.ID{oid.Zero}
	for range packCount {
		parent := commits[max(0, len(commits)-1-random.IntN(branchCount))]
		commits = append(commits, cluster.A.PushSmall(objecttest.MainRef, parent))
	}
	resume()
	require.NoError(t, cluster.C.EnsureObjects(t.Context(), objecttest.Repository, commits...))
	require.NoError(t, cluster.C.IngestOutbox(t.Context()))
	require.NoError(t, cluster.C.TrimOutbox(t.Context()))
	require.Equal(t, 0, cluster.C.CountOutboxPacks(), "outbox length")
}

func TestABlockedPackIsIngestedOnceAnySourceSuppliesItsBase(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.C.IsCutOff.Store(true)
	pushBlocked := func() (tip, base oid.ID, basePack []byte) {
		base, basePack = cluster.A.CreateCommit(oid.Zero)
		tip = cluster.A.PushSmall(objecttest.MainRef, cluster.A.PushSmall(objecttest.MainRef, base))
		require.NoError(t, cluster.C.IngestOutbox(t.Context()))
		require.False(t, cluster.C.GetGit().HasObject(tip))
		return tip, base, basePack
	}

	tip, base, basePack := pushBlocked()
	cluster.A.SetRef("refs/heads/base", base, basePack)
	require.NoError(t, cluster.C.EnsureObjects(t.Context(), objecttest.Repository, tip), "after a later pack")

	tip, _, basePack = pushBlocked()
	require.NoError(t, ReceivePack(t.Context(), cluster.C.GetGit(), bytes.NewReader(basePack)))
	require.NoError(t, cluster.C.retryFailedPacks(t.Context(), objecttest.Repository, 0))
	require.True(t, cluster.C.GetGit().HasObject(tip), "after a local push and a repair")
}

func TestACutOffReplicaServesOlderTipsInsteadOfWaitingForALongBacklog(t *testing.T) {
	cluster := startTestCluster(t)
	served := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	require.Equal(t, served, cluster.C.GetServedTip(objecttest.MainRef))
	resume := cluster.C.stopIngestion()
	defer resume()
	tip := served
	for range maxShortBacklog + 1 {
		tip = cluster.A.PushSmall(objecttest.MainRef, tip)
	}
	cluster.C.IsCutOff.Store(true)

	require.Equal(t, served, cluster.C.GetServedTip(objecttest.MainRef))
	isReceived, err := cluster.C.HasReceivedObject(t.Context(), objecttest.Repository, tip)
	require.NoError(t, err)
	require.False(t, isReceived)

	resume()
	require.NoError(t, cluster.C.EnsureObjects(t.Context(), objecttest.Repository, tip))
	require.Equal(t, tip, cluster.C.GetServedTip(objecttest.MainRef))
}

func TestReplicateGitReturnsAtAMajority(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.C.Inbound.SetCut(true)
	// b lacks the parent too, although it is named as a have.
	parent, _ := cluster.A.CreateCommit(oid.Zero)
	tip, _ := cluster.A.CreateCommit(parent)
	require.NoError(t, cluster.A.ReplicateGit(t.Context(), objecttest.Repository, []oid.ID{tip}, []oid.ID{parent}))
	for _, replica := range []*testReplica{cluster.A, cluster.B} {
		require.True(t, replica.GetGit().HasObject(tip) && replica.GetGit().HasObject(parent), "history is present")
		require.Equal(t, int64(0), replica.GetGit().GetBufferedBytes(), "unflushed bytes")
	}

	cluster.B.IsCutOff.Store(true)
	cluster.C.IsCutOff.Store(true)
	next, _ := cluster.A.CreateCommit(tip)
	require.ErrorIs(t, cluster.A.ReplicateGit(t.Context(), objecttest.Repository, []oid.ID{next}, []oid.ID{tip}), peerset.ErrUnavailable)
}

func TestAReplicaThatMissedALargePushServesItsLastTipAndKeepsLaterPacks(t *testing.T) {
	cluster := startTestCluster(t)
	first := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	require.Equal(t, first, cluster.C.GetServedTip(objecttest.MainRef), "tip at c")
	cluster.C.IsCutOff.Store(true)
	large, _ := cluster.A.CreateCommit(first)
	require.NoError(t, cluster.A.ReplicateGit(t.Context(), objecttest.Repository, []oid.ID{large}, []oid.ID{first}))
	cluster.A.SetRef(objecttest.MainRef, large, nil)
	cluster.A.SetRef("refs/heads/new", large, nil)
	last := cluster.A.PushSmall(objecttest.MainRef, large)
	side := cluster.A.PushSmall("refs/heads/side", first)

	require.Equal(t, first, cluster.C.GetServedTip(objecttest.MainRef), "tip of main")
	require.Equal(t, oid.Zero, cluster.C.GetServedTip("refs/heads/new"), "tip of the new branch")
	require.Equal(t, side, cluster.C.GetServedTip("refs/heads/side"), "tip of the unaffected branch")
	require.ErrorIs(t, cluster.C.EnsureObjects(t.Context(), objecttest.Repository, last), peerset.ErrUnavailable)
	require.NoError(t, cluster.C.TrimOutbox(t.Context()))
	require.Equal(t, 2, cluster.C.CountOutboxPacks(), "outbox length")

	cluster.C.IsCutOff.Store(false)
	require.Equal(t, last, cluster.C.GetServedTip(objecttest.MainRef), "tip of main")
	// A pull makes the tip servable before it unblocks the packs, so its end is awaited.
	repository, err := cluster.C.openGitRepository(objecttest.Repository)
	require.NoError(t, err)
	require.NoError(t, repository.pullSlots.Acquire(t.Context(), pullSlotCount))
	repository.pullSlots.Release(pullSlotCount)
	require.NoError(t, cluster.C.IngestOutbox(t.Context()))
	require.NoError(t, cluster.C.TrimOutbox(t.Context()))
	require.Equal(t, 0, cluster.C.CountOutboxPacks(), "outbox length")
}

func TestOnlyAFetchOfItsRefWaitsForALargePush(t *testing.T) {
	const bulkRef = "refs/heads/bulk"
	cluster := startTestCluster(t)
	first := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	require.NoError(t, cluster.C.RepairGit(t.Context(), objecttest.Repository))
	repository, err := cluster.C.openGitRepository(objecttest.Repository)
	require.NoError(t, err)
	require.NoError(t, repository.pullSlots.Acquire(t.Context(), pullSlotCount)) // The transfer takes long.
	large, _ := cluster.A.CreateCommit(first)
	cluster.A.SetRef(bulkRef, large, nil)
	getTip := func(list *RefList, err error) func(refName string) oid.ID {
		require.NoError(t, err)
		return func(refName string) oid.ID { ref, _ := list.Get(refName); return ref.ID }
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Equal(t, large, getTip(cluster.C.ListRefsForPush(ctx, objecttest.Repository))(bulkRef))
	isMain := func(refName string) bool { return refName == objecttest.MainRef }
	require.Equal(t, first, getTip(cluster.C.ListSelectedRefs(ctx, objecttest.Repository, isMain))(objecttest.MainRef))
	require.False(t, repository.HasObject(large))

	repository.pullSlots.Release(pullSlotCount)
	require.Equal(t, large, cluster.C.GetServedTip(bulkRef))

	cluster.A.SetRef(bulkRef, oid.ID{1}, nil)
	// The background repair that fetched large may record its success after the first of these failures.
	objecttest.WaitUntil(t, "a push sees large in place of the lost tip", func() bool {
		require.Error(t, cluster.C.RepairGit(ctx, objecttest.Repository))
		return getTip(cluster.C.ListRefsForPush(ctx, objecttest.Repository))(bulkRef) == large
	})
}

func TestRepairFetchesRetiredTipsInTheBackground(t *testing.T) {
	cluster := startTestCluster(t)
	retired, _ := cluster.A.CreateCommit(oid.Zero)
	tip, _ := cluster.A.CreateCommit(oid.Zero)
	cluster.A.Update(func(txn *state.Txn) {
		objecttest.Keys.RetiredTip(retired).Put(txn, retired)
		objecttest.Keys.Ref(objecttest.MainRef).Put(txn, state.Ref{Name: objecttest.MainRef, Tip: tip})
	})
	objecttest.WaitUntil(t, "c has both commits", func() bool { return cluster.C.GetGit().HasObject(retired) && cluster.C.GetGit().HasObject(tip) })

	require.NoError(t, cluster.C.SyncRefMirror(t.Context(), objecttest.Repository))
	mirrored, err := cluster.C.GetGit().ReadRefs()
	require.NoError(t, err)
	require.Equal(t, [2]gitstore.Ref{{Name: RetiredPrefix + retired.String(), ID: retired}, {Name: objecttest.MainRef, ID: tip}}, [2]gitstore.Ref(mirrored), "mirror")
	require.Equal(t, oid.Zero, cluster.C.GetServedTip(RetiredPrefix+retired.String()), "advertised retired tip")
}

func TestEnsureObjectsTellsAnUnknownObjectFromUnreachablePeers(t *testing.T) {
	cluster := startTestCluster(t)
	require.NoError(t, cluster.B.EnsureObjects(t.Context(), objecttest.Repository, oid.Zero))
	require.ErrorIs(t, cluster.B.EnsureObjects(t.Context(), objecttest.Repository, oid.ID{1}), gitstore.ErrMissingObject)
	cluster.A.IsCutOff.Store(true) // The leader.
	require.ErrorIs(t, cluster.B.EnsureObjects(t.Context(), objecttest.Repository, oid.ID{1}), peerset.ErrUnavailable)
}

func TestSnapshotHookStoresObjectsDurablyOrFails(t *testing.T) {
	cluster := startTestCluster(t)
	tip, _ := cluster.A.CreateCommit(oid.Zero)
	roots := map[string][]oid.ID{objecttest.Repository: {tip, {1}}} // Nobody has the second.
	cluster.A.IsCutOff.Store(true)
	require.ErrorIs(t, cluster.C.fetchSnapshotObjects(t.Context(), roots), peerset.ErrUnavailable)
	cluster.A.IsCutOff.Store(false)
	require.NoError(t, cluster.C.fetchSnapshotObjects(t.Context(), roots))
	require.True(t, cluster.C.GetGit().HasObject(tip) && cluster.C.GetGit().GetBufferedBytes() == 0, "tip is durable")
}

func TestRefListsAreImmutableAndOrdered(t *testing.T) {
	cluster := startTestCluster(t)
	tip := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	for _, name := range []string{"refs/tags/v1", "refs/heads/a", "refs/heads/z"} {
		cluster.A.SetRef(name, tip, nil)
	}
	before, err := cluster.B.ListServableRefs(t.Context(), objecttest.Repository)
	require.NoError(t, err)
	cluster.A.SetRef("refs/heads/a", oid.Zero, nil)
	after, err := cluster.B.ListServableRefs(t.Context(), objecttest.Repository)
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
	cluster := newTestCluster(b)
	tips := []oid.ID{cluster.A.PushSmall(objecttest.MainRef, oid.Zero), cluster.A.PushSmall(objecttest.MainRef, oid.Zero)}
	cluster.A.Update(func(txn *state.Txn) {
		for index := range 120_000 {
			name := fmt.Sprintf("refs/heads/branch-%d", index)
			objecttest.Keys.Ref(name).Put(txn, state.Ref{Name: name, Tip: tips[0]})
		}
	})
	cluster.A.GetServedTip(objecttest.MainRef)
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		cluster.A.SetRef(objecttest.MainRef, tips[index%2], nil)
		b.StartTimer()
		require.Equal(b, tips[index%2], cluster.A.GetServedTip(objecttest.MainRef), "tip")
	}
}

func TestRestartDoesNotTakeAMirroredProvisionalTipForCommitted(t *testing.T) {
	const newRef = "refs/heads/new"
	a := startTestCluster(t).A
	committed := a.PushSmall(objecttest.MainRef, oid.Zero)
	provisional, _ := a.CreateCommit(committed)
	a.SetExtraRoots(func(string) (Roots, error) {
		return Roots{Tips: map[string]oid.ID{objecttest.MainRef: provisional, newRef: provisional}}, nil
	})
	require.NoError(t, a.SyncRefMirror(t.Context(), objecttest.Repository))
	mirrored, err := a.GetGit().ReadRefs()
	require.NoError(t, err)
	require.Contains(t, mirrored, gitstore.Ref{Name: objecttest.MainRef, ID: provisional})

	repository, err := a.openGitRepository(objecttest.Repository)
	require.NoError(t, err)
	restored := a.readRefMirror(repository)
	ref, _ := restored.Get(objecttest.MainRef)
	require.Equal(t, committed, ref.ID)
	_, exists := restored.Get(newRef)
	require.False(t, exists, "the provisional branch exists")
}

func TestReplicaDoesNotConfirmGitObjectsThatARunningPruneDrops(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.C.IsCutOff.Store(true)
	base := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	tip, _ := cluster.A.CreateCommit(base)
	replicate := func(ctx context.Context) error {
		return cluster.A.ReplicateGit(ctx, objecttest.Repository, []oid.ID{tip}, []oid.ID{base})
	}
	require.NoError(t, replicate(t.Context()))
	// The extra roots are read between the raise of the epoch and the prune.
	// The background job that writes the ref mirror reads them too, so it must not run.
	repository, err := cluster.B.openGitRepository(objecttest.Repository)
	require.NoError(t, err)
	repository.refs.mirrorMutex.Lock()
	defer repository.refs.mirrorMutex.Unlock()
	defer cluster.B.extraRoots.Store(nil)
	cluster.B.SetExtraRoots(func(string) (Roots, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, replicate(ctx), peerset.ErrUnavailable)
		return Roots{}, nil
	})
	prunedCount, err := cluster.B.PruneGit(t.Context(), objecttest.Repository, 0, func(context.Context) error { return nil })
	require.NoError(t, err)
	require.Equal(t, 3, prunedCount, "pruned count")
	require.NoError(t, replicate(t.Context()))
	require.True(t, cluster.B.GetGit().HasObject(tip), "b has the commit")
}

func TestPruneDuringReplicationIsNoLossOfTheMajority(t *testing.T) {
	t.Parallel()
	for name, prunesSource := range map[string]bool{"peer": false, "peer and source": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t)
			cluster.C.IsCutOff.Store(true)
			base := cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
			tip, _ := cluster.A.CreateCommit(base)
			result := make(chan error, 1)
			prune := func(replica *testReplica, raiseEpoch func(context.Context) error) {
				prunedCount, err := replica.PruneGit(t.Context(), objecttest.Repository, 0, raiseEpoch)
				require.NoError(t, err)
				require.Equal(t, 3, prunedCount, "pruned count")
			}
			// b pulls tip after its prune has begun, and before that prune selects its packs.
			prune(cluster.B, func(context.Context) error {
				go func() {
					result <- cluster.A.ReplicateGit(t.Context(), objecttest.Repository, []oid.ID{tip}, []oid.ID{base})
				}()
				objecttest.WaitUntil(t, "b has tip", func() bool { return cluster.B.GetGit().HasObject(tip) })
				if prunesSource {
					prune(cluster.A, func(context.Context) error { return nil })
				}
				return nil
			})
			if prunesSource {
				require.Equal(t, api.CodeMissingObject, api.GetCode(<-result))
				return
			}
			require.NoError(t, <-result)
			require.True(t, cluster.B.GetGit().HasObject(tip), "b has the commit")
		})
	}
}

func TestTipThatOnlyASilentMemberMayHaveMakesTheListStale(t *testing.T) {
	cluster := startTestCluster(t)
	tip, _ := cluster.B.CreateCommit(oid.Zero)
	cluster.B.IsCutOff.Store(true)
	cluster.A.SetRef(objecttest.MainRef, tip, nil)
	list, err := cluster.C.ListServableRefs(t.Context(), objecttest.Repository)
	require.NoError(t, err)
	require.True(t, list.IsStale, "the list without the tip is marked as stale")

	cluster.B.IsCutOff.Store(false)
	objecttest.WaitUntil(t, "c serves the tip", func() bool { return cluster.C.GetServedTip(objecttest.MainRef) == tip })
}
