package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// squashAndRevert leaves v1 on main and its revert on branch props. Git merges
// the two without a conflict, to the wrong result v1.
func squashAndRevert(alice artist) {
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--squash", "props")
	alice.runCausal("submit", "-m", "Squash props")
	alice.RunGit("switch", "props")
	alice.edit(harbor, "harbor v0")
}

func TestMergeKeepsARevertThatGitLoses(t *testing.T) {
	studio := newStudio(t)
	squashAndRevert(studio.join("alice", "a"))
	bob := studio.join("bob", "b")

	bob.runCure(bob.runCausal("merge", "origin/props"))

	studio.expectPushed("main", harbor, "harbor v0")
	bob.runCausal("lock", harbor)
}

func TestMergeRepairsARefusedStockMerge(t *testing.T) {
	studio := newStudio(t)
	squashAndRevert(studio.join("alice", "a"))
	bob := studio.join("bob", "b")
	bob.runCausal("lock", docks)
	bob.RunGit("merge", "origin/props")
	bob.CommitFile(docks, "docks v1")

	bob.runCure(bob.expectRefusal(exitRefused, "submit"))
	bob.runCausal("submit")

	studio.expectPushed("main", harbor, "harbor v0")
	studio.expectPushed("main", docks, "docks v1")
}

// divergeWithLaterEdit leaves v1 on main, and v2 on branch props without a
// common commit for v1. Git sees a conflict between the two.
func divergeWithLaterEdit(studio *studio) {
	alice := studio.join("alice", "a")
	alice.RunGit("branch", "props")
	alice.CommitFile(notes, "main\n")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "props")
	alice.edit(harbor, "harbor v2")
}

func TestMergeDriverPicksTheLaterLink(t *testing.T) {
	studio := newStudio(t)
	divergeWithLaterEdit(studio)
	bob := studio.joinWithClone("bob", "b")

	bob.RunGit("merge", "origin/props")
	bob.expectFile(harbor, "harbor v2")
	bob.RunGit("switch", "props")
	bob.RunGit("merge", "origin/main")
	bob.expectFile(harbor, "harbor v2")

	bob.RunGit("push", "origin", "main", "props")
}

func TestMergeDriverLeavesAnUnpushedEditIntact(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob.CommitFile(harbor, "bob's edit")

	bob.RunExpectingFailure("two versions", "git", "pull")
	bob.expectFile(harbor, "bob's edit")

	require.Contains(t, bob.runCure(bob.expectRefusal(exitUsage, "rescue")), "your version")
	bob.expectFile(harbor, "harbor v1")
}

func TestMergeRepairsCommittedConflictMarkers(t *testing.T) {
	studio := newStudio(t)
	divergeWithLaterEdit(studio)
	bob := studio.join("bob", "b")
	bob.RunExpectingFailure("CONFLICT", "git", "merge", "origin/props")
	bob.RunGit("commit", "--all", "--no-edit")

	bob.runCure(bob.expectRefusal(exitRefused, "submit"))
	bob.runCausal("submit")

	studio.expectPushed("main", harbor, "harbor v2")
}

// divergeWithTextConflict adds conflicting notes to divergeWithLaterEdit, and
// returns a clone that is on branch props.
func divergeWithTextConflict(studio *studio) artist {
	divergeWithLaterEdit(studio)
	carol := artist{studio.Clone("carol", "c", "--branch", "props"), studio.t}
	carol.WriteFile(notes, "props\n")
	carol.runCausal("submit", "-m", "Change the notes")
	return carol
}

func TestMergeLeavesOnlyTextConflictsToTheUser(t *testing.T) {
	studio := newStudio(t)
	divergeWithTextConflict(studio)
	bob := studio.joinWithClone("bob", "b")

	refusal := bob.expectRefusal(exitLocalEdits, "merge", "props")
	bob.expectChanges("M  "+harbor, "UU "+notes)
	bob.WriteFile(notes, "resolved\n")
	bob.runCure(refusal)

	studio.expectPushed("main", harbor, "harbor v2")
}

func TestCrossScopeMergeTakesTheLocksThatItNeeds(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.WriteFile("Maps/New.umap", "new")
	alice.WriteFile("Maps/new.txt", "text")
	alice.WriteFile("Maps/new.raw", "\x00no attribute")
	alice.runCausal("submit", "-m", "Add files")
	alice.edit(harbor, "harbor r1")
	carol.edit(docks, "docks v1")
	carol.runCausal("lock", harbor)

	bob.expectRefusal(exitHeld, "merge", "release")
	bob.expectFile(harbor, "harbor v0")
	carol.runCausal("unlock", harbor)
	output := bob.runCausal("merge", "release")
	studio.expectLocks(harbor+":bob", "Maps/New.umap:bob", "Maps/new.raw:bob")
	bob.runCure(output)

	studio.expectLocks()
	studio.expectPushed("main", harbor, "harbor r1")
	bob.expectFile(docks, "docks v1")
	bob.expectFile("Maps/new.txt", "text")
}

func TestCrossScopeMergeAsksWhenBothScopesEditedAFile(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.edit(harbor, "harbor r1")
	alice.edit(docks, "docks r1")
	bob.edit(harbor, "harbor v1")
	bob.edit(docks, "docks v1")

	testcluster.RequireContainsAll(t, bob.expectRefusal(exitLocalEdits, "merge", "release"), "--ours "+harbor, "--theirs "+docks)
	bob.runCure(bob.runCausal("merge", "release", "--ours", harbor, "--theirs", docks))

	studio.expectPushed("main", harbor, "harbor v1")
	studio.expectPushed("main", docks, "docks r1")
}

