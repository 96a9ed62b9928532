package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUneditedCarryReachesTheTrunkOnlyWithLand(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"stock push":   "git commit --all -m Notes && git push",
		"stock submit": "git commit --all -m Notes && git push origin HEAD:refs/for/main",
		"amend":        "git commit --all --amend -m Notes && git causal submit",
		"reset":        "git reset --soft origin/main && git causal submit -m Notes",
		"squash": "(git switch -c side && git causal unlock " + harbor + " && git causal lock --sync " + harbor +
			") >/dev/null 2>&1 && git commit --all -m Notes && git switch -C main origin/main" +
			" && git merge --squash side && git commit -m Notes && git causal submit",
	} {
		for adviceIndex, expected := range []string{"harbor v0", "unfinished"} {
			t.Run(fmt.Sprint(name, " advice ", adviceIndex), func(t *testing.T) {
				studio := newStudio(t)
				alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "a")
				alice.RunGit("switch", "-c", "props")
				alice.edit(harbor, "unfinished")
				bob.runCausal("lock", "--sync", harbor)
				bob.WriteFile(notes, "bob's notes")

				refusal := bob.RunExpectingFailure(unchosenAdvice, "sh", "-c", command)
				bob.Run("sh", "-c", listCures(refusal)[adviceIndex])
				bob.RunGit("fetch")
				bob.runCausal("submit")

				studio.expectPushed("main", harbor, expected)
				studio.expectPushed("main", notes, "bob's notes")
			})
		}
	}
}

func TestSquashedCarryIsRefusedAfterAnotherCarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.RunGit("switch", "-c", "side")
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.CommitFile(notes, "bob's notes")
	s.bob.RunGit("switch", "main")
	s.bob.edit(docks, "docks v2")
	s.bob.RunGit("merge", "--squash", "side")
	s.bob.RunGit("commit", "-m", "Notes")

	s.bob.runCure(s.bob.expectRefusal(exitLocalEdits, "submit"))
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v0")
	s.expectPushed("main", notes, "bob's notes")
}

func TestSquashedCarryOfADeletedBranchIsRefusedAfterAnotherCarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.RunGit("switch", "-c", "side")
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.CommitFile(notes, "bob's notes")
	s.bob.RunGit("switch", "main")
	s.bob.edit(docks, "docks v2")
	s.bob.Run("sh", "-c", "git merge --squash side && git commit -m Notes && git branch -D side")

	s.bob.RunExpectingFailure(unchosenAdvice, "git", "push")
	s.bob.runCure(s.bob.expectRefusal(exitLocalEdits, "submit"))
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v0")
	s.expectPushed("main", notes, "bob's notes")
}

func TestAdviceToPublishACarryDoesTheRefusedPush(t *testing.T) {
	runForEachCommand(t, func(studio *studio, command string) {
		s := addPropsBranch(studio)
		s.bob.RunGit("switch", "-c", "feature")
		s.bob.runCausal("lock", "--sync", harbor)
		s.bob.CommitFile(notes, "finished notes\n")
		expectedTip := s.bob.GetRevision("HEAD")

		s.bob.Run("sh", "-c", listCures(s.bob.RunExpectingFailure(unchosenAdvice, "sh", "-c", command))[1])

		require.Equal(s.bob.t, expectedTip, s.bob.fetchMain())
		s.expectPushed("main", harbor, "harbor v1")
	},
		"git switch main && git push origin feature:main",
		"git push origin HEAD:main",
		"echo later >later.txt && git add later.txt && git commit -m Later && git push origin HEAD~:main")
}

func TestPushOfAnotherCommitThanHeadPublishesAnEditedCarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.CommitFile(harbor, "harbor v2")
	s.bob.RunGit("switch", "-c", "other", "origin/main")

	s.bob.RunGit("push", "origin", "main")

	s.expectPushed("main", harbor, "harbor v2")
}

func TestEditAmendedIntoACarryWithANewMessageIsSubmitted(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.WriteFile(harbor, "harbor v2")
	s.bob.RunGit("commit", "--all", "--amend", "-m", "First message")
	s.bob.RunGit("commit", "--amend", "-m", "Edit the harbor")
	s.bob.CommitFile(notes, "bob's notes")

	require.NotContains(t, s.bob.runCausal("status"), "rescue")
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v2")
	require.Equal(t, "Edit the harbor", s.bob.RunGit("log", "-1", "--format=%s", "--", harbor))
	s.expectLocks()
}

func TestAmendedEditIsRefusedAfterItsCarryWasUndone(t *testing.T) {
	runForEachCommand(t, func(studio *studio, undoCommand string) {
		s := addPropsBranch(studio)
		s.bob.runCausal("lock", "--sync", harbor)
		s.bob.Run("sh", "-c", undoCommand+" && git commit --allow-empty --amend -m Undo")
		s.bob.WriteFile(harbor, "an edit of v0")
		s.bob.RunGit("commit", "--all", "--amend", "-m", "Edit the harbor")

		s.bob.RunExpectingFailure("git causal rescue", "git", "causal", "submit")

		require.Equal(s.t, s.mainTip, s.getTip("main"))
	}, "git reset --hard HEAD~ && git commit --allow-empty -m Empty", "git checkout HEAD~ -- "+harbor)
}
