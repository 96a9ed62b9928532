package state

import (
	"context"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
)

// quorumlessLog reports no majority. Its barrier succeeds if the replica is only starting.
type quorumlessLog struct {
	Log
	barrierErr error
}

func (quorumlessLog) GetStatus() consensus.Status         { return consensus.Status{} }
func (l quorumlessLog) ReadBarrier(context.Context) error { return l.barrierErr }

func TestUpdateWithoutAMajorityEvaluatesOnlyAfterABarrier(t *testing.T) {
	store, err := Open(t.TempDir(), Options{CacheSize: 1 << 20, MemTableSize: 4 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	var wasCurrent []bool
	evaluate := func(txn *Txn) error {
		wasCurrent = append(wasCurrent, txn.IsCurrent())
		return nil
	}

	_, err = NewDatabase(store, quorumlessLog{barrierErr: consensus.ErrNoQuorum}).Update(t.Context(), evaluate)
	require.Equal(t, api.CodeNoQuorum, api.GetCode(err))
	require.Empty(t, wasCurrent)

	_, err = NewDatabase(store, quorumlessLog{}).Update(t.Context(), evaluate)
	require.NoError(t, err)
	require.Equal(t, []bool{true}, wasCurrent)
}

func TestOnlyQueuesThatNobodyHasRenewedAreDropped(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	join := func(start, end int) {
		applyCommands(t, store, buildTestCommand(t, store, func(txn *Txn) {
			for index := start; index < end; index++ {
				getTestFile(strconv.Itoa(index)).Queue().Put(txn, Queue{Waiters: []Waiter{{User: "alice"}}})
			}
		}))
	}
	join(0, 2*queueDeletionBatchSize)
	expiredSequence := store.GetSequence()
	join(0, 1)
	log := &localLog{store: store}
	log.intercept = func([]byte) error { // A renewal overtakes the first deletion.
		log.intercept = nil
		join(1, 2)
		return nil
	}
	require.NoError(t, NewDatabase(store, log).DropQueues(t.Context(), expiredSequence))
	require.Equal(t, 2, readValue(t, store, (*View).ComputeDigest).RecordCount)
	for _, name := range []string{"0", "1"} {
		require.NotZero(t, readValue(t, store, func(view *View) uint64 { return getTestFile(name).Queue().GetVersion(view) }))
	}
}

func TestQueueIsKeptWhileALeaseOfItIsRenewed(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	log := &localLog{store: store}
	database, queue, lease := NewDatabase(store, log), getTestFile("map").Queue(), QueueLeaseKey("wait")
	update := func(write func(*Txn)) uint64 {
		sequence, err := database.Update(t.Context(), func(txn *Txn) error {
			write(txn)
			return nil
		})
		require.NoError(t, err)
		return sequence
	}
	joinSequence := update(func(txn *Txn) { queue.Put(txn, Queue{Waiters: []Waiter{{User: "alice", LeaseID: "wait"}}}) })
	renewalSequence := update(func(txn *Txn) { lease.Put(txn, QueueLease{}) })

	require.NoError(t, database.DropQueues(t.Context(), joinSequence))
	require.NotZero(t, readValue(t, store, func(view *View) uint64 { return min(queue.GetVersion(view), lease.GetVersion(view)) }))
	require.NoError(t, database.DropQueues(t.Context(), renewalSequence))
	require.Zero(t, readValue(t, store, func(view *View) uint64 { return max(queue.GetVersion(view), lease.GetVersion(view)) }))
}
