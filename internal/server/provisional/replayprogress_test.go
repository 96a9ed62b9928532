package provisional_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

func TestReplayPausesTheSubmitsThatKeepMovingItsBranch(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	provisionalTip := replica.PushFiles("side", base, repotest.ContentsByPath{"b.txt": "b"})
	entry := &pushjournal.Entry{
		ID: "push", Repository: repotest.Repository, User: "alice",
		Updates: []pushjournal.Update{{Ref: []byte(refname.DefaultBranch), OldTip: base, NewTip: provisionalTip}},
	}
	require.NoError(t, replica.Objects.Git.EnsureObjects(t.Context(), repotest.Repository, provisionalTip))
	expectPause := replica.MoveMainUntilPaused(base)
	require.NoError(t, provisional.ReplayEntry(replica.Provisional, t.Context(), entry))
	expectPause()
	repository, tip := replica.OpenMain()
	isLanded, err := repository.IsAncestor(provisionalTip, tip)
	require.NoError(t, err)
	require.True(t, isLanded)
}

func TestGarbageCollectionWaitsForTheRunningReplay(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	provisionalTip := replica.PushFiles("side", base, repotest.ContentsByPath{"b.txt": "b"})
	require.NoError(t, replica.Objects.Git.EnsureObjects(t.Context(), repotest.Repository, provisionalTip))
	getEpoch := func() (epoch uint64) {
		assert.NoError(t, replica.Store.Read(func(view *state.View) error {
			epoch = state.RepositoryKeys(repotest.Repository).GCEpoch().GetVersion(view)
			return nil
		}))
		return epoch
	}
	epochs := make(chan uint64, 1)
	replica.BeforePropose.Store(new(func() {
		// The replay cannot end before this hook, so the timeout only ends the collection's wait.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = replica.Objects.Collector.CollectGarbage(ctx, 0)
		epochs <- getEpoch()
	}))

	waitUntilDurable, err := replica.Provisional.Journal.Enqueue(pushjournal.Entry{
		ID: "push", Repository: repotest.Repository, User: "alice",
		Updates: []pushjournal.Update{{Ref: []byte(refname.DefaultBranch), OldTip: base, NewTip: provisionalTip}},
	}, replica.Provisional.Journal.GetGeneration())
	require.NoError(t, err)
	require.NoError(t, waitUntilDurable())

	require.Zero(t, <-epochs, "a new epoch makes the replay's command conflict")
	_, err = replica.Objects.Collector.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	require.NotZero(t, getEpoch())
	require.Equal(t, provisionalTip, replica.GetTip(refname.DefaultBranch))
}

func TestPauseOutlastsAReplayWhoseAttemptsAreSlow(t *testing.T) {
	t.Parallel()
	const attemptDuration, maxConflictCount = branchpause.MaxSubmitPause + 500*time.Millisecond, 7
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	provisionalTip := replica.PushFiles("side", base, repotest.ContentsByPath{"b.txt": "b"})
	require.NoError(t, replica.Objects.Git.EnsureObjects(t.Context(), repotest.Repository, provisionalTip))
	tip, conflictCount := base, 0
	var moveMain func()
	moveMain = func() {
		time.Sleep(attemptDuration) // This stands for the replication of a large push.
		if !replica.Pauses.IsPaused(refname.BranchID{Repository: repotest.Repository, RefName: refname.DefaultBranch}) && conflictCount < maxConflictCount {
			conflictCount++
			tip = replica.PushFiles("main", tip, repotest.ContentsByPath{"a.txt": strconv.Itoa(conflictCount)})
			replica.BeforePropose.Store(&moveMain)
		}
	}
	replica.BeforePropose.Store(&moveMain)

	require.NoError(t, provisional.ReplayEntry(replica.Provisional, t.Context(), &pushjournal.Entry{
		ID: "push", Repository: repotest.Repository, User: "alice",
		Updates: []pushjournal.Update{{Ref: []byte(refname.DefaultBranch), OldTip: base, NewTip: provisionalTip}},
	}))

	require.Less(t, conflictCount, maxConflictCount)
}
