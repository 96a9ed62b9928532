package e2e_test

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

// fullReplica is a cluster whose replica c has room only for small pushes, and is nearer to a than to b.
type fullReplica struct {
	*workload
	cluster  *testcluster.Cluster
	bob      *testcluster.Shell
	sizePath string
}

func startFullReplica(t *testing.T) *fullReplica {
	t.Helper()
	return fillReplica(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
}

func fillReplica(t *testing.T, cluster *testcluster.Cluster) *fullReplica {
	t.Helper()
	sizePath := restartOnSmallDisk(t, cluster, "c")
	w := startWorkload(t, cluster, "a")
	w.alice.RunGit("lfs", "unlock", mapPath)
	bob := w.Clone("bob", "c")
	setFreeBytes(t, sizePath, 60<<20)
	cluster.GetLink("a", "c").Update(func(conditions *netem.Conditions) { conditions.Delay = 20 * time.Millisecond })
	cluster.GetLink("b", "c").Update(func(conditions *netem.Conditions) { conditions.Delay = 60 * time.Millisecond })
	return &fullReplica{workload: w, cluster: cluster, bob: bob, sizePath: sizePath}
}

func (f *fullReplica) pushLargeCommit() {
	f.t.Helper()
	f.alice.CommitFile("Table.txt", generateText(4<<20))
	f.alice.RunGit("push")
}

// sendStockLock writes a lock request of bob's to c. The result waits for the reply's status.
func (f *fullReplica) sendStockLock() (readStatus func() int) {
	t := f.t
	t.Helper()
	body := strings.NewReader(`{"path":"` + mapPath + `","ref":{"name":"refs/heads/main"}}`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.GetURL("c")+"/info/lfs/locks", body)
	require.NoError(t, err)
	request.SetBasicAuth("bob", f.cluster.Tokens["bob"])
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", request.URL.Host)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, request.Write(connection))
	return func() int {
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
}

func TestLockThatFindsTheDiskFullIsEvaluatedByAPeer(t *testing.T) {
	t.Parallel()
	f := startFullReplica(t)
	f.pushLargeCommit()
	testcluster.WaitUntil(t, "bob has the lock", func() bool {
		output, err := f.bob.TryRun("git", "lfs", "lock", mapPath)
		require.NotContains(t, output, "is full. Tell an admin")
		return err == nil
	})
	f.alice.RunExpectingFailure("bob", "git", "lfs", "lock", mapPath)
	f.bob.RunGit("lfs", "unlock", mapPath)
	f.alice.RunGit("lfs", "lock", mapPath)
	testcluster.WaitUntil(t, "c reports the conflict", func() bool { return f.sendStockLock()() == http.StatusConflict })
}

func TestLockThatWaitedAtAPausedSubstituteDoesNotFollowTheUnlock(t *testing.T) {
	t.Parallel()
	f := startFullReplica(t)
	f.pushLargeCommit()
	waitForFailedGitRepair(t, f.cluster)
	f.cluster.GetReplica("a").Pause()
	defer f.cluster.GetReplica("a").Resume()
	readStatus := f.sendStockLock()
	testcluster.WaitUntil(t, "c takes a for unreachable", func() bool {
		output, _ := newAdminShell(t, f.cluster, "c").TryRun("causald", "member", "list")
		return strings.Contains(output, "unreachable")
	})
	waitUntilGitSucceeds(t, f.bob, "lfs", "lock", mapPath)
	f.bob.RunGit("lfs", "unlock", mapPath)
	f.cluster.GetReplica("a").Resume()
	t.Logf("the first request has status %d", readStatus())
	waitUntilGitSucceeds(t, f.alice, "lfs", "lock", mapPath)
}

func TestFullReplicaAsksAnotherPeerIfItsSubstituteIsPaused(t *testing.T) {
	t.Parallel()
	f := startFullReplica(t)
	f.pushLargeCommit()
	waitForFailedGitRepair(t, f.cluster)
	bob := f.NewClient("bob", "c")
	check := api.CheckRequest{Branch: "main", Paths: []string{mapPath}}
	registration := api.RegisterBranchRequest{Name: "topic", BaseRevision: f.alice.GetRevision("HEAD")}
	requests := []func() error{
		func() error {
			_, _, err := bob.CheckFiles(t.Context(), check)
			return err
		},
		func() error {
			_, err := bob.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{mapPath}})
			return err
		},
		func() error {
			_, err := bob.WaitInQueue(t.Context(), api.QueueRequest{Branch: "main", Paths: []string{"Maps/Other.umap"}})
			return err
		},
		func() error {
			branch, err := bob.RegisterBranch(t.Context(), registration)
			if err == nil {
				assert.Equal(t, registration.BaseRevision, branch.BaseRevision)
			}
			return err
		},
	}
	f.cluster.GetReplica("a").Pause()
	defer f.cluster.GetReplica("a").Resume()
	results := make([]error, len(requests))
	var group sync.WaitGroup
	for index, sendRequest := range requests {
		group.Go(func() { results[index] = sendRequest() })
	}
	group.Wait()
	for index, err := range results {
		if err != nil { // If a was the leader, a slow election can cause another refusal.
			t.Logf("request %d: %v", index, err)
			require.NotContains(t, err.Error(), "replica a did not answer")
			testcluster.WaitUntil(t, "the repeated request succeeds", func() bool { return requests[index]() == nil })
		}
	}
	branch, _, err := bob.GetBranch(t.Context(), "topic")
	require.NoError(t, err)
	require.Equal(t, registration.BaseRevision, branch.BaseRevision)
}

