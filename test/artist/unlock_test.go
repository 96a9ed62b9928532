package artist_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
)

func TestUnlockKeepsTheLockOfAStashedEdit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	const added = "Maps/New.umap"
	alice.runCausal("lock", harbor, added)
	alice.WriteFile(harbor, "stashed")
	alice.WriteFile(added, "untracked")
	alice.RunGit("stash", "--include-untracked")
	alice.expectRefusal(exitLocalEdits, "unlock", added)
	refusal := alice.expectRefusal(exitLocalEdits, "unlock", "--all")
	s.expectLocks(harbor+":alice", added+":alice")
	alice.runCure(refusal)
	alice.runCausal("submit", "-m", "Edit")
	s.expectPushed("main", harbor, "stashed")
	s.expectLocks()
}

func TestStashThatHasLandedOrWasSupersededBlocksNoUnlock(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "v1")
	alice.RunGit("stash")
	alice.RunGit("stash", "apply")
	alice.runCausal("submit", "-m", "Edit")
	s.expectLocks()
	alice.edit(harbor, "v2")
	alice.runCausal("lock", harbor)
	alice.runCausal("unlock", "--all")
	s.expectLocks()
}

func TestSubmitKeepsTheLockOfALaterEditInTheStash(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor, docks)
	alice.CommitFile(docks, "v1")
	alice.CommitFile(harbor, "v1")
	alice.WriteFile(harbor, "v2")
	alice.RunGit("stash")
	alice.runCausal("submit")
	s.expectLocks(harbor + ":alice")
}

func TestUnlockKeepsTheLockOfAnEditOnABranchThatDidNotTakeIt(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.RunGit("switch", "--create", "experiment")
	alice.CommitFile(harbor, "v1")
	alice.RunGit("switch", "main")
	alice.runCure(alice.expectRefusal(exitLocalEdits, "unlock", "--all"))
	s.expectPushed("experiment", harbor, "v1")
	s.expectLocks()
}

func TestEditAfterAQueuedReleaseKeepsTheLock(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("worktree", "add", "-b", "other", "../other")
	alice.runCausal("lock", harbor, docks, crate)
	alice.goOffline()
	alice.WriteFile(crate, "abandoned on purpose")
	alice.runCausal("unlock", "--all", "--force")
	alice.WriteFile(harbor, "edited afterwards")
	alice.goOnline()

	// The other worktree shares the queue, and cannot see the edit.
	alice.enter("../other").runCausal("status")
	s.expectLocks(harbor+":alice", docks+":alice", crate+":alice")
	require.Contains(t, alice.runCausal("status"), "The queued release of "+harbor+" was canceled")
	s.expectLocks(harbor + ":alice")
	alice.runCausal("submit", "-m", "Edit", harbor)
	s.expectPushed("main", harbor, "edited afterwards")
}

func TestForcedReleaseOfAnotherUsersLockAlwaysHasAReason(t *testing.T) {
	s := newStudio(t)
	s.join("alice", "a").runCausal("lock", harbor, docks)
	admin := s.join("admin", "b")
	admin.expectRefusal(exitRefused, "unlock", "--force", harbor)
	refusal := admin.expectRefusal(exitRefused, "unlock", "--force", "--reason", " \t\u00a0\u200b", harbor)
	s.expectLocks(harbor+":alice", docks+":alice")

	admin.runCure(refusal)
	admin.RunGit("lfs", "unlock", "--force", docks)
	s.expectLocks()
	entries, _, err := s.NewClient("admin", "b").ListAudit(t.Context(), 0, 2)
	require.NoError(t, err)
	require.Contains(t, entries[0].Detail, "git lfs unlock --force")
	require.Equal(t, "TEXT", entries[1].Detail)
}

func TestPushReleasesTheLockOfACarriedFileThatItsReplicaHadNotSeen(t *testing.T) {
	s, leader, follower := startStudioWithFollower(t)
	onProps, onMain := s.join("alice", leader), s.join("alice", follower)
	onProps.RunGit("switch", "--create", "props")
	revision := onProps.edit(harbor, "v1")
	onProps.RunGit("branch", "--set-upstream-to", "origin/props")
	onMain.RunGit("fetch")
	onMain.RunGit("cherry-pick", "-x", revision)
	// The hook runs after the advertisement, which is the push's last read barrier.
	hook := fmt.Sprintf("#!/bin/sh\ncd %q && git lfs lock %s\n", onProps.Directory, harbor)
	onMain.WriteFile(".git/hooks/pre-push", hook)
	onMain.Run("chmod", "+x", ".git/hooks/pre-push")
	for _, peer := range s.cluster.Replicas {
		if peer.Name != follower {
			inbound := s.cluster.GetLink(peer.Name, follower)
			inbound.Update(func(link *netem.Conditions) { link.Delay = 400 * time.Millisecond })
		}
	}

	require.Contains(t, onMain.RunGit("push", "--push-option=unlock"), "Locks released: 1")
	s.expectLocks()
}

func TestCarryIsNoEditThatCancelsAQueuedRelease(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.RunGit("switch", "--create", "props")
	bob.edit(harbor, "v1")
	alice.runCausal("lock", "--sync", harbor)
	alice.goOffline()
	alice.runCausal("unlock", harbor)
	alice.goOnline()
	require.Contains(t, alice.runCausal("status"), "Released "+harbor)
	s.expectLocks()
}

func TestEditorThatLocksAgainSurvivesAQueuedRelease(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor, docks)
	alice.goOffline()
	alice.runCausal("unlock", "--all")
	alice.goOnline()
	alice.RunGit("lfs", "lock", harbor)
	alice.runCausal("status")
	s.expectLocks(harbor + ":alice")
}
