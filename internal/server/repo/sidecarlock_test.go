package repo_test

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

func readRecord[T any](replica *repotest.Replica, key state.Key[T]) (record T) {
	require.NoError(replica.T, replica.Store.Read(func(view *state.View) error {
		record, _ = key.Get(view)
		return nil
	}))
	return record
}

func getFileID(path string) state.FileID {
	return state.FileID{Repository: repotest.Repository, Scope: api.DefaultScope, Key: filekey.FromPath(path)}
}

// lockUnreported locks paths for alice, and returns the grant of newPaths among them.
func lockUnreported(replica *repotest.Replica, paths, newPaths []string) *withdrawal.Grant {
	grant := &withdrawal.Grant{Owner: withdrawal.GetLockOwner(repotest.NewRequest("alice")), ReadSequence: replica.Database.GetSequence()}
	require.NoError(replica.T, replica.LockOnMain("alice", paths...))
	for _, path := range newPaths {
		file := readRecord(replica, getFileID(path).Record())
		grant.Locks = append(grant.Locks, withdrawal.ProposedLock{ID: file.Lock.ID, LinkCount: file.LinkCount})
	}
	return grant
}

func TestLockThatASidecarsEditHasUsedIsNotWithdrawn(t *testing.T) {
	t.Parallel()
	f := newGroupFixture(t, sidecarPath, "")
	require.NoError(t, f.pushRef("alice", "refs/heads/main", f.base, f.tip))
	grant := lockUnreported(f.Replica, []string{assetPath}, []string{assetPath})
	require.NoError(t, f.pushRef("alice", "refs/heads/main", f.tip, f.BuildCommit(f.tip, formatVersion(sidecarPath, "next"))))

	_, err := f.Database.Update(t.Context(), grant.WithdrawLocks)

	require.ErrorIs(t, err, state.ErrAbandoned)
	require.NotNil(t, readRecord(f.Replica, getFileID(assetPath).Record()).Lock)
}

func TestGrantThatAlsoNamesHeldFilesIsWithdrawn(t *testing.T) {
	t.Parallel()
	files, paths := repotest.ContentsByPath{}, []string{}
	for index := range 600 {
		paths = append(paths, "Props/"+strconv.Itoa(index*7919)+".png")
		files[paths[index]] = "\x00"
	}
	replica, _ := repotest.StartSeededReplica(t, files)
	require.NoError(t, replica.LockOnMain("alice", paths[:300]...))
	grant := lockUnreported(replica, paths, paths[300:])

	_, err := replica.Database.Update(t.Context(), grant.WithdrawLocks)

	require.NoError(t, err)
	for index, path := range paths {
		require.Equal(t, index < 300, readRecord(replica, getFileID(path).Record()).Lock != nil, path)
	}
}

func TestCancellationOfASidecarStopsAnEarlierRequestForIt(t *testing.T) {
	t.Parallel()
	f := newGroupFixture(t, sidecarPath, "")
	request, seenVersion := repotest.NewRequest("bob"), f.Database.GetSequence()
	_, err := f.Locks.CancelLockRequests(t.Context(), request, api.CancelRequest{Scope: api.DefaultScope, Paths: []string{sidecarPath}})
	require.NoError(t, err)

	_, err = f.Locks.Lock(t.Context(), request, api.LockRequest{Branch: "bob", Paths: []string{sidecarPath}, SeenVersion: seenVersion})

	require.Equal(t, api.CodeReleased, api.GetCode(err), err)
}

// lockSidecarOfTextFile returns bob's lock of the sidecar of Level.asset, which has become unmergeable since.
func lockSidecarOfTextFile(t *testing.T) (replica *repotest.Replica, lockID string) {
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{
		".gitattributes": "*.meta lockable\n", "Level.asset": "text\n", "Level.asset.meta": "guid: 1\n",
	})
	require.NoError(t, replica.LockOnMain("bob", "Level.asset.meta"))
	replica.PushFiles("main", base, repotest.ContentsByPath{"Level.asset": "\x00"})
	return replica, readRecord(replica, getFileID("Level.asset.meta").Record()).Lock.ID
}

func TestLockIsGrantedIfItsOldViewLacksTheReleaseOfASidecar(t *testing.T) {
	t.Parallel()
	replica, lockID := lockSidecarOfTextFile(t)
	replica.BeforeBarrier.Store(new(func() {
		_, err := replica.Locks.Release(t.Context(), repotest.NewRequest("bob"), api.ReleaseRequest{LockIDs: []string{lockID}})
		require.NoError(t, err)
	}))

	require.NoError(t, replica.LockOnMain("alice", "Level.asset"))
}

