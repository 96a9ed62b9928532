package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// pollQueues is WaitInQueue without its wait.
func (r *singleReplica) pollQueues(user string, keys ...filekey.Key) (standing api.QueueReply) {
	files := make([]state.FileID, len(keys))
	for index, key := range keys {
		files[index] = state.FileID{Repository: singleRepository, Scope: chain.DefaultScope, Key: key}
	}
	require.NoError(r.t, r.update(r.t.Context(), newSingleRequest(user), state.RoleWrite, func(current *session) error {
		// The later deadline keeps the entries live on a busy machine.
		current.joinQueues(files, time.Now(), 1)
		state.QueueLeaseKey(current.getLeaseID(files)).Put(current.txn, state.QueueLease{Deadline: time.Now().Add(4 * QueueLease)})
		standing = current.getQueueStanding(files)
		return nil
	}))
	return standing
}

func TestWaiterWhoLeftOneOfTwoQueuesGoesToTheEndOfBoth(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	require.True(t, replica.pollQueues("alice", "harbor", "dock").IsTurn)
	require.False(t, replica.pollQueues("bob", "harbor", "dock").IsTurn)
	require.True(t, replica.pollQueues("alice", "dock").IsTurn, "a poll of fewer files keeps the position")
	_, err := replica.WaitInQueue(t.Context(), newSingleRequest("alice"), api.QueueRequest{Branch: "main", Paths: []string{"harbor"}, Leave: true})
	require.NoError(t, err)

	require.False(t, replica.pollQueues("alice", "harbor", "dock").IsTurn)
	require.True(t, replica.pollQueues("bob", "harbor", "dock").IsTurn)
	require.NoError(t, replica.lockOnMain("bob", "harbor", "dock"))
}

func TestRenewalOfALaterWaiterDoesNotConflictWithTheGrantOfTheFirst(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	replica.pollQueues("alice", "harbor", "dock")
	replica.pollQueues("bob", "harbor")
	replica.beforePropose.Store(new(func() {
		replica.pollQueues("bob", "harbor")
		replica.afterPropose.Store(new(func() {
			require.NotNil(t, replica.pollQueues("bob", "harbor").Lock, "the grant's first command must commit")
		}))
	}))
	require.NoError(t, replica.lockOnMain("alice", "harbor", "dock"))
}

func TestWaitersDoNotReserveAFreeFileAgainstTheHolderThatBlocksThem(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	require.NoError(t, replica.lockOnMain("alice", "harbor"))
	replica.pollQueues("bob", "harbor", "dock", "pier")
	replica.pollQueues("carol", "pier", "crate")

	require.True(t, replica.pollQueues("alice", "dock").IsTurn)
	require.NoError(t, replica.lockOnMain("alice", "dock"))
	require.NoError(t, replica.lockOnMain("alice", "crate"), "carol waits for bob, who waits for alice")
	require.Equal(t, api.CodeQueued, api.GetCode(replica.lockOnMain("carol", "pier")))
}

func TestWaitThatClosesACycleOfHoldersIsRefused(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	require.NoError(t, replica.lockOnMain("alice", "harbor"))
	require.NoError(t, replica.lockOnMain("bob", "dock"))
	require.NoError(t, replica.lockOnMain("carol", "pier"))
	waitInQueue := func(user string, isLeaving bool, paths ...string) (api.QueueReply, error) {
		return replica.WaitInQueue(t.Context(), newSingleRequest(user), api.QueueRequest{Branch: "main", Paths: paths, Leave: isLeaving})
	}
	replica.pollQueues("alice", "dock")

	_, err := waitInQueue("bob", false, "harbor", "crate")
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	require.ErrorContains(t, err, "git causal unlock dock")
	require.NoError(t, replica.lockOnMain("carol", "crate"), "the refused wait must leave its queues")

	replica.pollQueues("bob", "pier")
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
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	require.NoError(t, replica.lockOnMain("alice", "harbor"))
	require.NoError(t, replica.lockOnMain("carol", "dock"))
	replica.pollQueues("bob", "harbor", "dock")
	require.True(t, replica.pollQueues("carol", "dock", "pier").IsTurn)

	require.Equal(t, api.CodeQueued, api.GetCode(replica.lockOnMain("alice", "pier")))
	require.NoError(t, replica.lockOnMain("carol", "pier"))
}

func TestQueueOfSingleFileWaitsNeedsNoScanOfOtherQueues(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	replica.pollQueues("bob", "harbor")
	replica.pollQueues("carol", "harbor")

	require.NoError(t, replica.database.Read(func(view *state.View) error {
		current := replica.newSession(t.Context(), newSingleRequest("alice"), view)
		id := state.FileID{Repository: singleRepository, Scope: chain.DefaultScope, Key: "harbor"}
		require.Len(t, current.listWaitersAhead(id, time.Now()), 2)
		require.Nil(t, current.isBlockedLease)
		return nil
	}))
}

func TestRenewalOfTheLatestWaitInACycleIsRefused(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	renewWait := func(user, path string) error {
		_, err := replica.WaitInQueue(t.Context(), newSingleRequest(user), api.QueueRequest{Branch: "main", Paths: []string{path}})
		return err
	}
	require.NoError(t, replica.lockOnMain("alice", "harbor"))
	replica.pollQueues("bob", "dock")
	replica.pollQueues("alice", "dock")
	replica.pollQueues("bob", "harbor")
	require.NoError(t, replica.lockOnMain("bob", "dock"), "the grant closes the cycle")

	require.NoError(t, renewWait("alice", "dock"), "the earlier wait keeps its position")
	require.ErrorContains(t, renewWait("bob", "harbor"), "git causal unlock dock")

	require.NoError(t, renewWait("alice", "dock"))
}
