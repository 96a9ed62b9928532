package artist_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushURLWithAnotherHostNameLeavesStockLocksChecked(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(bob artist, fetchURL, pushURL string){
		"pushurl": func(bob artist, _, pushURL string) { bob.RunGit("remote", "set-url", "--push", "origin", pushURL) },
		"pushInsteadOf": func(bob artist, fetchURL, pushURL string) {
			bob.RunGit("config", "--global", "url."+pushURL+".pushInsteadOf", fetchURL)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.join("bob", "a")
			stored := bob.ReadFile(bob.getStorePath())
			bob.WriteFile(bob.getStorePath(), stored+strings.ReplaceAll(stored, "127.0.0.1", "localhost"))
			configure(bob, s.GetURL("a"), strings.Replace(s.GetURL("a"), "127.0.0.1", "localhost", 1))
			bob.runCausal("setup")
			revision := s.join("alice", "a").edit(harbor, "harbor v1")
			bob.RunGit("fetch")

			bob.RunExpectingFailure(revision, "git", "lfs", "lock", harbor)

			bob.RunGit("merge", "origin/main")
			bob.RunGit("lfs", "lock", harbor)
			bob.CommitFile(harbor, "harbor v2")
			bob.RunGit("push")
			s.expectPushed("main", harbor, "harbor v2")
		})
	}
}

func TestSetupMovesATokenOutOfThePushURL(t *testing.T) {
	s := newStudio(t)
	bob, token := s.join("bob", "a").removeStoredToken(), s.cluster.Tokens["bob"]
	bob.RunGit("remote", "set-url", "--push", "origin", addPassword(s.GetURL("a"), token))

	bob.runCausal("setup")

	require.NotContains(t, bob.ReadFile(".git/config"), token)
	bob.RunGit("lfs", "lock", harbor)
	bob.CommitFile(harbor, "harbor v1")
	bob.RunGit("push")
	s.expectPushed("main", harbor, "harbor v1")
}

func TestSecondPushURLBecomesARemoteOfItsOwn(t *testing.T) {
	t.Parallel()
	for name, command := range map[string][]string{"before setup": {"causal", "setup"}, "after setup": {"push"}} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.join("bob", "a")
			if name == "after setup" {
				bob.runCausal("setup")
			}
			mirror := filepath.Join(t.TempDir(), "mirror.git")
			bob.RunGit("clone", "--bare", ".", mirror)
			bob.RunGit("remote", "set-url", "--add", "--push", "origin", s.GetURL("a"))
			bob.RunGit("remote", "set-url", "--add", "--push", "origin", "file://"+mirror)

			bob.runCure(bob.RunExpectingFailure("push URL that is not HTTP", "git", command...))

			revision := bob.CommitFile(notes, "new\n")
			bob.RunGit("push")
			bob.RunGit("push", "origin-mirror", "main")
			require.Equal(t, revision, s.getTip("main"))
			require.Equal(t, revision, bob.GetRevision("origin-mirror/main"))
		})
	}
}

func TestStockUnlockStaysInTheScopeOfItsBranch(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("switch", "release")
	bob.RunGit("lfs", "lock", harbor)

	bob.RunGit("lfs", "unlock", harbor)
	bob.RunExpectingFailure("no matching locks", "git", "lfs", "unlock", harbor)

	s.expectLocks(harbor + ":bob")
	bob.RunGit("switch", "-c", "unpushed", "origin/main")
	bob.RunGit("lfs", "unlock", harbor)
	s.expectLocks()
}

func TestSingleBranchCloneKnowsWhatItPushedAndPulled(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"--single-branch", "--depth=1"} {
		t.Run(option, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.join("alice", "a"), artist{s.Clone("bob", "a", option), t}
			alice.RunGit("push", "origin", "main:refs/heads/unrelated")
			bob.runCausal("setup")
			bob.RunGit("switch", "-c", "lighting")
			bob.RunGit("push", "-u", "origin", "lighting")
			bob.RunGit("lfs", "lock", harbor)
			bob.CommitFile(harbor, "harbor v1")
			bob.RunGit("push")

			bob.runCausal("unlock", harbor)

			alice.RunGit("fetch")
			alice.RunGit("switch", "lighting")
			alice.edit(harbor, "harbor v2")
			bob.RunGit("pull")
			bob.RunGit("lfs", "lock", harbor)
			require.NotContains(t, bob.RunGit("branch", "--remotes"), "unrelated")
		})
	}
}

func TestPushOutsideTheFetchRefspecCountsAsPushed(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("remote", "set-branches", "origin", "main", "team/*")
	bob.RunGit("switch", "-c", "lighting")
	bob.runCausal("lock", harbor)
	bob.CommitFile(harbor, "harbor v1")
	bob.RunGit("push", "-u", "origin", "lighting")

	bob.runCausal("unlock", harbor)

	s.expectLocks()
}

