package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditWarnsOnlyAboutUnlockedFiles(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)

	require.Equal(t, "Made writable "+harbor, alice.runCausal("edit", harbor))
	require.Contains(t, alice.runCausal("edit", harbor, docks), "You have not locked "+docks+"\nNo lock was taken")

	alice.runCausal("unlock", harbor)
	require.Contains(t, alice.runCausal("edit", harbor), "No lock was taken")
}

func TestEditCountsOnlyTheUsersOwnLocksInTheCacheOfGitLFS(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	studio.join("bob", "a").runCausal("lock", docks)
	alice.RunGit("lfs", "locks", "--verify")
	alice.RunGit("lfs", "lock", harbor)
	require.Contains(t, alice.runCausal("edit", harbor, docks), "You have not locked "+docks+"\n")
}
