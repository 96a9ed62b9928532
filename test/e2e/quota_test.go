package e2e_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// startScript returns a repository in which the new user name may write, and a shell of an admin.
func startScript(t *testing.T, cluster *testcluster.Cluster, name string) (*testcluster.Repository, *testcluster.Shell) {
	cluster = addUser(t, cluster, name)
	repository, admin := cluster.NewRepository(), newAdminShell(t, cluster, "a")
	repository.Seed(map[string]string{mapPath: "v0"})
	admin.Run("causald", "repo", "grant", repository.Name, name, "write")
	return repository, admin
}

func newLockRequest(firstIndex, pathCount int) api.LockRequest {
	request := api.LockRequest{Branch: "main"}
	for index := range pathCount {
		request.Paths = append(request.Paths, fmt.Sprintf("Generated/%05d.umap", firstIndex+index))
	}
	return request
}

func TestLockQuotaRefusesOnlyNewLocksOfItsUser(t *testing.T) {
	t.Parallel()
	repository, admin := startScript(t, testcluster.GetShared(t), "counted")
	admin.Run("causald", "user", "quota", "counted", "--locks", "3")
	script, ctx := repository.NewClient("counted", "a"), t.Context()
	locks, err := script.Lock(ctx, newLockRequest(0, 2))
	require.NoError(t, err)

	_, err = script.Lock(ctx, newLockRequest(2, 2))
	testcluster.RequireCode(t, err, api.CodeTooLarge)
	require.ErrorContains(t, err, "counted holds 2 locks, and 2 more would exceed the quota of 3 locks")
	_, err = script.Lock(ctx, newLockRequest(0, 3))
	require.NoError(t, err, "two of the three files are held already")
	stock := repository.Clone("counted", "b")
	stock.RunExpectingFailure("causald user quota counted --locks", "git", "lfs", "lock", mapPath)
	_, err = repository.NewClient("bob", "a").Lock(ctx, newLockRequest(10, 4))
	require.NoError(t, err)
	require.Regexp(t, `(?m)^counted +100% +3/3 +60/41943040 `, admin.Run("causald", "user", "usage"))

	_, err = script.Release(ctx, api.ReleaseRequest{LockIDs: []string{locks[0].ID}})
	require.NoError(t, err)
	stock.RunGit("lfs", "lock", mapPath)

	admin.Run("causald", "user", "quota", "counted", "--locks", "0", "--lock-path-bytes", "90")
	_, err = script.Lock(ctx, newLockRequest(20, 2))
	require.ErrorContains(t, err, "40 more would exceed the quota of 90 bytes")
	_, err = script.Lock(ctx, newLockRequest(20, 1))
	require.NoError(t, err)
	admin.RunExpectingFailure("or 0 for the default", "causald", "user", "quota", "counted", "--watches", "-1")
	_, err = script.SetQuota(ctx, "counted", api.Quota{})
	testcluster.RequireCode(t, err, api.CodeForbidden)
}

func TestConcurrentRequestsAtOneReplicaTakeExactlyTheLockQuota(t *testing.T) {
	t.Parallel()
	repository, admin := startScript(t, testcluster.GetShared(t), "concurrent")
	admin.Run("causald", "user", "quota", "concurrent", "--locks", "50")
	script := repository.NewClient("concurrent", "a")
	var grantCount atomic.Int64
	var requests sync.WaitGroup
	for index := range 100 {
		requests.Go(func() {
			locks, err := script.Lock(t.Context(), newLockRequest(2*index, 2))
			grantCount.Add(int64(len(locks)))
			if err != nil {
				assert.Equal(t, api.CodeTooLarge, api.GetCode(err), err)
			}
		})
	}
	requests.Wait()
	require.EqualValues(t, 50, grantCount.Load())
}

func TestClusterAboveALockQuotaRestartsAndReleases(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository, admin := startScript(t, cluster, "script")
	script := repository.NewClient("script", "a")
	_, err := script.Lock(t.Context(), newLockRequest(0, 20_000))
	require.NoError(t, err)
	admin.Run("causald", "user", "quota", "script", "--locks", "100")
	require.NoError(t, cluster.GetReplica("b").Wipe())
	cluster.Restart("a", "b", "c")

	for _, replica := range cluster.Replicas {
		_, err = repository.NewClient("script", replica.Name).Lock(t.Context(), newLockRequest(20_000, 1))
		require.ErrorContains(t, err, "script holds 20000 locks")
		require.InDelta(t, 200, cluster.ReadMetric(replica.Name, "causal_highest_quota_ratio"), 0)
	}
	require.Contains(t, admin.Run("causald", "user", "offboard", "script"), "Locks released: 20000")
	require.Regexp(t, `(?m)^script +0% +0/`, admin.Run("causald", "user", "usage"))
}

