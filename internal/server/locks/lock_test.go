package locks_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
	"causal.example/causal/internal/timing"
)

func TestBatchLockGrantsAllPathsOrNone(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.NewClient("alice", "a"), repository.NewClient("bob", "b")
	held := repotest.LockPaths(t, alice, `maps\HARBOR.umap`)

	_, err := bob.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{repotest.CastleMap, repotest.HarborMap}})
	testcluster.RequireCode(t, err, api.CodeHeld)
	_, err = bob.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{repotest.CastleMap, repotest.Script}})
	testcluster.RequireCode(t, err, api.CodeMergeable)
	repotest.RequireHolders(t, bob, "alice "+repotest.HarborMap)

	locks, err := alice.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{repotest.HarborMap, repotest.Script, repotest.CastleMap, repotest.CastleMap}, SkipMergeable: true})
	if err != nil || len(locks) != 2 || locks[0] != held[0] {
		t.Fatalf("locks = %v, %v; expected the existing lock and one new one", locks, err)
	}
	repotest.RequireHolders(t, bob, "alice "+repotest.CastleMap, "alice "+repotest.HarborMap)
}

func TestOverlappingBatchesFromThreeOfficesHaveOneWinner(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	for round := range 10 {
		var paths []string
		for index := range 200 {
			paths = append(paths, fmt.Sprintf("New/%d/%d.uasset", round, index))
		}
		codes := make(chan api.Code, len(repotest.ReplicaOfUser))
		var requests sync.WaitGroup
		for user, replica := range repotest.ReplicaOfUser {
			slices.Reverse(paths)
			request := api.LockRequest{Branch: "main", Paths: slices.Clone(paths)}
			requests.Go(func() {
				_, err := repository.NewClient(user, replica).Lock(t.Context(), request)
				codes <- api.GetCode(err)
			})
		}
		requests.Wait()
		actual := []api.Code{<-codes, <-codes, <-codes}
		if slices.Sort(actual); !slices.Equal(actual, []api.Code{"", api.CodeHeld, api.CodeHeld}) {
			t.Fatalf("round %d: codes = %q; expected one grant and two refusals", round, actual)
		}
	}
}

func TestRepeatedRequestIDReturnsTheFirstOutcomeAndChangesNothing(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	ctx := client.WithRequestID(t.Context(), "grant-"+repository.Name)
	request := api.LockRequest{Branch: "main", Paths: []string{repotest.HarborMap}}
	first, err := repository.NewClient("alice", "a").Lock(ctx, request)
	require.NoError(t, err)
	alice := repository.NewClient("alice", "c")
	repotest.ReleaseLocks(t, alice, first...)

	if second, err := alice.Lock(ctx, request); err != nil || !slices.Equal(first, second) {
		t.Fatalf("repetition = %v, %v; expected %v", second, err, first)
	}
	repotest.RequireHolders(t, alice)
	_, err = alice.Lock(ctx, api.LockRequest{Branch: "main", Paths: []string{repotest.CastleMap}})
	testcluster.RequireCode(t, err, api.CodeInvalid)
}

func TestLateReleaseOfAForcedLockLeavesTheNextHolder(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob, admin := repository.NewClient("alice", "a"), repository.NewClient("bob", "b"), repository.NewClient("admin", "c")
	forced := repotest.LockPaths(t, alice, repotest.HarborMap)[0]
	force := api.ReleaseRequest{LockIDs: []string{forced.ID}, Force: true, Reason: "on leave"}
	_, err := bob.Release(t.Context(), force)
	testcluster.RequireCode(t, err, api.CodeForbidden)
	_, err = admin.Release(t.Context(), force)
	require.NoError(t, err)
	repotest.LockPaths(t, bob, repotest.HarborMap)

	expected := []api.GoneLock{{ID: forced.ID, ForcedBy: "admin", Reason: "on leave"}}
	if reply := repotest.ReleaseLocks(t, alice, forced); len(reply.Released) != 0 || !slices.Equal(reply.Gone, expected) {
		t.Errorf("late release = %+v; expected only %v", reply, expected)
	}
	repotest.RequireHolders(t, alice, "bob "+repotest.HarborMap)
	entries, _, err := bob.ListAudit(t.Context(), 0, 1)
	if err != nil || len(entries) != 1 || entries[0].Actor != "admin" || entries[0].Subject != "alice" || entries[0].Path != repotest.HarborMap {
		t.Errorf("audit log = %+v, %v; expected admin's release of alice's lock", entries, err)
	}
}

