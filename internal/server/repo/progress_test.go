package repo

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

// pushFiles pushes a child of parent as alice, and returns it.
func (r *singleReplica) pushFiles(branch string, parent oid.ID, files contentsByPath) oid.ID {
	tip := r.buildCommit(parent, files)
	_, err := r.pushCommit(r.t.Context(), "alice", state.BranchPrefix+branch, tip)
	require.NoError(r.t, err)
	return tip
}

func (r *singleReplica) retractBranch(branch, reason string) (api.RetractReport, error) {
	return r.RetractUnlanded(r.t.Context(), newSingleRequest("alice"), api.RetractUnlandedRequest{Branch: branch, Reason: reason})
}

func TestRetractConflictsOnlyWithALandingOfItsOwnFiles(t *testing.T) {
	t.Parallel()
	for landedBranch, isVoided := range map[string]bool{"other": true, "props": false} {
		replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
		replica.pushFiles("props", base, contentsByPath{"props.bin": "\x00props"})
		replica.pushFiles("other", base, contentsByPath{"other.bin": "\x00other"})
		replica.beforePropose.Store(new(func() {
			_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, replica.getTip(state.BranchPrefix+landedBranch))
			assert.NoError(t, err)
			replica.afterPropose.Store(new(func() {
				heads, _, err := replica.ListUnlandedHeads(t.Context(), newSingleRequest("alice"))
				assert.NoError(t, err)
				assert.Equal(t, isVoided, len(heads) == 0, "whether the retract's first command committed")
			}))
		}))
		report, err := replica.retractBranch("props", "")
		require.NoError(t, err)
		require.Equal(t, isVoided, len(report.Voided) == 1)
	}
}

func TestRetractOfARevertPausesTheSubmitsThatKeepMovingTheTrunk(t *testing.T) {
	t.Parallel()
	replica, tip := startSeededReplica(t, contentsByPath{"a.bin": "\x00old"})
	props := replica.pushFiles("props", tip, contentsByPath{"props.txt": "props"})
	for _, content := range []string{"\x00new", "\x00old"} {
		_, err := replica.Lock(t.Context(), newSingleRequest("alice"), api.LockRequest{Branch: "props", Paths: []string{"a.bin"}})
		require.NoError(t, err)
		props = replica.pushFiles("props", props, contentsByPath{"a.bin": content})
	}
	expectPause := replica.moveMainUntilPaused(tip)
	report, err := replica.retractBranch("props", "")
	require.NoError(t, err)
	require.NotEmpty(t, report.Voided)
	expectPause()
}

func TestReplayPausesTheSubmitsThatKeepMovingItsBranch(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	provisional := replica.pushFiles("side", base, contentsByPath{"b.txt": "b"})
	entry := &pushjournal.Entry{
		ID: "push", Repository: singleRepository, User: "alice",
		Updates: []pushjournal.Update{{Ref: []byte(defaultBranchRef), OldTip: base, NewTip: provisional}},
	}
	require.NoError(t, replica.objects.EnsureObjects(t.Context(), singleRepository, provisional))
	expectPause := replica.moveMainUntilPaused(base)
	require.NoError(t, replica.commitOnce(t.Context(), entry, func(current *session, workspace *gitstore.Incoming) (*pushAttempt, error) {
		return current.replayPush(entry, workspace)
	}))
	expectPause()
	repository, tip := replica.openMain()
	isLanded, err := repository.IsAncestor(provisional, tip)
	require.NoError(t, err)
	require.True(t, isLanded)
}

func TestPlainPushWaitsForThePauseOfItsBranch(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	pause, resume := context.WithCancel(t.Context())
	defer resume()
	replica.sequencers.pauses.Store(branchID{singleRepository, defaultBranchRef}, pause.Done())
	tip := replica.pushFiles("side", base, contentsByPath{"b.txt": "b"})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := replica.pushCommit(ctx, "alice", defaultBranchRef, tip)
	require.Error(t, err)
	require.Equal(t, base, replica.getTip(defaultBranchRef))
	resume()
	_, err = replica.pushCommit(t.Context(), "alice", defaultBranchRef, tip)
	require.NoError(t, err)
}

