package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// submitUnpushedWork runs the command with which output, that of resend, advises a submit. That command must lock paths.
func (a artist) submitUnpushedWork(output string, paths ...string) {
	a.t.Helper()
	require.Contains(a.t, output, "unpushed work")
	_, advice, _ := strings.Cut(output, "unpushed work")
	testcluster.RequireContainsAll(a.t, listCures(advice)[0], paths...)
	a.runCure(advice)
}

func TestResendOnAMovedBranchLeavesTheSameCommitsAsUnpushedWork(t *testing.T) {
	runWithAndWithoutRecord(t, func(t *testing.T, s *studio, alice artist) {
		restore := s.createBackup()
		alice.runCausal("lock", harbor)
		lostTip := alice.CommitFile(harbor, "harbor v1")
		alice.RunGit("push", "-o", "unlock")
		restore()
		tip := s.join("bob", "a").edit(docks, "docks v1")

		output := alice.runCausal("resend")

		require.Equal(t, []string{tip, lostTip}, []string{s.getTip("main"), alice.GetRevision("HEAD")})
		require.NotContains(t, alice.runCausal("status"), resendAdvice)
		alice.submitUnpushedWork(output, harbor)
		s.expectPushed("main", harbor, "harbor v1")
		s.expectPushed("main", docks, "docks v1")
	})
}

func TestResendRepeatsAFastForwardToAStoredCommitOnlyOnItsOldTip(t *testing.T) {
	t.Parallel()
	for name, hasMoved := range map[string]bool{"unchanged branch": false, "moved branch": true} {
		t.Run(name, func(t *testing.T) {
			s := startSingleReplicaStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
			bob.Run("sh", "-c", "git push origin main:refs/heads/staging && git switch -c feature")
			featureTip := bob.edit(docks, "docks v1")
			restore := s.createBackup()
			alice.Run("sh", "-c", "git fetch && git switch staging && git merge --ff-only origin/feature && git push")
			restore()
			if hasMoved {
				bob.RunGit("switch", "staging")
				bob.edit(crate, "crate v1")
			}

			output := alice.runCure(alice.runCausal("status"))

			require.Equal(t, !hasMoved, featureTip == s.getTip("staging"))
			if hasMoved {
				alice.submitUnpushedWork(output)
			}
			s.expectPushed("staging", docks, "docks v1")
			alice.expectNothingToResend()
		})
	}
}

func TestSubmitOfALostBranchThatWasNotResentKeepsItsScope(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=stable origin release")
	restore()
	alice.runCausal("resend", "--discard")
	alice.CommitFile(notes, "release only\n")

	refusal, err := alice.TryRun("git", "causal", "submit")

	require.Error(t, err)
	alice.runCure(refusal)
	branch, _, err := s.NewClient("admin", "a").GetBranch(t.Context(), "release")
	require.NoError(t, err)
	require.Equal(t, "stable", branch.Scope)
}

func TestResendKeepsTheRevertOfAMissingEditUntilThatIsBack(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.CommitFile(notes, "broken\n")
	alice.RunGit("push")
	bob.Run("sh", "-c", "git pull && git revert --no-edit HEAD && git push")
	tip := s.getTip("main")
	restore()

	testcluster.RequireContainsAll(t, bob.expectRefusal(exitLocalEdits, "resend"), "alice", notes)
	alice.runCausal("resend")
	bob.runCausal("resend")

	require.Equal(t, tip, s.getTip("main"))
	bob.expectNothingToResend()
}

func TestResendTakesAnotherUsersLostLandingOffTheLocalBranch(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	bob.RunGit("switch", "-c", "props")
	bob.edit(crate, "crate v1")
	restore := s.createBackup()
	bob.Run("sh", "-c", "git switch main && git merge --no-ff --no-edit props && git push")
	alice.edit(harbor, "harbor v1")
	restore()

	alice.submitUnpushedWork(alice.endWait(alice.runCausal("resend")), harbor)

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", crate, "crate v0")
}

func TestResendPublishesNoProvisionalCommitWhoseAmendHasLanded(t *testing.T) {
	s, alice := startStudioWithCutOffClone(t)
	alice.limitToReplica(s, "c")
	alice.WriteFile("debug.txt", "debug\n")
	alice.WriteFile(notes, "new\n")
	require.Contains(t, alice.runCausal("submit", "-m", "Add a note"), "provisional")
	s.join("bob", "a").edit(docks, "docks v1")
	alice.RunGit("config", "--add", "causal.replica", s.cluster.GetReplica("a").URL)
	alice.RunGit("rm", "debug.txt")
	alice.RunGit("commit", "--amend", "-m", "Another subject")
	alice.Run("sh", "-c", "git fetch && git rebase origin/main && git push")
	tip := s.getTip("main")

	require.Contains(t, alice.runCausal("resend"), "No local branch has its commits")

	require.Equal(t, []string{tip, tip}, []string{s.getTip("main"), alice.GetRevision("HEAD")})
	require.False(t, alice.isTracked("debug.txt"))
	require.Empty(t, alice.listKeptRefs())
}

