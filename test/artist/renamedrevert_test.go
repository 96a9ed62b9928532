package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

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

func TestRevertOfASquashedChangeInTheResolutionOfAConflictConflicts(t *testing.T) {
	// Each case has the first line of the resolution, and the source of the later merge.
	runForEachCommand(t, func(s *studio, arguments string) {
		resolvedLine, sourceBranch, _ := strings.Cut(arguments, " ")
		alice, bob := landAsSquash(s)
		alice.RunGit("switch", "--create", "other", "main")
		alice.CommitFile(notes, strings.Replace(seededNotes, "one", "other", 1))
		alice.RunGit("switch", "props")
		alice.RunExpectingFailure("CONFLICT", "git", "merge", "other")
		resolvedNotes := strings.Replace(seededNotes, "one", resolvedLine, 1)
		alice.CommitFile(notes, resolvedNotes)
		alice.RunGit("push")
		merger := map[string]artist{"props": bob, "main": alice}[sourceBranch]

		refusal := merger.RunExpectingFailure("text files have conflicts: "+notes, "git", "causal", "merge", sourceBranch)

		expectedConflict := map[string]string{"props": "cheat\n=======\n" + resolvedLine, "main": resolvedLine + "\n=======\ncheat"}
		require.Contains(s.t, merger.ReadFile(notes), expectedConflict[sourceBranch])
		merger.WriteFile(notes, resolvedNotes+"bob\n")
		merger.runCure(refusal)
		s.expectPushed(merger.RunGit("branch", "--show-current"), notes, resolvedNotes+"bob\n")
	}, "one props", "one main")
}

func TestMergeAfterASquashHasNoConflictIfAResolutionKeptTheChange(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	alice.RunGit("switch", "--create", "other", "main")
	alice.CommitFile(notes, strings.NewReplacer("one", "other", "four", "other").Replace(seededNotes))
	alice.RunGit("switch", "props")
	alice.RunExpectingFailure("CONFLICT", "git", "merge", "other")
	resolvedNotes := strings.Replace(cheatNotes, "four", "other", 1)
	alice.CommitFile(notes, resolvedNotes)
	alice.RunGit("push")

	bob.Run("sh", "-c", "git causal merge props && "+causalSubmit)

	s.expectPushed("main", notes, resolvedNotes+"bob\n")
}

func TestRevertOfASquashedChangeConflictsIfOtherChangesOverlap(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	alice.CommitFile(notes, cheatNotes+"alice\n")
	alice.CommitFile(notes, seededNotes)
	alice.RunGit("push")

	bob.RunExpectingFailure("text files have conflicts: "+notes, "git", "causal", "merge", "props")

	require.Contains(t, bob.ReadFile(notes), "HEAD\ncheat\n=======\none\n")
}

func TestMergeOfARestoredFunctionAmongRepeatedLinesHasNoConflict(t *testing.T) {
	formatFunctions := func(names string) (text string) {
		for name := range strings.FieldsSeq(names) {
			text += name + "()\n{\n    call_" + name + "();\n}\n\n"
		}
		return text
	}
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(notes, formatFunctions("a b c d e"))
	alice.runCausal("submit")
	alice.RunGit("switch", "--create", "props")
	for _, names := range []string{"a c d e", "a b c d e", "a b c d e f"} {
		alice.CommitFile(notes, formatFunctions(names))
	}
	alice.runCausal("submit")
	bob := s.joinWithClone("bob", "a")
	bob.CommitFile(notes, formatFunctions("b n c d e"))
	bob.runCausal("submit")

	bob.runCausal("merge", "props")

	bob.expectFile(notes, formatFunctions("b n c d e f"))
}
