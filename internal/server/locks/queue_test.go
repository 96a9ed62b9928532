package locks_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

// pollQueues is WaitInQueue without its wait.
func pollQueues(r *repotest.Replica, user string, keys ...filekey.Key) (standing api.QueueReply) {
	files := make([]state.FileID, len(keys))
	for index, key := range keys {
		files[index] = state.FileID{Repository: repotest.Repository, Scope: chain.DefaultScope, Key: key}
	}
	require.NoError(r.T, r.Evaluator.Update(r.T.Context(), repotest.NewRequest(user), state.RoleWrite, func(current *evaluation.Session) error {
		// The later deadline keeps the entries live on a busy machine.
		locks.JoinQueues(current, files, time.Now(), 1)
		state.QueueLeaseKey(locks.GetLeaseID(current, files)).Put(current.Txn, state.QueueLease{Deadline: time.Now().Add(4 * locks.QueueLease)})
		standing = locks.GetQueueStanding(current, files)
		return nil
	}))
	return standing
}

func TestWaiterWhoLeftOneOfTwoQueuesGoesToTheEndOfBoth(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	require.True(t, pollQueues(replica, "alice", "harbor", "dock").IsTurn)
	require.False(t, pollQueues(replica, "bob", "harbor", "dock").IsTurn)
	require.True(t, pollQueues(replica, "alice", "dock").IsTurn, "a poll of fewer files keeps the position")
	_, err := replica.Locks.WaitInQueue(t.Context(), repotest.NewRequest("alice"), api.QueueRequest{Branch: "main", Paths: []string{"harbor"}, Leave: true})
	require.NoError(t, err)

	require.False(t, pollQueues(replica, "alice", "harbor", "dock").IsTurn)
	require.True(t, pollQueues(replica, "bob", "harbor", "dock").IsTurn)
	require.NoError(t, replica.LockOnMain("bob", "harbor", "dock"))
}

func TestRenewalOfALaterWaiterDoesNotConflictWithTheGrantOfTheFirst(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	pollQueues(replica, "alice", "harbor", "dock")
	pollQueues(replica, "bob", "harbor")
	replica.BeforePropose.Store(new(func() {
		pollQueues(replica, "bob", "harbor")
		replica.AfterPropose.Store(new(func() {
			require.NotNil(t, pollQueues(replica, "bob", "harbor").Lock, "the grant's first command must commit")
		}))
	}))
	require.NoError(t, replica.LockOnMain("alice", "harbor", "dock"))
}

func TestWaitersDoNotReserveAFreeFileAgainstTheHolderThatBlocksThem(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	require.NoError(t, replica.LockOnMain("alice", "harbor"))
	pollQueues(replica, "bob", "harbor", "dock", "pier")
	pollQueues(replica, "carol", "pier", "crate")

	require.True(t, pollQueues(replica, "alice", "dock").IsTurn)
	require.NoError(t, replica.LockOnMain("alice", "dock"))
	require.NoError(t, replica.LockOnMain("alice", "crate"), "carol waits for bob, who waits for alice")
	require.Equal(t, api.CodeQueued, api.GetCode(replica.LockOnMain("carol", "pier")))
}

func TestWaitThatClosesACycleOfHoldersIsRefused(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	require.NoError(t, replica.LockOnMain("alice", "harbor"))
	require.NoError(t, replica.LockOnMain("bob", "dock"))
	require.NoError(t, replica.LockOnMain("carol", "pier"))
	waitInQueue := func(user string, isLeaving bool, paths ...string) (api.QueueReply, error) {
		return replica.Locks.WaitInQueue(t.Context(), repotest.NewRequest(user), api.QueueRequest{Branch: "main", Paths: paths, Leave: isLeaving})
	}
	pollQueues(replica, "alice", "dock")

	_, err := waitInQueue("bob", false, "harbor", "crate")
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	require.ErrorContains(t, err, "git causal unlock dock")
	require.NoError(t, replica.LockOnMain("carol", "crate"), "the refused wait must leave its queues")

	pollQueues(replica, "bob", "pier")
	_, err = waitInQueue("carol", false, "harbor")
	require.ErrorContains(t, err, "git causal unlock pier", "alice waits for bob, who waits for carol")

	_, err = waitInQueue("bob", true, "pier")
	require.NoError(t, err)
	standing, err := waitInQueue("carol", false, "harbor")
	require.NoError(t, err, "alice waits for bob, who waits for nobody")
	require.Equal(t, "alice", standing.Lock.Owner.Name)
}

func TestHolderIsNotBlockedByTheWaitersOfItsOwnFile(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	require.NoError(t, replica.LockOnMain("alice", "harbor"))
	require.NoError(t, replica.LockOnMain("carol", "dock"))
	pollQueues(replica, "bob", "harbor", "dock")
	require.True(t, pollQueues(replica, "carol", "dock", "pier").IsTurn)

	require.Equal(t, api.CodeQueued, api.GetCode(replica.LockOnMain("alice", "pier")))
	require.NoError(t, replica.LockOnMain("carol", "pier"))
}

func TestQueueOfSingleFileWaitsNeedsNoScanOfOtherQueues(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	pollQueues(replica, "bob", "harbor")
	pollQueues(replica, "carol", "harbor")

	require.NoError(t, replica.Database.Read(func(view *state.View) error {
		current := replica.Evaluator.NewSession(t.Context(), repotest.NewRequest("alice"), view)
		id := state.FileID{Repository: repotest.Repository, Scope: chain.DefaultScope, Key: "harbor"}
		require.Len(t, locks.ListWaitersAhead(current, id, time.Now()), 2)
		require.Nil(t, current.IsBlockedLease)
		return nil
	}))
}

func TestRenewalOfTheLatestWaitInACycleIsRefused(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	renewWait := func(user, path string) error {
		_, err := replica.Locks.WaitInQueue(t.Context(), repotest.NewRequest(user), api.QueueRequest{Branch: "main", Paths: []string{path}})
		return err
	}
	require.NoError(t, replica.LockOnMain("alice", "harbor"))
	pollQueues(replica, "bob", "dock")
	pollQueues(replica, "alice", "dock")
	pollQueues(replica, "bob", "harbor")
	require.NoError(t, replica.LockOnMain("bob", "dock"), "the grant closes the cycle")

	require.NoError(t, renewWait("alice", "dock"), "the earlier wait keeps its position")
	require.ErrorContains(t, renewWait("bob", "harbor"), "git causal unlock dock")

	require.NoError(t, renewWait("alice", "dock"))
}
