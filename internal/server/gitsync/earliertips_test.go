package gitsync

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

const servedBranch = "refs/heads/served"

// logPush moves servedBranch, as a push does. pack is nil if it does not ride in the log.
func (r *testReplica) logPush(oldTip, newTip oid.ID, pack []byte) {
	r.Update(func(txn *state.Txn) {
		objecttest.Keys.Ref(servedBranch).Put(txn, state.Ref{Name: servedBranch, Tip: newTip})
		objecttest.Keys.PushLog().Append(txn, state.PushRecord{Ref: "refs/heads/other", After: newTip})
		objecttest.Keys.PushLog().Append(txn, state.PushRecord{Ref: servedBranch, Before: oldTip, After: newTip})
		if pack != nil {
			txn.AttachPack(objecttest.Repository, pack)
		}
	})
}

func TestBranchWithAnAbsentTipIsServedAtItsNewestStoredOne(t *testing.T) {
	cluster := startTestCluster(t)
	a, c := cluster.A, cluster.C
	c.IsCutOff.Store(true)
	var tip oid.ID
	// No fetch precedes the large pushes, and the ref mirror has no tip, as after a restart.
	for range 2 {
		commit, pack := a.CreateCommit(tip)
		a.logPush(tip, commit, pack)
		tip = commit
	}
	storedTip := tip
	for _, pushCount := range []int{2, 1} {
		for range pushCount {
			commit, _ := a.CreateCommit(tip)
			a.logPush(tip, commit, nil)
			tip = commit
		}
		require.Equal(t, storedTip, c.GetServedTip(servedBranch))
	}
}

func TestBranchWithALostTipIsServedAtAnEarlierOneOfAPeer(t *testing.T) {
	cluster := startTestCluster(t)
	a, c := cluster.A, cluster.C
	earlierTip, _ := a.CreateCommit(oid.Zero)
	c.IsCutOff.Store(true)
	a.logPush(oid.Zero, earlierTip, nil)
	a.logPush(earlierTip, oid.ID{1}, nil)
	a.logPush(oid.ID{1}, oid.ID{2}, nil)
	c.IsCutOff.Store(false)

	require.Equal(t, earlierTip, c.GetServedTip(servedBranch))
}

func TestReplicaThatIsCatchingUpSearchesForNoCompleteTip(t *testing.T) {
	cluster := startTestCluster(t)
	a, c := cluster.A, cluster.C
	searchCount := 0
	c.statLFS = func(context.Context, string, []blobstore.Object) ([]int64, error) {
		searchCount++
		return nil, nil
	}
	servedTip := a.PushSmall(servedBranch, oid.Zero)
	require.Equal(t, servedTip, c.GetServedTip(servedBranch))
	acknowledgedTip := a.PushSmall(servedBranch, servedTip)
	tip := a.PushSmall(servedBranch, acknowledgedTip)
	serveTip := func() oid.ID {
		served, err := c.ServeCompleteTip(t.Context(), objecttest.Repository, servedBranch, tip)
		require.NoError(t, err)
		return served
	}
	c.IsLagging.Store(true)

	require.Equal(t, servedTip, serveTip())
	c.RecordAcknowledgement(objecttest.Repository, servedBranch, acknowledgedTip)
	require.Equal(t, acknowledgedTip, serveTip())
	require.Zero(t, searchCount)

	c.IsLagging.Store(false)
	require.Equal(t, tip, serveTip())
}
