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

func TestResendNamesAForcedPushThatRemovesAnotherUsersCommit(t *testing.T) {
	studio, alice, tip, restore := reinstateRemovedCommit(t, "bob")
	restore()

	output := alice.runCausal("resend")

	require.Equal(t, tip, studio.getTip("team"))
	alice.expectNothingToResend()
	alice.runCure(output)
	require.Equal(t, studio.getTip("main"), studio.getTip("team"))
}

func TestResendKeepsARemovedCommitThatTheClonePulledAgain(t *testing.T) {
	studio, alice, tip, restore := reinstateRemovedCommit(t, "alice")
	alice.RunGit("pull")
	restore()

	require.Contains(t, alice.runCausal("resend"), "--force-with-lease")

	require.Equal(t, tip, studio.getTip("team"))
}

func TestKnownIssueResendRemovesItsOwnCommitThatWasPushedAgainAndNotFetched(t *testing.T) {
	studio, alice, tip, restore := reinstateRemovedCommit(t, "alice")
	restore()

	output := alice.runCausal("resend")

	testcluster.FailIfFixed(t, studio.getTip("team") == tip, output)
	require.Equal(t, studio.getTip("main"), studio.getTip("team"))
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

func TestRefusedResendRewindsNothingAndItsRescueEndsTheMissingWork(t *testing.T) {
	t.Parallel()
	for name, expectedContent := range map[string]string{"rescue": "harbor v0", "wait": "harbor v1"} {
		t.Run(name, func(t *testing.T) {
			studio := startSingleReplicaStudio(t)
			alice := studio.joinWithClone("alice", "a")
			alice.RunGit("switch", "-c", "props")
			tip := alice.CommitFile("work.txt", "work\n")
			alice.RunGit("push", "-u", "origin", "props")
			restore := studio.createBackup()
			alice.runCausal("lock", harbor)
			alice.WriteFile(harbor, "harbor v1")
			alice.WriteFile(notes, "amended\n")
			alice.RunGit("commit", "--all", "--amend", "--no-edit")
			alice.RunGit("push", "--force", "-o", "unlock")
			restore()
			bob := studio.join("bob", "a")
			bob.runCausal("lock", harbor)

			alice.expectRefusal(exitHeld, "resend")

			require.Equal(t, tip, studio.getTip("props"))
			if name == "rescue" {
				alice.runCausal("rescue", harbor)
				alice.runCausal("submit")
			}
			bob.runCausal("unlock", harbor)
			alice.runCausal("resend")
			studio.expectPushed("props", harbor, expectedContent)
			studio.expectPushed("props", notes, "amended\n")
			studio.expectPushed("props", "work.txt", "work\n")
			alice.expectNothingToResend()
		})
	}
}

func TestResendRepeatsATagUpdateThatTheBackupHasOnceAlready(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	admin := studio.joinWithClone("admin", "a")
	first, second := admin.GetRevision("HEAD"), admin.CommitFile(notes, "new\n")
	admin.RunGit("push")
	for _, revision := range []string{first, second, first} {
		admin.RunGit("push", "--force", "origin", revision+":refs/tags/moved")
	}
	admin.RunGit("push", "origin", first+":refs/tags/recreated")
	admin.RunGit("push", "origin", ":refs/tags/recreated")
	restore := studio.createBackup()
	admin.RunGit("push", "--force", "origin", second+":refs/tags/moved", first+":refs/tags/recreated")
	restore()

	admin.runCausal("resend")

	testcluster.RequireContainsAll(t, admin.RunGit("ls-remote"), second+"\trefs/tags/moved", first+"\trefs/tags/recreated")
	admin.expectNothingToResend()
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
