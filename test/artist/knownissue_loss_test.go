package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueProvisionalPushIsLostWithItsOnlyDisk(t *testing.T) {
	s, alice := startStudioWithCutOffClone(t)
	alice.limitToReplica(s, "c")
	revision := alice.CommitFile(notes, "provisional\n")
	require.Contains(t, alice.RunGit("push"), "provisional")

	require.NoError(t, s.cluster.GetReplica("c").Wipe())
	s.cluster.Heal()
	s.cluster.Restart("c")

	testcluster.FailIfFixed(t, s.getTip("main") == revision, "main has the push")
	s.expectPushed("main", notes, seededNotes)
}

func TestKnownIssueRestoreLacksALaterPush(t *testing.T) {
	s, restore := startRestorableStudio(t)
	revision := s.join("alice", "a").edit(harbor, "harbor v1")

	restore()

	testcluster.FailIfFixed(t, s.getTip("main") == revision, "main has the push")
	s.expectPushed("main", harbor, "harbor v0")
}

func TestKnownIssueStockPullDropsCommitsAfterARestore(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile(notes, "lost by the restore\n")
	alice.RunGit("push")
	restore()
	s.join("bob", "a").edit(docks, "docks v1")

	output := alice.runWronglyAccepted("pull", "--rebase")

	testcluster.FailIfFixed(t, strings.Contains(alice.ReadFile(notes), "lost by the restore"), output)
	alice.expectFile(notes, seededNotes)
}

func TestKnownIssueResendRevivesAnEditThatAnotherCloneRetracted(t *testing.T) {
	s, restore := startStudioWithTeamBranch(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("switch", "team")
	alice.edit(harbor, "abandoned")
	countLiveEdits := func() (liveCount int) {
		chain, _, err := s.NewClient("admin", "a").GetChain(t.Context(), client.ChainQuery{Scope: api.DefaultScope, Path: harbor})
		require.NoError(t, err)
		for _, link := range chain.Links {
			if !link.Void {
				liveCount++
			}
		}
		return liveCount
	}
	s.joinWithClone("alice", "a").runCausal("retract", "--branch", "team")
	require.Zero(t, countLiveEdits())
	restore()

	alice.runWronglyAccepted("causal", "resend")

	testcluster.FailIfFixed(t, countLiveEdits() == 0, "the edit is not live")
	require.Contains(t, s.join("bob", "a").expectRefusal(exitBehind, "lock", harbor), "on branch team")
}
