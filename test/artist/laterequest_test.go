package artist_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// startStudioWithFollower returns a studio on its own cluster, its leader and one of its followers.
func startStudioWithFollower(t *testing.T) (s *studio, leader, follower string) {
	t.Parallel()
	disks := testcluster.DiskFaults{Directory: t.TempDir()}
	s = seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true, GetEnvironment: disks.GetEnvironment}))
	s.disks = disks
	leader, follower = s.cluster.WaitForLeader("a"), "c"
	if leader == follower {
		follower = "b"
	}
	// A replica that is cut off before it has the first push refuses a lock instead of proposing it.
	for _, replica := range s.cluster.Replicas {
		_, _, err := s.NewClient("admin", replica.Name).CheckFiles(t.Context(), api.CheckRequest{Branch: "main", Paths: []string{harbor}})
		require.NoError(t, err)
	}
	return s, leader, follower
}

// prepareStockLock returns a function that writes alice's Git LFS lock request to a new connection
// or, with reusesConnection, to one that is open now. The channel receives the request's result.
func (s *studio) prepareStockLock(replicaName, path string, reusesConnection bool) (send func() <-chan error) {
	config := s.cluster.NewClientConfig(replicaName, s.Name, "alice")
	config.HTTPClient = &http.Client{Transport: client.NewTransport()}
	stock, err := client.New(config)
	require.NoError(s.t, err)
	if reusesConnection {
		_, _, err = stock.ListLFSLocks(s.t.Context(), client.LFSLockFilter{})
		require.NoError(s.t, err)
	}
	return func() <-chan error {
		written, result := make(chan struct{}), make(chan error, 1)
		trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { close(written) }}
		go func() {
			_, err := stock.LockLFS(httptrace.WithClientTrace(s.t.Context(), trace), client.LFSLockRequest{Path: path})
			result <- err
		}()
		<-written
		return result
	}
}

// startGitLFSLock returns once git-lfs has begun its request.
func (a artist) startGitLFSLock(path string) (wait func() error) {
	command := a.NewCommand(a.t.Context(), "env", "GIT_TRACE=1", "git", "lfs", "lock", path)
	trace, err := command.StderrPipe()
	require.NoError(a.t, err)
	require.NoError(a.t, command.Start())
	for lines := bufio.NewScanner(trace); lines.Scan() && !strings.Contains(lines.Text(), "HTTP: POST"); {
	}
	return func() error {
		_, _ = io.Copy(io.Discard, trace)
		return command.Wait()
	}
}

func TestLockRequestsThatWaitedAtAPausedReplicaTakeNoReleasedLock(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	atFollower, alice, bob := s.join("alice", follower), s.join("alice", leader), s.join("bob", leader)
	sendToAcceptQueue := s.prepareStockLock(follower, harbor, false)
	sendToSocketBuffer := s.prepareStockLock(follower, docks, true)

	s.cluster.GetReplica(follower).Pause()
	testcluster.WaitUntil(t, "the signal has stopped the replica", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err := s.NewClient("admin", follower).GetStatus(ctx)
		return err != nil
	})
	inAcceptQueue, inSocketBuffer := sendToAcceptQueue(), sendToSocketBuffer()
	waitForGitLFS := atFollower.startGitLFSLock(crate)
	alice.runCausal("lock", harbor, docks, crate)
	alice.runCausal("unlock", docks, crate)
	alice.CommitFile(harbor, "v1")
	alice.RunGit("push", "--push-option=unlock")
	// Another user's grant replaces the release marker.
	bob.RunGit("lfs", "lock", docks)
	bob.RunGit("lfs", "unlock", docks)
	s.cluster.GetReplica(follower).Resume()

	require.Error(t, <-inAcceptQueue)
	require.Error(t, <-inSocketBuffer)
	require.Error(t, waitForGitLFS())
	s.cluster.WaitForReplicas(follower)
	s.expectLocks()
	// The replica may take the first new request for one that waited, but not the second.
	_, _ = atFollower.TryRun("git", "lfs", "lock", crate)
	atFollower.RunGit("lfs", "lock", crate)
}