func TestQueueGivesTurnsInOrderAndSkipsAWaiterWhoDisconnects(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob, carol := repository.NewClient("alice", "a"), repository.NewClient("bob", "b"), repository.NewClient("carol", "c")
	held := repotest.LockPaths(t, alice, repotest.HarborMap)
	queue := api.QueueRequest{Branch: "main", Paths: []string{repotest.HarborMap}}
	if reply, err := bob.WaitInQueue(t.Context(), queue); err != nil || reply.IsTurn || reply.Lock.ID != held[0].ID {
		t.Fatalf("bob's standing = %+v, %v; expected to wait for alice's lock", reply, err)
	}
	repotest.ReleaseLocks(t, alice, held...)
	if reply, err := bob.WaitInQueue(t.Context(), queue); err != nil || !reply.IsTurn {
		t.Fatalf("bob's standing = %+v, %v; expected his turn", reply, err)
	}
	_, err := carol.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: queue.Paths})
	testcluster.RequireCode(t, err, api.CodeQueued)
	held = repotest.LockPaths(t, bob, repotest.HarborMap)

	ctx, disconnect := context.WithCancel(t.Context())
	var poll sync.WaitGroup
	poll.Go(func() {
		for ctx.Err() == nil {
			_, _ = alice.WaitInQueue(ctx, queue)
		}
	})
	if _, err := carol.WaitInQueue(t.Context(), queue); err != nil {
		t.Fatal(err)
	}
	disconnect()
	poll.Wait()
	repotest.ReleaseLocks(t, bob, held...)
	testcluster.WaitUntil(t, "carol's turn", func() bool {
		reply, err := carol.WaitInQueue(t.Context(), queue)
		return err == nil && reply.IsTurn
	})
	repotest.LockPaths(t, carol, repotest.HarborMap)
}

func TestWaiterKeepsItsPositionWhenAnAbandonedPollEndsLate(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, carol := repository.NewClient("alice", "a"), repository.NewClient("carol", "c")
	repotest.LockPaths(t, alice, repotest.HarborMap)
	queue := api.QueueRequest{Branch: "main", Paths: []string{repotest.HarborMap}}
	_, err := repository.NewClient("bob", "b").WaitInQueue(t.Context(), queue)
	require.NoError(t, err)

	// Carol joins behind bob while his poll at a is open. He abandons that poll and goes on at b.
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	abandoned, abandon := context.WithCancel(ctx)
	defer abandon()
	polls.Go(func() { _, _ = repository.NewClient("bob", "a").WaitInQueue(abandoned, queue) })
	polls.Go(func() {
		for timing.Sleep(ctx, time.Second) {
			time.AfterFunc(time.Second, abandon)
			_, _ = repository.NewClient("bob", "b").WaitInQueue(ctx, queue)
		}
	})
	for range 2 {
		reply, err := carol.WaitInQueue(t.Context(), queue)
		require.NoError(t, err)
		require.Equal(t, 1, reply.WaitersAhead)
	}
}

func TestLockAtALaggingReplicaDoesNotOvertakeAWaiter(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob := repository.NewClient("alice", leader), repository.NewClient("bob", follower)
	repotest.LockPaths(t, bob, repotest.CastleMap) // The follower is current, so it evaluates the next request without a barrier.
	repotest.DelayLink(cluster, leader, follower)

	reply, err := alice.WaitInQueue(t.Context(), api.QueueRequest{Branch: "main", Paths: []string{repotest.HarborMap}})
	require.NoError(t, err)
	require.True(t, reply.IsTurn)
	_, err = bob.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{repotest.HarborMap}})
	testcluster.RequireCode(t, err, api.CodeQueued)
}

func TestLaggingReplicaRefusesToLockAMergeableFileThatTheBranchHasJustCreated(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob := repository.Clone("alice", leader), repository.NewClient("bob", follower)
	alice.RunGit("push", "origin", "HEAD:refs/heads/side")
	alice.CommitFile("new.txt", "text\n")
	repotest.LockPaths(t, bob, repotest.CastleMap) // The follower is current, so it evaluates the next request without a barrier.
	repotest.DelayLink(cluster, leader, follower)

	alice.RunGit("push", "origin", "HEAD:side")
	_, err := bob.Lock(t.Context(), api.LockRequest{Branch: "side", Paths: []string{"new.txt"}})
	testcluster.RequireCode(t, err, api.CodeMergeable)
}

