package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueAnotherWorktreeConsumesTheNoticeOfAForcedRelease(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("worktree", "add", "../tools", "-b", "tools")
	alice.runCausal("lock", harbor)
	studio.join("admin", "a").runCausal("unlock", "--force", "--reason", "Alice is away", harbor)
	otherOutput := alice.enter("../tools").runCausal("locks")

	output := alice.runCausal("status")

	testcluster.FailIfFixed(t, strings.Contains(output, "forced"), output)
	require.Contains(t, otherOutput, "forced")
}

func TestKnownIssueWorktreeOfABareCloneCannotLock(t *testing.T) {
	studio := newStudio(t)
	_, err := studio.NewClient("admin", "a").SetSettings(t.Context(), api.RepositorySettings{RequiresBase: true})
	require.NoError(t, err)
	alice := artist{studio.cluster.NewUserShell("alice"), t}
	alice.RunGit("clone", "--bare", studio.GetURL("a"), "bare")
	alice.enter("bare").RunGit("worktree", "add", "--force", "../work", "main")
	alice = alice.enter("work")
	alice.runCausal("setup")
	alice.RunGit("fetch")

	output, err := alice.TryRun("git", "causal", "lock", "--sync", harbor)

	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, "git causal setup")
	alice.RunGit("config", "remote.origin.fetch", "+refs/heads/*:refs/remotes/origin/*")
	alice.RunGit("fetch")
	alice.runCausal("lock", harbor)
}

func TestKnownIssueCloneLeavesAPlaceholderAfterAByteOrderMark(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	if !strings.HasPrefix(alice.RunGit("version"), "git version 2.39.") {
		t.Skip("the issue is known only with Git 2.39")
	}
	alice.WriteFile("Art/.gitattributes", "\ufeff*.wall filter=lfs diff=lfs merge=lfs -text lockable\n")
	alice.WriteFile("Art/Old.wall", "wall v0")
	alice.runCausal("submit", "-m", "Add a wall")

	bob := studio.joinWithClone("bob", "a")

	content := bob.ReadFile("Art/Old.wall")
	testcluster.FailIfFixed(t, content == "wall v0", content)
	require.Contains(t, content, "oid sha256:")
	bob.runCausal("download")
	bob.expectFile("Art/Old.wall", "wall v0")
}
