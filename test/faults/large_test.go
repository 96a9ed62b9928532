package faults_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/backup"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
	"causal.example/causal/internal/timing"
)

const (
	// stagedFileCount long, random names make a lock request a staged command of over ten pieces.
	stagedFileCount, namePartCount = 2400, 8
	// stageBytesPerSecond makes those pieces take seconds, so that a fault falls between them.
	stageBytesPerSecond = 100_000
)

// stagedRound is one large lock request of alice, which a fault interrupts.
type stagedRound struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	repository *testcluster.Repository
	paths      []string
	// leader and proposer are different voters. The request goes to proposer.
	leader, proposer string
	// isConflictGranted is true once bob holds one of paths.
	isConflictGranted bool
}

func TestLargeLockIsAtomicAcrossFaultsBetweenItsPieces(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReaderCount: 1, ProxyAllLinks: true, Router: getRouter()})
	round := &stagedRound{t: t, cluster: cluster, repository: cluster.NewRepository()}
	round.repository.Seed(nil)
	backupDirectory, snapshot := t.TempDir(), ""

	// Each round locks new files, so that an earlier request of unknown outcome is counted apart.
	round.run("leader", func() { cluster.Restart(round.leader) })
	round.run("all", func() { cluster.Restart(replicaNames...) })
	round.runUntilInterrupted("conflict", func() {
		request := api.LockRequest{Branch: "main", Paths: round.paths[:1]}
		_, err := round.repository.NewClient("bob", round.leader).Lock(t.Context(), request)
		if api.GetCode(err) != api.CodeHeld {
			require.NoError(t, err)
		}
		round.isConflictGranted = err == nil
	})
	round.isConflictGranted = false
	round.runUntilInterrupted("proposer", func() {
		require.NoError(t, cluster.GetReplica(round.proposer).Wipe())
		cluster.Restart(round.proposer)
	})
	readerRoundCount := round.run("reader", func() { cluster.Restart(readerName) })
	round.run("backup", func() {
		config := cluster.NewClientConfig(round.leader, "", devcluster.AdminName)
		summary, err := backup.Create(t.Context(), config, backupDirectory, backup.CreateOptions{})
		require.NoError(t, err)
		snapshot = summary.Snapshot
	})
	requireNoProblems(t, cluster)

	require.NoError(t, restoreCluster(t.Context(), cluster, testcluster.NewShell(t), backupDirectory, snapshot))
	cluster.WaitForReplicas(replicaNames...)
	round.countSettledLocks("backup")
	require.Equal(t, readerRoundCount, round.countSettledLocks("reader"))
	requireNoProblems(t, cluster)
}

// runUntilInterrupted repeats a round until inject has come before the last piece, so that nothing is locked. It
// can come later if the proposer becomes the leader, whose pieces cross no slow link.
func (r *stagedRound) runUntilInterrupted(directory string, inject func()) {
	const maxAttemptCount = 5
	for attempt := range maxAttemptCount {
		if r.run(fmt.Sprint(directory, attempt), inject) == 0 {
			return
		}
		require.False(r.t, r.isConflictGranted, "alice and bob both got %s", r.paths[0])
	}
	r.t.Fatalf("the request locked its files in all %d rounds of %s", maxAttemptCount, directory)
}

// run locks the files of directory, calls inject after the first pieces, and returns alice's count of those locks.
func (r *stagedRound) run(directory string, inject func()) int {
	t := r.t
	r.leader, r.proposer, r.paths = r.cluster.WaitForLeader("a"), "b", nil
	if r.leader == r.proposer {
		r.proposer = "c"
	}
	for index := range stagedFileCount {
		name := ""
		for range namePartCount {
			name += strings.ToLower(rand.Text())
		}
		r.paths = append(r.paths, fmt.Sprintf("%s/%d/%s.uasset", directory, index/200, name))
	}
	readCtx, stopReaders := context.WithCancel(t.Context())
	defer stopReaders()
	var readers errgroup.Group
	for _, name := range replicaNames {
		readers.Go(func() error { return r.findPartialList(readCtx, name, directory) })
	}

	link, leader := r.cluster.GetLink(r.proposer, r.leader), r.repository.NewClient("carol", r.leader)
	link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = stageBytesPerSecond })
	before, err := leader.GetStatus(t.Context())
	require.NoError(t, err)
	lockResult := make(chan error, 1)
	go func() {
		request := api.LockRequest{Branch: "main", Paths: r.paths}
		_, err := r.repository.NewClient("alice", r.proposer).Lock(t.Context(), request)
		lockResult <- err
	}()
	testcluster.WaitUntil(t, "the leader has applied a piece", func() bool {
		status, err := leader.GetStatus(t.Context())
		return err == nil && status.AppliedIndex > before.AppliedIndex
	})
	// The rest of the stage takes about ten seconds, unless the fault ends sooner.
	link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = stageBytesPerSecond / 4 })
	inject()
	link.Update(resetConditions)
	lockErr := <-lockResult

	r.cluster.WaitForReplicas(replicaNames...)
	lockCount := r.countSettledLocks(directory)
	t.Logf("%s: %d locks after the error %v", directory, lockCount, lockErr)
	stopReaders()
	require.NoError(t, readers.Wait())
	switch api.GetCode(lockErr) {
	case "":
		require.Equal(t, stagedFileCount, lockCount)
	case api.CodeOutcomeUnknown:
	default:
		require.Zero(t, lockCount)
	}
	return lockCount
}

