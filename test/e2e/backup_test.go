package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// runPushLoad has a user push new assets to a branch of their own until stop is
// called. pushCount counts the acknowledged pushes.
func runPushLoad(t *testing.T, repository *testcluster.Repository, user, replicaName string) (pushCount *atomic.Int64, stop func()) {
	shell := repository.Clone(user, replicaName)
	shell.RunGit("switch", "-c", user)
	pushCount = new(atomic.Int64)
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		const script = `echo "$1" > "$1.uasset" && git add . && git commit -qm "$1" && git push -q origin HEAD`
		for !isStopped.Load() {
			if output, err := shell.TryRun("sh", "-c", script, "sh", fmt.Sprint(user, pushCount.Load())); err != nil {
				t.Errorf("push as %s: %v\n%s", user, err, output)
				return
			}
			pushCount.Add(1)
		}
	})
	stop = func() {
		isStopped.Store(true)
		running.Wait()
	}
	t.Cleanup(stop)
	return pushCount, stop
}

// restoreCluster destroys all replicas and restores them from a backup.
func restoreCluster(t *testing.T, cluster *testcluster.Cluster, arguments ...string) {
	t.Helper()
	wipeReplicas(t, cluster)
	testcluster.NewShell(t).Run("causald", append([]string{"restore", "--config", cluster.GetReplica("b").ConfigPath}, arguments...)...)
	cluster.Restart("a", "b", "c")
}

func TestRestoreFromABackupTakenUnderLoadPassesVerify(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "c"), filepath.Join(t.TempDir(), "backup")
	first := admin.Run("causald", "backup", directory)
	require.Contains(t, first, "and 2 LFS objects")
	require.Contains(t, admin.Run("causald", "backup", directory), "Copied 0 B of Git objects and 0 LFS objects")

	bobCount, stopBob := runPushLoad(t, w.Repository, "bob", "b")
	_, stopCarol := runPushLoad(t, w.Repository, "carol", "c")
	testcluster.WaitUntil(t, "the load runs", func() bool { return bobCount.Load() >= 2 || t.Failed() })
	acknowledgedCount := bobCount.Load()
	admin.Run("causald", "backup", directory)
	runVerify(t, cluster)
	admin.Run("causald", "gc")
	stopBob()
	stopCarol()

	// This lock and this cursor are newer than the backup.
	lateLocks, err := w.NewClient("bob", "b").Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{"Late.umap"}})
	require.NoError(t, err)
	lateChanges, _, err := w.NewClient("bob", "b").GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)
	restoreCluster(t, cluster, directory, "--keep-tokens")

	// The last voter to join may leave to the background what the other two have.
	lacking := slices.DeleteFunc(runVerify(t, cluster).Replicas, func(replica api.ReplicaVerification) bool { return replica.FetchedCount == 0 })
	require.True(t, len(lacking) <= 1, "a majority had every object when it voted")
	w.requireIntact("a")
	bob := w.Clone("bob", "c", "--branch", "bob")
	lastAsset := fmt.Sprint("bob", acknowledgedCount-1)
	require.Equal(t, lastAsset+"\n", bob.ReadFile(lastAsset+".uasset"), "the last asset before the backup")

	carol := w.NewClient("carol", "a")
	locks, err := carol.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{"Late.umap"}})
	require.NoError(t, err)
	if locks[0].ID == lateLocks[0].ID {
		t.Fatalf("lock id %s was issued twice", locks[0].ID)
	}
	changes, _, err := carol.GetChanges(t.Context(), client.FeedQuery{Cursor: lateChanges.Cursor})
	if err != nil || !changes.Reset {
		t.Fatalf("cursor %s from before the restore gave %+v, %v; expected a reset", lateChanges.Cursor, changes, err)
	}

	lines := strings.Fields(first)
	restoreCluster(t, cluster, directory, "--keep-tokens", "--snapshot", lines[len(lines)-1])
	require.Equal(t, "", w.requireReadable("a").RunGit("branch", "--remotes", "--list", "*/bob"), "branches of the first backup")
}

func TestBackupAndRestoreRefuseToDamageData(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	admin, replica := newAdminShell(t, cluster, "a"), cluster.GetReplica("a")
	admin.WriteFile("documents/letter.txt", "not a backup")
	admin.RunExpectingFailure("neither empty nor a backup", "causald", "backup", "documents")
	admin.RunExpectingFailure("no complete backup", "causald", "restore", "documents", "--config", replica.ConfigPath)
	_, err := w.NewClient("alice", "a").OpenBackupState(t.Context())
	testcluster.RequireCode(t, err, api.CodeForbidden)

	admin.Run("causald", "backup", "backup")
	admin.RunGit("--git-dir", filepath.Join("backup", "git", w.Name+".git"), "fsck", "--strict")
	restore := []string{"restore", "backup", "--keep-tokens", "--config", replica.ConfigPath}
	admin.RunExpectingFailure("in use by another process", "causald", restore...)
	replica.Kill()
	admin.RunExpectingFailure("never overwrites", "causald", restore...)

	// A damaged backup is refused, and the restore can be repeated once it is repaired.
	require.NoError(t, replica.Wipe())
	id := client.HashObject([]byte(w.content)).OID
	objectPath := admin.GetPath(filepath.Join("backup", "lfs", "objects", w.Name, id[:2], id))
	corruptFiles(t, "/", objectPath)
	admin.RunExpectingFailure(id, "causald", restore...)
	require.NoError(t, os.WriteFile(objectPath, []byte(w.content), 0o600))
	admin.Run("causald", restore...)
	cluster.Restart("a")
	w.requireIntact("a")
}
