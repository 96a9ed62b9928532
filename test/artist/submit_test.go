package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestSubmitLandsOverUnrelatedWork(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.runCausal("lock", harbor, docks)
	bob.CommitFile(harbor, "harbor v1")
	bob.WriteFile("scratch.txt", "uncommitted")
	alice.edit(crate, "crate v1")

	testcluster.RequireContainsAll(t, bob.runCausal("submit"), "Unlocked "+harbor, "You still hold "+docks)

	bob.expectFile(crate, "crate v1")
	bob.expectChanges("?? scratch.txt")
	if bob.GetRevision("HEAD") != bob.GetRevision("origin/main") {
		t.Fatal("the branch is not at the submitted revision")
	}
	studio.expectLocks(docks + ":bob")
	testcluster.RequireContainsAll(t, bob.runCausal("submit"), "Nothing to submit", "not committed: 1")
}

func TestSubmitKeepsTheLockOfAFileThatIsStillBeingEdited(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", harbor, docks, crate)
	alice.WriteFile(crate, "crate v1")
	alice.runCure(alice.expectRefusal(exitUsage, "submit"))
	alice.CommitFile(harbor, "harbor v1")
	alice.CommitFile(docks, "docks v1")
	alice.WriteFile(harbor, "harbor v2")

	alice.runCausal("submit")
	studio.expectLocks(harbor + ":alice")

	alice.runCausal("submit", "--keep-locks", "-m", "Continue")
	studio.expectLocks(harbor + ":alice")
	studio.expectPushed("main", harbor, "harbor v2")
}

func TestSubmitWithoutTheLockIsCuredByLocking(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile(docks, "docks v1")
	alice.WriteFile("Maps/New.umap", "new")

	alice.runCure(alice.expectRefusal(exitRefused, "submit", "-m", "Edit"))
	alice.runCausal("submit")

	studio.expectPushed("main", "Maps/New.umap", "new")
	studio.expectLocks()
}

func TestSubmitMergesTextAndReportsItsConflicts(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.WriteFile(notes, "alice\n"+seededNotes)
	alice.runCausal("submit", "-m", "Add a first line")
	bob.WriteFile(notes, seededNotes+"bob\n")
	bob.runCausal("submit", "-m", "Add a last line")
	bob.expectFile(notes, "alice\n"+seededNotes+"bob\n")

	alice.WriteFile(notes, "alice\n"+seededNotes+"alice\n")
	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Add a last line too"), "git causal merge")
	refusal := alice.expectRefusal(exitLocalEdits, "merge")
	require.Contains(t, alice.runCausal("status"), "A git merge is unfinished")
	alice.WriteFile(notes, "resolved\n")
	alice.runCure(refusal)
	studio.expectPushed("main", notes, "resolved\n")
	if cures := listCures(alice.runCausal("merge")); len(cures) > 0 {
		t.Fatalf("a merge with nothing to publish suggests %q", cures)
	}
}

func TestSubmitCreatesTheFirstBranchOfARepository(t *testing.T) {
	studio := newStudio(t)
	studio.Repository = studio.cluster.NewRepository()
	admin := studio.joinWithClone("admin", "a")
	admin.WriteFile(notes, "first")
	admin.expectStatus(notes + " mergeable edit push")
	admin.runCausal("submit", "-m", "Start")
	studio.expectPushed("main", notes, "first")
}

func TestSubmitRefusesAMistypedPath(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(notes, "new\n")
	alice.WriteFile("Maps/readme.txt", "new\n")

	require.Contains(t, alice.expectRefusal(exitUsage, "submit", "-m", "Edit", notes, "Maps/raedme.txt"), "Maps/raedme.txt")
	alice.expectChanges(" M Maps/readme.txt", " M "+notes)
}

func TestSubmitUntracksAnIgnoredFile(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(".gitignore", notes+"\n")
	alice.RunGit("rm", "--cached", notes)

	alice.runCausal("submit", "-m", "Stop tracking the notes")

	require.Empty(t, alice.RunGit("ls-tree", "origin/main", notes))
	alice.expectFile(notes, seededNotes)
}

func TestSubmitRefusesUnresolvedConflicts(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.WriteFile(notes, "stashed\n")
	alice.RunGit("stash")
	alice.CommitFile(notes, "committed\n")
	alice.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit")
	alice.WriteFile(notes, "resolved\n")
	alice.runCure(refusal)
	alice.runCausal("submit", "-m", "Edit")

	studio.expectPushed("main", notes, "resolved\n")
}

func TestSubmitWithTheReadRoleIsDenied(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	require.NoError(t, studio.NewClient("admin", "a").SetRole(t.Context(), "alice", api.RoleRead))

	alice.WriteFile(notes, "new\n")
	alice.expectRefusal(exitDenied, "submit", "-m", "Edit")
	alice.WriteFile("Maps/New.umap", "new")
	alice.expectRefusal(exitDenied, "submit", "-m", "Add a map")
}

func TestSubmitAddsAFileOutsideASparseCheckout(t *testing.T) {
	studio := newStudio(t)
	alice := artist{studio.cluster.NewUserShell("alice"), t}
	alice.runCausal("clone", studio.GetURL("a"), ".", "--dir", "Maps")
	alice.WriteFile("Props/Barrel.uasset", "barrel")
	alice.WriteFile("Props/Rope.uasset", "rope")
	alice.RunGit("add", "--sparse", "Props/Rope.uasset")

	alice.runCausal("submit", "-m", "Add a barrel", "Props/Barrel.uasset")
	alice.runCausal("submit", "-m", "Add a rope")

	studio.expectPushed("main", "Props/Barrel.uasset", "barrel")
	studio.expectPushed("main", "Props/Rope.uasset", "rope")
	studio.expectPushed("main", crate, "crate v0")
}

func TestSubmitWorksInAShallowCloneWithCRLFLineEnds(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.edit(docks, "docks v1")
	bob := artist{studio.Clone("bob", "b", "--depth=1", "--config=core.autocrlf=true"), t}
	alice.WriteFile(notes, "alice\n"+seededNotes)
	alice.runCausal("submit", "-m", "Add a first line")
	alice.edit(harbor, "harbor v1")
	bob.CommitFile(notes, bob.ReadFile(notes)+"bob\r\n")

	bob.edit(harbor, "harbor\r\nv2")

	bob.expectChanges()
	studio.expectPushed("main", notes, "alice\n"+seededNotes+"bob\n")
	studio.expectPushed("main", harbor, "harbor\r\nv2")
}
