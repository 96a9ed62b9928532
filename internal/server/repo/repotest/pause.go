package repotest

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/retract"
	"causal.example/causal/internal/testing/testcluster"
)

// MoveMainUntilPaused moves main from tip before each command, until its submits are paused.
// expectPause requires that they were, and waits for the end of the pause.
func (r *Replica) MoveMainUntilPaused(tip oid.ID) (expectPause func()) {
	isPaused := func() bool {
		return r.Pauses.IsPaused(refname.BranchID{Repository: Repository, RefName: refname.DefaultBranch})
	}
	moveCount, wasPaused := 0, false
	var moveMain func()
	moveMain = func() {
		// If a busy machine makes this miss a pause, the conflicts continue until the next one.
		deadline := time.Now().Add(time.Second)
		for moveCount >= branchpause.UnpausedAttemptCount && !isPaused() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		if wasPaused = isPaused(); wasPaused || moveCount == retract.MaxRetractAttemptCount {
			return
		}
		moveCount++
		tip = r.PushFiles("main", tip, ContentsByPath{"a.txt": fmt.Sprint(moveCount)})
		r.BeforePropose.Store(&moveMain)
	}
	r.BeforePropose.Store(&moveMain)
	return func() {
		require.True(r.T, wasPaused, "no pause after %d conflicts", moveCount)
		testcluster.WaitUntil(r.T, "the submits are resumed", func() bool { return !isPaused() })
	}
}

// PauseMain pauses the submits and pushes to main until resume is called, for a minute at most.
func (r *Replica) PauseMain() (resume func()) {
	branch := refname.BranchID{Repository: Repository, RefName: refname.DefaultBranch}
	ctx, resume := context.WithCancel(r.T.Context())
	go r.Pauses.PauseSubmits(ctx, branchpause.Pause{Repository: Repository, RefNames: [][]byte{[]byte(branch.RefName)}, Extension: time.Minute})
	testcluster.WaitUntil(r.T, "main is paused", func() bool { return r.Pauses.IsPaused(branch) })
	return resume
}
