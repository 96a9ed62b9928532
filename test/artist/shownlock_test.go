package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestLockOfAFailedRequestStaysOnceItIsShownAndIsThenNamed(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	carol := s.joinWithClone("carol", leader)
	s.blockLogSyncs(follower)
	var requests []pendingLock
	for user, path := range map[string]string{"alice": harbor, "bob": docks, "carol": crate} {
		requests = append(requests, startLock(t.Context(), s.NewClient(user, follower), path))
	}
	s.loseReplies(follower, requests...)

	changes, _, err := s.NewClient("alice", leader).GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)
	require.Len(t, changes.Records, 3)
	stream, err := s.NewClient("bob", leader).Watch(t.Context(), client.FeedQuery{})
	require.NoError(t, err)
	event, err := stream.ReadEvent()
	require.NoError(t, err)
	require.Len(t, event.Records, 3)
	require.Contains(t, carol.runCausal("lock", "New/Other.umap"), "You also hold "+crate)

	s.clearFaults()
	s.waitForWithdrawals(follower)
	require.Subset(t, s.listLockedPaths(leader), []string{harbor, docks, crate})
}

func TestCutOffReplicaOmitsALockThatMayStillBeWithdrawn(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	alice := s.NewClient("alice", follower)
	_, err := s.NewClient("alice", leader).Lock(t.Context(), api.LockRequest{Paths: []string{harbor}})
	require.NoError(t, err)
	_, err = alice.Lock(t.Context(), api.LockRequest{Paths: []string{docks}})
	require.NoError(t, err)
	s.cluster.Partition(follower)
	s.cluster.WaitForQuorumLoss(follower)

	listed, _, err := alice.ListLFSLocks(t.Context(), client.LFSLockFilter{})
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, docks, listed[0].Path)
	chain, _, err := alice.GetChain(t.Context(), client.ChainQuery{Path: harbor})
	require.NoError(t, err)
	require.Nil(t, chain.Lock)
	require.ElementsMatch(t, []string{harbor, docks}, s.listLockedPaths(follower))
}

func TestStaleChangesShowNoLockThatIsThenWithdrawn(t *testing.T) {
	s, leader, _ := startStudioWithFollower(t)
	followers := s.listOtherReplicas(leader)
	requested, observer := followers[0], followers[1]
	_, lockError := s.NewClient("bob", observer).Lock(t.Context(), api.LockRequest{Paths: []string{docks}})
	require.NoError(t, lockError)
	s.blockLogSyncs(requested)
	s.loseReplies(requested, startLock(t.Context(), s.NewClient("alice", requested), harbor))
	testcluster.WaitUntil(t, "the grant has committed", func() bool { return len(s.listLockedPaths(observer)) == 2 })
	s.cutLinksTo(observer)
	s.cluster.WaitForQuorumLoss(observer)

	alice := s.NewClient("alice", observer)
	_, _, err := alice.GetChanges(t.Context(), client.FeedQuery{})

	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	changes, _, err := alice.GetChanges(t.Context(), client.FeedQuery{Prefix: docks})
	require.NoError(t, err)
	require.Len(t, changes.Records, 1)
	changes, _, err = s.NewClient("bob", observer).GetChanges(t.Context(), client.FeedQuery{Prefix: harbor})
	require.NoError(t, err)
	require.Equal(t, harbor, changes.Records[0].Path)
	s.clearFaults()
	s.waitUntilUnlocked(leader, harbor)
}

func TestCutOffReplicaOmitsAWithdrawableLockOfARemovedMember(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	for user, path := range map[string]string{"alice": harbor, "bob": docks} {
		_, err := s.NewClient(user, "c").Lock(t.Context(), api.LockRequest{Paths: []string{path}})
		require.NoError(t, err)
	}
	shell := s.cluster.NewUserShell("admin")
	shell.Environment = append(shell.Environment, "CAUSAL_SERVER="+s.cluster.GetReplica("a").URL, "CAUSAL_USER=admin", "CAUSAL_TOKEN="+s.cluster.Tokens["admin"])
	shell.Run("causald", "member", "remove", "c")
	s.cluster.GetReplica("c").Kill()
	s.cluster.WaitForLeader("a")
	s.cluster.WaitForReplicas("a", "b")
	countOwnLocks := func(user, path string) int {
		locks, _, err := s.NewClient(user, "a").ListLFSLocks(t.Context(), client.LFSLockFilter{Path: path})
		require.NoError(t, err)
		return len(locks)
	}
	testcluster.WaitUntil(t, "bob is shown his lock", func() bool { return countOwnLocks("bob", docks) == 1 })

	s.cluster.Partition("a")
	s.cluster.WaitForQuorumLoss("a")

	require.Zero(t, countOwnLocks("alice", harbor), "c could return and withdraw it")
	require.Equal(t, 1, countOwnLocks("bob", docks))
}
