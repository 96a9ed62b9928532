package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestDestinationOfARetractedMoveIsNotCalledDeleted(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.submitMove(harbor, port)
	alice.runCausal("retract", harbor)

	require.Contains(t, alice.expectRefusal(exitBehind, "lock", port), port+" does not exist on branch main")

	studio.join("bob", "b").edit(docks, "docks v1")
	testcluster.RequireContainsAll(t, alice.runCausal("merge", "main"), "Added "+harbor, "Deleted "+port)
}

func TestMoveInASparseCloneIsReportedAsNeitherOmittedNorLost(t *testing.T) {
	studio := newStudio(t)
	bob := artist{studio.cluster.NewUserShell("bob"), t}
	bob.runCausal("clone", "--dir", "Maps", studio.GetURL("b"), "game")
	bob = bob.enter("game")
	bob.RunGit("mv", harbor, port)

	require.NotContains(t, bob.runCausal("lock", harbor), "outside the directories")
	require.Contains(t, bob.runCausal("lock", crate), crate+" is outside the directories")
	testcluster.RequireContainsAll(t, bob.runCausal("submit", "-m", "Move the harbor"),
		"Deleted 1 file: "+harbor, "Added 1 file: "+port)
}

func TestSubmitOfADiscardAdvisesNoStockPush(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "release")
	alice.edit(harbor, "a fix")
	alice.RunGit("switch", "main")
	require.Contains(t, alice.runCausal("merge", "release", "--theirs", harbor),
		"Replaced this branch's version of "+harbor)

	commands := listCures(alice.RunExpectingFailure("discards an edit", "git", "causal", "submit"))

	require.Equal(t, "git causal submit --overwrite", commands[len(commands)-1])
	alice.runCausal("submit", "--overwrite")
	studio.expectPushed("main", harbor, "a fix")
}

func TestDiscardedReleaseFixLacksOnlyRealEdits(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.edit(docks, "docks v1")
	alice.submitMove(harbor, port)
	alice.RunGit("switch", "release")
	alice.edit(harbor, "a harbor fix")
	alice.edit(docks, "a docks fix")
	alice.RunGit("switch", "main")
	alice.runCure(alice.runCausal("merge", "release", "--ours", harbor, "--ours", docks))

	alice.RunExpectingFailure("lacks 1 later edit by alice.", "git", "causal", "restore", "release", docks)
	alice.runCausal("restore", "release", harbor)

	alice.expectFile(port, "a harbor fix")
	alice.expectAbsent(harbor)
}

func TestEditBesideABackupCopyIsNotCalledAMove(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.runCausal("lock", harbor)
	alice.submitFiles(map[string]string{harbor: "harbor v1", port: "harbor v0"})
	bob := studio.join("bob", "b")

	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", harbor)

	require.Contains(t, refusal, harbor+" got new content while its previous version was copied or moved to "+port)
	bob.runCure(refusal)
	bob.expectFile(harbor, "harbor v1")
	bob.expectFile(port, "harbor v0")
	require.Contains(t, bob.runCausal("status", harbor), "locked by you")
}
