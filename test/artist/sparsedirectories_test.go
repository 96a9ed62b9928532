package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitKeepsANewDirectoryInTheSparseCheckout(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithCloneOptions("alice", "--dir", "Maps")
	alice.WriteFile(".git/info/exclude", "*.psd\n")
	alice.WriteFile("Boats/Export/Boat.umap", "export")
	alice.WriteFile("Boats/Source/Boat.psd", "source")
	studio.join("bob", "a").edit(docks, "docks v1")
	alice.runCausal("submit", "-m", "Add a boat", "Boats/Export/Boat.umap")

	alice.RunGit("sparse-checkout", "add", "Props")
	alice.expectFile("Boats/Export/Boat.umap", "export")
	alice.expectFile("Boats/Source/Boat.psd", "source")
}

func TestAdvisedCheckoutOfADirectoryKeepsIgnoredFilesAndLocalChanges(t *testing.T) {
	studio := newStudio(t)
	studio.join("bob", "a").addFiles("Boats/Boat.umap")
	alice := studio.joinWithCloneOptions("alice", "--dir", "Maps")
	alice.WriteFile(".git/info/exclude", "*.psd\n")
	alice.WriteFile("Boats/Boat.psd", "source")
	alice.WriteFile(notes, "staged")
	alice.RunGit("add", notes)
	alice.WriteFile(harbor, "unstaged")
	alice.Run("rm", docks)

	alice.runCure(alice.runCausal("lock", crate))
	alice.expectFile(crate, "crate v0")
	alice.expectFile("Boats/Boat.psd", "source")
	alice.expectFile(harbor, "unstaged")
	alice.expectChanges(" D "+docks, " M "+harbor, "M  "+notes)
	require.NoFileExists(t, alice.GetPath("Boats/Boat.umap"))
	alice.edit(crate, "crate v1")
}

func TestCheckoutOfADirectoryReplacesNoFile(t *testing.T) {
	alice := newStudio(t).joinWithCloneOptions("alice", "--dir", "Maps")
	alice.expectRefusal(exitUsage, "download", "Absent")
	alice.WriteFile(crate, "another crate")
	refusal := alice.expectRefusal(exitLocalEdits, "download", "Props")
	alice.expectFile(crate, "another crate")
	require.Equal(t, "Maps", alice.RunGit("sparse-checkout", "list"))

	alice.runCure(refusal)
	alice.runCausal("download", "props")
	alice.expectFile(crate, "crate v0")
	alice.expectChanges()
}

func TestNewSubdirectoryDoesNotTurnItsParentsFilesIntoDeletes(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithCloneOptions("alice", "--dir", "Maps")
	alice.WriteFile("Props/Boats/Boat.umap", "boat")
	alice.runCausal("submit", "-m", "Add a boat", "Props/Boats/Boat.umap")
	studio.join("bob", "a").edit(docks, "docks v1")

	alice.runCausal("lock", "--sync", docks)

	alice.expectChanges()
	alice.expectFile(crate, "crate v0")
	alice.expectFile("Props/Boats/Boat.umap", "boat")
}

func TestNewSubdirectoryDoesNotHideASaveOverAnUnseenVersion(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithCloneOptions("alice", "--dir", "Maps")
	alice.WriteFile(crate, "another crate")
	alice.WriteFile("Props/Boats/Boat.umap", "boat")
	alice.RunGit("add", "--sparse", "--all")
	alice.RunGit("commit", "-m", "Add props")
	alice.RunGit("lfs", "lock", crate)

	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit"), "--overwrite-unseen")
}

func TestAdviceOfAConflictInASparseCloneCanKeepADelete(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"Maps/readme.txt", "Props/readme.txt"} {
		t.Run(path, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.submitTextFile(path)
			bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
			alice.RunGit("switch", "-c", "props")
			alice.CommitFile(path, "edited\n")
			alice.runCausal("submit")
			bob.RunGit("rm", "--sparse", path)
			bob.RunGit("commit", "-m", "Delete the text")
			bob.runCausal("submit")
			refusal := bob.expectRefusal(exitLocalEdits, "merge", "props")
			bob.Run("rm", path)

			bob.runCure(refusal)

			require.Equal(t, s.getTip("main"), bob.GetRevision("HEAD"))
			require.Equal(t, s.getTip("props"), bob.GetRevision("HEAD^2"))
			require.Empty(t, bob.RunGit("ls-tree", "HEAD", path))
		})
	}
}

func TestAdviceOfAConflictKeepsAResolvedFileThatHasLeftTheSparseCheckout(t *testing.T) {
	const path = "Props/readme.txt"
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.submitTextFile(path)
	for _, branch := range []string{"props", "main"} {
		alice.RunGit("switch", "-C", branch, "origin/main")
		alice.CommitFile(path, branch+"\n")
		alice.RunGit("push", "origin", branch)
	}
	bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
	refusal := bob.expectRefusal(exitLocalEdits, "merge", "props")
	bob.WriteFile(path, "resolved\n")
	bob.Run("sh", "-c", "git add --sparse "+path+" && git sparse-checkout reapply")

	bob.runCure(refusal)

	s.expectPushed("main", path, "resolved\n")
}