func TestLockRequestThatWaitedAtACutOffReplicaTakesNoReleasedLock(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	alice := s.join("alice", leader)
	send := s.prepareStockLock(follower, harbor, true)

	s.cluster.Partition(follower)
	waiting := send()
	alice.RunGit("lfs", "lock", harbor)
	alice.RunGit("lfs", "unlock", harbor)
	s.cluster.Heal()

	require.Error(t, <-waiting)
	s.cluster.WaitForReplicas(follower)
	s.expectLocks()
}

func isLockRequest(request *http.Request) bool {
	return request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "/locks")
}

func TestLockRequestThatTheNetworkDelayedTakesNoReleasedLock(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	deliver := s.delayLockCommand(alice, harbor)
	alice.runCausal("lock", harbor)
	alice.runCausal("unlock", harbor)

	require.Contains(t, deliver(), `"code":"released"`)
	s.expectLocks()
}

func TestWaitingLockCommandDoesNotUndoAnUnlockInAnotherClone(t *testing.T) {
	s := newStudio(t)
	waiting, other := s.join("alice", "a"), s.join("alice", "b")
	// A release from before the command only costs it a second request.
	other.RunGit("lfs", "lock", harbor)
	other.RunGit("lfs", "unlock", harbor)
	waiting.runCausal("lock", harbor)
	waiting.runCausal("unlock", harbor)

	var delayOnce sync.Once
	s.routeThroughProxy(waiting, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if isLockRequest(request) {
			delayOnce.Do(func() {
				time.Sleep(time.Second) // The user gives up on the command.
				_, _ = other.TryRun("sh", "-c", "git lfs lock "+harbor+" && git lfs unlock "+harbor)
			})
		}
		replica.ServeHTTP(writer, request)
	})
	require.Contains(t, waiting.expectRefusal(exitRefused, "lock", harbor), "You may have unlocked "+harbor)
	s.expectLocks()
	waiting.runCausal("lock", harbor)
	s.expectLocks(harbor + ":alice")
}

func TestLateCopyOfAHoldersRepeatedRequestTakesNoReleasedLock(t *testing.T) {
	s := newStudio(t)
	alice := s.NewClient("alice", "a")
	request := api.LockRequest{Paths: []string{harbor}}
	locks, err := alice.Lock(t.Context(), request)
	require.NoError(t, err)
	repetition := client.WithRequestID(t.Context(), s.Name)
	_, err = alice.Lock(repetition, request)
	require.NoError(t, err)
	_, err = alice.UnlockLFS(t.Context(), locks[0].ID, false)
	require.NoError(t, err)

	replayed, err := s.NewClient("alice", "b").Lock(repetition, request)
	require.NoError(t, err)
	require.Equal(t, locks, replayed)
	s.expectLocks()
}

func TestRefusedRepetitionVoidsTheAttemptWhoseOutcomeWasUnknown(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	bob.runCausal("lock", harbor)
	lost := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(lost.Close)
	config := s.cluster.NewClientConfig("a", s.Name, "alice")
	config.ReplicaURLs = append([]string{lost.URL}, config.ReplicaURLs...)
	alice, err := client.New(config)
	require.NoError(t, err)
	ctx, request := client.WithRequestID(t.Context(), s.Name), api.LockRequest{Paths: []string{harbor}}
	_, err = alice.Lock(ctx, request)
	testcluster.RequireCode(t, err, api.CodeHeld)

	bob.runCausal("unlock", harbor)
	_, err = s.NewClient("alice", "b").Lock(ctx, request)
	testcluster.RequireCode(t, err, api.CodeConflict)
	s.expectLocks()
}

