package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A stash, like a pull, leaves ORIG_HEAD on its branch.
func TestSubmitAsksAboutAFailedSwitchToTheBranchOfTheLastStash(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.RunGit("switch", "--create", "wip")
	alice.CommitFile(notes, "private\n")
	alice.CommitFile("z.slow", "large\n")
	alice.WriteFile(notes, "stashed\n")
	alice.RunGit("stash")
	alice.RunGit("switch", "main")
	alice.failSwitchToWIP()

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing"))

	alice.expectChanges()
}

func TestSubmitDropsNoRevertOfAPickedChangeThatAColleagueHasPartlyEdited(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.CommitFile(notes, seededNotes+"// comment\ncheat\n")
	alice.CommitFile(notes, seededNotes)
	bob.submitFiles(map[string]string{notes: seededNotes + "// Comment.\ncheat\n"})

	alice.RunExpectingFailure("would drop your revert", "git", "causal", "submit")
}

func TestKnownIssueRestoredLineThatAColleagueChangedCountsAsADroppedRevert(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.CommitFile(notes, "one\ntwo\nthree\nfour\nfive\nsix\n")
	alice.CommitFile(notes, seededNotes)
	bob.submitFiles(map[string]string{notes: "one\ntwo\nthree\nfour\nfive\nsix\nbob\n"})

	alice.RunExpectingFailure("would drop your revert", "git", "causal", "submit") // A fix merges bob's line.
}

func TestKnownIssueMergeOfAnUnknownBranchSucceedsAfterAnUnpushedMerge(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	bob.RunGit("switch", "--create", "props")
	bob.submitFiles(map[string]string{notes: "bob\n"})
	alice.CommitFile(readme, "alice\n")
	alice.runCausal("merge", "props")

	require.Contains(t, alice.runCausal("merge", "porps"), "already contains") // A fix refuses the name.
}
