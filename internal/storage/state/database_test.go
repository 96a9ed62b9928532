package state

import (
	"context"
	"testing"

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