func TestPausesRefuseNoLockThatFollowsAnUnlockAtTheSameReplica(t *testing.T) {
	s, _, follower := startStudioWithFollower(t)
	var pauses sync.WaitGroup
	var isFinished atomic.Bool
	defer pauses.Wait()
	pauses.Go(func() {
		defer isFinished.Store(true)
		for range 10 {
			time.Sleep(30 * time.Millisecond)
			s.cluster.GetReplica(follower).Pause()
			time.Sleep(120 * time.Millisecond)
			s.cluster.GetReplica(follower).Resume()
		}
	})
	for alice := s.NewClient("alice", follower); !isFinished.Load(); {
		lock, err := alice.LockLFS(t.Context(), client.LFSLockRequest{Path: harbor})
		require.NoError(t, err)
		_, err = alice.UnlockLFS(t.Context(), lock.ID, false)
		require.NoError(t, err)
	}
}

func TestLockAfterTheClonesOwnReleaseTakesOneRequest(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	var requestCount atomic.Int32
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if isLockRequest(request) {
			requestCount.Add(1)
		}
		replica.ServeHTTP(writer, request)
	})
	alice.edit(harbor, "v1")
	alice.runCausal("lock", harbor)
	alice.runCausal("unlock", harbor)
	bob.runCausal("lock", "--sync", harbor)
	bob.runCausal("unlock", harbor)
	alice.runCausal("lock", harbor)
	require.EqualValues(t, 3, requestCount.Load())
}

func TestDelayedStockLockRequestTakesNoReleasedLockAfterSetup(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("lfs", "locks")
	for _, program := range []string{"causal", "lfs"} {
		// The request below has the credentials that Git LFS would have got before the lock and the unlock.
		credentials := alice.Run("sh", "-c", "echo url="+s.GetURL("a")+" | git credential fill 2>/dev/null | sed -n 's/^password=//p'")
		alice.RunGit(program, "lock", harbor)
		alice.RunGit(program, "unlock", harbor)

		body := strings.NewReader(`{"path":"` + harbor + `"}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.GetURL("a")+"/info/lfs/locks", body)
		require.NoError(t, err)
		request.SetBasicAuth("alice", credentials)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())

		require.Equal(t, http.StatusConflict, response.StatusCode)
		s.expectLocks()
	}
	alice.RunGit("lfs", "lock", harbor)
}

func TestDelayedStockLockRequestTakesNoLockThatAnotherCloneReleased(t *testing.T) {
	s := newStudio(t)
	desktop := s.joinWithClone("alice", "a")
	for _, laptop := range []artist{s.joinWithClone("alice", "a"), s.join("alice", "a")} {
		// The request below has the credentials that Git LFS would have got before the lock and the unlock.
		credentials := desktop.Run("sh", "-c", "echo url="+s.GetURL("a")+" | git credential fill 2>/dev/null | sed -n 's/^password=//p'")
		laptop.RunGit("lfs", "lock", harbor)
		laptop.RunGit("lfs", "unlock", harbor)

		body := strings.NewReader(`{"path":"` + harbor + `"}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.GetURL("a")+"/info/lfs/locks", body)
		require.NoError(t, err)
		request.SetBasicAuth("alice", credentials)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())

		require.Equal(t, http.StatusConflict, response.StatusCode)
		s.expectLocks()
	}
	desktop.RunGit("lfs", "lock", harbor)
}

func TestDelayedLockRequestTakesNoReleasedLockAfterARestore(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice, bob := s.join("alice", "a"), s.NewClient("bob", "a")
	for range 100 {
		_, err := bob.Lock(t.Context(), api.LockRequest{Paths: []string{crate}})
		require.NoError(t, err)
	}
	alice.runCausal("lock", docks)
	alice.runCausal("unlock", docks)
	restore()
	deliver := s.delayLockCommand(alice, harbor)
	alice.runCausal("lock", harbor)
	alice.runCausal("unlock", harbor)

	require.Contains(t, deliver(), `"code":"released"`)
	s.expectLocks()
}
