package lfssync

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/objecttest"
)

// commitPointers points refName at a new root commit with a pointer file for each of objects.
func (r *testReplica) commitPointers(refName string, objects []objecttest.Object) {
	t := r.Cluster.T
	incoming := r.GetGit().NewIncoming()
	defer incoming.Discard()
	var files []gitstore.File
	for _, pointed := range objects {
		blob, err := incoming.WriteObject(object.TypeBlob, lfspointer.Pointer{OID: pointed.ID.String(), Size: pointed.Size}.Encode())
		require.NoError(t, err)
		files = append(files, gitstore.File{Path: pointed.ID.String(), Entry: gitstore.Entry{Mode: object.ModeFile, ID: blob}})
	}
	tree, err := incoming.EditTree(oid.Zero, files)
	require.NoError(t, err)
	const signature = "alice <alice@example.com> 1700000000 +0000"
	commit, err := incoming.WriteObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\nauthor %s\ncommitter %[2]s\n\nAdd files\n", tree, signature))
	require.NoError(t, errors.Join(err, incoming.Commit()))
	r.SetRef(refName, commit, nil)
}

func TestSweepFetchesTrunksThenOtherTipsThenHistoryAndObjectsAtRiskAheadOfAll(t *testing.T) {
	const classSize, slotCount = 150, 64
	cluster := startTestCluster(t, "xyz")
	c := cluster.C
	classNames := []string{"at risk", "trunk", "tip", "history"}
	classes, classOf := map[string][]objecttest.Object{}, map[blobstore.ID]string{}
	var all []objecttest.Object
	for _, name := range classNames {
		holders := []*testReplica{cluster.A, cluster.B}
		if name == "at risk" {
			holders = holders[:1]
		}
		var contents [][]byte
		for range classSize {
			added := objecttest.GenerateObject(1000)
			classes[name], classOf[added.ID], all = append(classes[name], added), name, append(all, added)
			contents = append(contents, added.Content)
		}
		for _, holder := range holders {
			require.NoError(t, holder.Store.PutGroup(t.Context(), objecttest.Repository, contents))
		}
	}
	// Only the sweep below fetches: b would give the objects at risk a majority.
	cluster.B.unsubscribe()
	c.unsubscribe()
	cluster.B.Store.PutGate.Lock()
	defer cluster.B.Store.PutGate.Unlock()
	c.commitPointers(objecttest.MainRef, classes["trunk"])
	c.commitPointers("refs/heads/props", slices.Concat(classes["trunk"][:10], classes["tip"]))
	c.Update(func(txn *state.Txn) {
		objecttest.Keys.Scope("default").Put(txn, state.Scope{Name: "default", Trunk: objecttest.MainRef})
	})

	// Each Put waits for the test, so the fetches start one by one once all slots are taken.
	starts, proceed := make(chan string, len(all)), make(chan struct{})
	defer close(proceed)
	c.Store.ObservePut.Store(new(func(stored blobstore.Object) {
		starts <- classOf[stored.ID]
		<-proceed
	}))
	c.RecordObjects(all...)
	c.RequestSweep()
	objecttest.WaitUntil(t, "the backlog is counted", func() bool {
		return len(starts) == slotCount && c.GetBacklog() == Backlog{ObjectCount: int64(len(all)), ByteCount: 1000 * int64(len(all))}
	})
	require.True(t, math.IsInf(c.GetBacklog().EstimateSeconds(), 1), "the time without progress is infinite")
	var order []string
	for range all {
		order = append(order, <-starts)
		proceed <- struct{}{}
	}
	withoutRisk := slices.DeleteFunc(slices.Clone(order), func(name string) bool { return name == "at risk" })
	require.Equal(t, classNames[1:], slices.Compact(withoutRisk))
	require.NotContains(t, order[slices.Index(order, "history"):], "at risk")
	objecttest.WaitUntil(t, "the backlog is gone", func() bool { return c.GetBacklog().ByteCount == 0 })
	for _, fetched := range all {
		objecttest.WaitUntil(t, "c has the object", func() bool { return c.HasValidCopy(fetched) })
	}
}

func TestBacklogFollowsTheFetchesAndIgnoresIdleTime(t *testing.T) {
	var meter backlogMeter
	now := time.Unix(1, 0)
	meter.addSample(now, 500, false)
	meter.addSample(now.Add(time.Hour), 500, false)
	meter.setCount(volume{10, 10_000}, volume{1, 500})
	meter.addSample(now.Add(time.Hour+10*time.Second), 2500, true)
	backlog := meter.getBacklog(volume{3, 2500}, volume{1, 400})
	require.Equal(t, Backlog{ObjectCount: 9, ByteCount: 8400, BytesPerSecond: 200}, backlog)
	require.InDelta(t, 42, backlog.EstimateSeconds(), 0)
	require.Zero(t, meter.getBacklog(volume{20, 20_000}, volume{}).EstimateSeconds())
}
