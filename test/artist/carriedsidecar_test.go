package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestSidecarThatACarriedMoveDidNotTakeConflictsInTheMerge(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(1, 1024)
	alice.RunGit("add", harborMeta)
	alice.RunGit("mv", harborMeta, pier+".meta")
	alice.submitMove(harbor, pier)
	bob.submitSettings(0, 512)
	require.Contains(t, bob.runCausal("lock", "--take", pier), "Not taken")
	bob.edit(pier, "pier v2")

	refusal := bob.RunExpectingFailure("text files have conflicts: "+pier+".meta", "git", "causal", "merge", "props")

	bob.WriteFile(pier+".meta", formatSettings(harborGUID, 1, 512))
	bob.runCure(refusal)
	s.expectPushed("main", pier+".meta", formatSettings(harborGUID, 1, 512))
	s.expectPushed("main", pier, "pier v2")
}

func TestCarryKeepsASidecarThatBothBranchesAddedWithDifferentGUIDs(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.edit(harbor, "harbor v1")
	bob.submitSettings(0, 32)

	require.Contains(t, bob.runCausal("lock", "--sync", harbor), "Not taken")

	bob.expectFile(harbor, "harbor v1")
	bob.edit(harbor, "harbor v2")
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 0, 32))
}

func TestCarryAppliesASettingOnlyToTheMovedAssetIfItsPathIsReused(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.RunGit("mv", harborMeta, pier+".meta")
	alice.submitMove(harbor, pier)
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "a new harbor")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.RunGit("add", harbor, harborMeta)
	alice.runCausal("submit", "-m", "Add a new harbor")
	bob.submitSettings(0, 32)

	bob.runCausal("lock", "--take", harbor)

	bob.expectFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	require.Equal(t, formatSettings(harborGUID, 0, 32), bob.RunGit("show", "HEAD:"+pier+".meta")+"\n")
}

func TestCarryKeepsARevertOfItsBranchsOwnLink(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(1, 512)
	alice.edit(harbor, "harbor v2")
	bob.runCausal("lock", "--sync", harbor)
	bob.writeSettings(0, 512)
	bob.edit(harbor, "harbor v3")
	alice.runCausal("lock", "--sync", harbor)
	alice.writeSettings(0, 256)
	alice.edit(harbor, "harbor v4")
	bob.submitSettings(1, 512)

	require.Contains(t, bob.runCausal("lock", "--sync", harbor), "Not taken")

	bob.expectFile(harborMeta, formatSettings(harborGUID, 1, 512))
}

func TestKnownIssueMergeDropsARevertThatOnlyAThirdBranchHasAsACommit(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "-c", "lighting")
	alice.RunGit("switch", "-c", "props")
	bob.writeSettings(1, 1024)
	bob.edit(harbor, "harbor v2")
	alice.runCausal("lock", "--sync", harbor)
	alice.writeSettings(0, 1024)
	alice.edit(harbor, "harbor v3")
	carol.edit(harbor, "harbor v4")

	output, err := carol.TryRun("git", "causal", "merge", "main")

	testcluster.FailIfFixed(t, err != nil || carol.ReadFile(harborMeta) == formatSettings(harborGUID, 0, 1024), output)
	carol.expectFile(harborMeta, formatSettings(harborGUID, 1, 1024))
}

func TestKnownIssueMergeDropsARevertOfALineMergedSquashNextToAnotherChange(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.RunGit("push")
	alice.CommitFile(notes, strings.Replace(cheatNotes, "two", "alice", 1))
	alice.RunGit("push")

	output, err := bob.TryRun("git", "causal", "merge", "props")

	testcluster.FailIfFixed(t, err != nil || !strings.Contains(bob.ReadFile(notes), "cheat"), output)
	require.Contains(t, bob.ReadFile(notes), "cheat\nalice\n")
}
