package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// pushTypeChanges replaces a directory with a file, a file with a directory, and a file with a symbolic link.
func (a artist) pushTypeChanges() {
	a.runCausal("lock", crate, harbor)
	a.RunGit("rm", "--quiet", crate, notes, readme)
	a.WriteFile("Props", "a file")
	a.WriteFile(notes+"/nested.sh", "nested")
	a.WriteFile(harbor, "harbor v1")
	a.Run("chmod", "+x", notes+"/nested.sh")
	a.Run("ln", "-s", "Docks.umap", readme)
	a.RunGit("add", "--all")
	a.runCausal("submit", "-m", "Change the types of files")
}

func TestSyncChangesFileTypesAndRunsTheCheckoutHook(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	bob.WriteFile(".git/hooks/post-checkout", "#!/bin/sh\nprintf %s \"$*\" >../hook-arguments\n")
	bob.Run("chmod", "+x", ".git/hooks/post-checkout")
	oldHead := bob.GetRevision("HEAD")
	alice.pushTypeChanges()

	bob.runCausal("lock", "--sync", harbor)

	bob.expectChanges()
	require.Equal(t, alice.readWorkingTree(""), bob.readWorkingTree(""))
	bob.expectFile("../hook-arguments", oldHead+" "+alice.GetRevision("HEAD")+" 1")
}

func TestSyncKeepsAnIgnoredFileInADirectoryThatBecomesAFile(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	bob.WriteFile(".git/info/exclude", "*.psd\n")
	bob.WriteFile("Props/Crate.psd", "source")
	otherFiles := bob.readWorkingTree(harbor)
	alice.pushTypeChanges()

	bob.runCausal("lock", "--sync", harbor)

	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, otherFiles, bob.readWorkingTree(harbor))
}

func TestStockAbortWorksAfterASlowMerge(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	arguments := writingCommands["conflicting merge"](alice, bob)

	// Git compares ctimes in whole seconds.
	bob.runWithFault("AFTER_WRITE=sleep 1", arguments...)

	bob.RunGit("merge", "--abort")
	bob.expectChanges()
}

func TestMergeAndRestoreWriteFilesOutsideTheSparseCheckout(t *testing.T) {
	const script = "Source/boat.txt"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), artist{studio.cluster.NewUserShell("bob"), t}
	alice.CommitFile(script, "base\n")
	alice.RunGit("branch", "props")
	for _, branch := range []string{"props", "main"} {
		alice.RunGit("switch", branch)
		alice.CommitFile(script, branch+"\n")
		alice.RunGit("push", "origin", branch)
	}
	revision := alice.edit(crate, "crate v1")
	alice.edit(crate, "crate v2")
	bob.runCausal("clone", "--dir", "Maps", studio.GetURL("a"), "game")
	bob = bob.enter("game")

	refusal := bob.expectRefusal(exitLocalEdits, "merge", "props")
	require.Contains(t, bob.ReadFile(script), "<<<<<<< HEAD\nmain\n")
	bob.WriteFile(script, "resolved\n")
	bob.runCure(refusal)
	bob.runCausal("restore", "--overwrite", revision, crate)
	bob.runCausal("submit", "-m", "Restore the crate")

	studio.expectPushed("main", script, "resolved\n")
	studio.expectPushed("main", crate, "crate v1")
}
