package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoMergeRestoresARetractedSourceBesideAnUnpushedEditOfItsDestination(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"lock --sync " + docks, "merge", "merge --squash lighting"} {
		t.Run(command, func(t *testing.T) {
			studio := newStudio(t)
			studio.startBranch("carol", "lighting", "main").edit(crate, "crate v1")
			alice := studio.startBranch("alice", "props", "main")
			alice.edit(harbor, "harbor v1")
			alice.submitMove(harbor, movedHarbor)
			bob := studio.join("bob", "a")
			bob.RunGit("merge", "origin/props")
			bob.CommitFile(movedHarbor, "harbor v2")
			alice.runCausal("retract", movedHarbor)
			studio.join("carol", "a").edit(docks, "docks v1")

			refusal := bob.expectRefusal(exitLocalEdits, strings.Fields(command)...)

			require.Contains(t, refusal, "git causal rescue")
			bob.expectAbsent(harbor)
			bob.runCure(refusal)
			bob.runCausal(strings.Fields(command)...)
			bob.runCausal("submit")
			studio.expectPushedPaths("main", "*.umap", docks, harbor)
		})
	}
}

func TestSquashRestoresNoRetractedSourceBesideAnUnpushedSecondMove(t *testing.T) {
	studio := newStudio(t)
	bob := studio.startBranch("bob", "props", "main")
	bob.submitMove(harbor, movedHarbor)
	bob.RunGit("mv", movedHarbor, port)
	bob.RunGit("commit", "-m", "Move the harbor again")
	bob.runCausal("retract", "--branch", "props")
	studio.join("alice", "a").edit(docks, "docks v1")

	refusal := bob.expectRefusal(exitLocalEdits, "merge", "--squash", "main")

	bob.expectAbsent(harbor)
	bob.runCure(refusal)
	bob.runCausal("submit")
	studio.expectPushedPaths("props", "*.umap", docks, harbor)
}
