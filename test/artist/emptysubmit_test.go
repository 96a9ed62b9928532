package artist_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/testing/testcluster"
)

func TestSubmitLandsACommitThatOnlyADivergedPushHadAddedToTheTrackingRef(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob, carol := s.Clone("alice", "a"), s.joinWithClone("bob", "c"), s.Clone("carol", "c")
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
	cutOffOutput := bob.runCausal("submit")
	s.cluster.Heal()
	s.cluster.WaitForReplicas("c")
	testcluster.WaitUntil(t, "replica c has replayed its journal", func() bool {
		entries, err := filepath.Glob(filepath.Join(s.cluster.GetReplica("c").DataDirectory, string(datadir.PartProvisional), "*"))
		return err == nil && len(entries) == 0
	})

	require.Contains(t, bob.runCausal("submit"), "Submitted to main")

	s.expectPushed("main", "library.txt", "library\n")
	s.expectPushed("main", notes, "alice\n")
	require.Contains(t, cutOffOutput, "submit again once the replica has reconnected")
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

	require.Contains(t, carol.runCausal("submit"), "Nothing to submit")
}
