package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// "git rev-list" ends its walk by committer dates, and lists pushed commits as unpushed if a tip is older than they are.
func TestMergedOrRebasedCommitIsNotOlderThanItsParent(t *testing.T) {
	t.Parallel()
	for name, command := range map[string][]string{"server": {"submit"}, "client": {"lock", "--sync", harbor}} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
			bob.withEnvironment("GIT_COMMITTER_DATE=1000000000 +0000").CommitFile(notes, "bob's notes\n")
			alice.edit(harbor, "harbor v1")

			bob.runCausal(command...)

			require.Equal(t, alice.GetRevision("HEAD"), bob.GetRevision("HEAD^"))
			require.Equal(t, alice.RunGit("log", "-1", "--format=%ct"), bob.RunGit("log", "-1", "--format=%ct"))
		})
	}
}
