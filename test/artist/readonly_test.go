package artist_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// expectWritable checks that of the seeded assets and newAsset exactly expected are writable.
// It reads the mode bits, because root can write any file.
func (a artist) expectWritable(expected ...string) {
	a.t.Helper()
	var actual []string
	for _, path := range []string{harbor, docks, crate, newAsset} {
		if info, err := os.Stat(a.GetPath(path)); err == nil && info.Mode()&0o222 != 0 {
			actual = append(actual, path)
		}
	}
	require.ElementsMatch(a.t, expected, actual, "the writable assets")
}

const newAsset = "Props/Barrel.uasset"

func TestAssetsAreWritableOnlyWhileLocked(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.expectWritable()
	info, err := os.Stat(alice.GetPath(notes))
	require.NoError(t, err)
	require.NotZero(t, info.Mode()&0o200, "a mergeable file stays writable")

	alice.runCausal("lock", harbor, docks, crate)
	alice.expectWritable(harbor, docks, crate)
	alice.runCausal("unlock", docks)
	alice.expectWritable(harbor, crate)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(newAsset, "barrel v0")
	alice.runCausal("submit", "-m", "Light the harbor")
	alice.expectWritable(crate)

	alice.RunGit("lfs", "lock", docks)
	alice.RunGit("lfs", "unlock", crate)
	alice.RunGit("fetch")
	alice.expectWritable(docks)
	alice.WriteFile(docks, "discarded")
	alice.RunGit("checkout", "--", docks)
	alice.expectWritable(docks)
	alice.WriteFile(docks, "docks v1")
	alice.RunGit("commit", "--all", "--message", "Build the docks")
	alice.expectWritable(docks)
	alice.RunGit("push", "-o", "unlock", "origin", "HEAD:refs/for/main")
	alice.expectWritable()
	alice.RunGit("pull")
	alice.Run("rm", docks)
	alice.RunGit("restore", docks)
	alice.expectWritable()

	alice.RunGit("lfs", "lock", crate)
	alice.runCausal("unlock", crate)
	alice.expectWritable()
	alice.expectChanges()
}

func TestStockCommandsLeaveUnlockedAssetsReadOnly(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	alice.runCausal("setup")
	alice.expectWritable()
	alice.RunGit("lfs", "install")
	// This removes what setup has added to the hooks of git-lfs.
	alice.RunGit("lfs", "install", "--local", "--force")
	alice.runCausal("lock", crate)

	bob.edit(harbor, "harbor v1")
	alice.RunGit("pull", "--ff-only")
	alice.expectWritable(crate)
	bob.edit(harbor, "harbor v2")
	alice.CommitFile(notes, "mine\n")
	alice.RunGit("pull", "--rebase")
	alice.expectWritable(crate)
	bob.edit(harbor, "harbor v3")
	alice.RunGit("fetch")
	alice.RunGit("reset", "--hard", "origin/main")
	alice.expectWritable(crate)

	bob.RunGit("switch", "--create", "props")
	bob.edit(docks, "docks v1")
	alice.RunGit("fetch")
	alice.RunGit("switch", "props")
	alice.expectWritable(crate)
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--no-ff", "--no-edit", "origin/props")
	alice.expectFile(docks, "docks v1")
	alice.expectWritable(crate)

	worktree := alice.enter(t.TempDir())
	alice.RunGit("worktree", "add", "--detach", worktree.Directory, "origin/main")
	worktree.expectWritable()
	alice.RunGit("lfs", "install")
	require.NotContains(t, alice.runCausal("setup"), "hooks")
}

func TestSparseCheckoutAddsReadOnlyAssets(t *testing.T) {
	studio := newStudio(t)
	alice := artist{studio.cluster.NewUserShell("alice"), t}
	alice.runCausal("clone", studio.GetURL("a"), "game", "--dir", "Maps")
	alice = alice.enter("game")
	alice.RunGit("update-index", "--index-version", "4")
	alice.RunGit("sparse-checkout", "add", "Props")
	alice.expectFile(crate, "crate v0")
	alice.expectWritable()
}

