package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeOffersBothSidesOfAConflictWithASymbolicLink(t *testing.T) {
	t.Parallel()
	const createLink, editText = "ln -sf Maps/readme.txt " + notes, "echo edit > " + notes
	for name, test := range map[string]struct {
		theirCommand, ourCommand string
		cureIndex                int
		expectedContent          string
	}{
		"our edit":   {createLink, editText, 0, "edit\n"},
		"their link": {createLink, editText, 1, "maps\n"},
		"our link":   {editText, createLink, 0, "maps\n"},
		"their edit": {editText, createLink, 1, "edit\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			alice.Run("sh", "-c", test.theirCommand+" && git causal submit -m Theirs")
			bob.Run("sh", "-c", test.ourCommand)
			require.Contains(t, bob.expectRefusal(exitLocalEdits, "submit", "-m", "Ours"), "git causal merge")

			refusal := bob.expectRefusal(exitLocalEdits, "merge")

			require.Equal(t, 1, strings.Count(refusal, "--ours "+notes), refusal)
			bob.expectChanges()
			bob.Run("sh", "-c", listCures(refusal)[test.cureIndex])
			bob.runCausal("submit")
			s.expectPushed("main", notes, test.expectedContent)
			s.expectPushed("main", readme, "maps\n")
		})
	}
}

func TestLockSelectsAnAssetThatADirectoryHasReplaced(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("rm", harbor)
	alice.WriteFile(harbor+"/part.txt", "part\n")
	refusal, err := alice.TryRun("git", "causal", "submit", "-m", "Split the harbor")
	require.Error(t, err)

	alice.runCure(refusal)

	alice.runCausal("submit")
	s.expectPushed("main", harbor+"/part.txt", "part\n")
	s.expectLocks()
}

func TestSubmitOmitsAnotherFileThatDiffersOnlyInLetterCase(t *testing.T) {
	t.Parallel()
	for arguments, expectedPaths := range map[string]string{
		"notes.txt":           "notes.txt",
		"Notes.txt":           "Notes.txt\nNotes.txt.meta",
		"notes.txt Notes.txt": "Notes.txt\nNotes.txt.meta\nnotes.txt",
		"notes.txt .":         "Notes.txt\nNotes.txt.meta\nnotes.txt",
	} {
		t.Run(arguments, func(t *testing.T) {
			alice := newStudio(t).joinWithClone("alice", "a")
			for _, path := range []string{notes, "Notes.txt", "Notes.txt.meta"} {
				alice.WriteFile(path, path+"\n")
			}

			alice.Run("sh", "-c", "git causal submit -m Notes "+arguments)

			require.Equal(t, expectedPaths, alice.RunGit("diff", "--name-only", "origin/main~", "origin/main"))
		})
	}
}

func TestSubmitOfOneSpellingCommitsBothHalvesOfACaseRename(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.Run("mv", notes, "Notes.txt")

	alice.runCausal("submit", "-m", "Rename the notes", "Notes.txt")

	alice.expectChanges()
}
