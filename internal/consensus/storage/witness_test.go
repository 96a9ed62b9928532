package storage

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wal"
	"causal.example/causal/internal/consensus/wire"
)

// startFromVolumeSnapshot attaches the witness at witnessPath to an unmarked log of memberID with writeCount writes,
// which is what a rollback of its volume leaves. It returns the log's state.
func startFromVolumeSnapshot(t *testing.T, witnessPath string, memberID, writeCount uint64, isConfirmed bool) *wire.ReplicaState {
	t.Helper()
	options := wal.Options{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 64 << 10}
	state, base := &wire.ReplicaState{MemberId: memberID, WriteCount: writeCount}, &wire.LogBase{Index: 1, Term: 1, Table: &wire.MemberTable{}}
	log, _, err := wal.Open(options)
	require.NoError(t, err)
	require.NoError(t, log.Append(&wire.LogRecord{State: state, Base: base, IsSnapshot: true}))
	require.NoError(t, log.Close())
	if isConfirmed {
		require.NoError(t, ConfirmLog(options))
	}
	log, contents, err := wal.Open(options)
	require.NoError(t, err)
	store := &Storage{log: log, directory: options.Directory}
	require.NoError(t, store.AttachWitness(witnessPath, core.Recovered{State: contents.State, Base: contents.Base}))
	require.NoError(t, store.Close())
	return contents.State
}

func TestRepeatedRollbacksAreDetected(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "witness")
	require.False(t, startFromVolumeSnapshot(t, path, 7, 30, true).IsCopy)
	require.False(t, startFromVolumeSnapshot(t, path, 7, 30, false).IsCopy)
	for _, writeCount := range []uint64{10, 10, 20} {
		require.True(t, startFromVolumeSnapshot(t, path, 7, writeCount, false).HasLostWrites)
	}
	require.False(t, startFromVolumeSnapshot(t, path, 7, 30, false).HasLostWrites)
}

func TestRollbackAfterARebootDoesNotConfirmTheLog(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "witness")
	for range 2 {
		require.True(t, startFromVolumeSnapshot(t, path, 7, 10, false).IsCopy)
	}
	require.False(t, startFromVolumeSnapshot(t, path, 7, 10, true).IsCopy)
}

func TestUsedConfirmationIsInvalidAfterARejoin(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "witness")
	require.False(t, startFromVolumeSnapshot(t, path, 7, 10, true).IsCopy)
	startFromVolumeSnapshot(t, path, 8, 1, false)
	for range 2 {
		require.True(t, startFromVolumeSnapshot(t, path, 7, 10, true).HasLostWrites)
	}
	require.False(t, startFromVolumeSnapshot(t, path, 9, 1, true).IsCopy, "the confirmation of a recovered log was ignored")
}

func TestRollbackToBeforeARecoveryIsDetected(t *testing.T) {
	t.Parallel()
	for _, isFirstLogConfirmed := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "witness")
		startFromVolumeSnapshot(t, path, 7, 30, isFirstLogConfirmed)
		for _, recoveredID := range []uint64{8, 9} {
			require.False(t, startFromVolumeSnapshot(t, path, recoveredID, 5, true).IsCopy)
		}
		require.True(t, startFromVolumeSnapshot(t, path, 7, 10, false).HasLostWrites)
		require.True(t, startFromVolumeSnapshot(t, path, 7, 30, false).HasLostWrites)
		require.True(t, startFromVolumeSnapshot(t, path, 8, 5, true).HasLostWrites)
		require.True(t, startFromVolumeSnapshot(t, path, 9, 4, false).HasLostWrites)
		require.False(t, startFromVolumeSnapshot(t, path, 9, 5, false).HasLostWrites, "the latest log was refused")
	}
}
