package objectsync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/testing/objecttest"
)

func TestCatchUpCopiesObjectsWithTooFewCopiesBeforeItReturns(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	var objects []objecttest.Object
	for range 20 {
		objects = append(objects, cluster.StoreObject(cluster.Replicas...))
	}
	cluster.A.RecordObjects(append(objects, objecttest.GenerateObject(10))...) // Nobody has the last one.
	cluster.B.IsCutOff.Store(true)
	for _, object := range objects {
		require.NoError(t, cluster.C.Store.Delete(t.Context(), objecttest.Repository, object.ID))
	}
	require.ErrorContains(t, cluster.C.CatchUp(t.Context()), "can only be at replica b")
	for _, object := range objects {
		require.True(t, cluster.C.HasValidCopy(object), "copy at c")
	}
	cluster.B.IsCutOff.Store(false)
	require.NoError(t, cluster.C.CatchUp(t.Context()))
}

// stopLFSFetches keeps the background repair of r from completing a majority, after which
// the CatchUp of another replica would skip the object.
func stopLFSFetches(r *objectsynctest.Replica) (resume func()) {
	r.Store.PutGate.Lock()
	return r.Store.PutGate.Unlock
}

func TestCatchUpWaitsForASlowHolder(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object := cluster.StoreObject(cluster.A)
	cluster.A.Store.StatDelay.Store(int64(3 * peerset.StragglerTimeout))
	cluster.B.IsLearner.Store(true)
	resume := stopLFSFetches(cluster.C)
	cluster.A.RecordObjects(object)
	require.NoError(t, cluster.B.CatchUp(t.Context()))
	require.True(t, cluster.B.HasValidCopy(object), "copy at b")
	resume()
	objecttest.WaitUntil(t, "c repairs its store", func() bool { return cluster.C.HasValidCopy(object) })
}

func TestHolderWhoseStoreFailsIsNotTakenForALoss(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object, unrecorded := cluster.StoreObject(cluster.A), cluster.StoreObject(cluster.A)
	cluster.A.Store.IsDown.Store(true)
	cluster.B.IsLearner.Store(true)
	cluster.C.IsLearner.Store(true)
	cluster.A.RecordObjects(object)
	require.ErrorContains(t, cluster.B.CatchUp(t.Context()), "can only be at replica a")
	_, err := cluster.B.Download(object.ID, 0)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
	require.NotErrorIs(t, err, lfssync.ErrNoLFSCopy)
	_, err = cluster.B.Confirm(unrecorded.Object)
	require.ErrorIs(t, err, peerset.ErrUnavailable)
	cluster.B.IsLearner.Store(false)
	cluster.C.IsLearner.Store(false)
	_, err = cluster.B.Download(object.ID, 0)
	require.ErrorContains(t, err, "can only be at replica a")
	_, err = cluster.A.Confirm(unrecorded.Object)
	require.ErrorIs(t, err, peerset.ErrUnavailable)

	defer stopLFSFetches(cluster.C)()
	cluster.A.Store.IsDown.Store(false)
	require.NoError(t, cluster.B.CatchUp(t.Context()))
	require.True(t, cluster.B.HasValidCopy(object), "copy at b")
}

// The leader, a, lacks a large push that b and c stored, and b has lost its disk.
func TestCatchUpWaitsForTheHolderOfAGitObjectThatTheLeaderLacks(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	tip, _ := cluster.C.CreateCommit(oid.Zero)
	cluster.C.IsCutOff.Store(true)
	cluster.B.IsLearner.Store(true)
	cluster.A.SetRef(objecttest.MainRef, tip, nil)
	require.ErrorIs(t, cluster.B.CatchUp(t.Context()), peerset.ErrUnavailable)
	require.NotErrorIs(t, cluster.A.Git.EnsureObjects(t.Context(), objecttest.Repository, tip), gitstore.ErrMissingObject)

	cluster.C.Inbound.SetCut(true)
	cluster.C.IsCutOff.Store(false)
	time.AfterFunc(2*peerset.StragglerTimeout, func() { cluster.C.Inbound.SetCut(false) })
	objecttest.WaitUntil(t, "b catches up", func() bool { return cluster.B.CatchUp(t.Context()) == nil })
	require.True(t, cluster.B.GetGit().HasObject(tip), "b has the commit")
}

func TestRemovalNeedsAMajorityOfTheRemainingVoters(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object := cluster.StoreObject(cluster.A, cluster.B)
	cluster.C.Store.IsDown.Store(true)
	cluster.A.RecordObjects(object)
	require.ErrorContains(t, cluster.A.PrepareRemoval(t.Context(), objectsync.Removal{Name: "a", SkipsLost: true}), "voter c")
	require.NoError(t, cluster.A.PrepareRemoval(t.Context(), objectsync.Removal{Name: "c"}))

	cluster.C.Store.IsDown.Store(false)
	require.NoError(t, cluster.A.PrepareRemoval(t.Context(), objectsync.Removal{Name: "a"}))
	require.True(t, cluster.C.HasValidCopy(object), "copy at c")
}

func TestAddedVoterCountsOnlyAfterItsInitialCopy(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xxy")
	cluster.C.IsLearner.Store(true)
	cluster.C.LacksInitialCopy.Store(true)
	cluster.C.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.Upload(object))
	cluster.A.RecordObjects(object)

	cluster.C.LacksInitialCopy.Store(false)
	require.ErrorIs(t, cluster.A.Upload(objecttest.GenerateObject(1000)), peerset.ErrUnavailable)
	cluster.C.Store.IsDown.Store(false)
	require.NoError(t, cluster.C.CatchUp(t.Context()))
	require.True(t, cluster.C.HasValidCopy(object), "copy at c")
}

func TestCatchUpMakesPeersDropTheirConfirmations(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.Upload(object))
	objecttest.WaitUntil(t, "a must ask the stores again", func() bool {
		require.NoError(t, cluster.B.CatchUp(t.Context()))
		unconfirmed, err := cluster.A.LFS.ListUnconfirmedLFS(objecttest.Repository, 0, []blobstore.Object{object.Object})
		return err == nil && len(unconfirmed) == 1
	})
}
