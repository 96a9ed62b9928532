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

// cutLinksTo stops what the other replicas send to replicaName. Its proposals still commit.
func (s *studio) cutLinksTo(replicaName string) {
	for _, sender := range s.cluster.Replicas {
		if sender.Name != replicaName {
			s.cluster.GetLink(sender.Name, replicaName).SetCut(true)
		}
	}
}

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

// startLock sends one attempt. The function that it returns requires an unknown outcome.
func (s *studio) startLock(ctx context.Context, user *client.Client, paths ...string) (expectUnknownOutcome func()) {
	result := make(chan error, 1)
	go func() {
		_, err := user.Lock(ctx, api.LockRequest{Paths: paths})
		result <- err
	}()
	return func() { testcluster.RequireCode(s.t, <-result, api.CodeOutcomeUnknown) }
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

	s.cluster.Partition(follower)
	s.startLock(t.Context(), alice, harbor)()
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
	alice := s.NewClient("alice", leader)
	// No other leader can be elected, so the grant commits after the partition.
	s.cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.IsCut = true })
	s.startLock(t.Context(), alice, harbor, docks)()
	s.cluster.Heal()
	s.cluster.WaitForReplicas(leader)
	_, err := s.NewClient("bob", leader).Lock(t.Context(), api.LockRequest{Paths: []string{crate}})
	require.NoError(t, err)
	s.waitUntilUnlocked(leader, harbor, docks)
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
	s.cutLinksTo(follower)
	expectations := []func(){s.startLock(t.Context(), bob, docks), s.startLock(t.Context(), alice, untold, crate)}
	for _, path := range []string{relocked, replayed, retried, harbor} {
		expectations = append(expectations, s.startLock(withID(path), alice, path))
	}
	for _, expectUnknownOutcome := range expectations {
		expectUnknownOutcome()
	}
	require.Len(t, s.listLockedPaths(leader), 7)

	lockAtLeader(t.Context(), relocked)
	lockAtLeader(withID(replayed), replayed)
	editor.CommitFile(harbor, "v1")
	editor.RunGit("-c", "lfs.locksverify=false", "push")
	listed, _, err := s.NewClient("bob", leader).ListLFSLocks(t.Context(), client.LFSLockFilter{Path: docks})
	require.NoError(t, err)
	require.Len(t, listed, 1)

	s.cluster.GetReplica(follower).Kill()
	s.cluster.Heal()
	s.cluster.Restart(follower)
	s.waitUntilUnlocked(leader, untold, crate, retried)
	lockAtLeader(withID(retried), retried)
	// A later withdrawal at the follower shows that it has dealt with all of the above.
	s.cutLinksTo(follower)
	s.startLock(t.Context(), s.NewClient("carol", follower), untold)()
	s.cluster.Heal()
	s.waitUntilUnlocked(leader, untold)
	require.ElementsMatch(t, []string{relocked, replayed, retried, harbor, docks}, s.listLockedPaths(leader))
}

func TestGrantWhoseClientIsGoneIsWithdrawn(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	alice, results := s.NewClient("alice", follower), make(chan error, 1)
	sendLock := func() {
		s.cutLinksTo(follower)
		go func() {
			_, err := alice.Lock(ctx, api.LockRequest{Paths: []string{harbor}})
			results <- err
		}()
	}
	sendLock()
	testcluster.WaitUntil(t, "the grant has committed", func() bool {
		if len(s.listLockedPaths(leader)) == 1 {
			return true
		}
		// A follower that notices the cut before the request arrives proposes nothing.
		if len(results) > 0 {
			testcluster.RequireCode(t, <-results, api.CodeNoQuorum)
			s.cluster.Heal()
			s.cluster.WaitForReplicas(follower)
			sendLock()
		}
		return false
	})
	cancel()
	testcluster.RequireCode(t, <-results, api.CodeOutcomeUnknown)
	s.cluster.WaitForQuorumLoss(follower)
	s.cluster.Heal()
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
