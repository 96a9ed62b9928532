package artist_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

// listLockedPaths reads as the admin, which tells no holder of a lock.
func (s *studio) listLockedPaths(replicaName string) (paths []string) {
	locks, _, err := s.NewClient("admin", replicaName).ListLocks(s.t.Context(), client.LockFilter{})
	require.NoError(s.t, err)
	for _, lock := range locks {
		paths = append(paths, lock.Path)
	}
	return paths
}

func (s *studio) waitUntilUnlocked(replicaName string, paths ...string) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, fmt.Sprintf("%v have no lock", paths), func() bool {
		locked := s.listLockedPaths(replicaName)
		return !slices.ContainsFunc(paths, func(path string) bool { return slices.Contains(locked, path) })
	})
}

func TestGrantThatALinkDeliversAfterAPartitionTakesNoLock(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	atFollower, atLeader := s.join("alice", follower), s.join("alice", leader)
	watcher := s.NewClient("admin", leader)
	before, _, err := watcher.GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)

	s.cluster.Partition(follower)
	waitForGitLFS := atFollower.startGitLFSLock(harbor)
	require.Error(t, waitForGitLFS())
	require.Contains(t, atLeader.runCausal("unlock", harbor), "Nothing to unlock")
	s.cluster.Heal()

	// This grant follows the first on the follower's link.
	s.cluster.WaitForReplicas(follower)
	atFollower.RunGit("lfs", "lock", docks)
	changes, _, err := watcher.GetChanges(t.Context(), client.FeedQuery{Cursor: before.Cursor})
	require.NoError(t, err)
	require.Len(t, changes.Records, 1, "only the second file was ever locked")
	s.expectLocks(docks + ":alice")
}

func TestLeaderFencesACutOffReplicaSoThatItsGrantNeverCommits(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	alice, admin := s.NewClient("alice", follower), s.NewClient("admin", leader)
	before, _, err := admin.GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)

	s.cutLinksFrom(follower)
	s.expectUnknownOutcomes(startLock(t.Context(), alice, harbor))
	s.cluster.Partition(follower)
	testcluster.WaitUntil(t, "the leader has committed the fence", func() bool {
		current, _, err := admin.GetChanges(t.Context(), client.FeedQuery{})
		return err == nil && current.Cursor != before.Cursor
	})
	s.cluster.Heal()

	s.cluster.WaitForReplicas(follower)
	_, err = alice.Lock(t.Context(), api.LockRequest{Paths: []string{docks}})
	require.NoError(t, err)
	changes, _, err := admin.GetChanges(t.Context(), client.FeedQuery{Cursor: before.Cursor})
	require.NoError(t, err)
	require.Len(t, changes.Records, 1, "only the second file was ever locked")
}

func TestGrantInTheLogOfACutOffLeaderLeavesNoLock(t *testing.T) {
	s, leader, _ := startStudioWithFollower(t)
	const first, second = "New/First.umap", "New/Second.umap"
	s.blockLogSyncs(s.listOtherReplicas(leader)...)
	request := startLock(t.Context(), s.NewClient("alice", leader), first, second)
	s.waitUntilInLog(leader, request)
	// No other leader can be elected, so the grant commits after the partition.
	s.cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.IsCut = true })
	s.expectUnknownOutcomes(request)
	s.clearFaults()
	s.cluster.WaitForReplicas(leader)
	_, err := s.NewClient("bob", leader).Lock(t.Context(), api.LockRequest{Paths: []string{crate}})
	require.NoError(t, err)
	s.waitUntilUnlocked(leader, first, second)
}

func TestCommittedGrantWithALostAnswerIsWithdrawnUnlessItsUserWasTold(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	const untold, relocked = "New/Untold.umap", "New/Relocked.umap"
	const replayed, retried = "New/Replayed.umap", "New/Retried.umap"
	editor := s.join("alice", leader)
	withID := func(path string) context.Context { return client.WithRequestID(t.Context(), s.Name+path) }
	lockAtLeader := func(ctx context.Context, path string) {
		_, err := s.NewClient("alice", leader).Lock(ctx, api.LockRequest{Paths: []string{path}})
		require.NoError(t, err)
	}
	alice, bob := s.NewClient("alice", follower), s.NewClient("bob", follower)
	s.blockLogSyncs(follower)
	requests := []pendingLock{startLock(t.Context(), bob, docks), startLock(t.Context(), alice, untold, crate)}
	for _, path := range []string{relocked, replayed, retried, harbor} {
		requests = append(requests, startLock(withID(path), alice, path))
	}
	s.loseReplies(follower, requests...)
	require.Len(t, s.listLockedPaths(leader), 7)

	lockAtLeader(t.Context(), relocked)
	lockAtLeader(withID(replayed), replayed)
	editor.CommitFile(harbor, "v1")
	editor.RunGit("-c", "lfs.locksverify=false", "push")
	listed, _, err := s.NewClient("bob", leader).ListLFSLocks(t.Context(), client.LFSLockFilter{Path: docks})
	require.NoError(t, err)
	require.Len(t, listed, 1)

	s.cluster.GetReplica(follower).Kill()
	s.clearFaults()
	s.cluster.Restart(follower)
	s.waitUntilUnlocked(leader, untold, crate, retried)
	lockAtLeader(withID(retried), retried)
	s.waitForWithdrawals(follower)
	require.ElementsMatch(t, []string{relocked, replayed, retried, harbor, docks}, s.listLockedPaths(leader))
}

func TestGrantWhoseClientIsGoneIsWithdrawn(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s.blockLogSyncs(follower)
	request := startLock(ctx, s.NewClient("alice", follower), harbor)
	s.waitUntilCommitted(leader, request)
	s.cutLinksTo(follower)
	cancel()
	s.expectUnknownOutcomes(request)
	s.cluster.WaitForQuorumLoss(follower)
	s.clearFaults()
	s.waitUntilUnlocked(leader, harbor)
}

func TestUnlockWithNothingToUnlockStopsADelayedRequest(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{"file": {harbor}, "directory": {"Maps"}, "all": {"--all"}} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.join("alice", "a")
			deliver := s.delayLockCommand(alice, harbor)
			require.Contains(t, alice.runCausal(append([]string{"unlock"}, arguments...)...), "Nothing to unlock")

			require.Contains(t, deliver(), `"code":"released"`)
			s.expectLocks()
			alice.runCausal("lock", harbor)
			alice.runCausal("unlock", docks)
			alice.RunGit("lfs", "lock", docks)
			s.expectLocks(docks+":alice", harbor+":alice")
		})
	}
}

// delayLockCommand runs a lock command whose request the network holds back, and so ends as unknown.
// deliver passes that request on, and returns the reply's body.
func (s *studio) delayLockCommand(a artist, path string) (deliver func() string) {
	deliveries := make(chan func() string, 1)
	s.routeThroughProxy(a, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if !isLockRequest(request) {
			replica.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		delayed := request.Clone(s.t.Context())
		deliveries <- func() string {
			reply := httptest.NewRecorder()
			delayed.Body = io.NopCloser(bytes.NewReader(body))
			replica.ServeHTTP(reply, delayed)
			return reply.Body.String()
		}
		panic(http.ErrAbortHandler)
	})
	a.expectRefusal(exitOutcomeUnknown, "lock", path)
	a.goOnline()
	return <-deliveries
}
