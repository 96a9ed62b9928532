package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func (a artist) listTrackedBranches() []string {
	return strings.Fields(a.RunGit("for-each-ref", "--format=%(refname:strip=3)", "refs/remotes/origin/"))
}

func TestSingleBranchCloneFollowsOnlyTheBranchesThatItUses(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("push", "origin", "main:team", "main:team-2", "main:props", "main:audio")
	bob := artist{s.cluster.NewUserShell("bob"), t}
	bob.runCausal("clone", s.GetURL("b"), "game", "--single-branch", "--branch", "team", "--dir", "Maps")
	bob = bob.enter("game")
	bob.RunGit("fsck", "--full")
	bob.RunGit("fetch")
	require.Equal(t, []string{"HEAD", "main", "team"}, bob.listTrackedBranches())
	require.Contains(t, bob.RunGit("ls-remote", "--heads", "--tags"), "refs/heads/audio")

	// A sync takes an edit without following its branch.
	alice.RunGit("switch", "props")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.runCausal("submit", "-m", "Edit")
	bob.runCausal("lock", "--sync", harbor)
	require.Equal(t, "harbor v1", bob.ReadFile(harbor))
	bob.WriteFile(harbor, "harbor v2")
	bob.runCausal("submit", "-m", "Edit")
	require.Equal(t, []string{"HEAD", "main", "team"}, bob.listTrackedBranches())

	// A fetch by name and a push each start to follow a branch, and a prune ends that.
	bob.RunGit("fetch", "origin", "props")
	bob.RunGit("switch", "props")
	bob.RunGit("push", "origin", "props:mine")
	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Edit")
	bob.RunGit("pull", "--ff-only", "--prune")
	require.Equal(t, "new\n", bob.ReadFile(notes))
	require.Equal(t, []string{"HEAD", "main", "mine", "props", "team"}, bob.listTrackedBranches())
	alice.RunGit("push", "origin", ":mine")
	bob.RunGit("fetch", "--prune")
	require.Equal(t, []string{"HEAD", "main", "props", "team"}, bob.listTrackedBranches())

	bob.RunGit("config", "--unset", "remote.origin.fetch", "followed")
	bob.RunGit("fetch")
	require.Contains(t, bob.listTrackedBranches(), "audio")
}

func TestReplacedPushHookUploadsAndKeepsTheUsersLines(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.runCausal("setup", "--replace-push-hook")
	alice.CommitFile("Maps/New.umap", "new v0")
	output := alice.Run("sh", "-c", "GIT_TRACE=1 git push 2>&1")
	require.NotContains(t, output, "git-lfs pre-push")

	hookPath := filepath.Join(strings.TrimSpace(alice.RunGit("rev-parse", "--absolute-git-dir")), "hooks", "pre-push")
	hook, err := os.ReadFile(hookPath)
	require.NoError(t, err)
	edited := strings.Replace(string(hook), "updates=", "echo ran >hook.log\nupdates=", 1)
	testcluster.WriteProgram(t, hookPath, edited)
	alice.runCausal("setup", "--replace-push-hook")
	alice.WriteFile(notes, "new\n")
	alice.runCausal("submit", "-m", "Edit")
	require.Equal(t, "ran\n", alice.ReadFile("hook.log"))
}

func TestCommitsMergedByIDFromAnUnfollowedBranchAreNotRewritten(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("push", "origin", "main:audio")
	bob := artist{s.cluster.NewUserShell("bob"), t}
	bob.runCausal("clone", s.GetURL("b"), "game", "--single-branch")
	bob = bob.enter("game")
	submitEdit := func(path string) string {
		alice.runCausal("lock", path)
		alice.WriteFile(path, "edited")
		alice.runCausal("submit", "-m", "Edit "+path)
		return alice.RunGit("rev-parse", "HEAD")
	}
	alice.RunGit("switch", "--create", "props")
	revision := submitEdit(harbor)
	submitEdit(crate)
	alice.RunGit("switch", "main")
	submitEdit(docks)

	bob.RunGit("fetch", "origin", revision)
	bob.RunGit("merge", "--ff-only", revision)
	bob.runCausal("lock", "--sync", docks)
	bob.RunGit("merge-base", "--is-ancestor", revision, "HEAD")
	require.Equal(t, []string{"HEAD", "main", "props"}, bob.listTrackedBranches())

	// The commits of a deleted branch stay unpushed, as in a clone of all branches.
	alice.RunGit("switch", "audio")
	alice.CommitFile(notes, "new\n")
	alice.RunGit("push")
	revision = alice.RunGit("rev-parse", "HEAD")
	bob.RunGit("fetch", "origin", revision)
	bob.RunGit("merge", "--no-edit", revision)
	alice.RunGit("push", "origin", ":audio")
	bob.runCausal("status")
	require.Equal(t, []string{"HEAD", "main", "props"}, bob.listTrackedBranches())
}
