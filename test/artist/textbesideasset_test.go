package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const lockableLevel = "Maps/Level.unity"

// joinWithLockableText returns two users on main, where lockableLevel would need a lock.
func joinWithLockableText(t *testing.T) (s *studio, alice, bob artist) {
	s = newStudio(t)
	alice = s.join("alice", "a")
	alice.CommitFile("Maps/.gitattributes", "*.unity lockable\n")
	alice.runCausal("submit")
	return s, alice, s.joinWithClone("bob", "b")
}

func TestEditOfATextFileConflictsWithItsRenameToALockablePath(t *testing.T) {
	t.Parallel()
	editedNotes := strings.Replace(seededNotes, "one", "edited", 1)
	edit := func(user artist) { user.WriteFile(notes, editedNotes) }
	rename := func(user artist) { user.RunGit("mv", notes, lockableLevel) }
	for name, changes := range map[string][2]func(artist){"the edit is local": {rename, edit}, "the rename is local": {edit, rename}} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithLockableText(t)
			changes[0](alice)
			alice.runCausal("submit", "-m", "Change the notes first")
			changes[1](bob)

			bob.expectRefusal(exitLocalEdits, "submit", "-m", "Change the notes")

			refusal := bob.expectRefusal(exitLocalEdits, "merge")
			require.Contains(t, refusal, "text files have conflicts: "+notes)
			bob.runCure(refusal)
			s.expectPushed("main", notes, editedNotes)
			s.expectPushed("main", lockableLevel, seededNotes)
		})
	}
}

func TestEditOfAMergedSubmitConflictsWithItsRenameToALockablePath(t *testing.T) {
	const draft = "draft.txt"
	content := strings.Repeat("a line of the draft\n", 20)
	s, alice, bob := joinWithLockableText(t)
	alice.edit(docks, "docks v1")
	bob.CommitFile(draft, content)
	bob.RunGit("push", "origin", "HEAD:refs/for/main")
	alice.RunGit("pull")
	alice.RunGit("mv", draft, lockableLevel)
	alice.runCausal("submit", "-m", "Rename the draft")
	bob.CommitFile(draft, content+"edited\n")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge"), "text files have conflicts: "+draft)

	bob.RunGit("commit", "--no-edit", "--include", draft)
	bob.runCausal("submit")
	s.expectPushed("main", draft, content+"edited\n")
	s.expectPushed("main", lockableLevel, content)
}

func TestSubmitStopsAtADeleteOfATextFileThatWasRenamedToALockablePath(t *testing.T) {
	s, alice, bob := joinWithLockableText(t)
	alice.RunGit("mv", notes, lockableLevel)
	alice.runCausal("submit", "-m", "Rename the notes")
	bob.RunGit("rm", "--quiet", notes)

	refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Delete the notes")

	merged := bob.runCure(refusal)
	require.Contains(t, merged, "Added "+lockableLevel)
	bob.runCure(merged)
	s.expectPushed("main", lockableLevel, seededNotes)
}

func TestMergeAsksAboutATextFileThatOneSideDeletedAndTheOtherMadeBinary(t *testing.T) {
	t.Parallel()
	for name, isKept := range map[string]bool{"ours": false, "theirs": true} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithLockableText(t)
			alice.RunGit("rm", "--quiet", notes)
			alice.runCausal("submit", "-m", "Delete the notes")
			bob.RunGit("switch", "-c", "props")
			bob.WriteFile(notes, "n\x00o\x00")
			bob.runCausal("submit", "-m", "Change the encoding")

			require.Contains(t, alice.expectRefusal(exitLocalEdits, "merge", "props"), "conflicting versions of "+notes)

			alice.runCure(alice.runCausal("merge", "props", "--"+name, notes))
			require.Equal(t, s.getTip("main"), alice.GetRevision("HEAD"))
			require.Equal(t, isKept, alice.isTracked(notes))
		})
	}
}

func TestExecutableBitOfAnAssetSurvivesAnotherBranchsEdit(t *testing.T) {
	t.Parallel()
	makeExecutable := func(user artist) {
		user.Run("chmod", "+x", harbor)
		user.RunGit("commit", "--all", "--message", "Make the harbor executable")
		user.runCausal("submit")
	}
	for name, combine := range map[string]func(alice, bob artist){
		"a carry": func(_, bob artist) {
			makeExecutable(bob)
			bob.runCausal("lock", "--sync", harbor)
			bob.runCausal("submit", "--land")
		},
		"a merge": func(alice, bob artist) {
			bob.edit(harbor, "harbor v2")
			makeExecutable(alice)
			bob.runCure(bob.runCausal("merge", "props"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithLockableText(t)
			alice.RunGit("switch", "-c", "props")
			alice.edit(harbor, "harbor v1")

			combine(alice, bob)

			require.Contains(t, bob.RunGit("ls-tree", s.getTip("main"), harbor), "100755")
		})
	}
}

func TestSubmitOfAFileInADirectoryNeedsTheDeleteOfTheFileThatItReplaced(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.RunGit("rm", "--quiet", notes)
	alice.WriteFile(notes+"/first.txt", "first\n")
	alice.WriteFile("other.txt", "other\n")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Split the notes", notes+"/first.txt", "other.txt"))

	s.expectPushed("main", notes+"/first.txt", "first\n")
}

func TestMergeAfterASquashAcceptsTheTrunksLaterChanges(t *testing.T) {
	t.Parallel()
	editedNotes := strings.Replace(seededNotes, "one", "edited", 1)
	for name, row := range map[string]struct{ onProps, onMain, verify func(user artist) }{
		"a rename of an edited text file": {
			func(alice artist) { alice.WriteFile(notes, editedNotes); alice.WriteFile("Maps/New.umap", "new v0") },
			func(bob artist) {
				bob.RunGit("mv", notes, "moved.txt")
				bob.runCausal("lock", "Maps/New.umap")
				bob.WriteFile("Maps/New.umap", "new v1")
			},
			func(alice artist) { alice.expectAbsent(notes); alice.expectFile("moved.txt", editedNotes) },
		},
		"a binary at the path of a deleted text file": {
			func(alice artist) { alice.RunGit("rm", "--quiet", notes) },
			func(bob artist) { bob.WriteFile(notes, "n\x00o\x00") },
			func(alice artist) { alice.expectFile(notes, "n\x00o\x00") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, alice, bob := joinWithLockableText(t)
			alice.RunGit("switch", "-c", "props")
			row.onProps(alice)
			alice.runCausal("submit", "-m", "Change props")
			bob.runCure(bob.runCausal("merge", "--squash", "props"))
			row.onMain(bob)
			bob.runCausal("submit", "-m", "Change main")

			alice.runCure(alice.runCausal("merge", "main"))

			row.verify(alice)
		})
	}
}
