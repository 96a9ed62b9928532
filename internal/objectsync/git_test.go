package objectsync

import (
	"fmt"
	"slices"
	"testing"

	"causal.example/causal/internal/gitstore"
	"causal.example/causal/internal/oid"
	"causal.example/causal/internal/state"
)

const mainRef = "refs/heads/main"

func TestSmallPushesReachAReplicaThroughTheLogAlone(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.isCutOff.Store(true) // The test's log still delivers.
	var tip oid.ID
	for range 20 {
		tip = cluster.a.pushSmall(mainRef, tip)
		requireEqual(t, "tip at c", cluster.c.getServedTip(mainRef), tip)
	}
	requireNoError(t, cluster.c.trimOutbox(t.Context()))
	requireEqual(t, "outbox length", cluster.c.countOutboxPacks(), 0)
	requireEqual(t, "unflushed bytes", cluster.c.getGit().GetBufferedBytes(), 0)
}

func TestReplicateGitReturnsAtAMajority(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.c.inbound.SetCut(true)
	// b lacks the parent too, although it is named as a have.
	parent, _ := cluster.a.createCommit(oid.Zero)
	tip, _ := cluster.a.createCommit(parent)
	requireNoError(t, cluster.a.ReplicateGit(t.Context(), testRepository, []oid.ID{tip}, []oid.ID{parent}))
	for _, replica := range []*testReplica{cluster.a, cluster.b} {
		requireEqual(t, "history is present", replica.getGit().HasObject(tip) && replica.getGit().HasObject(parent), true)
		requireEqual(t, "unflushed bytes", replica.getGit().GetBufferedBytes(), 0)
	}

	cluster.b.isCutOff.Store(true)
	cluster.c.isCutOff.Store(true)
	next, _ := cluster.a.createCommit(tip)
	requireErrorIs(t, cluster.a.ReplicateGit(t.Context(), testRepository, []oid.ID{next}, []oid.ID{tip}), ErrUnavailable)
}

func TestAReplicaThatMissedALargePushServesItsLastTipAndKeepsLaterPacks(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	first := cluster.a.pushSmall(mainRef, oid.Zero)
	requireEqual(t, "tip at c", cluster.c.getServedTip(mainRef), first)
	cluster.c.isCutOff.Store(true)
	large, _ := cluster.a.createCommit(first)
	requireNoError(t, cluster.a.ReplicateGit(t.Context(), testRepository, []oid.ID{large}, []oid.ID{first}))
	cluster.a.setRef(mainRef, large, nil)
	cluster.a.setRef("refs/heads/new", large, nil)
	last := cluster.a.pushSmall(mainRef, large)
	side := cluster.a.pushSmall("refs/heads/side", first)

	requireEqual(t, "tip of main", cluster.c.getServedTip(mainRef), first)
	requireEqual(t, "tip of the new branch", cluster.c.getServedTip("refs/heads/new"), oid.Zero)
	requireEqual(t, "tip of the unaffected branch", cluster.c.getServedTip("refs/heads/side"), side)
	requireErrorIs(t, cluster.c.EnsureObjects(t.Context(), testRepository, last), ErrUnavailable)
	requireNoError(t, cluster.c.trimOutbox(t.Context()))
	requireEqual(t, "outbox length", cluster.c.countOutboxPacks(), 2)

	cluster.c.isCutOff.Store(false)
	requireEqual(t, "tip of main", cluster.c.getServedTip(mainRef), last)
	requireNoError(t, cluster.c.trimOutbox(t.Context()))
	requireEqual(t, "outbox length", cluster.c.countOutboxPacks(), 0)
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

	requireNoError(t, cluster.c.SyncRefMirror(t.Context(), testRepository))
	mirrored, err := cluster.c.getGit().ReadRefs()
	requireNoError(t, err)
	requireEqual(t, "mirror", [2]gitstore.Ref(mirrored), [2]gitstore.Ref{{Name: RetiredPrefix + retired.String(), ID: retired}, {Name: mainRef, ID: tip}})
	requireEqual(t, "advertised retired tip", cluster.c.getServedTip(RetiredPrefix+retired.String()), oid.Zero)
}

func TestEnsureObjectsTellsAnUnknownObjectFromUnreachablePeers(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	requireNoError(t, cluster.b.EnsureObjects(t.Context(), testRepository, oid.Zero))
	requireErrorIs(t, cluster.b.EnsureObjects(t.Context(), testRepository, oid.ID{1}), gitstore.ErrMissingObject)
	cluster.a.isCutOff.Store(true) // The leader.
	requireErrorIs(t, cluster.b.EnsureObjects(t.Context(), testRepository, oid.ID{1}), ErrUnavailable)
}

func TestSnapshotHookStoresObjectsDurablyOrFails(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	tip, _ := cluster.a.createCommit(oid.Zero)
	roots := map[string][]oid.ID{testRepository: {tip, {1}}} // Nobody has the second.
	cluster.a.isCutOff.Store(true)
	requireErrorIs(t, cluster.c.fetchSnapshotObjects(t.Context(), roots), ErrUnavailable)
	cluster.a.isCutOff.Store(false)
	requireNoError(t, cluster.c.fetchSnapshotObjects(t.Context(), roots))
	requireEqual(t, "tip is durable", cluster.c.getGit().HasObject(tip) && cluster.c.getGit().GetBufferedBytes() == 0, true)
}

func TestRefListsAreImmutableAndOrdered(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	tip := cluster.a.pushSmall(mainRef, oid.Zero)
	for _, name := range []string{"refs/tags/v1", "refs/heads/a", "refs/heads/z"} {
		cluster.a.setRef(name, tip, nil)
	}
	before, err := cluster.b.ListServableRefs(t.Context(), testRepository)
	requireNoError(t, err)
	cluster.a.setRef("refs/heads/a", oid.Zero, nil)
	after, err := cluster.b.ListServableRefs(t.Context(), testRepository)
	requireNoError(t, err)
	for expected, list := range map[string]*RefList{"[refs/heads/a refs/heads/main refs/heads/z]": before, "[refs/heads/main refs/heads/z]": after} {
		var names []string
		for ref := range list.ListPrefix("refs/heads/") {
			names = append(names, ref.Name)
		}
		requireEqual(t, "branches", fmt.Sprint(names), expected)
	}
	requireEqual(t, "ref count", len(slices.Collect(after.All())), 3)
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
		requireEqual(b, "tip", cluster.a.getServedTip(mainRef), tips[index%2])
	}
}