func (r *stagedRound) countLocks(ctx context.Context, replicaName, directory string) (int, error) {
	filter := client.LockFilter{Owner: "alice", Prefix: directory + "/"}
	locks, _, err := r.repository.NewClient("carol", replicaName).ListLocks(ctx, filter)
	return len(locks), err
}

// findPartialList lists the locks until ctx ends, and returns an error if a list has only some of them.
func (r *stagedRound) findPartialList(ctx context.Context, replicaName, directory string) error {
	for timing.Sleep(ctx, 100*time.Millisecond) {
		if count, err := r.countLocks(ctx, replicaName, directory); err == nil && count%stagedFileCount != 0 {
			return fmt.Errorf("replica %s lists %d of %d locks in %s", replicaName, count, stagedFileCount, directory)
		}
	}
	return nil
}

// readWithQuorum repeats read while it is refused for lack of a quorum, as in an election. Any other error fails the test.
func readWithQuorum[Result any](t *testing.T, read func() (Result, error)) (result Result) {
	t.Helper()
	var err error
	testcluster.WaitUntil(t, "the read has a quorum", func() bool {
		result, err = read()
		return api.GetCode(err) != api.CodeNoQuorum
	})
	require.NoError(t, err)
	return result
}

// countSettledLocks requires that the lists and feeds of all replicas have all of alice's locks, or none.
func (r *stagedRound) countSettledLocks(directory string) int {
	countListedLocks := func(replicaName string) int {
		return readWithQuorum(r.t, func() (int, error) { return r.countLocks(r.t.Context(), replicaName, directory) })
	}
	expectedCount := countListedLocks("a")
	require.Contains(r.t, []int{0, stagedFileCount}, expectedCount)
	for _, name := range replicaNames {
		require.Equal(r.t, expectedCount, countListedLocks(name), "the list of replica %s", name)
		require.Equal(r.t, expectedCount, r.countFeedLocks(name, directory), "the feed of replica %s", name)
	}
	return expectedCount
}

func (r *stagedRound) countFeedLocks(replicaName, directory string) (count int) {
	query := client.FeedQuery{Scope: "default", Prefix: directory + "/"}
	for hasMore := true; hasMore; {
		changes, _, err := r.repository.NewClient("carol", replicaName).GetChanges(r.t.Context(), query)
		require.NoError(r.t, err)
		for _, record := range changes.Records {
			if record.Owner == "alice" {
				count++
			}
		}
		query.Cursor, hasMore = changes.Cursor, changes.HasMore
	}
	return count
}

func requireNoProblems(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	report, err := cluster.NewClient(devcluster.AdminName, "b", "").Verify(t.Context(), api.VerifyRequest{})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
}

// Replica a acknowledges the uploads from memory, and dies with its disk before any peer has them.
func TestPushOfBulkUploadsThatWereLostIsRefusedUntilTheyAreSentAgain(t *testing.T) {
	t.Parallel()
	const fileCount = 60
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true, Router: getRouter()})
	repository := cluster.NewRepository()
	repository.Seed(nil)
	alice := repository.Clone("alice", "a")
	for index := range fileCount {
		alice.WriteFile(fmt.Sprintf("Bulk/%d.uasset", index), strings.Repeat(fmt.Sprintf("asset %d\n", index), 10_000))
	}
	alice.RunGit("add", "--all")
	alice.RunGit("commit", "--quiet", "--message", "Add many files")
	for _, name := range []string{"b", "c"} {
		cluster.GetLink("a", name).Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = 20_000 })
	}
	alice.RunGit("lfs", "push", "origin", "main")
	require.NoError(t, cluster.GetReplica("a").Wipe())
	cluster.UpdateLinks(resetConditions)
	cluster.Restart("a")

	alice.RunExpectingFailure("git lfs push", "git", "push", "--no-verify")
	alice.RunGit("push")
	require.NoError(t, cluster.GetReplica("a").Wipe())
	cluster.WaitForLeader("b")
	bob := repository.Clone("bob", "b")
	for index := range fileCount {
		path := fmt.Sprintf("Bulk/%d.uasset", index)
		require.Equal(t, alice.ReadFile(path), bob.ReadFile(path))
	}
}
