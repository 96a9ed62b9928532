package artist_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMainJobIsTwoCommands(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")

	require.Contains(t, alice.runCausal("lock", harbor), "Locked "+harbor)
	require.Contains(t, bob.expectRefusal(exitHeld, "lock", harbor), "alice")
	alice.WriteFile(harbor, "harbor v1")
	testcluster.RequireContainsAll(t, alice.runCausal("submit", "-m", "Light the harbor"), "Submitted to main", "Unlocked "+harbor)
	studio.expectLocks()

	refusal := bob.expectRefusal(exitBehind, "lock", harbor)
	require.Contains(t, refusal, alice.GetRevision("HEAD"))
	bob.enter("Props").runCure(refusal)
	bob.expectFile(harbor, "harbor v1")
	studio.expectLocks(harbor + ":bob")
}

func TestPathsWorkFromAnyDirectoryInAnySpelling(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile("Props/Caf\u00e9 [1].uasset", "sign")
	alice.RunGit("push")
	for _, testCase := range []struct{ directory, argument, expected string }{
		{".", `maps\HARBOR.umap`, harbor},
		{"Maps", "harbor.UMAP", harbor},
		{"Props", `..\Maps\Harbor.umap`, harbor},
		{"Props", harbor, harbor},
		{"Props", alice.GetPath("maps/harbor.umap"), harbor},
		{"Maps", "h*.UMAP", harbor},
		{".", "**/cr?te.*", crate},
		{".", "props/CAFE\u0301 [1].uasset", "Props/Caf\u00e9 [1].uasset"},
		{"maps/../Maps", "New.umap", "Maps/New.umap"},
		{"Props", "maps/New.umap", "Maps/New.umap"},
	} {
		studio.expectSelection(alice.enter(testCase.directory), testCase.argument, testCase.expected)
	}
	for _, argument := range []string{"../outside.umap", alice.Home, "", "*.nothing"} {
		alice.expectRefusal(exitUsage, "lock", argument)
	}
}

func TestDirectoryLockIsAllOrNothingAndSkipsText(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.runCausal("lock", docks)
	alice.WriteFile("Maps/untracked.txt", "text")

	var refusal api.Refusal
	if alice.readJSON(&refusal, "lock", "Maps", crate); refusal.Code != api.CodeHeld || refusal.Lock.Owner.Name != "bob" {
		t.Fatalf("the refusal is %+v; expected bob's lock", refusal)
	}
	studio.expectLocks(docks + ":bob")

	bob.runCausal("unlock", "--all")
	require.Contains(t, alice.runCausal("lock", "Maps", crate), "Skipped mergeable files")
	studio.expectLocks(docks+":alice", harbor+":alice", crate+":alice")
	require.Contains(t, alice.expectRefusal(exitRefused, "lock", notes), "mergeable")
}

func TestLockReportsEachMistypedPathAndNoDeletedFile(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("rm", "--quiet", docks)
	alice.RunGit("commit", "--message", "Delete the docks")

	output := alice.runCausal("lock", "Harbor.umap", "Maps/Habror.umap", docks)

	testcluster.RequireContainsAll(t, output, "Harbor.umap does not exist", "Maps/Habror.umap does not exist")
	if count := strings.Count(output, "does not exist"); count != 2 {
		t.Fatalf("%d files are reported as absent; expected 2:\n%s", count, output)
	}
	alice.runCure(output)
	studio.expectLocks(docks+":alice", "Maps/Habror.umap:alice")
}

func TestLockMakesAReadOnlyFileWritable(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	require.NoError(t, os.Chmod(alice.GetPath(harbor), 0o444))
	alice.runCausal("lock", harbor)
	if info, err := os.Stat(alice.GetPath(harbor)); err != nil || info.Mode()&0o200 == 0 {
		t.Fatalf("%s is not writable: %v, %v", harbor, info, err)
	}
}

