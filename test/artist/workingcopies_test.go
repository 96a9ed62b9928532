package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const heldElsewhere = "is locked by you in another working copy"

func TestSecondWorkingCopyOfTheHolderIsRefused(t *testing.T) {
	t.Parallel()
	for name, createSecond := range map[string]func(*studio, artist) artist{
		"another clone": func(s *studio, _ artist) artist { return s.joinWithClone("alice", "b") },
		"a copied directory": func(_ *studio, first artist) artist {
			first.Run("cp", "-a", ".", "../copy")
			first.enter("../copy").RunGit("checkout", "--", ".")
			return first.enter("../copy")
		},
		"another worktree": func(_ *studio, first artist) artist {
			first.RunGit("worktree", "add", "-b", "second", "../second")
			first.enter("../second").RunGit("push", "--set-upstream", "origin", "second")
			return first.enter("../second")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			first := s.joinWithClone("alice", "a")
			first.runCausal("lock", harbor)
			first.WriteFile(harbor, "first edit")
			second := createSecond(s, first)

			testcluster.RequireContainsAll(t, second.runCausal("status", harbor),
				"locked by you in another working copy", first.Directory, "NOT safe to edit", "lock --move")
			for _, option := range []string{"--sync", "--wait"} {
				refusal := second.expectRefusal(exitHeld, "lock", option, harbor)
				testcluster.RequireContainsAll(t, refusal,
					heldElsewhere, first.Directory, "git causal lock --move "+harbor)
			}
			second.RunExpectingFailure(heldElsewhere, "git", "lfs", "lock", harbor)
			second.RunExpectingFailure(heldElsewhere, "git", "lfs", "unlock", harbor)
			require.Contains(t, second.expectRefusal(exitHeld, "unlock", harbor), heldElsewhere)
			require.Contains(t, second.runCausal("unlock", "--all", "--force"), "belong to another working copy: 1")
			second.WriteFile(harbor, "second edit")
			require.Contains(t, second.expectRefusal(exitHeld, "submit", "-m", "Edit"), heldElsewhere)
			s.expectLocks(harbor + ":alice")

			first.runCausal("submit", "-m", "Edit")
			s.expectPushed("main", harbor, "first edit")
			s.expectLocks()
		})
	}
}

func TestMovedLockIgnoresTheReleaseThatItsFormerWorkingCopyQueued(t *testing.T) {
	s := newStudio(t)
	laptop, desk := s.joinWithClone("alice", "a"), s.joinWithClone("alice", "b")
	laptop.RunGit("lfs", "lock", harbor)
	laptop.WriteFile(harbor, "v1")
	laptop.runCausal("submit", "--keep-locks", "-m", "Edit")
	laptop.goOffline()
	laptop.runCausal("unlock", harbor)

	desk.runCure(desk.expectRefusal(exitHeld, "lock", harbor))
	desk.expectFile(harbor, "v1")
	laptop.goOnline()
	require.Contains(t, laptop.runCausal("status"), "locked by you in another working copy, ")
	s.expectLocks(harbor + ":alice")
	desk.WriteFile(harbor, "v2")
	desk.runCausal("submit", "-m", "Edit")
	s.expectPushed("main", harbor, "v2")
	s.expectLocks()
}

func TestForcedUnlockOfAPathReleasesTheLockOfAnotherWorkingCopy(t *testing.T) {
	s := newStudio(t)
	s.joinWithClone("alice", "a").runCausal("lock", harbor, docks, crate)
	desk := s.joinWithClone("alice", "b")
	desk.runCausal("unlock", "Maps")
	s.expectLocks(harbor+":alice", docks+":alice", crate+":alice")
	desk.runCausal("unlock", "--force", "Maps")
	s.expectLocks(crate + ":alice")
	desk.RunGit("lfs", "unlock", "--force", crate)
	s.expectLocks()
}

func TestStockClientsAndTheirLocksCheckOnlyTheUser(t *testing.T) {
	s := newStudio(t)
	stock, configured := s.join("alice", "a"), s.joinWithClone("alice", "b")
	stock.RunGit("lfs", "lock", docks)
	configured.edit(docks, "docks v1")
	s.expectLocks()

	configured.runCausal("lock", harbor)
	stock.RunGit("pull")
	stock.RunGit("lfs", "lock", harbor)
	stock.CommitFile(harbor, "harbor v1")
	stock.RunGit("push")
	stock.RunGit("lfs", "unlock", harbor)
	s.expectLocks()
}

func TestRenamedWorkingCopyKeepsItsLocks(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.enter("..").Run("mv", "game", "renamed")
	alice.enter("../renamed").edit(harbor, "v1")
	s.expectLocks()
}

func TestSubmitOfAMergeKeepsTheLockOfAnotherWorkingCopy(t *testing.T) {
	s := newStudio(t)
	laptop, desk := s.joinWithClone("alice", "a"), s.joinWithClone("alice", "b")
	laptop.RunGit("switch", "--create", "props")
	laptop.edit(harbor, "v1")
	laptop.runCausal("lock", harbor)
	desk.CommitFile(notes, "changed\n")
	desk.runCausal("merge", "props")
	desk.runCausal("submit")
	s.expectPushed("main", harbor, "v1")
	s.expectLocks(harbor + ":alice")
}

func TestCopyOfALinkedWorktreeIsRefused(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("worktree", "add", "../props")
	alice.Run("cp", "-a", "../props", "../copy")
	original, copied := alice.enter("../props"), alice.enter("../copy")
	original.runCausal("lock", harbor)
	original.WriteFile(harbor, "harbor v1")
	original.runCausal("submit", "--keep-locks", "-m", "Edit")

	copied.WriteFile(notes, "new notes")
	require.Contains(t, copied.expectRefusal(exitUsage, "submit", "-m", "Edit the notes"), "is a copy of the worktree")
	copied.runCure(copied.expectRefusal(exitUsage, "unlock", harbor))
	alice.enter("../NAME").expectFile(harbor, "harbor v1")
	studio.expectPushed("props", harbor, "harbor v1")

	alice.Run("mv", "../props", "../renamed")
	alice.enter("../renamed").runCausal("unlock", harbor)
	studio.expectLocks()
}
