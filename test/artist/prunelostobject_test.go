package artist_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestPruneKeepsAnObjectThatTheServerHasLost(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	lostRevision := alice.edit(harbor, "lost by "+s.Name)
	alice.edit(harbor, "stored by "+s.Name)
	alice.edit(harbor, "current")
	listCopies := func(directory, content string) []string {
		// It fails if another test removes a file of the shared cluster meanwhile, and still lists the rest.
		output, _ := alice.NewCommand(t.Context(), "find", directory, "-name", client.HashObject([]byte(content)).OID).Output()
		return strings.Fields(string(output))
	}
	var copies []string
	testcluster.WaitUntil(t, "every replica has the object", func() bool {
		copies = listCopies(s.cluster.Directory, "lost by "+s.Name)
		return len(copies) == len(s.cluster.Replicas)
	})
	for _, path := range copies {
		require.NoError(t, os.Remove(path))
	}

	alice.runCausal("prune")

	require.Empty(t, listCopies(".git", "stored by "+s.Name))
	alice.RunGit("lfs", "push", "--all", "origin")
	require.Equal(t, "lost by "+s.Name, s.join("bob", "b").RunGit("cat-file", "--filters", lostRevision+":"+harbor))
}
