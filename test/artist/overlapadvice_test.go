package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlapAdviceLandsABranchThatWasSquashedBefore(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ squashCommand, path string }{
		"stock squash of an edit": {"git pull --squash origin props && git commit -m Squash", harbor},
		"stock squash of a move":  {"git pull --squash origin props && git commit -m Squash", port},
		"causal squash of a move": {"git causal merge --squash props", port},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.startBranch("alice", "props", "main"), s.joinWithClone("bob", "b")
			if scenario.path != harbor {
				alice.submitMove(harbor, scenario.path)
			}
			alice.edit(scenario.path, "v1")
			bob.Run("sh", "-c", scenario.squashCommand)
			bob.runCausal("submit", "--land", harbor, scenario.path)
			published := alice.edit(scenario.path, "v2")

			refusal := alice.RunExpectingFailure("also changed on branch main", "git", "push", "origin", "HEAD:refs/for/main")
			alice.runCure(refusal)
			alice.RunGit("push", "origin", "HEAD:refs/for/main")

			alice.RunGit("merge-base", "--is-ancestor", published, "HEAD")
			s.expectPushed("main", scenario.path, "v2")
			s.expectPushedPaths("main", "*.umap", docks, scenario.path)
		})
	}
}

func TestOverlapAdviceRebasesOnlyUnpublishedCommits(t *testing.T) {
	s := newCarryStudio(t)
	carol := s.join("carol", "a")
	s.bob.RunGit("pull", "--squash", "origin", "props")
	s.bob.WriteFile(notes, "bob\n")
	s.bob.runCausal("submit", "--land", "-m", "Squash")

	for expectedCommand, user := range map[string]artist{"git causal merge main": s.alice, "git pull --rebase origin main": carol} {
		user.CommitFile(notes, "unpublished\n")
		refusal := user.RunExpectingFailure("also changed on branch main", "git", "push", "origin", "HEAD:refs/for/main")
		require.Contains(t, refusal, expectedCommand)
	}
}
