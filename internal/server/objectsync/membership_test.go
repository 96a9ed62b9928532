package objectsync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

// stopLFSFetches keeps the background repair of r from completing a majority, after which
// the CatchUp of another replica would skip the object.
func (r *testReplica) stopLFSFetches() (resume func()) {
	require.NoError(r.cluster.t, r.fetchSlots.Acquire(r.cluster.t.Context(), fetchSlotCount))
	return func() { r.fetchSlots.Release(fetchSlotCount) }
}

func TestCatchUpWaitsForASlowHolder(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.a)
	cluster.a.store.statDelay.Store(int64(3 * stragglerTimeout))
	cluster.b.isLearner.Store(true)
	resume := cluster.c.stopLFSFetches()
	cluster.a.recordObjects(object)
	require.NoError(t, cluster.b.CatchUp(t.Context()))
	require.True(t, cluster.b.hasValidCopy(object), "copy at b")
	resume()
	waitUntil(t, "c repairs its store", func() bool { return cluster.c.hasValidCopy(object) })
}

func TestHolderWhoseStoreFailsIsNotTakenForALoss(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object, unrecorded := cluster.storeObject(cluster.a), cluster.storeObject(cluster.a)
	cluster.a.store.isDown.Store(true)
	cluster.b.isLearner.Store(true)
	cluster.c.isLearner.Store(true)
	cluster.a.recordObjects(object)
	require.ErrorContains(t, cluster.b.CatchUp(t.Context()), "can only be at replica a")
	_, err := cluster.b.download(object.ID, 0)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrNoLFSCopy)
	_, err = cluster.b.confirm(unrecorded.Object)
	require.ErrorIs(t, err, ErrUnavailable)
	cluster.b.isLearner.Store(false)
	cluster.c.isLearner.Store(false)
	_, err = cluster.b.download(object.ID, 0)
	require.ErrorContains(t, err, "can only be at replica a")
	_, err = cluster.a.confirm(unrecorded.Object)
	require.ErrorIs(t, err, ErrUnavailable)

	defer cluster.c.stopLFSFetches()()
	cluster.a.store.isDown.Store(false)
	require.NoError(t, cluster.b.CatchUp(t.Context()))
	require.True(t, cluster.b.hasValidCopy(object), "copy at b")
}

// The leader, a, lacks a large push that b and c stored, and b has lost its disk.
func TestCatchUpWaitsForTheHolderOfAGitObjectThatTheLeaderLacks(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	tip, _ := cluster.c.createCommit(oid.Zero)
	cluster.c.isCutOff.Store(true)
	cluster.b.isLearner.Store(true)
	cluster.a.setRef(mainRef, tip, nil)
	require.ErrorIs(t, cluster.b.CatchUp(t.Context()), ErrUnavailable)
	require.NotErrorIs(t, cluster.a.EnsureObjects(t.Context(), testRepository, tip), gitstore.ErrMissingObject)

	cluster.c.inbound.SetCut(true)
	cluster.c.isCutOff.Store(false)
	time.AfterFunc(2*stragglerTimeout, func() { cluster.c.inbound.SetCut(false) })
	waitUntil(t, "b catches up", func() bool { return cluster.b.CatchUp(t.Context()) == nil })
	require.True(t, cluster.b.getGit().HasObject(tip), "b has the commit")
}

func TestRemovalNeedsAMajorityOfTheRemainingVoters(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	object := cluster.storeObject(cluster.a, cluster.b)
	cluster.c.store.isDown.Store(true)
	cluster.a.recordObjects(object)
	require.ErrorContains(t, cluster.a.PrepareRemoval(t.Context(), Removal{Name: "a", SkipsLost: true}), "voter c")
	require.NoError(t, cluster.a.PrepareRemoval(t.Context(), Removal{Name: "c"}))

	cluster.c.store.isDown.Store(false)
	require.NoError(t, cluster.a.PrepareRemoval(t.Context(), Removal{Name: "a"}))
	require.True(t, cluster.c.hasValidCopy(object), "copy at c")
}

func TestTipThatOnlyASilentMemberMayHaveMakesTheListStale(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	tip, _ := cluster.b.createCommit(oid.Zero)
	cluster.b.isCutOff.Store(true)
	cluster.a.setRef(mainRef, tip, nil)
	list, err := cluster.c.ListServableRefs(t.Context(), testRepository)
	require.NoError(t, err)
	require.True(t, list.IsStale, "the list without the tip is marked as stale")

	cluster.b.isCutOff.Store(false)
	waitUntil(t, "c serves the tip", func() bool { return cluster.c.getServedTip(mainRef) == tip })
}

func TestAddedVoterCountsOnlyAfterItsInitialCopy(t *testing.T) {
	cluster := startTestCluster(t, "xxy")
	cluster.c.isLearner.Store(true)
	cluster.c.lacksInitialCopy.Store(true)
	cluster.c.store.isDown.Store(true)
	object := generateObject(1000)
	require.NoError(t, cluster.a.upload(object))
	cluster.a.recordObjects(object)

	cluster.c.lacksInitialCopy.Store(false)
	require.ErrorIs(t, cluster.a.upload(generateObject(1000)), ErrUnavailable)
	cluster.c.store.isDown.Store(false)
	require.NoError(t, cluster.c.CatchUp(t.Context()))
	require.True(t, cluster.c.hasValidCopy(object), "copy at c")
}

func TestReplicaLearnsTheStoreOfAnUnreachableVoterFromAPeer(t *testing.T) {
	for storeNames, expectedErr := range map[string]error{"xxx": nil, "xxy": ErrUnavailable} {
		t.Run(storeNames, func(t *testing.T) {
			cluster := startTestCluster(t, storeNames)
			cluster.c.isCutOff.Store(true)
			cluster.a.updateNotes(func(next *notes) { delete(next.StoreIDs, "c") })
			cluster.a.relayedStoreIDs.Clear()
			require.ErrorIs(t, cluster.a.upload(generateObject(1000)), expectedErr)
		})
	}
}

func TestRejoinReplacesTheStoreIDThatPeersRemember(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	cluster.a.recordStoreID("c", "an earlier store")
	waitUntil(t, "a has the id of c's store", func() bool {
		cluster.c.announceRejoin(t.Context())
		return cluster.a.storeIDs.get("c") == cluster.c.storeIDs.get("c")
	})
}

func TestConfirmationOmitsAReplicaThatRejoinedWithoutAnAnnouncement(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	cluster.a.store.isDown.Store(true)
	object := generateObject(1000)
	require.NoError(t, cluster.b.upload(object))
	listUnconfirmed := func() []blobstore.Object {
		gcEpoch, err := cluster.b.readGCEpoch(testRepository)
		require.NoError(t, err)
		unconfirmed, err := cluster.b.ListUnconfirmedLFS(testRepository, gcEpoch, []blobstore.Object{object.Object})
		require.NoError(t, err)
		return unconfirmed
	}
	require.Empty(t, listUnconfirmed())
	cluster.c.contactID.Add(1)
	require.Len(t, listUnconfirmed(), 1)
}
