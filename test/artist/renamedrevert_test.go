package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestRevertOfACarriedSidecarThatWasThenMovedConflicts(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(1, 1024)
	alice.edit(harbor, "harbor v2")
	bob.runCausal("lock", "--sync", harbor)
	bob.runCausal("submit", "--land")
	alice.submitSettings(0, 1024)
	alice.RunGit("mv", harborMeta, pier+".meta")
	alice.submitMove(harbor, pier)

	refusal := bob.RunExpectingFailure("text files have conflicts", "git", "causal", "merge", "props")

	require.Equal(t, pier+".meta", bob.RunGit("diff", "--name-only", "--diff-filter=U"))
	require.Contains(t, bob.ReadFile(pier+".meta"), "HEAD\nreadable: 1\n=======\nreadable: 0\n")
	bob.WriteFile(pier+".meta", formatSettings(harborGUID, 0, 1024))
	bob.runCure(refusal)
	s.expectPushed("main", pier+".meta", formatSettings(harborGUID, 0, 1024))
	s.expectPushed("main", pier, "harbor v2")
	require.Empty(t, bob.RunGit("ls-tree", "origin/main", harbor, harborMeta))
}

func TestRevertOfASquashedChangeConflictsAfterARename(t *testing.T) {
	// Each case names the branch that reverts, the one that renames, and the source of the merge.
	runForEachCommand(t, func(s *studio, branches string) {
		const renamedNotes = "renamed.txt"
		names := strings.Fields(branches)
		alice, bob := landAsSquash(s)
		userByBranch := map[string]artist{"props": alice, "main": bob}
		reverter, renamer := userByBranch[names[0]], userByBranch[names[1]]
		merger := map[string]artist{"props": bob, "main": alice}[names[2]]
		reverter.CommitFile(notes, strings.Replace(reverter.ReadFile(notes), "cheat", "one", 1))
		reverter.RunGit("push")
		renamer.RunGit("mv", notes, renamedNotes)
		renamer.RunGit("commit", "--message", "Rename the notes")
		renamer.RunGit("push")

		refusal := merger.RunExpectingFailure("these text files have conflicts", "git", "causal", "merge", names[2])

		require.Equal(s.t, renamedNotes, merger.RunGit("diff", "--name-only", "--diff-filter=U"))
		expectedConflict := "HEAD\none\n=======\ncheat\n"
		if names[0] == names[2] {
			expectedConflict = "HEAD\ncheat\n=======\none\n"
		}
		require.Contains(s.t, merger.ReadFile(renamedNotes), expectedConflict)
		merger.WriteFile(renamedNotes, seededNotes+"bob\n")
		merger.runCure(refusal)
		targetBranch := merger.RunGit("branch", "--show-current")
		s.expectPushed(targetBranch, renamedNotes, seededNotes+"bob\n")
		require.Empty(s.t, merger.RunGit("ls-tree", "origin/"+targetBranch, notes))
	}, "props props props", "props props main", "props main props", "props main main", "main props props", "main main props")
}

func TestMergeAfterASquashAnEditAndARenameHasNoConflict(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	editedNotes := strings.Replace(cheatNotes, "four", "alice", 1)
	alice.CommitFile(notes, editedNotes)
	alice.RunGit("mv", notes, "renamed.txt")
	alice.RunGit("commit", "--message", "Rename the notes")
	alice.RunGit("push")

	bob.Run("sh", "-c", "git causal merge props && "+causalSubmit)

	s.expectPushed("main", "renamed.txt", editedNotes+"bob\n")
}

func TestKnownIssueMergeDropsARevertThatIsTheResolutionOfAConflict(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	alice.RunGit("switch", "--create", "other", "main")
	alice.CommitFile(notes, strings.Replace(seededNotes, "one", "other", 1))
	alice.RunGit("switch", "props")
	alice.RunExpectingFailure("CONFLICT", "git", "merge", "other")
	alice.CommitFile(notes, seededNotes)
	alice.RunGit("push")

	output, err := bob.TryRun("git", "causal", "merge", "props")

	if err != nil {
		require.Contains(t, output, "text files have conflicts")
	}
	testcluster.FailIfFixed(t, err != nil || bob.ReadFile(notes) == seededNotes+"bob\n", output)
	bob.expectFile(notes, cheatNotes+"bob\n")
}
