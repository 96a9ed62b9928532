package provisional_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// pullDivergedPush returns bob's clone, which has carol's diverged change of script below an unpushed commit of later.txt.
func pullDivergedPush(t *testing.T) (repository *testcluster.Repository, bob, carol *testcluster.Shell) {
	t.Helper()
	repository, bob, carol = repotest.ReplayOnADivergedPush(t, func(bob *testcluster.Shell) { bob.RunGit("pull") })
	bob.CommitFile("later.txt", "later\n")
	return repository, bob, carol
}

func TestPushOfAnotherUsersDivergedCommitIsRefusedAndItsCureOmitsIt(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"main", "refs/for/main", "refs/heads/topic"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			_, bob, carol := pullDivergedPush(t)
			diverged := carol.GetRevision("HEAD")
			if target == "main" {
				bob.RunGit("pull", "--no-rebase", "--no-edit", "--strategy-option=ours")
			}

			output, err := bob.TryRun("git", "push", "origin", "HEAD:"+target)

			require.Error(t, err, output)
			require.Contains(t, output, "would publish commit "+diverged[:12]+" of carol")
			_, cure, _ := strings.Cut(output, "then push again:  ")
			cure, _, _ = strings.Cut(cure, "\n")
			bob.Run("sh", "-c", cure)
			bob.RunGit("push", "origin", "HEAD:"+target)
			require.NotContains(t, bob.RunGit("rev-list", "HEAD"), diverged)
			repotest.RequireContent(t, bob, "later.txt", "later\n")
		})
	}
}

func TestDiscardedDivergedCommitIsPublishedOnlyByChoice(t *testing.T) {
	t.Parallel()
	repository, bob, carol := pullDivergedPush(t)
	carol.RunGit("push", "origin", ":"+repotest.ListDiverged(t, repository, "carol")[0].Ref)
	bob.RunGit("pull", "--no-rebase", "--no-edit", "--strategy-option=ours")

	choice := "land=" + carol.GetRevision("HEAD")
	bob.RunExpectingFailure("git push -o "+choice, "git", "push")
	bob.RunExpectingFailure("git push -o "+choice, "git", "push", "-o", "land")

	bob.RunGit("push", "-o", choice)
	repotest.RequireContent(t, repository.Clone("alice", "a"), repotest.Script, "carol\n")
}