func TestFullReplicaSkipsAFullPeerIfItsSubstituteIsPaused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true, VoterCount: 5})
	sizePath := restartOnSmallDisk(t, cluster, "b")
	f := fillReplica(t, cluster)
	setFreeBytes(t, sizePath, 60<<20)
	for _, name := range []string{"d", "e"} {
		cluster.GetLink(name, "c").Update(func(conditions *netem.Conditions) { conditions.Delay = 60 * time.Millisecond })
	}
	f.pushLargeCommit()
	waitForFailedGitRepair(t, cluster)
	testcluster.WaitUntil(t, "b has no room for the push", func() bool { return strings.Contains(cluster.GetReplica("b").ReadLog(), "no space left") })
	bob := f.NewClient("bob", "c")
	check := api.CheckRequest{Branch: "main", BaseRevision: f.alice.GetRevision("HEAD"), Paths: []string{mapPath}}
	cluster.GetReplica("a").Pause()
	defer cluster.GetReplica("a").Resume()

	reply, _, err := bob.CheckFiles(t.Context(), check)

	// If a was the leader, a slow election can leave c without a majority, and so without a substitute.
	if err != nil {
		if api.GetCode(err) != api.CodeNoQuorum {
			testcluster.RequireCode(t, err, api.CodeUnavailable)
			require.ErrorContains(t, err, "The disk of replica c is full. Tell an admin")
		}
		testcluster.WaitUntil(t, "the repeated request succeeds", func() bool {
			reply, _, err = bob.CheckFiles(t.Context(), check)
			return err == nil
		})
	}
	require.Len(t, reply.Files, 1)
	require.Equal(t, mapPath, reply.Files[0].Path)
}

func TestFullReplicaWithdrawsALockOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	// A partition stops the TCP bytes that are in flight, but not the datagrams.
	cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.BlocksUDP = true })
	f := fillReplica(t, cluster)
	f.pushLargeCommit()
	waitForFailedGitRepair(t, f.cluster)
	// The link delay is the time that the test has to partition c, so each attempt increases it.
	for attempt := 1; !f.interruptCommittedGrant(time.Duration(min(1+attempt, 5)) * 100 * time.Millisecond); attempt++ {
		require.Less(t, attempt, 20, "no attempt partitioned c between a grant's commit and its confirmation")
		bob := f.NewClient("bob", "a")
		testcluster.WaitUntil(t, "bob has no lock", func() bool {
			locks, _, err := bob.ListLocks(t.Context(), api.LockFilter{Path: mapPath})
			for _, lock := range locks {
				_, _ = bob.UnlockLFS(t.Context(), lock.ID, false)
			}
			return err == nil && len(locks) == 0
		})
	}
	waitUntilGitSucceeds(t, f.alice, "lfs", "lock", mapPath)
}

