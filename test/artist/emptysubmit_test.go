package artist_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/testing/testcluster"
)

// divergePushOfBobsCommit makes carol's provisional push to branch, which has a commit of bob, diverge. configuration is that of bob's clone.
func divergePushOfBobsCommit(t *testing.T, branch string, configuration ...string) (*studio, artist) {
	t.Helper()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	s.Clone("alice", "c").RunGit("push", "origin", "HEAD:refs/heads/"+branch)
	s.cluster.WaitForReplicas("a", "b", "c")
	alice, carol := s.Clone("alice", "a", "--branch", branch), s.Clone("carol", "c", "--branch", branch)
	bob := artist{s.Clone("bob", "c", append(configuration, "--branch", branch)...), t}
	bob.runCausal("setup")
	bob.CommitFile("library.txt", "library\n")
	bob.RunGit("push", "origin", "HEAD:refs/heads/topic")
	carol.RunGit("pull", "origin", "topic")
	s.cluster.Partition("c")
	s.cluster.WaitForQuorumLoss("c")
	s.cluster.WaitForReplicas("a", "b")
	bob.limitToReplica(s, "c")
	alice.CommitFile(notes, "alice\n")
	alice.RunGit("push")
	carol.CommitFile(notes, "carol\n")
	require.Contains(t, carol.RunGit("push"), "provisional")
	bob.RunExpectingFailure("only through another user's provisional push", "git", "causal", "submit")
	bob.RunExpectingFailure("Submit them again once the replica has reconnected", "git", "causal", "submit")
	s.cluster.Heal()
	s.cluster.WaitForReplicas("c")
	testcluster.WaitUntil(t, "replica c has replayed its journal", func() bool {
		entries, err := filepath.Glob(filepath.Join(s.cluster.GetReplica("c").DataDirectory, string(datadir.PartProvisional), "*"))
		return err == nil && len(entries) == 0
	})
	return s, bob
}

func TestSubmitLandsACommitThatOnlyADivergedPushHadAddedToTheTrackingRef(t *testing.T) {
	t.Parallel()
	s, bob := divergePushOfBobsCommit(t, "main")

	require.Contains(t, bob.runCausal("submit"), "Submitted to main")

	s.expectPushed("main", "library.txt", "library\n")
	s.expectPushed("main", notes, "alice\n")
}

func TestSubmitWithoutReflogsLandsACommitThatOnlyADivergedPushHadAddedToASideBranch(t *testing.T) {
	t.Parallel()
	s, bob := divergePushOfBobsCommit(t, "side", "--config", "core.logAllRefUpdates=false")

	require.Contains(t, bob.runCausal("submit"), "Submitted to side")

	s.expectPushed("side", "library.txt", "library\n")
	s.expectPushed("side", notes, "alice\n")
}

func TestEmptySubmitInACutOffOfficeSucceedsAfterAnOwnOrAPulledProvisionalPush(t *testing.T) {
	s, alice, bob := startCutOffOffice(t)
	bob.runCausal("setup")
	bob.limitToReplica(s, "c")
	bob.CommitFile("bob.txt", "bob\n")
	require.Contains(t, bob.runCausal("submit"), "provisional")

	require.Contains(t, bob.runCausal("submit"), "Nothing to submit")
	alice.RunGit("pull")
	require.Contains(t, alice.runCausal("submit"), "Nothing to submit")
}

func TestEmptySubmitWithoutReflogsDoesNotUndoAForcedPush(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.GetShared(t))
	alice := s.Clone("alice", "a")
	alice.CommitFile("secret.txt", "secret\n")
	alice.RunGit("push", "origin", "HEAD:refs/heads/side")
	carol := artist{s.Clone("carol", "a", "--branch", "side", "--config", "core.logAllRefUpdates=false"), t}
	carol.runCausal("setup")
	alice.RunGit("push", "--force", "origin", "HEAD~1:side")

	carol.RunExpectingFailure("A forced push has removed commits", "git", "causal", "submit")

	require.Contains(t, alice.RunGit("ls-remote", "origin", "side"), alice.GetRevision("HEAD~1"))
}

func TestSubmitOfOtherUsersCommitsIsRefusedWhileOnlyAProvisionalPushHasThem(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		updateCommand     string
		pushesFeatureOnly bool
	}{
		"fetched":               {updateCommand: "fetch"},
		"pulled":                {updateCommand: "pull"},
		"equal provisional tip": {updateCommand: "fetch", pushesFeatureOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
			s.cluster.WaitForReplicas("a", "b", "c")
			alice, bob, carol := s.join("alice", "a"), s.joinWithClone("bob", "c"), s.join("carol", "c")
			carol.CommitFile("feature.txt", "feature\n")
			carol.RunGit("push", "origin", "HEAD:refs/heads/feature")
			s.cutOffOfficeC(bob)
			alice.CommitFile(notes, "alice\n")
			alice.RunGit("push")
			bob.Run("sh", "-c", "git config core.logAllRefUpdates false && rm -r .git/logs && git pull origin feature")
			if !testCase.pushesFeatureOnly {
				carol.CommitFile(notes, "carol\n")
			}
			carol.RunGit("push")
			bob.RunGit(testCase.updateCommand)

			bob.RunExpectingFailure("Submit them again once the replica has reconnected", "git", "causal", "submit")

			s.reconnectOfficeC()
			if testCase.updateCommand == "pull" {
				bob.RunGit("reset", "--hard", "origin/feature") // The pulled commit of carol conflicts.
			}
			bob.runCausal("submit")
			s.expectPushed("main", "feature.txt", "feature\n")
			s.expectPushed("main", notes, "alice\n")
		})
	}
}

func TestEmptySubmitInACutOffOfficeSucceedsAfterACloneAndUpdatesOfTheBranch(t *testing.T) {
	s, alice, bob := startCutOffOffice(t)
	carol := artist{s.Clone("carol", "c", "--config", "lfs.fetchexclude=*"), t}
	carol.runCausal("setup")
	carol.limitToReplica(s, "c")
	require.Contains(t, carol.runCausal("submit"), "Nothing to submit")

	for index, command := range []string{"git fetch", "git pull --rebase", "git fetch && git merge", "git fetch && git reset --hard origin/main"} {
		bob.RunGit("pull")
		bob.CommitFile("bob.txt", command)
		bob.RunGit("push")
		carol.Run("sh", "-c", command)
		require.Contains(t, carol.runCausal("submit"), "Nothing to submit", index)
	}
	require.Contains(t, alice.runCausal("submit"), "Nothing to submit")
}