func TestTurnThatComesFromALapsedEntryIsGranted(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.NewClient("alice", "a"), repository.NewClient("bob", "a")
	queue := api.QueueRequest{Branch: "main", Paths: []string{repotest.HarborMap}}
	if _, err := alice.WaitInQueue(t.Context(), queue); err != nil { // She never polls again.
		t.Fatal(err)
	}
	testcluster.WaitUntil(t, "bob's turn", func() bool {
		reply, err := bob.WaitInQueue(t.Context(), queue)
		return err == nil && reply.IsTurn
	})
	repotest.LockPaths(t, bob, repotest.HarborMap)
}

// Link 0 of an absent path is read from the trunk's tip, which is not in a
// lock's read set. A stale link 0 would leave the trunk behind forever.
func TestLockOfAnAbsentPathRacingWithItsCreationKeepsTheTrunkLockable(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	clone, alice := repository.Clone("bob", "b"), repository.NewClient("alice", "a")
	for round := range 5 {
		path := fmt.Sprintf("Notes/%d.txt", round)
		clone.CommitFile(path, "text\n")
		var pushErr error
		var push sync.WaitGroup
		push.Go(func() { _, pushErr = clone.TryRun("git", "push") })
		_, lockErr := alice.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{path}})
		push.Wait()
		if (pushErr == nil) == (lockErr == nil) {
			t.Fatalf("push error = %v, lock error = %v; expected exactly one", pushErr, lockErr)
		}
		clone.RunGit("reset", "--hard", "origin/main")
	}
}

func TestRegisteredBranchLocksInItsParentsScopeBeforeItIsPushed(t *testing.T) {
	t.Parallel()
	repository, base := repotest.SeedRepository(testcluster.GetShared(t))
	clone, alice := repository.Clone("alice", "a"), repository.NewClient("alice", "b")
	clone.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")
	request := api.LockRequest{Branch: "fix", BaseRevision: base, Paths: []string{repotest.HarborMap}}
	_, err := alice.Lock(t.Context(), request)
	testcluster.RequireCode(t, err, api.CodeUnknownBranch)

	_, err = alice.RegisterBranch(t.Context(), api.RegisterBranchRequest{Name: "fix", Parent: "release", BaseRevision: base})
	require.NoError(t, err)
	if locks, err := alice.Lock(t.Context(), request); err != nil || locks[0].Scope != "release" {
		t.Fatalf("locks = %v, %v; expected one in scope release", locks, err)
	}
	clone.CommitFile(repotest.HarborMap, "harbor 1")
	clone.RunGit("push", "-o", "unlock", "origin", "HEAD:refs/heads/fix")
	repotest.RequireHolders(t, alice)
	repotest.RequireChain(t, alice, repotest.HarborMap)
}

func TestLockWithoutABaseNeedsAContactSinceTheEdit(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	bob, alice := repository.Clone("bob", "b"), repository.Clone("alice", "a") // before any edit
	bob.RunGit("lfs", "lock", repotest.HarborMap)
	edit := bob.CommitFile(repotest.HarborMap, "harbor 1")
	bob.RunGit("push", "-o", "unlock")

	alice.RunExpectingFailure(edit, "git", "lfs", "lock", repotest.HarborMap)
	carol := repository.NewClient("carol", "c") // She has never fetched.
	_, err := carol.Lock(t.Context(), api.LockRequest{Paths: []string{repotest.HarborMap}})
	testcluster.RequireCode(t, err, api.CodeBehind)
	repotest.LockPaths(t, carol, repotest.CastleMap) // Nobody has edited it.
	alice.RunGit("pull")
	alice.RunGit("lfs", "lock", repotest.HarborMap)
}

func TestLockIsRefusedForEveryNameThatAPushRefuses(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice := repository.NewClient("alice", "a")
	for _, path := range []string{
		"C:/Project/A.umap", `C:\Project\A.umap`, "Maps/aux.umap", "Maps./A.umap", "Maps/A?.umap", "HARBOR~1.UMA",
		"Maps/" + strings.Repeat("a", 256), ".git/A.umap", "Maps/.GIT/A.umap", ".g\u200cit/A.umap",
	} {
		_, err := alice.LockLFS(t.Context(), client.LFSLockRequest{Path: path})
		testcluster.RequireCode(t, err, api.CodeInvalid)
		require.ErrorContains(t, err, "No push can create")
		_, err = alice.Lock(t.Context(), api.LockRequest{Paths: []string{repotest.HarborMap, path}})
		testcluster.RequireCode(t, err, api.CodeInvalid)
	}
	repotest.LockPaths(t, alice, ".github/A.umap", "Maps/auxiliary.umap")
	repotest.RequireHolders(t, alice, "alice .github/A.umap", "alice Maps/auxiliary.umap")
}
