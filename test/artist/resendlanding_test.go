package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// startStudioWithLostBranch returns a studio in which alice has pushed two edits of harbor and one of notes to props since the backup.
func startStudioWithLostBranch(t *testing.T) (_ *studio, alice, bob artist, restore func()) {
	s, restore := startRestorableStudio(t)
	alice, bob = s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "draft")
	alice.edit(harbor, "harbor v1")
	alice.WriteFile(notes, "alice\n")
	alice.runCausal("submit", "-m", "Edit the notes")
	return s, alice, bob, restore
}

func TestResendKeepsTheLandingOfAMissingBranch(t *testing.T) {
	t.Parallel()
	for name, prepareLanding := range map[string]func(bob artist){
		"fast-forward": func(artist) {},
		"merge":        func(bob artist) { bob.edit(docks, "docks v1") },
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostBranch(t)
			prepareLanding(bob)
			bob.runCausal("merge", "props")
			bob.runCausal("submit")
			expectedDocks := bob.ReadFile(docks)
			restore()

			require.Contains(t, bob.expectRefusal(exitLocalEdits, "resend"), "landed missing commits of alice")
			alice.runCausal("resend")
			bob.runCausal("resend")

			s.expectPushed("main", harbor, "harbor v1")
			s.expectPushed("main", notes, "alice\n")
			s.expectPushed("main", docks, expectedDocks)
			bob.expectNothingToResend()
		})
	}
}

func TestResendKeepsALandingThatTheServerMerged(t *testing.T) {
	s, alice, bob, restore := startStudioWithLostBranch(t)
	bob.runCausal("merge", "props")
	carol := s.joinWithClone("carol", "a")
	carol.edit(docks, "docks v1")
	bob.runCausal("submit")
	restore()

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "resend"), "landed missing commits of alice on main")
	alice.runCausal("resend")
	bob.runCausal("resend")
	carol.runCausal("resend")

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", docks, "docks v1")
}

func TestResendOfAllRepeatsTheLandingOfABranchThatCameBackAsCopies(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	bob.edit(docks, "docks v1")
	alice.RunGit("pull")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "draft")
	alice.edit(harbor, "harbor v1")
	bob.runCausal("merge", "props")
	bob.runCausal("submit")
	restore()
	alice.runCausal("resend")

	bob.runCure(bob.expectRefusal(exitLocalEdits, "resend"))

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", docks, "docks v1")
	bob.expectNothingToResend()
}

func TestResendSendsABranchWhoseLastVersionWasResentFirst(t *testing.T) {
	t.Parallel()
	for name, takeVersion := range map[string]func(bob artist){
		"squash": func(bob artist) {
			bob.runCausal("merge", "--squash", "props")
			bob.runCausal("submit")
		},
		"carry": func(bob artist) { bob.edit(harbor, "harbor v2") },
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostBranch(t)
			takeVersion(bob)
			expected := bob.ReadFile(harbor)
			restore()
			bob.runCausal("resend")

			require.Contains(t, alice.runCausal("resend"), "Earlier versions of "+harbor)

			s.expectPushed("props", harbor, "harbor v1")
			s.expectPushed("props", notes, "alice\n")
			s.expectPushed("main", harbor, expected)
			alice.expectNothingToResend()
		})
	}
}

func TestKnownIssueResendOmitsAMissingTrunkCommitThatABranchHadMerged(t *testing.T) {
	s, restore := startStudioWithTeamBranch(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("switch", "team")
	bob.runCausal("merge", "main")
	bob.runCausal("submit")
	restore()

	bob.runWronglyAccepted("causal", "resend")
	alice.runCausal("resend")
	bob.runCausal("resend")

	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "team")
	testcluster.FailIfFixed(t, carol.ReadFile(harbor) == "harbor v1", "team has the edit")
	carol.runCausal("merge", "main")
	carol.expectFile(harbor, "harbor v1")
}

func TestResendOfAllRepeatsALandingWithoutADraftThatTheCloneLacks(t *testing.T) {
	t.Parallel()
	for name, advanceTrunk := range map[string]func(s *studio){
		"unchanged trunk": func(*studio) {},
		"advanced trunk": func(s *studio) {
			carol := s.joinWithClone("carol", "a")
			carol.CommitFile("carol.txt", "carol\n")
			carol.runCausal("submit")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostBranch(t)
			bob.runCausal("merge", "props")
			bob.runCausal("submit")
			bob.edit(docks, "docks v1")
			restore()
			advanceTrunk(s)
			require.Contains(t, bob.expectRefusal(exitLocalEdits, "resend"), "resend --all")
			bob.CommitFile("later.txt", "later\n")
			require.Contains(t, bob.expectRefusal(exitLocalEdits, "submit"), "git causal resend")

			require.Contains(t, bob.runCausal("resend", "--all"), "Earlier versions of "+harbor)

			bob.runCausal("submit")
			bob.expectNothingToResend()
			s.expectPushed("main", harbor, "harbor v1")
			s.expectPushed("main", notes, "alice\n")
			s.expectPushed("main", docks, "docks v1")
			s.expectPushed("main", "later.txt", "later\n")
			alice.runCausal("resend")
			s.expectPushed("props", harbor, "harbor v1")
		})
	}
}

func TestResendRepeatsTheLandingOfABranchThatTheServerRebuilt(t *testing.T) {
	s, restore := startStudioWithTeamBranch(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "team")
	alice.CommitFile(notes, "alice\n")
	alice.runCausal("submit")
	bob.runCausal("merge", "team")
	bob.runCausal("submit")
	bob.edit(docks, "docks v1")
	restore()
	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "team")
	carol.CommitFile("carol.txt", "carol\n")
	carol.runCausal("submit")
	alice.runCausal("resend")

	bob.runCausal("resend")

	s.expectPushed("main", notes, "alice\n")
	s.expectPushed("main", docks, "docks v1")
	bob.expectNothingToResend()
}
