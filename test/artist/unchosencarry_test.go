package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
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

				refusal := bob.RunExpectingFailure("that you have not edited: "+harbor, "sh", "-c", command)
				bob.Run("sh", "-c", listCures(refusal)[adviceIndex])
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

func TestKnownIssueEditAmendedIntoACarryWithANewMessageIsRefused(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.WriteFile(harbor, "harbor v2")
	s.bob.RunGit("commit", "--all", "--amend", "-m", "Edit the harbor")

	output := s.bob.Run("sh", "-c", "git causal submit 2>&1 || true")

	testcluster.FailIfFixed(t, s.getTip("main") != s.mainTip, output)
	s.bob.runCure(output)
	require.Equal(t, "harbor v2", s.bob.readRescued(harbor))
}
