package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitAsksBeforeItRepublishesCommitsThatAForcedPushRemoved(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		command   string
		cureIndex int
	}{
		"drop":               {"git causal status", 0},
		"drop after a fetch": {"git fetch", 0},
		"drop after a merge": {"git pull --no-rebase --no-edit", 0},
		"publish":            {"git fetch", 1},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.startBranch("alice", "props", "main")
			alice.submitTextFile("private.txt")
			bob := studio.joinWithCloneOptions("bob", "--branch", "props")
			bob.runCausal("lock", harbor)
			alice.RunGit("reset", "--hard", "HEAD^")
			alice.CommitFile("public.txt", "public")
			alice.RunGit("push", "--force-with-lease")
			bob.Run("sh", "-c", testCase.command)

			bob.WriteFile(harbor, "harbor v1")
			bob.WriteFile(notes, "uncommitted")
			refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Edit", harbor)
			require.Contains(t, alice.RunGit("ls-remote", "origin", "props"), alice.GetRevision("HEAD"))

			bob.Run("sh", "-c", listCures(refusal)[testCase.cureIndex])
			bob.expectFile(notes, "uncommitted")
			alice.RunGit("pull", "--ff-only")
			alice.expectFile(harbor, "harbor v1")
			alice.expectFile("public.txt", "public")
			isRepublished := alice.RunGit("log", "--oneline", "--full-history", "--", "private.txt") != ""
			require.Equal(t, testCase.cureIndex == 1, isRepublished)
		})
	}
}

func TestSubmitAsksAboutARemovedCommitThatAnotherBranchHas(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.submitTextFile("private.txt")
	bob := studio.joinWithCloneOptions("bob", "--branch", "props")
	alice.RunGit("push", "--force", "origin", "props:refs/heads/experiment", "props~:props")
	bob.RunGit("fetch")
	bob.CommitFile("bob.txt", "text")

	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit"))

	bob.expectAbsent("private.txt")
	studio.expectPushed("props", "bob.txt", "text")
}

func TestAdviceAboutRemovedCommitsKeepsAnEditInAMerge(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.submitTextFile("private.txt")
	studio.join("carol", "a").submitTextFile("trunk.txt")
	bob := studio.joinWithCloneOptions("bob", "--branch", "props")
	bob.runCausal("lock", harbor)
	bob.RunGit("merge", "--no-commit", "origin/main")
	bob.CommitFile(harbor, "edited in the merge")
	alice.RunGit("push", "--force", "origin", "props~:props")

	refusal := bob.expectRefusal(exitLocalEdits, "submit")
	require.Len(t, listCures(refusal), 1)
	bob.RunGit("revert", "--no-edit", "HEAD^")
	bob.runCure(refusal)

	bob.expectAbsent("private.txt")
	studio.expectPushed("props", harbor, "edited in the merge")
}
