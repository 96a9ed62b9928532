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
	require.Empty(t, s.pruneAfterObjectLoss(alice, func() { alice.runCausal("prune") }))
}

func TestStockPruneKeepsAnObjectThatTheServerHasLost(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.runCausal("setup")
	s.pruneAfterObjectLoss(alice, func() { alice.RunExpectingFailure("missing on remote", "git", "lfs", "prune") })
}

// pruneAfterObjectLoss removes an old version from every replica, and requires that alice can upload it again after prune.
// It returns her copies of another old version, which the replicas still have.
func (s *studio) pruneAfterObjectLoss(alice artist, prune func()) []string {
	t := s.t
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

	prune()

	alice.RunGit("lfs", "push", "--all", "origin")
	require.Equal(t, "lost by "+s.Name, s.join("bob", "b").RunGit("cat-file", "--filters", lostRevision+":"+harbor))
	return listCopies(".git", "stored by "+s.Name)
}

func TestStockPruneKeepsAnUnpushedEditOfADetachedHead(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("setup")
	alice.RunGit("switch", "--detach")
	revision := alice.CommitFile(harbor, "harbor v1")
	alice.CommitFile(harbor, "harbor v2")

	alice.RunExpectingFailure("missing on remote", "git", "lfs", "prune")

	require.Equal(t, "harbor v1", alice.RunGit("cat-file", "--filters", revision+":"+harbor))
}

// The server offers an upload that no accepted commit references, although its garbage collection deletes it later.
func TestKnownIssueStockPruneDeletesAnUploadedEditOfADetachedHead(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("setup")
	alice.RunGit("switch", "--detach")
	alice.CommitFile(harbor, "harbor v1")
	alice.CommitFile(harbor, "harbor v2")
	id := client.HashObject([]byte("harbor v1")).OID
	alice.RunGit("lfs", "push", "--object-id", "origin", id)

	alice.runWronglyAccepted("lfs", "prune")

	copies := alice.Run("find", ".git/lfs/objects", "-name", id)
	testcluster.FailIfFixed(t, copies != "", copies)
}