func TestResendOmitsNoCommitForItsAuthorTime(t *testing.T) {
	s, restore := startRestorableStudio(t)
	bob := s.joinWithClone("bob", "a")
	for _, path := range []string{"one.txt", "two.txt"} {
		bob.WriteFile(path, path)
		bob.WriteFile("index.txt", path)
		bob.RunGit("add", path, "index.txt")
		bob.Run("env", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000", "git", "commit", "-m", "Write "+path)
	}
	bob.RunGit("push")
	lostTip := bob.GetRevision("HEAD")
	restore()
	bob.Run("sh", "-c", "git fetch && git switch -c urgent origin/main && git checkout main -- two.txt index.txt")
	bob.RunGit("commit", "--date=1700000000 +0000", "-m", "Urgent fix")
	bob.Run("sh", "-c", "git push origin HEAD:main && git switch main")

	require.Contains(t, bob.runCausal("resend"), "unpushed work on main")

	require.Equal(t, lostTip, bob.GetRevision("HEAD"))
	bob.Run("sh", "-c", "git merge --no-edit origin/main && git causal submit")
	s.expectPushed("main", "one.txt", "one.txt")
}

func TestResendPublishesNoRemovedCommitWhoseReplacementIsBack(t *testing.T) {
	t.Parallel()
	for _, replacer := range []string{"alice", "bob"} {
		t.Run(replacer, func(t *testing.T) {
			s, restore := startStudioWithTeamBranch(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			alice.RunGit("switch", "team")
			alice.CommitFile("mistake.txt", "text\n")
			alice.RunGit("push")
			user := map[string]artist{"alice": alice, "bob": bob}[replacer]
			user.Run("sh", "-c", "git fetch && git switch team && git reset --hard origin/main")
			replacement := user.CommitFile("good.txt", "text\n")
			user.RunGit("push", "--force")
			alice.Run("sh", "-c", "git fetch && git reset --hard origin/team")
			bob.Run("sh", "-c", "git fetch && git switch team")
			restore()
			bob.RunGit("push", "origin", "team")

			alice.runCausal("resend")

			require.Equal(t, []string{replacement, replacement}, []string{s.getTip("team"), alice.GetRevision("HEAD")})
			alice.expectNothingToResend()
		})
	}
}

func TestResendAfterAPruneAdvisesASubmitOfTheLastVersion(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	alice.runCausal("prune")
	restore()

	output := alice.runCausal("resend")

	require.Contains(t, output, "neither this clone nor the server has a version of "+harbor)
	s.expectPushed("main", harbor, "harbor v0")
	alice.submitUnpushedWork(output, harbor)
	s.expectPushed("main", harbor, "harbor v2")
	s.join("bob", "a").RunGit("lfs", "fetch", "--all")
}

func TestAlternatingResendsRestoreMutuallyDependentCommits(t *testing.T) {
	t.Parallel()
	for name, addLostWork := range map[string]func(alice artist){
		"retract": func(alice artist) {
			alice.edit(harbor, "harbor v1")
			alice.runCausal("retract", harbor)
		},
		"forced push": func(alice artist) {
			alice.RunGit("commit", "--amend", "-m", "Amended")
			alice.RunGit("push", "--force")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSingleReplicaStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.RunGit("switch", "-c", "team")
			alice.CommitFile("backup.txt", "in the backup\n")
			alice.RunGit("push", "-u", "origin", "team")
			restore := s.createBackup()
			addLostWork(alice)
			bob := s.joinWithClone("bob", "a")
			bob.RunGit("switch", "team")
			for index, author := range []artist{alice, bob, alice} {
				author.RunGit("pull", "--no-edit")
				author.CommitFile(notes, strings.Repeat("edit ", index+1)+"\n")
				author.RunGit("push")
			}
			tip := s.getTip("team")
			restore()

			// The first command is that of the lost retract or forced push.
			alice.runCure(alice.expectRefusal(exitLocalEdits, "resend"))
			alice.expectRefusal(exitLocalEdits, "resend")
			bob.runCausal("resend")
			alice.runCausal("resend")

			require.Equal(t, tip, s.getTip("team"))
			s.join("carol", "a").runCausal("lock", harbor)
		})
	}
}