func TestWatchAndRequestQuotasSpareReleasesAndOtherUsers(t *testing.T) {
	t.Parallel()
	repository, admin := startScript(t, testcluster.GetShared(t), "metered")
	script, ctx := repository.NewClient("metered", "a"), t.Context()
	admin.Run("causald", "user", "quota", "metered", "--watches", "1")
	stream, err := script.Watch(ctx, client.FeedQuery{})
	require.NoError(t, err)
	_, err = script.Watch(ctx, client.FeedQuery{})
	require.ErrorContains(t, err, "quota of 1 open watches")
	stream.Close()
	testcluster.WaitUntil(t, "the closed watch no longer counts", func() bool {
		if stream, err = script.Watch(ctx, client.FeedQuery{}); err == nil {
			stream.Close()
		}
		return err == nil
	})

	admin.Run("causald", "user", "quota", "metered", "--requests-per-second", "1")
	var mutex sync.Mutex
	var lockIDs, messages []string
	var requests sync.WaitGroup
	for index := range 200 {
		requests.Go(func() {
			locks, err := script.Lock(ctx, newLockRequest(index, 1))
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				messages = append(messages, err.Error())
			} else {
				lockIDs = append(lockIDs, locks[0].ID)
			}
		})
	}
	requests.Wait()
	require.GreaterOrEqual(t, len(lockIDs), 5)
	require.Contains(t, strings.Join(messages, "\n"), "quota of 1 lock requests a second")
	for _, lockID := range lockIDs {
		_, err = script.Release(ctx, api.ReleaseRequest{LockIDs: []string{lockID}})
		require.NoError(t, err)
	}
	_, err = repository.NewClient("bob", "a").Lock(ctx, newLockRequest(0, 200))
	require.NoError(t, err)
}

// Each request exceeds the quota with its held files, and fits without them.
func TestConcurrentRequestsThatRepeatHeldFilesStayWithinTheLockQuota(t *testing.T) {
	t.Parallel()
	repository, admin := startScript(t, testcluster.GetShared(t), "repeating")
	admin.Run("causald", "user", "quota", "repeating", "--locks", "50")
	script := repository.NewClient("repeating", "a")
	_, err := script.Lock(t.Context(), newLockRequest(0, 40))
	require.NoError(t, err)
	var requests sync.WaitGroup
	for index := range 40 {
		requests.Go(func() {
			request := newLockRequest(100+10*index, 10)
			request.Paths = append(request.Paths, newLockRequest(index, 1).Paths...)
			if _, err := script.Lock(t.Context(), request); err != nil {
				assert.Equal(t, api.CodeTooLarge, api.GetCode(err), err)
			}
		})
	}
	requests.Wait()
	locks, _, err := script.ListLocks(t.Context(), client.LockFilter{})
	require.NoError(t, err)
	require.Equal(t, 50, len(locks))
}

func TestQueueEntriesHaveAQuotaBesideTheLocks(t *testing.T) {
	t.Parallel()
	repository, admin := startScript(t, testcluster.GetShared(t), "waiting")
	admin.Run("causald", "user", "quota", "waiting", "--locks", "50")
	script, ctx := repository.NewClient("waiting", "a"), t.Context()
	pollQueues := func(firstIndex, pathCount int, isLeaving bool) error {
		_, err := script.WaitInQueue(ctx, api.QueueRequest{Branch: "main", Paths: newLockRequest(firstIndex, pathCount).Paths, Leave: isLeaving})
		return err
	}
	var joinedCount atomic.Int64
	var polls sync.WaitGroup
	for index := range 100 {
		polls.Go(func() {
			if err := pollQueues(2*index, 2, false); err == nil {
				joinedCount.Add(2)
			} else {
				assert.ErrorContains(t, err, "waiting has 50 queue entries, and 2 more would exceed the quota of 50")
			}
		})
	}
	polls.Wait()
	require.EqualValues(t, 50, joinedCount.Load())
	require.NoError(t, pollQueues(0, 200, true))

	require.NoError(t, pollQueues(0, 50, false))
	require.NoError(t, pollQueues(0, 50, false), "a renewal adds no entry")
	testcluster.RequireCode(t, pollQueues(50, 1, false), api.CodeTooLarge)
	_, err := repository.NewClient("bob", "b").Lock(ctx, newLockRequest(50, 1))
	require.NoError(t, err, "a refused wait reserves no file")
	_, err = script.Lock(ctx, newLockRequest(0, 50))
	require.NoError(t, err, "the entries do not count as locks")
	require.NoError(t, pollQueues(100, 50, false), "the grant has removed the entries")
}

func TestRefQuotaRefusesOnlyNewRefsOfItsUser(t *testing.T) {
	t.Parallel()
	repository, admin := startScript(t, testcluster.GetShared(t), "builder")
	admin.Run("causald", "user", "quota", "builder", "--refs", "3")
	builder := repository.Clone("builder", "b")
	builder.RunGit("push", "origin", "HEAD:refs/heads/build/1", "HEAD:refs/tags/build-1")
	builder.RunExpectingFailure("builder has pushed 2 refs, and 2 more would exceed the quota of 3 refs",
		"git", "push", "origin", "HEAD:refs/heads/build/"+strings.Repeat("n", 128))
	builder.RunGit("push", "origin", "HEAD:refs/heads/build/2")
	builder.RunExpectingFailure("causald user quota builder --refs", "git", "push", "origin", "HEAD:refs/tags/build-2")
	require.Regexp(t, `(?m)^builder +100% .* 3/3$`, admin.Run("causald", "user", "usage"))
	repository.Clone("bob", "a").RunGit("push", "origin", "HEAD:refs/heads/lighting")

	builder.CommitFile("notes.txt", "v1")
	builder.RunGit("push", "origin", "HEAD:refs/heads/build/2")
	builder.RunGit("push", "origin", "--delete", "build/1")
	builder.RunGit("push", "origin", "HEAD:refs/tags/build-2")
}
