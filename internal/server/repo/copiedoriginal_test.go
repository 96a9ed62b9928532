package repo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestPushOfACopyWithItsOriginalIsRefusedAndItsCureKeepsARevert(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"main", "refs/for/main", "refs/heads/topic"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			_, bob, _ := replayOnADivergedPush(t, func(bob *testcluster.Shell) {
				bob.RunGit("pull")
				bob.CommitFile("debug.txt", "debug\n")
				pushProvisionally(t, bob, "main")
			})
			original := bob.GetRevision("HEAD")
			bob.RunGit("revert", "--no-edit", original)
			bob.CommitFile("later.txt", "later\n")
			bob.RunGit("pull", "--no-rebase", "--no-edit", "--strategy-option=theirs")
			require.FileExists(t, bob.GetPath("debug.txt"))

			output, err := bob.TryRun("git", "push", "origin", "HEAD:"+target)

			require.Error(t, err, output)
			require.Contains(t, output, "has both commit "+original[:12])
			_, cure, _ := strings.Cut(output, "then push again:  ")
			cure, _, _ = strings.Cut(cure, "\n")
			bob.Run("sh", "-c", cure)
			bob.RunGit("push", "origin", "HEAD:"+target)
			require.NoFileExists(t, bob.GetPath("debug.txt"))
			requireContent(t, bob, "later.txt", "later\n")
			requireContent(t, bob, script, "alice\n")
		})
	}
}

func TestCureOfACopyWithItsOriginalKeepsThePushersOwnDivergedCommit(t *testing.T) {
	t.Parallel()
	var original string
	repository, bob, carol := replayOnADivergedPush(t, func(bob *testcluster.Shell) {
		bob.RunGit("pull")
		original = bob.CommitFile("bob.txt", "bob\n")
		pushProvisionally(t, bob, "main")
	})
	diverged := carol.GetRevision("HEAD")
	carol.RunGit("pull", bob.GetPath("."), original)
	carol.RunGit("pull", "--no-rebase", "--no-edit", "--strategy-option=ours")

	carol.RunExpectingFailure("git reset --keep origin/main && git cherry-pick --keep-redundant-commits "+diverged[:12], "git", "push")

	requireContent(t, repository.Clone("alice", "a"), script, "alice\n")
}