func TestItIsNoWaitersTurnWhileAnotherUserHoldsASidecar(t *testing.T) {
	t.Parallel()
	replica, lockID := lockSidecarOfTextFile(t)

	reply, err := replica.Locks.WaitInQueue(t.Context(), repotest.NewRequest("alice"), api.QueueRequest{Branch: "main", Paths: []string{"Level.asset"}})

	require.NoError(t, err)
	require.False(t, reply.IsTurn)
	require.Equal(t, lockID, reply.Lock.ID)
}

func TestFormerHolderJoinsBehindAWaiterAlthoughItsOldViewLacksTheRelease(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{assetPath: "\x00", "Tree.png": "\x00"})
	ctx, cancel := context.WithCancel(t.Context())
	var polls sync.WaitGroup
	defer polls.Wait()
	defer cancel()
	joinQueue := func(user string, paths ...string) (waiters []state.Waiter) {
		polls.Go(func() {
			_, _ = replica.Locks.WaitInQueue(ctx, repotest.NewRequest(user), api.QueueRequest{Branch: "main", Paths: paths})
		})
		testcluster.WaitUntil(t, user+" has joined the queue", func() bool {
			waiters = readRecord(replica, getFileID(paths[0]).Queue()).Waiters
			return slices.ContainsFunc(waiters, func(waiter state.Waiter) bool { return waiter.User == user })
		})
		return waiters
	}
	require.NoError(t, replica.LockOnMain("alice", assetPath))
	release := api.ReleaseRequest{LockIDs: []string{readRecord(replica, getFileID(assetPath).Record()).Lock.ID}}
	joinQueue("alice", "Tree.png")
	joinQueue("bob", assetPath)
	replica.BeforePropose.Store(new(func() {
		_, err := replica.Locks.Release(ctx, repotest.NewRequest("alice"), release)
		assert.NoError(t, err)
	}))

	waiters := joinQueue("alice", assetPath, "Tree.png")

	require.Equal(t, "bob", waiters[0].User)
}

func TestRetractOfAMoveNamesTheLaterEditOfItsSidecar(t *testing.T) {
	t.Parallel()
	f := newGroupFixture(t, sidecarPath, "")
	require.NoError(t, f.pushRef("alice", "refs/heads/main", f.base, f.tip))
	require.NoError(t, f.LockOnMain("alice", assetPath, "Knight.png"))
	move := f.BuildCommit(f.tip, repotest.ContentsByPath{
		assetPath: "", "Knight.png": formatVersion(assetPath, "base")[assetPath],
		sidecarPath: "", "Knight.png.meta": formatVersion(sidecarPath, "unlanded")[sidecarPath],
	})
	edit := f.BuildCommit(move, repotest.ContentsByPath{"Knight.png.meta": formatVersion(sidecarPath, "later")[sidecarPath]})
	require.NoError(t, f.pushRef("alice", "refs/heads/alice", f.tip, move))
	require.NoError(t, f.pushRef("alice", "refs/heads/alice", move, edit))
	retract := func(path, revision string) error {
		_, err := f.Retracts.Retract(t.Context(), repotest.NewRequest("alice"), api.RetractRequest{Branch: "alice", Path: path, Revision: revision})
		return err
	}

	err := retract(assetPath, "")

	require.Equal(t, api.CodeConflict, api.GetCode(err), err)
	require.ErrorContains(t, err, "git causal retract --revision "+edit.String()+" --reason abandoned Knight.png.meta")
	require.NoError(t, retract("Knight.png.meta", edit.String()))
	require.NoError(t, retract(assetPath, ""))
}

func TestKnownIssueReadOfAnotherPathKeepsAnUnreportedLock(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{assetPath: "\x00", "Tree.png": "\x00"})
	grant := lockUnreported(replica, []string{assetPath}, []string{assetPath})
	// The grant counts as that of another replica.
	require.NoError(t, replica.Evaluator.RewriteMarkers(t.Context(), state.RepositoryKeys(repotest.Repository).LastGrant("alice", "b")))
	_, _, err := replica.Locks.CheckFiles(t.Context(), repotest.NewRequest("alice"), api.CheckRequest{Branch: "main", Paths: []string{"Tree.png"}})
	require.NoError(t, err)

	_, err = replica.Database.Update(t.Context(), grant.WithdrawLocks)

	testcluster.FailIfFixed(t, err == nil, "the lock was withdrawn")
	require.ErrorIs(t, err, state.ErrAbandoned)
}
