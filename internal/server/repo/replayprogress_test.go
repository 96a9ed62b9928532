package repo

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

func TestGarbageCollectionWaitsForTheRunningReplay(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	provisional := replica.pushFiles("side", base, contentsByPath{"b.txt": "b"})
	require.NoError(t, replica.objects.EnsureObjects(t.Context(), singleRepository, provisional))
	getEpoch := func() (epoch uint64) {
		assert.NoError(t, replica.store.Read(func(view *state.View) error {
			epoch = state.RepositoryKeys(singleRepository).GCEpoch().GetVersion(view)
			return nil
		}))
		return epoch
	}
	epochs := make(chan uint64, 1)
	replica.beforePropose.Store(new(func() {
		// The replay cannot end before this hook, so the timeout only ends the collection's wait.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = replica.objects.CollectGarbage(ctx, 0)
		epochs <- getEpoch()
	}))

	waitUntilDurable, err := replica.journal.Enqueue(pushjournal.Entry{
		ID: "push", Repository: singleRepository, User: "alice",
		Updates: []pushjournal.Update{{Ref: []byte(defaultBranchRef), OldTip: base, NewTip: provisional}},
	}, replica.journal.GetGeneration())
	require.NoError(t, err)
	require.NoError(t, waitUntilDurable())

	require.Zero(t, <-epochs, "a new epoch makes the replay's command conflict")
	_, err = replica.objects.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	require.NotZero(t, getEpoch())
	require.Equal(t, provisional, replica.getTip(defaultBranchRef))
}

func TestPauseOutlastsAReplayWhoseAttemptsAreSlow(t *testing.T) {
	t.Parallel()
	const attemptDuration, maxConflictCount = maxSubmitPause + 500*time.Millisecond, 7
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	provisional := replica.pushFiles("side", base, contentsByPath{"b.txt": "b"})
	require.NoError(t, replica.objects.EnsureObjects(t.Context(), singleRepository, provisional))
	tip, conflictCount := base, 0
	var moveMain func()
	moveMain = func() {
		time.Sleep(attemptDuration) // This stands for the replication of a large push.
		if _, isPaused := replica.sequencers.pauses.Load(branchID{singleRepository, defaultBranchRef}); !isPaused && conflictCount < maxConflictCount {
			conflictCount++
			tip = replica.pushFiles("main", tip, contentsByPath{"a.txt": strconv.Itoa(conflictCount)})
			replica.beforePropose.Store(&moveMain)
		}
	}
	replica.beforePropose.Store(&moveMain)

	require.NoError(t, replica.replayEntry(t.Context(), &pushjournal.Entry{
		ID: "push", Repository: singleRepository, User: "alice",
		Updates: []pushjournal.Update{{Ref: []byte(defaultBranchRef), OldTip: base, NewTip: provisional}},
	}))

	require.Less(t, conflictCount, maxConflictCount)
}
