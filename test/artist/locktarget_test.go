package artist_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestLockInsideASubmoduleIsRefusedAndNamesIt(t *testing.T) {
	s, plugin := newStudio(t), seedStudio(t, testcluster.GetShared(t))
	const submodule, inner = "Plugins/Water", "Plugins/Water/" + harbor
	alice := s.join("alice", "a")
	// The submodule is recognized even before it is committed.
	alice.RunGit("submodule", "add", plugin.GetURL("a"), submodule)
	require.Contains(t, alice.expectRefusal(exitRefused, "lock", inner), "submodule "+submodule)
	alice.RunGit("commit", "--message", "Add a plugin")
	alice.RunGit("push")

	paths := []string{inner, submodule, submodule + "/Maps", submodule + "/*/*.umap", "plugins/water/New.umap"}
	for _, path := range paths {
		require.Contains(t, alice.expectRefusal(exitRefused, "lock", path), "submodule "+submodule)
	}
	alice.expectRefusal(exitRefused, "status", inner)
	s.join("bob", "b").RunExpectingFailure("submodule "+submodule, "git", "lfs", "lock", inner)
	inMaps := alice.enter("Maps")
	inMaps.runCure(inMaps.expectRefusal(exitRefused, "lock", inner))
	s.expectLocks()
	plugin.expectLocks(harbor + ":alice")
}

func TestLockOfADirectoryThatACommitMovedLocksItsFiles(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	alice.RunGit("mv", "Maps", "Levels")
	alice.RunGit("commit", "--message", "Move the maps")
	alice.RunExpectingFailure("is a directory", "git", "lfs", "lock", "Maps")
	alice.runCausal("lock", "maps")
	s.expectLocks(harbor+":alice", docks+":alice")
	alice.runCausal("submit", "--keep-locks")
	require.NotContains(t, alice.runCausal("unlock", "Maps"), "not locked")
	s.expectLocks()

	// bob has not pulled the new directory.
	bob.runCure(bob.expectRefusal(exitRefused, "lock", "Levels"))
	s.expectLocks("Levels/Harbor.umap:bob", "Levels/Docks.umap:bob")
}

// pushEditOnBranchThatTracksMain leaves alice on branch x, whose upstream is main, with her edit of harbor unlocked.
func pushEditOnBranchThatTracksMain(alice artist) {
	alice.RunGit("switch", "--create", "x", "origin/main")
	alice.RunGit("lfs", "lock", harbor)
	alice.CommitFile(harbor, "v1")
	alice.RunGit("push", "origin", "x")
	alice.RunGit("lfs", "unlock", harbor)
}

func TestGitLFSLocksOnTheCurrentBranchAfterSetup(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	pushEditOnBranchThatTracksMain(alice)
	alice.RunGit("lfs", "lock", harbor)
	require.Contains(t, alice.runCausal("locks"), "on x")

	// A branch in another scope locks, lists and unlocks there, although it tracks main.
	alice.RunGit("switch", "--create", "release", "origin/main")
	alice.RunGit("push", "--push-option=scope=release", "origin", "release")
	alice.RunGit("lfs", "lock", docks)
	require.Contains(t, alice.runCausal("locks", "--scope", "release"), docks)
	require.NotContains(t, alice.RunGit("lfs", "locks"), harbor)
	alice.RunGit("lfs", "unlock", docks)
	s.expectLocks(harbor + ":alice")
}

func TestStockCloneIsToldThatGitLFSNamedItsUpstream(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	pushEditOnBranchThatTracksMain(alice)
	commands := listCures(alice.RunExpectingFailure("If you are not on main", "git", "lfs", "lock", harbor))
	alice.Run("sh", "-c", commands[len(commands)-1])
	alice.RunGit("lfs", "lock", harbor)
}

func TestSetupOverridesTheLFSServerThatLFSConfigNames(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"lfs.url", "lfs.pushurl", "remote.origin.lfsurl"} {
		t.Run(key, func(t *testing.T) {
			s := newStudio(t)
			oldServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				t.Errorf("the old server got %s %s", request.Method, request.URL)
				writer.WriteHeader(http.StatusNotFound)
			}))
			t.Cleanup(oldServer.Close)
			// Only a branch that is not checked out has the file.
			importer := s.join("admin", "a")
			importer.RunGit("switch", "--create", "imported")
			importer.RunGit("config", "--file", ".lfsconfig", key, oldServer.URL)
			importer.RunGit("add", ".lfsconfig")
			importer.RunGit("commit", "--message", "Name the old server")
			importer.RunGit("push", "--no-verify", "origin", "imported")

			alice := s.join("alice", "a")
			require.Contains(t, alice.runCausal("setup"), "overrides")
			alice.RunGit("switch", "imported")
			alice.RunGit("lfs", "lock", harbor)
			s.expectLocks(harbor + ":alice")
			alice.CommitFile(harbor, "v1")
			alice.RunGit("push")

			bob := artist{s.cluster.NewUserShell("bob"), t}
			bob.runCausal("clone", "--branch", "imported", s.GetURL("b"), "game")
			bob.enter("game").expectFile(harbor, "v1")
			bob.enter("game").RunGit("lfs", "lock", docks)
			s.expectLocks(harbor+":alice", docks+":bob")
		})
	}
}

func TestOverriddenLFSServerFollowsAFailover(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{}))
	alice := s.join("alice", "b")
	alice.RunGit("config", "--file", ".lfsconfig", "lfs.url", s.GetURL("b")+"/info/lfs")
	alice.runCausal("setup")
	s.cluster.GetReplica("b").Kill()
	s.cluster.WaitForLeader("a")

	alice.RunGit("fetch")
	alice.RunGit("lfs", "lock", harbor)
	s.expectLocks(harbor + ":alice")
}

func TestLockOnAnExistingNameThatWindowsRejectsCanBeReleased(t *testing.T) {
	const path = "C:/Project/A.umap"
	s := newStudio(t)
	s.AddDeletedFile(path)
	alice := s.join("alice", "a")
	for _, program := range []string{"lfs", "causal"} {
		alice.RunGit("lfs", "lock", path)
		s.expectLocks(path + ":alice")
		alice.RunGit(program, "unlock", "--force", path)
		s.expectLocks()
	}
}

func TestDirectoryLockSkipsMergeableFilesThatWereDeleted(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		branch       string
		deletedPaths []string
	}{
		"sidecar on the same branch":          {"main", []string{harborMeta}},
		"file and sidecar on the same branch": {"main", []string{harbor, harborMeta}},
		"file and sidecar on another branch":  {"props", []string{harbor, harborMeta}},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			alice.CommitFile(harborMeta, seededNotes)
			alice.RunGit("push")
			bob := studio.join("bob", "b")
			bob.RunGit("switch", "-C", testCase.branch)
			bob.RunGit("push", "-u", "origin", testCase.branch)
			alice.runCausal("lock", harbor)
			alice.RunGit(append([]string{"rm"}, testCase.deletedPaths...)...)
			alice.runCausal("submit", "-m", "Delete files")
			alice.runCausal("unlock", "--all")

			bob.runCausal("lock", "--take", "Maps")

			studio.expectLocks(docks+":bob", harbor+":bob")
		})
	}
}
