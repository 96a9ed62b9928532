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