func TestCrossScopeMergeOfADeletePublishesTheCarryOfTheSameDelete(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	for _, author := range []artist{alice, carol} {
		author.runCausal("lock", docks)
		author.submitFiles(map[string]string{docks: ""})
	}
	bob.RunGit("switch", "-c", "props", "origin/main")
	bob.runCausal("lock", "--take", docks)

	bob.runCure(bob.runCausal("merge", "release"))

	require.Empty(t, bob.RunGit("ls-tree", "origin/props", "--", docks))
	bob.RunGit("merge-base", "--is-ancestor", "origin/release", "origin/props")
}

func TestMergeRepairsAFastForwardOverARetractedEdit(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(docks, "docks v1")
	revision := alice.edit(harbor, "harbor v1")
	bob := studio.join("bob", "b")
	bob.expectRefusal(exitDenied, "retract", harbor)
	alice.expectRefusal(exitUsage, "retract", harbor, "--revision", "0000000")
	alice.runCausal("retract", harbor, "--revision", revision[:10], "--reason", "wrong file")
	testcluster.RequireContainsAll(t, bob.runCausal("log", "maps/harbor.umap"), "retracted", revision, "alice", "props")

	bob.RunGit("merge", "origin/props")
	bob.runCure(bob.runCausal("merge", "props"))

	studio.expectPushed("main", harbor, "harbor v0")
	studio.expectPushed("main", docks, "docks v1")
	alice.runCausal("lock", "--sync", harbor)
	alice.expectFile(harbor, "harbor v0")
}

func TestScopesAreListedAssignedByPatternAndArchived(t *testing.T) {
	studio := newStudio(t)
	admin, alice := studio.join("admin", "a"), studio.join("alice", "b")
	alice.expectRefusal(exitDenied, "scope", "patterns", "add", "release/*")
	admin.runCausal("scope", "patterns", "add", "release/*")
	require.Contains(t, alice.runCausal("scope", "patterns"), "release/*")

	alice.RunGit("switch", "-c", "release/1.0")
	alice.runCausal("submit")
	testcluster.RequireContainsAll(t, alice.runCausal("scope", "list"), "* release/1.0", "default")
	alice.expectRefusal(exitRefused, "scope", "create", "release/1.0")
	alice.expectRefusal(exitRefused, "scope", "create", "other", "--trunk", "main")

	require.Contains(t, admin.runCausal("scope", "archive", "release/1.0"), "archived")
	admin.runCure(alice.expectRefusal(exitRefused, "lock", harbor))
	alice.runCausal("lock", harbor)
	require.Contains(t, admin.runCausal("scope", "patterns", "remove", "release/*"), "no patterns")
}

func TestMergeRepairLeavesUnknownEditsAlone(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.edit(harbor, "harbor r1")
	bob.runCausal("lock", docks)
	bob.RunGit("switch", "-c", "local")
	bob.CommitFile(docks, "docks v1")
	bob.RunGit("switch", "main")
	bob.RunGit("merge", "--no-ff", "local")
	bob.RunGit("pull", "origin", "release")

	bob.runCure(bob.runCausal("merge"))

	studio.expectPushed("main", harbor, "harbor r1")
	studio.expectPushed("main", docks, "docks v1")
}

func TestMergeAsksWhenAnotherScopeDiscardedAnEdit(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.edit(harbor, "harbor r1")
	bob.edit(harbor, "harbor v1")
	alice.runCure(alice.runCure(alice.expectRefusal(exitLocalEdits, "merge", "main")))
	bob.RunGit("pull", "origin", "release")

	require.Contains(t, bob.expectRefusal(exitRefused, "submit"), "git causal merge")
	bob.runCure(bob.runCure(bob.expectRefusal(exitLocalEdits, "merge")))

	studio.expectPushed("main", harbor, "harbor v1")
}

func TestUnpushedRevertIsAnEditAndIsNeverDropped(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("pull")
	bob.RunGit("switch", "-c", "props")
	bob.edit(docks, "docks v1")
	alice.CommitFile(harbor, "harbor v0")

	alice.runCausal("merge", "props")
	alice.expectFile(harbor, "harbor v0")

	bob.RunGit("switch", "main")
	bob.edit(harbor, "harbor v2")
	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit"))
	alice.runCausal("submit")
	studio.expectPushed("main", harbor, "harbor v2")
	studio.expectPushed("main", docks, "docks v1")
}

func TestMergeWithTextConflictsKeepsUncommittedEdits(t *testing.T) {
	studio := newStudio(t)
	carol := divergeWithTextConflict(studio)
	carol.runCausal("lock", harbor, docks)
	carol.WriteFile(docks, "unrelated")
	// The merge keeps this branch's version of harbor, so only its conflict touches the file.
	carol.WriteFile(harbor, "harbor v3")

	refusal := carol.expectRefusal(exitLocalEdits, "merge", "main")
	carol.expectFile(harbor, "harbor v3")
	conflict := carol.RunExpectingFailure("text files have conflicts", "sh", "-c", listCures(refusal)[0])
	carol.WriteFile(notes, "resolved\n")
	carol.enter("Maps").runCure(conflict)

	studio.expectPushed("props", harbor, "harbor v3")
	carol.expectChanges(" M " + docks)
}