func TestUnpushedBranchJoinsItsUpstreamsScope(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.runCausal("lock", harbor)
	// The release has no commit of its own, so only the upstream tells the scopes apart.
	alice.runCure(alice.runCausal("scope", "create", "release"))
	alice.RunGit("switch", "-c", "fix-detail", "origin/release")

	require.Contains(t, alice.runCausal("lock", harbor), "scope release")
	if refs := alice.RunGit("ls-remote", "origin", "fix*"); refs != "" {
		t.Fatalf("locking pushed %s", refs)
	}
	alice.WriteFile(harbor, "harbor r1")
	alice.runCausal("submit", "-m", "Fix the harbor")
	studio.expectPushed("fix-detail", harbor, "harbor r1")
	studio.expectLocks(harbor + ":bob")
}

func TestSyncTakesOnlyTheMissingFileAndPublishesNoLocalWork(t *testing.T) {
	t.Parallel()
	for _, branch := range []string{"main", "unpushed"} {
		t.Run(branch, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
			alice.RunGit("switch", "-c", "props")
			alice.edit(crate, "crate v1")
			revision := alice.edit(harbor, "harbor v1")
			bob.RunGit("checkout", "-B", branch)
			bob.CommitFile("private.txt", "unpushed")
			bob.WriteFile(notes, "staged")
			bob.RunGit("add", notes)
			bob.WriteFile(notes, "uncommitted")
			refs := bob.RunGit("ls-remote", "origin")

			bob.runCausal("lock", "--sync", harbor)

			bob.expectFile(harbor, "harbor v1")
			bob.expectFile(crate, "crate v0")
			bob.expectFile("private.txt", "unpushed")
			bob.expectChanges("MM " + notes)
			require.Contains(t, bob.RunGit("log", "-1", "HEAD~1"), "Causal-Carry: "+revision)
			require.Equal(t, refs, bob.RunGit("ls-remote", "origin"))
			_, err := alice.TryRun("git", "fetch", "origin", bob.GetRevision("HEAD"))
			require.Error(t, err, "the sync published an unpushed commit")
			bob.WriteFile(harbor, "harbor v2")
			bob.runCausal("submit", "-m", "Edit the harbor", harbor)
			bob.expectChanges("MM " + notes)
			studio.expectPushed(branch, harbor, "harbor v2")
		})
	}
}

func TestSyncCarriesRevertsDeletesAndNewFiles(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v0")
	alice.runCausal("lock", docks)
	alice.RunGit("mv", docks, "Props/Pier.umap")
	alice.runCausal("submit", "-m", "Rename the docks")

	bob.runCure(bob.expectRefusal(exitBehind, "lock", harbor, docks, "props/pier.umap"))

	bob.expectFile(harbor, "harbor v0")
	bob.expectFile("Props/Pier.umap", "docks v0")
	if _, err := os.Stat(bob.GetPath(docks)); err == nil {
		t.Fatalf("%s still exists", docks)
	}
	studio.expectLocks(harbor+":bob", docks+":bob", "Props/Pier.umap:bob")
}

func TestSyncWorksWhenOtherLocalChangesBlockAPull(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.CommitFile(notes, "alice\n"+seededNotes)
	alice.edit(harbor, "harbor v1")
	bob.WriteFile(notes, seededNotes+"bob\n")

	bob.runCausal("lock", "--sync", harbor)
	bob.expectFile(harbor, "harbor v1")
	bob.expectFile(notes, seededNotes+"bob\n")

	bob.WriteFile(harbor, "harbor v2")
	require.Contains(t, bob.runCausal("submit", "-m", "Edit the harbor", harbor), "was not updated")
	studio.expectLocks()
	bob.runCausal("submit", "-m", "Add a note")
	bob.expectChanges()
	studio.expectPushed("main", notes, "alice\n"+seededNotes+"bob\n")
	studio.expectPushed("main", harbor, "harbor v2")
	if count := strings.Count(bob.RunGit("log", "--no-merges", "--format=%s"), "Edit the harbor"); count != 1 {
		t.Fatalf("the edit landed %d times", count)
	}
}

