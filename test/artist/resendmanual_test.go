package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// reinstateRemovedCommit backs up a commit of author on team. Then alice removes it by force, and bob pushes it again.
func reinstateRemovedCommit(t *testing.T, author string) (_ *studio, alice artist, tip string, restore func()) {
	studio := startSingleReplicaStudio(t)
	alice = studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "team")
	alice.RunGit("push", "-u", "origin", "team")
	bob := studio.join("bob", "a")
	bob.RunGit("switch", "team")
	committer := map[string]artist{"alice": alice, "bob": bob}[author]
	tip = committer.CommitFile("work.txt", "work\n")
	committer.RunGit("push")
	bob.RunGit("pull")
	restore = studio.createBackup()
	alice.RunGit("fetch")
	alice.RunGit("reset", "--hard", "main")
	alice.RunGit("push", "--force")
	bob.RunGit("push")
	return studio, alice, tip, restore
}

func TestResendNamesTheRetractOfAnEditThatAnotherBranchPublishedAgain(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	restore := studio.createBackup()
	alice.runCausal("retract", harbor)
	bob.RunGit("switch", "-c", "lighting")
	bob.edit(harbor, "harbor v1")
	restore()
	bob.runCausal("resend")

	output := alice.runCausal("resend")

	carol := studio.join("carol", "a")
	carol.expectRefusal(exitBehind, "lock", harbor)
	alice.runCure(output)
	carol.runCausal("lock", harbor)
}

func TestResendNamesATagMoveThatAnotherCloneMadeAndUndidBeforeTheBackup(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	other := studio.join("admin", "a")
	first, second := other.GetRevision("HEAD"), other.CommitFile(notes, "new\n")
	other.RunGit("push")
	for _, revision := range []string{first, second, first} {
		other.RunGit("push", "--force", "origin", revision+":refs/tags/moved")
	}
	restore := studio.createBackup()
	admin := studio.joinWithClone("admin", "a")
	admin.RunGit("push", "--force", "origin", second+":refs/tags/moved")
	restore()

	output := admin.runCausal("resend")

	require.Contains(t, admin.RunGit("ls-remote"), first+"\trefs/tags/moved")
	admin.runCure(output)
	require.Contains(t, admin.RunGit("ls-remote"), second+"\trefs/tags/moved")
	admin.expectNothingToResend()
}

func TestResendCreatesNoDeletedBranchAndNamesALostDeletion(t *testing.T) {
	studio, restore := startStudioWithTeamBranch(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "--detach")
	alice.CommitFile("mistake.txt", "text\n")
	alice.RunGit("push", "origin", "HEAD:refs/heads/mistake")
	alice.RunGit("switch", "main")
	alice.RunGit("push", "origin", "--delete", "mistake", "team")
	restore()

	alice.runCure(alice.runCure(alice.RunGit("fetch")))

	require.NotRegexp(t, "mistake|team", alice.RunGit("ls-remote", "--quiet"))
	alice.expectNothingToResend()
}

func TestResendOmitsACommitThatAForcedPushRemoved(t *testing.T) {
	t.Parallel()
	for name, backedUpCount := range map[string]int{"both lost": 0, "only the removed one lost": 1, "only the removal lost": 2} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutRecord(t, func(t *testing.T, studio *studio, alice artist) {
				alice.RunGit("switch", "-c", "feature")
				var restore func()
				for index, path := range []string{"", "good.txt", "mistake.txt"} {
					if path != "" {
						alice.CommitFile(path, "text\n")
					}
					alice.RunGit("push", "-u", "origin", "feature")
					if index == backedUpCount {
						restore = studio.createBackup()
					}
				}
				alice.RunGit("reset", "--hard", "HEAD~1")
				alice.RunGit("push", "--force")
				expectedTip := alice.GetRevision("HEAD")
				restore()

				for _, command := range listCures(alice.runCure(alice.runCausal("status"))) {
					alice.Run("sh", "-c", command)
				}

				require.Equal(t, expectedTip, studio.getTip("feature"))
				require.Equal(t, expectedTip, alice.GetRevision("HEAD"))
				alice.expectNothingToResend()
			})
		})
	}
}

func TestResendListsALostForcedPushAndRemovesNothing(t *testing.T) {
	t.Parallel()
	for _, author := range []string{"alice", "bob"} {
		t.Run(author, func(t *testing.T) {
			s, alice, tip, restore := reinstateRemovedCommit(t, author)
			restore()

			output := alice.runCure(alice.runCausal("status"))

			require.Equal(t, tip, s.getTip("team"))
			alice.expectNothingToResend()
			alice.runCure(output)
			require.Equal(t, s.getTip("main"), s.getTip("team"))
		})
	}
}

func TestResendListsTheRetractAndTheForcedPushOfAnAmendedEdit(t *testing.T) {
	runWithAndWithoutRecord(t, func(t *testing.T, s *studio, alice artist) {
		alice.RunGit("switch", "-c", "props")
		draft := alice.edit(harbor, "draft")
		restore := s.createBackup()
		alice.runCausal("lock", harbor)
		alice.runCausal("retract", harbor)
		alice.WriteFile(harbor, "final")
		alice.RunGit("commit", "--all", "--amend", "--no-edit")
		alice.RunGit("push", "--force", "-o", "unlock")
		amended := alice.GetRevision("HEAD")
		restore()
		alice.runCausal("status")

		cures := listCures(alice.runCausal("resend"))

		require.Equal(t, []string{draft, amended}, []string{s.getTip("props"), alice.GetRevision("HEAD")})
		require.Len(t, cures, 3)
		alice.Run("sh", "-c", cures[0])
		alice.RunExpectingFailure("without holding its lock", "sh", "-c", cures[1])
		alice.Run("sh", "-c", cures[2])
		alice.runCausal("lock", harbor)
		alice.runCausal("submit")
		require.Equal(t, amended, s.getTip("props"))
		alice.expectNothingToResend()
	})
}

func TestResendAdvisesNoForcedPushThatWouldRemoveNewerWork(t *testing.T) {
	s, alice, _, restore := reinstateRemovedCommit(t, "alice")
	restore()
	carol := s.join("carol", "a")
	carol.RunGit("switch", "team")
	tip := carol.edit(docks, "docks v1")

	output := alice.runCausal("resend")

	testcluster.RequireContainsAll(t, output, "lost your forced push", "newer work")
	require.Empty(t, listCures(output))
	require.Equal(t, tip, s.getTip("team"))
}
