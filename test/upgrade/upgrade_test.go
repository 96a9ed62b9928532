package upgrade_test

import (
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

// unlandedWork names the files that the fixture's script changed on one branch.
type unlandedWork struct{ branch, moved, destination, deleted, retracted string }

var (
	// flushedWork is in the replicas' state and in the backup.
	flushedWork = unlandedWork{"props", "Gate.umap", "Portal.umap", "Sign.umap", "Fence.umap"}
	// loggedWork is only in log entries that the release never flushed.
	loggedWork = unlandedWork{"lighting", "Lamp.umap", "Lantern.umap", "Crane.umap", "Tower.umap"}
)

func editFile(shell *testcluster.Shell, path, content string) {
	shell.RunGit("causal", "lock", "--sync", path)
	shell.WriteFile(path, content)
	shell.RunGit("causal", "submit", "-m", "Edit "+path)
}

// continueWork requires the old links to bind as before, and then lands and extends them.
func (f *fixture) continueWork(work unlandedWork) {
	carol := f.join("carol", "c")
	carol.RunExpectingFailure("by bob on branch "+work.branch, "git", "causal", "lock", work.deleted)
	carol.RunExpectingFailure(work.destination, "git", "causal", "lock", work.moved)
	carol.RunGit("rm", work.moved)
	carol.RunExpectingFailure(work.destination, "git", "causal", "submit", "-m", "Take half of the move")
	carol.RunGit("reset", "--hard", "origin/main")

	require.Equal(f.t, work.retracted+" v0\n", carol.ReadFile(work.retracted))
	editFile(carol, work.retracted, "an edit after the void link")
	carol.RunGit("causal", "merge", work.branch)
	carol.RunGit("causal", "submit")
	require.NoFileExists(f.t, carol.GetPath(work.moved))
	require.NoFileExists(f.t, carol.GetPath(work.deleted))
	require.Equal(f.t, work.moved+" v0\n", carol.ReadFile(work.destination))
	editFile(carol, work.destination, "an edit after the move")
	f.continueMoves(carol, work.branch)
}

// continueInScopes requires bob's lock to hold in the default scope only.
func (f *fixture) continueInScopes() {
	carol := f.join("carol", "a")
	carol.RunExpectingFailure("locked by bob", "git", "causal", "lock", "Docks.umap")
	carol.RunGit("switch", "release")
	require.Equal(f.t, "Harbor.umap r1\n", carol.ReadFile("Harbor.umap"))
	editFile(carol, "Docks.umap", "a fix in the release")
	require.Contains(f.t, carol.RunGit("push", "origin", "HEAD:refs/heads/hotfix/1"), "scope hotfix/1")

	bob := f.join("bob", "b")
	if f.release.hasIdentities {
		bob.RunExpectingFailure("in another working copy", "git", "causal", "lock", "Docks.umap")
		bob.RunGit("causal", "lock", "--move", "Docks.umap")
	}
	bob.WriteFile("Docks.umap", "an edit under the old lock")
	require.Contains(f.t, bob.RunGit("causal", "submit", "-m", "Edit the docks"), "Unlocked Docks.umap")
}

func (f *fixture) waitForProvisionalPush() {
	reader := f.Clone("carol", "a")
	testcluster.WaitUntil(f.t, "the provisional push is on main", func() bool {
		reader.RunGit("pull", "--quiet")
		return reader.ReadFile("notes.txt") == "first line\nprovisional line\n"
	})
}

func TestReplicasOpenTheStateTheLogAndTheJournalOfEachRelease(t *testing.T) {
	runForEachRelease(t, testReplicas)
}

func testReplicas(t *testing.T, f *fixture) {
	_, err := config.Load(f.shell.GetPath("causald.toml"))
	require.NoError(t, err, "the release's configuration file")
	f.waitForProvisionalPush()
	f.requireAnswers("answers.json", "/branch?name=main")
	f.requireConsistency()

	f.continueWork(flushedWork)
	f.continueWork(loggedWork)
	f.continueInScopes()
	f.continueSidecars()

	// The mixture of old and new records survives a crash, and reaches an empty disk.
	require.NoError(t, f.cluster.GetReplica("b").Wipe())
	f.cluster.Restart("a", "b", "c")
	f.requireConsistency()
}

func TestBackupOfEachReleaseRestoresAndTakesNewSnapshots(t *testing.T) {
	runForEachRelease(t, testBackup)
}

func testBackup(t *testing.T, f *fixture) {
	for _, replica := range f.cluster.Replicas {
		require.NoError(t, replica.Wipe())
	}
	f.shell.Run("causald", "restore", "backup", "--keep-tokens", "--config", f.cluster.GetReplica("a").ConfigPath)
	f.cluster.Restart("a", "b", "c")
	f.requireAnswers("backup-answers.json")
	f.requireConsistency()

	f.continueWork(flushedWork)
	f.continueInScopes()
	f.continueSidecars()
	f.shell.Run("causald", "backup", "backup", "--dev", "cluster")
}

func TestCloneOfEachReleaseKeepsItsViewLocksCarryAndQueuedRelease(t *testing.T) {
	runForEachRelease(t, testClone)
}

func testClone(t *testing.T, f *fixture) {
	f.waitForProvisionalPush()
	f.waitForSidecarMigration()
	alice := f.openClone()
	requireLockedPaths := func(expected ...string) {
		var paths []string
		locks, _, err := f.NewClient("admin", "a").ListLocks(t.Context(), client.LockFilter{})
		require.NoError(t, err)
		for _, lock := range locks {
			paths = append(paths, lock.Path)
		}
		require.ElementsMatch(t, slices.Concat(expected, f.release.carriedPaths, f.release.sidecarLocks), paths)
	}

	for _, replica := range f.cluster.Replicas {
		replica.Kill()
	}
	testcluster.RequireContainsAll(t, alice.RunGit("causal", "locks"), "offline", "Docks.umap", "bob", "Harbor.umap")
	f.cluster.Restart("a", "b", "c")

	requireLockedPaths("Docks.umap", "Harbor.umap", "Pier.umap")
	require.Contains(t, alice.RunGit("causal", "status"), "locked by you; safe to edit and to push")
	requireLockedPaths("Docks.umap", "Harbor.umap")
	alice.RunGit("causal", "submit", "-m", "Finish the edit that began before the upgrade")
	requireLockedPaths("Docks.umap")
	carol := f.Clone("carol", "b")
	require.Equal(t, "Harbor.umap v2\n", carol.ReadFile("Harbor.umap"))

	// The carry is still private, and is dropped with its lock.
	for _, carriedPath := range f.release.carriedPaths {
		name := path.Base(carriedPath)
		require.Equal(t, name+" v0\n", carol.ReadFile(carriedPath))
		require.Equal(t, name+" v1\n", alice.ReadFile(carriedPath))
		alice.RunGit("causal", "unlock", carriedPath)
		require.Equal(t, name+" v0\n", alice.ReadFile(carriedPath))
	}

	// The credential helper and the merge driver run with the release's command lines.
	alice.RunGit("lfs", "lock", "Harbor.umap")
	alice.WriteFile("Harbor.umap", "Harbor.umap v3\n")
	alice.RunGit("causal", "submit", "-m", "Edit the harbor again")
	alice.RunExpectingFailure("CONFLICT", "git", "revert", "--no-edit", alice.RunGit("rev-list", "--no-merges", "--skip=1", "-1", "HEAD", "--", "Harbor.umap"))
}
