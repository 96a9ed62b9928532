package artist_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestLockAndEditUndoTheReadOnlyModeOfGitLFS(t *testing.T) {
	studio := newStudio(t)
	alice := artist{studio.Clone("alice", "a", "--config", "lfs.setlockablereadonly=true"), t}
	alice.runCausal("setup")
	alice.expectWritable()
	alice.runCausal("lock", docks)
	alice.expectWritable(docks)
	alice.goOffline()
	alice.runCure(alice.expectRefusal(exitOffline, "lock", harbor))
	alice.expectWritable(harbor, docks)
}

func TestEditOutsideTheSparseCheckoutPrintsAdvice(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.RunGit("sparse-checkout", "set", "Props")
	require.Contains(t, alice.expectRefusal(exitUsage, "edit", harbor), "git causal download DIRECTORY")
	alice.RunGit("sparse-checkout", "add", "Maps")
	alice.runCausal("edit", harbor)
	alice.expectFile(harbor, "harbor v0")
}

func TestSetupKeepsTheUsersHook(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	hook := fmt.Sprintf("#!/bin/sh\n# %s\n", t.Name())
	alice.WriteFile(".git/hooks/post-index-change", hook)
	require.Contains(t, alice.runCausal("setup"), "its own Git hooks")
	alice.expectFile(".git/hooks/post-index-change", hook)
}

func TestAssetsOfANewCloneAreWritableOnlyWhileTheyAreLockedOrEdited(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	alice.expectWritable()
	alice.runCausal("lock", harbor, docks, crate)
	alice.expectWritable(harbor, docks, crate)
	alice.runCausal("unlock", crate)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(newAsset, "barrel v0")
	alice.runCausal("submit", "-m", "Edit", harbor, newAsset)
	alice.expectWritable(docks)

	alice.WriteFile(docks, "docks v1")
	studio.join("admin", "a").RunGit("lfs", "unlock", "--force", docks)
	require.Contains(t, alice.runCausal("status"), "was forced")
	alice.expectWritable(docks)
	alice.expectChanges("M " + docks)

	bob.runCausal("lock", "--sync", harbor)
	bob.expectWritable(harbor)
	bob.RunGit("diff-files", "--quiet")
	bob.runCausal("unlock", harbor)
	require.NoError(t, os.Remove(bob.GetPath(crate)))
	bob.RunGit("restore", crate)
	bob.expectWritable(crate) // No hook changes a mode.
	bob.runCausal("status")
	bob.expectWritable()

	bob.RunGit("lfs", "lock", crate)
	bob.expectWritable(crate)
	bob.runCausal("status")
	bob.expectWritable(crate)
	bob.RunGit("lfs", "unlock", crate)
	bob.runCausal("status")
	bob.expectWritable()
}

func TestUsersSettingTurnsReadOnlyFilesOffInANewClone(t *testing.T) {
	studio := newStudio(t)
	shell := artist{studio.cluster.NewUserShell("alice"), t}
	shell.RunGit("-c", "causal.readOnly=false", "causal", "clone", studio.GetURL("a"), "game")
	shell.enter("game").expectWritable(harbor, docks, crate)

	bob := studio.join("bob", "a")
	bob.runCausal("setup")
	bob.expectWritable(harbor, docks, crate)
}

// The save keeps the size and the mtime, and uses a handle from before the command. Only the ctime can show it to Git.
func TestPullKeepsAnEditThatDirectlyFollowsAModeChange(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][][]string{
		"submit":          {{"causal", "submit", "-m", "Edit", harbor}},
		"unlock":          {{"causal", "submit", "--keep-locks", "-m", "Edit", harbor}, {"causal", "unlock", harbor}},
		"lock and status": {{"causal", "submit", "-m", "Edit", harbor}, {"causal", "lock", harbor}, {"status"}},
		"edit and status": {{"causal", "submit", "-m", "Edit", harbor}, {"causal", "edit", harbor}, {"status"}},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, oldTime := studio.joinWithClone("alice", "a"), time.Now().Add(-time.Hour)
			alice.runCausal("lock", harbor)
			alice.WriteFile(harbor, "harbor v1")
			require.NoError(t, os.Chtimes(alice.GetPath(harbor), time.Time{}, oldTime))
			handle, err := os.OpenFile(alice.GetPath(harbor), os.O_WRONLY, 0)
			require.NoError(t, err)
			for _, arguments := range commands {
				alice.RunGit(arguments...)
			}

			_, err = handle.WriteString("harbor v2")
			require.NoError(t, errors.Join(err, handle.Close(), os.Chtimes(alice.GetPath(harbor), time.Time{}, oldTime)))

			admin := studio.join("admin", "a")
			if name == "lock and status" {
				admin.RunGit("lfs", "unlock", "--force", harbor)
			}
			admin.edit(harbor, "harbor v3")
			alice.RunExpectingFailure("would be overwritten", "git", "pull", "--ff-only")
			alice.expectFile(harbor, "harbor v2")
		})
	}
}

// The proxy delays the direct push until its files have become read-only. It fails that, and the "git push" that follows.
func TestFailedPushUndoesTheModeChangesThatOverlapIt(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(newAsset, "barrel v0")
	isReadOnly := func(path string) bool {
		info, err := os.Stat(alice.GetPath(path))
		return err == nil && info.Mode()&0o222 == 0
	}
	var firstPush sync.Once
	var hasOverlapped atomic.Bool
	studio.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			replica.ServeHTTP(writer, request)
			return
		}
		firstPush.Do(func() {
			hasOverlapped.Store(assert.Eventually(t, func() bool { return isReadOnly(harbor) && isReadOnly(newAsset) }, time.Minute, 10*time.Millisecond))
		})
		http.Error(writer, "the proxy refuses pushes", http.StatusForbidden)
	})

	_, err := alice.TryRun("git", "causal", "submit", "-m", "Edit", harbor, newAsset)

	require.Error(t, err)
	require.True(t, hasOverlapped.Load())
	alice.expectWritable(harbor, newAsset)
	alice.goOnline()
	alice.runCausal("submit")
	alice.expectWritable()
	studio.expectLocks()
}
