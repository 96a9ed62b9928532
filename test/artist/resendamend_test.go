package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestResendOmitsAProvisionalCommitWhoseAmendHasLanded(t *testing.T) {
	t.Parallel()
	for name, advanceTrunk := range map[string]func(bob artist){
		"same parent": func(artist) {},
		"rebased":     func(bob artist) { bob.edit(docks, "docks v1") },
	} {
		t.Run(name, func(t *testing.T) {
			s, alice := startStudioWithCutOffClone(t)
			alice.limitToReplica(s, "c")
			alice.WriteFile("debug.txt", "debug\n")
			alice.WriteFile(notes, "new\n")
			alice.RunGit("add", ".")
			alice.Run("env", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000", "git", "commit", "-m", "Add a note")
			require.Contains(t, alice.runCausal("submit"), "provisional")
			bob := s.join("bob", "a")
			advanceTrunk(bob)
			alice.RunGit("config", "--add", "causal.replica", s.cluster.GetReplica("a").URL)
			alice.RunGit("rm", "debug.txt")
			alice.RunGit("commit", "--amend", "--no-edit")
			alice.runCausal("submit")

			require.Contains(t, alice.runCausal("resend"), "has your newer version of it")

			bob.RunGit("pull")
			bob.expectFile(notes, "new\n")
			require.Empty(t, bob.RunGit("ls-files", "debug.txt"))
			require.Empty(t, alice.RunGit("ls-files", "debug.txt"))
			require.Empty(t, alice.listKeptRefs())
		})
	}
}

func TestResendSendsALostCommitWithTheAuthorTimeOfACherryPickedOne(t *testing.T) {
	s, restore := startStudioWithTeamBranch(t)
	bob := s.joinWithClone("bob", "a")
	for _, path := range []string{"one.txt", "two.txt"} {
		bob.WriteFile(path, path)
		bob.RunGit("add", path)
		bob.Run("env", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000", "git", "commit", "-m", "Write "+path)
	}
	bob.RunGit("push")
	restore()
	bob.RunGit("fetch")
	bob.RunGit("switch", "-c", "urgent", "origin/main")
	bob.RunGit("cherry-pick", "main")
	bob.RunGit("commit", "--amend", "-m", "Urgent fix")
	bob.RunGit("push", "origin", "HEAD:main")
	bob.RunGit("switch", "main")

	bob.runCausal("resend")

	s.expectPushed("main", "one.txt", "one.txt")
	s.expectPushed("main", "two.txt", "two.txt")
}

func TestKnownIssueResendOmitsALostCommitWithTheAuthorTimeAndAPathOfACherryPickedOne(t *testing.T) {
	s, restore := startStudioWithTeamBranch(t)
	bob := s.joinWithClone("bob", "a")
	for _, path := range []string{"one.txt", "two.txt"} {
		bob.WriteFile(path, path)
		bob.WriteFile("index.txt", path)
		bob.RunGit("add", path, "index.txt")
		bob.Run("env", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000", "git", "commit", "-m", "Write "+path)
	}
	bob.RunGit("push")
	omittedCommit := bob.GetRevision("HEAD~")
	restore()
	bob.RunGit("fetch")
	bob.RunGit("switch", "-c", "urgent", "origin/main")
	bob.RunGit("checkout", "main", "--", "two.txt", "index.txt")
	bob.RunGit("commit", "--date=1700000000 +0000", "-m", "Urgent fix")
	bob.RunGit("push", "origin", "HEAD:main")
	bob.RunGit("switch", "main")

	output := bob.runCausal("resend")

	testcluster.FailIfFixed(t, s.joinWithClone("carol", "a").RunGit("ls-files", "one.txt") != "", output)
	require.Contains(t, output, "git cherry-pick "+omittedCommit[:12])
}