func TestLFSConfigThatArrivesAfterSetupIsOverridden(t *testing.T) {
	t.Parallel()
	for name, update := range map[string]func(bob artist){
		"stock pull": func(bob artist) { bob.RunGit("pull") },
		"sync":       func(bob artist) { bob.runCausal("lock", "--sync", harbor) },
		"unscoped header, and a pull that bypasses the remote helper": func(bob artist) {
			bob.RunGit("config", "http.extraHeader", "Proxy-Access: secret")
			bob.runCausal("setup")
			bob.RunGit("pull", bob.RunGit("remote", "get-url", "origin"), "main")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			otherServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				t.Errorf("the other server got %s %s", request.Method, request.URL)
				writer.WriteHeader(http.StatusNotFound)
			}))
			t.Cleanup(otherServer.Close)
			alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
			alice.edit(harbor, "harbor v1")
			alice.CommitFile(".lfsconfig", "[lfs]\nurl = "+otherServer.URL+"\n")
			alice.RunGit("push", "--no-verify")

			update(bob)

			bob.expectFile(harbor, "harbor v1")
			bob.RunGit("lfs", "lock", docks)
			require.Contains(t, alice.runCausal("locks"), docks)
		})
	}
}

func TestSetupTurnsOffLockVerificationForTheURL(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.RunGit("switch", "-c", "art")
	alice.edit(harbor, "harbor v1")
	alice.runCausal("lock", harbor)
	bob := s.join("bob", "a")
	bob.RunGit("config", "--global", "lfs."+s.GetURL("a")+"/info/lfs.locksverify", "true")
	bob.runCausal("setup")
	bob.RunGit("switch", "-c", "lighting")
	bob.CommitFile(notes, "new\n")
	bob.RunGit("push", "-u", "origin", "lighting")
	bob.RunGit("cherry-pick", "origin/art")

	bob.RunGit("push")

	s.expectPushed("lighting", harbor, "harbor v1")
}

func TestSetupWritesNoGlobalHooks(t *testing.T) {
	s := newStudio(t)
	bob, hookDirectory := s.join("bob", "a"), t.TempDir()
	bob.RunGit("config", "--global", "core.hooksPath", hookDirectory)

	output := bob.runCausal("setup")

	hooks, err := os.ReadDir(hookDirectory)
	require.NoError(t, err)
	require.Empty(t, hooks)
	bob.runCure(output)
	require.FileExists(t, filepath.Join(hookDirectory, "pre-push"))
}

func TestClientWithItsOwnHelpersKeepsItsTokenAtItsFirstLock(t *testing.T) {
	s := newStudio(t)
	graphical := s.joinWithClone("bob", "a").withSettings("credential.helper=", "credential.helper=store")
	stored := strings.Fields(graphical.ReadFile(graphical.getStorePath()))

	graphical.RunExpectingFailure(uncheckedWorkingCopy, "git", "lfs", "lock", harbor)

	require.ElementsMatch(t, stored, strings.Fields(graphical.ReadFile(graphical.getStorePath())))
}

func TestNetrcEntryOfAnotherLoginFailsNoStockCommand(t *testing.T) {
	const commandCount = 12 // It is above the number of 401 replies at which the server assumes a loop.
	s := newStudio(t)
	bob := s.join("bob", "a").writeNetrc("default login " + s.Name + " password guest")
	var expected []string
	for index := range commandCount {
		path := "Maps/New" + strconv.Itoa(index) + ".umap"
		bob.RunGit("lfs", "lock", path)
		expected = append(expected, path+":bob")
	}
	s.expectLocks(expected...)
}

// A Git without reftable ignores the variable, and then tests its own format.
func TestUnfinishedCherryPickAndRevertAreNoticedWithReftable(t *testing.T) {
	s := newStudio(t)
	bob := artist{s.cluster.NewUserShell("bob"), t}.withEnvironment("GIT_DEFAULT_REF_FORMAT=reftable")
	bob.RunGit("clone", s.GetURL("a"), "game")
	bob = bob.enter("game")
	first := bob.CommitFile(notes, "first\n")
	bob.CommitFile(notes, "second\n")
	for _, operation := range []string{"cherry-pick", "revert"} {
		bob.RunExpectingFailure("CONFLICT", "git", operation, first)
		bob.WriteFile(notes, "resolved\n")
		bob.RunGit("add", notes)

		require.Contains(t, bob.expectRefusal(exitUsage, "submit", "-m", "Half"), "A git "+operation+" is unfinished")

		bob.RunGit(operation, "--abort")
	}
}

func TestSingleBranchCloneFetchesAnAddedBranch(t *testing.T) {
	s := newStudio(t)
	s.join("alice", "a").RunGit("push", "origin", "main:refs/heads/feature")
	bob := artist{s.Clone("bob", "a", "--depth=1"), t}
	bob.runCausal("setup")
	bob.RunGit("remote", "set-branches", "--add", "origin", "feature")

	bob.RunGit("fetch")

	require.Equal(t, s.getTip("feature"), bob.GetRevision("origin/feature"))
}