func TestSyncNeverOverwritesALocalEdit(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.edit(harbor, "harbor v1")
	bob.WriteFile(harbor, "bob's only copy")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "lock", harbor), "git causal rescue")
	refusal := bob.expectRefusal(exitLocalEdits, "lock", "--sync", harbor)
	bob.expectFile(harbor, "bob's only copy")
	studio.expectLocks()

	bob.runCure(refusal)
	bob.runCausal("lock", harbor)
	bob.expectFile(harbor, "harbor v1")
}

func TestSyncResumesAfterAnInterruptedCheckout(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.edit(harbor, "harbor v1")
	alice.edit(docks, "docks v1")
	// A checkout that dies has written some files and removed others.
	bob.WriteFile(harbor, "harbor v1")
	require.NoError(t, os.Remove(bob.GetPath(docks)))

	bob.runCure(bob.expectRefusal(exitLocalEdits, "lock", "--sync", harbor, docks))

	bob.expectFile(docks, "docks v1")
	bob.expectChanges()
}

func TestSyncAfterAnUnpushedMergeKeepsTheEditOnTop(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("pull", "origin", "props")
	bob.CommitFile(harbor, "harbor v2")

	bob.runCure(bob.expectRefusal(exitBehind, "lock", harbor))
	bob.runCausal("submit")

	studio.expectPushed("main", harbor, "harbor v2")
	studio.expectLocks()
}

func TestUnlockRefusesWhileEditsAreUnpushed(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "work")
	alice.runCausal("lock", harbor, docks)
	alice.WriteFile(docks, "docks v1")
	alice.expectRefusal(exitLocalEdits, "unlock", docks)
	alice.runCausal("unlock", "--force", docks)
	alice.expectFile(docks, "docks v1")

	alice.CommitFile(harbor, "harbor v1")
	alice.expectRefusal(exitLocalEdits, "unlock", "--all")
	bob.expectRefusal(exitHeld, "unlock", harbor)
	bob.expectRefusal(exitDenied, "unlock", "--force", harbor)
	alice.RunGit("switch", "main")
	alice.runCure(alice.expectRefusal(exitLocalEdits, "unlock", harbor))
	studio.expectLocks()
	studio.expectPushed("work", harbor, "harbor v1")
}

func TestUnlockRefusesWhileAnotherWorktreeHasEdits(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	lighting := alice.enter(t.TempDir())
	alice.RunGit("worktree", "add", "-b", "lighting", lighting.Directory, "main")
	// A stock client's lock belongs to no working copy, so every worktree may release it.
	lighting.RunGit("push", "--set-upstream", "origin", "lighting")
	lighting.RunGit("lfs", "lock", harbor)
	lighting.WriteFile(harbor, "harbor v1")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "unlock", "--all"))

	studio.expectPushed("lighting", harbor, "harbor v1")
	studio.expectLocks()
}

func TestSyncKeepsNewFilesThatTheBranchAlsoAdded(t *testing.T) {
	t.Parallel()
	const barrel = "Props/Barrel.uasset"
	for name, hideFile := range map[string]func(artist){
		"outside a sparse checkout": func(a artist) { a.RunGit("sparse-checkout", "set", "--cone", "--sparse-index", "Maps") },
		"ignored":                   func(a artist) { a.WriteFile(".git/info/exclude", "Barrel.*\n") },
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
			hideFile(alice)
			alice.WriteFile(barrel, "alice's barrel")
			bob.addFiles(barrel)
			bob.edit(harbor, "harbor v1")

			alice.runCausal("lock", "--sync", harbor)

			alice.expectFile(harbor, "harbor v1")
			alice.expectFile(barrel, "alice's barrel")
			// Had the pull gone through, alice's file would pass for an edit of bob's.
			require.Empty(t, alice.RunGit("ls-tree", "HEAD", barrel))
		})
	}
}
