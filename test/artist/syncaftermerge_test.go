package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncDoesNotKeepTheOlderVersionOfAStockMerge(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("branch", "props")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "props")
	alice.edit(harbor, "harbor v0")
	bob := studio.join("bob", "b")
	bob.RunGit("merge", "origin/props")
	bob.expectFile(harbor, "harbor v1")

	refusal := bob.expectRefusal(exitLocalEdits, "lock", "--sync", harbor)

	require.Contains(t, refusal, "Your unpushed merge discards a newer edit of "+harbor)
	studio.expectLocks()
	bob.runCure(refusal)
	bob.expectFile(harbor, "harbor v0")
	bob.edit(harbor, "harbor v2")
	studio.expectPushed("main", harbor, "harbor v2")
}