func TestSubmitLeavesTheQueueWithItsClient(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	branch := branchID{singleRepository, defaultBranchRef}
	countQueued := func() int {
		replica.sequencers.mutex.Lock()
		defer replica.sequencers.mutex.Unlock()
		return len(replica.sequencers.queues[branch])
	}
	pause, resume := context.WithCancel(t.Context())
	defer resume()
	replica.sequencers.pauses.Store(branch, pause.Done())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tip, result := replica.buildCommit(base, contentsByPath{"b.txt": "b"}), make(chan error, 1)
	go func() {
		_, err := replica.pushCommit(ctx, "alice", api.SubmitRefPrefix+"main", tip)
		result <- err
	}()
	testcluster.WaitUntil(t, "the submit is queued", func() bool { return countQueued() == 1 })
	cancel()
	testcluster.WaitUntil(t, "the queue is empty", func() bool { return countQueued() == 0 })
	require.Equal(t, api.CodeUnavailable, api.GetCode(<-result))
	require.Equal(t, base, replica.getTip(defaultBranchRef))
	resume()
	_, err := replica.pushCommit(t.Context(), "alice", api.SubmitRefPrefix+"main", tip)
	require.NoError(t, err)
	require.Equal(t, tip, replica.getTip(defaultBranchRef))
}

func TestLockThatKeepsConflictingIsRefusedAfterItsTimeout(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.bin": "\x00a"})
	const maxConflictCount = 200
	replica.lockTimeout = 100 * time.Millisecond
	conflictCount := 0
	var causeConflict func()
	causeConflict = func() {
		time.Sleep(replica.lockTimeout)
		_, err := replica.database.Update(t.Context(), func(txn *state.Txn) error {
			state.RepositoryKeys(singleRepository).RetractEpoch(api.DefaultScope).Put(txn, state.Marker{})
			return nil
		})
		if conflictCount++; err == nil && conflictCount < maxConflictCount {
			replica.beforePropose.Store(&causeConflict)
		}
	}
	replica.beforePropose.Store(&causeConflict)
	body := api.LockRequest{Branch: "main", Paths: []string{"a.bin"}}
	_, err := replica.Lock(t.Context(), newSingleRequest("alice"), body)
	replica.beforePropose.Store(nil)
	require.Equal(t, api.CodeUnavailable, api.GetCode(err))
	require.ErrorContains(t, err, "Nothing was locked. Retry after 1 s.")
	replica.lockTimeout = time.Hour
	_, err = replica.Lock(t.Context(), newSingleRequest("bob"), body)
	require.NoError(t, err)
}

// moveMainUntilPaused moves main from tip before each command, until its submits are paused.
// expectPause requires that they were, and waits for the end of the pause.
func (r *singleReplica) moveMainUntilPaused(tip oid.ID) (expectPause func()) {
	isPaused := func() bool {
		_, exists := r.sequencers.pauses.Load(branchID{singleRepository, defaultBranchRef})
		return exists
	}
	moveCount, wasPaused := 0, false
	var moveMain func()
	moveMain = func() {
		// If a busy machine makes this miss a pause, the conflicts continue until the next one.
		deadline := time.Now().Add(time.Second)
		for moveCount >= unpausedAttemptCount && !isPaused() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		if wasPaused = isPaused(); wasPaused || moveCount == maxRetractAttemptCount {
			return
		}
		moveCount++
		tip = r.pushFiles("main", tip, contentsByPath{"a.txt": fmt.Sprint(moveCount)})
		r.beforePropose.Store(&moveMain)
	}
	r.beforePropose.Store(&moveMain)
	return func() {
		require.True(r.t, wasPaused, "no pause after %d conflicts", moveCount)
		testcluster.WaitUntil(r.t, "the submits are resumed", func() bool { return !isPaused() })
	}
}

func TestRetractRefusesAnInvisibleReason(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	replica.pushFiles("props", base, contentsByPath{"props.bin": "\x00props"})
	_, err := replica.retractBranch("props", "\u200b")
	require.Equal(t, api.CodeInvalid, api.GetCode(err))
}

func TestCheckOfPathsEndsWithItsRequest(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	replica.openMain()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := replica.readWithNeeds(ctx, newSingleRequest("alice"), func(current *session) error {
		origin, err := current.openWorkingCopy("main", "")
		require.NoError(t, err)
		_, err = origin.checkFile("first.bin")
		require.NoError(t, err)
		cancel()
		_, err = origin.checkFile("second.bin")
		return err
	})
	require.ErrorIs(t, err, context.Canceled)
}
