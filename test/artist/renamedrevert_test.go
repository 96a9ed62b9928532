package artist_test

import (
	"strings"
	"testing"
)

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