func (f *fullReplica) setLinkDelay(delay time.Duration) {
	for _, name := range []string{"a", "b"} {
		f.cluster.GetLink(name, "c").Update(func(conditions *netem.Conditions) { conditions.Delay = delay })
	}
}

// interruptCommittedGrant requests a lock for bob at c, and partitions c from the grant's commit until the reply.
// It reports whether a listed the lock and the reply was outcome_unknown.
func (f *fullReplica) interruptCommittedGrant(linkDelay time.Duration) bool {
	t := f.t
	t.Helper()
	bob, alice := f.NewClient("bob", "c"), f.NewClient("alice", "a")
	if f.cluster.WaitForLeader("a") == "c" { // A leader is the first to learn of a commit.
		f.cluster.Partition("c")
		testcluster.WaitUntil(t, "another replica leads", func() bool { return f.cluster.WaitForLeader("a") != "c" })
		f.cluster.Heal()
	}
	f.cluster.WaitForReplicas("c")
	f.setLinkDelay(linkDelay)
	results := make(chan error, 1)
	go func() {
		_, err := bob.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{mapPath}})
		results <- err
	}()
	var isCommitted bool
	testcluster.WaitUntil(t, "the request has committed or ended", func() bool {
		locks, _, _ := alice.ListLocks(t.Context(), api.LockFilter{Path: mapPath})
		isCommitted = len(locks) > 0
		return isCommitted || len(results) > 0
	})
	f.cluster.Partition("c")
	err := <-results
	f.setLinkDelay(20 * time.Millisecond)
	f.cluster.Heal()
	t.Logf("linkDelay=%v isCommitted=%t err=%v", linkDelay, isCommitted, err)
	return isCommitted && api.GetCode(err) == api.CodeOutcomeUnknown
}

func TestFullReplicaKeepsServingItsProvisionalPushes(t *testing.T) {
	t.Parallel()
	f := startFullReplica(t)
	f.cluster.Partition("c")
	f.cluster.WaitForQuorumLoss("c")
	f.cluster.WaitForReplicas("a", "b")
	revision := f.bob.CommitFile("Notes.txt", "from c")
	f.bob.RunGit("push")
	f.pushLargeCommit()
	// During an election, a takes the push provisionally, and c could then replay first.
	testcluster.WaitUntil(t, "the large push has committed", func() bool {
		listing, _ := f.listRefs(f.cluster, "b")
		return strings.Contains(listing, f.alice.GetRevision("HEAD"))
	})
	f.cluster.Heal()
	waitForFailedGitRepair(t, f.cluster)
	// The first requests after a partition are never forwarded, so one fetch would show nothing.
	for range 3 {
		waitUntilGitSucceeds(t, f.bob, "lfs", "lock", mapPath)
		waitUntilGitSucceeds(t, f.bob, "fetch")
		require.Equal(t, revision, f.bob.GetRevision("origin/main"))
	}
	listing, isStale := f.listRefs(f.cluster, "c")
	require.True(t, isStale, listing)

	setFreeBytes(t, f.sizePath, 120<<20)
	testcluster.WaitUntil(t, "c has replayed the push", func() bool {
		waitUntilGitSucceeds(t, f.alice, "fetch")
		return f.alice.GetRevision("origin/main") != f.alice.GetRevision("HEAD")
	})
	f.alice.RunGit("merge", "origin/main")
	require.Equal(t, "from c", f.alice.ReadFile("Notes.txt"))
}
