package objectsync

import (
	"context"
	"fmt"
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
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 0, cluster.c.countOutboxPacks(), "outbox length")
	require.Equal(t, int64(0), cluster.c.getGit().GetBufferedBytes(), "unflushed bytes")
}

func TestARequestWaitsOnlyForThePackThatItNeeds(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true)
	cluster.c.outbox.lock() // The test is the job that works through a backlog.
	defer cluster.c.outbox.unlock()
	first := cluster.a.pushSmall(mainRef, oid.Zero)
	second := cluster.a.pushSmall(mainRef, first)

	result := make(chan error)
	go func() { result <- cluster.c.EnsureObjects(t.Context(), testRepository, first) }()
	require.Never(t, func() bool { return cluster.c.getGit().HasObject(first) }, 20*time.Millisecond, time.Millisecond)
	require.NoError(t, cluster.c.ingestOutboxLocked(func() bool { return cluster.c.getGit().HasObject(first) }))
	require.NoError(t, <-result)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, cluster.c.EnsureObjects(ctx, testRepository, second), ErrUnavailable)
	require.NoError(t, cluster.c.ingestOutboxLocked(func() bool { return false }))
	require.NoError(t, cluster.c.EnsureObjects(ctx, testRepository, second))
}

func TestACutOffReplicaServesOlderTipsInsteadOfWaitingForALongBacklog(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	served := cluster.a.pushSmall(mainRef, oid.Zero)
	require.Equal(t, served, cluster.c.getServedTip(mainRef))
	cluster.c.outbox.lock()
	unlock := sync.OnceFunc(cluster.c.outbox.unlock)
	defer unlock()
	tip := served
	for range maxShortBacklog + 1 {
		tip = cluster.a.pushSmall(mainRef, tip)
	}
	cluster.c.isCutOff.Store(true)

	require.Equal(t, served, cluster.c.getServedTip(mainRef))
	isReceived, err := cluster.c.HasReceivedObject(t.Context(), testRepository, tip)
	require.NoError(t, err)
	require.False(t, isReceived)

	unlock()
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
	require.NoError(t, cluster.c.trimOutbox(t.Context()))
	require.Equal(t, 0, cluster.c.countOutboxPacks(), "outbox length")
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