func TestForcedReleaseProtectsOnlyUneditedAssets(t *testing.T) {
	studio := newStudio(t)
	alice, admin := studio.joinWithClone("alice", "a"), studio.join("admin", "a")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("lfs", "lock", crate)
	alice.WriteFile(harbor, "harbor v1")
	admin.runCausal("unlock", "--force", "--reason", "Hotfix", harbor, docks, crate)
	alice.RunGit("fetch")
	alice.expectWritable(harbor)
	require.Contains(t, alice.runCausal("status"), "Your lock on "+docks+" was forced")
	alice.expectWritable(harbor)
	alice.RunGit("restore", harbor)
	alice.expectWritable()
}

func TestEditedAndNewAssetsStayWritable(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "a")
	alice.goOffline()
	alice.runCure(alice.expectRefusal(exitOffline, "lock", harbor))
	alice.runCausal("edit", docks)
	alice.runCausal("status")
	alice.expectWritable(harbor, docks)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(newAsset, "barrel v0")
	for _, command := range [][]string{
		{"add", "--all"}, {"stash"}, {"stash", "pop"}, {"commit", "--all", "--message", "Edit offline"}, {"causal", "status"},
	} {
		alice.RunGit(command...)
		if len(command) > 1 {
			alice.expectWritable(harbor, docks, newAsset)
		}
	}
	alice.goOnline()
	bob.edit(crate, "crate v1")
	alice.RunGit("pull", "--rebase")
	alice.expectWritable(harbor, docks, newAsset)
	alice.runCausal("lock", harbor)
	alice.runCausal("submit")
	alice.expectWritable(docks)
}

func TestAnAssetStaysWritableWhenGitRecordsItsNewCtime(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.runCausal("edit", docks)
	alice.RunGit("add", "--renormalize", docks)
	alice.runCausal("status")
	alice.expectWritable(docks)
}

func TestEditMakesACopyOfAReadOnlyAssetWritable(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	output, err := alice.TryRun("cp", harbor, newAsset)
	require.NoError(t, err, output)
	alice.expectWritable()
	alice.runCausal("edit", newAsset)
	alice.expectWritable(newAsset)
}

func TestEditOutsideTheSparseCheckoutPrintsAdvice(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.RunGit("sparse-checkout", "set", "Props")
	require.Contains(t, alice.expectRefusal(exitUsage, "edit", harbor), "git sparse-checkout add DIRECTORY")
	alice.RunGit("sparse-checkout", "add", "Maps")
	alice.runCausal("edit", harbor)
	alice.expectWritable(harbor)
}

// A change of mode changes the ctime, which Git compares in whole seconds.
func TestReadOnlyAssetsStillMatchTheIndex(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	time.Sleep(time.Second)
	alice.RunGit("status")
	time.Sleep(time.Second)
	alice.runCausal("edit", docks)
	require.Empty(t, alice.RunGit("diff-files", "--name-only"))
}

func TestModesFollowTheAttributes(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.CommitFile("Props/.gitattributes", "*.uasset -lockable\n")
	alice.expectWritable(crate)
	alice.RunGit("reset", "--hard", "HEAD^")
	alice.expectWritable()
}

func TestSetupKeepsTheUsersHooksAndChoice(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	hook := fmt.Sprintf("#!/bin/sh\necho %s\n", t.Name())
	alice.WriteFile(".git/hooks/post-merge", hook)
	require.Contains(t, alice.runCausal("setup"), "its own Git hooks")
	alice.expectFile(".git/hooks/post-merge", hook)
	require.Equal(t, "false", alice.RunGit("config", "lfs.setlockablereadonly"))
	bob.RunGit("config", "causal.readOnly", "false")
	bob.runCausal("setup")
	bob.edit(harbor, "harbor v1")
	bob.expectWritable(harbor, docks, crate)
	alice.RunGit("pull")
	alice.runCausal("status")
	alice.expectWritable()
}
