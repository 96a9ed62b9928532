package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
)

// deleteServerCopy deletes the LFS object of content from a studio with one replica.
func (s *studio) deleteServerCopy(content string) {
	id := client.HashObject([]byte(content)).OID
	require.NoError(s.t, os.Remove(filepath.Join(s.cluster.GetReplica("a").DataDirectory, "lfs", "objects", s.Name, id[:2], id)))
}

func TestPushThatMakesALostObjectCurrentIsRefusedUntilItIsUploaded(t *testing.T) {
	t.Parallel()
	for name, refspec := range map[string]string{"push": "main", "submit": "HEAD:refs/for/main"} {
		t.Run(name, func(t *testing.T) {
			s := startSingleReplicaStudio(t)
			alice := s.join("alice", "a")
			alice.edit(harbor, "lost")
			tip := alice.edit(harbor, "current")
			s.deleteServerCopy("lost")
			alice.runCausal("lock", harbor)
			alice.RunGit("revert", "--no-edit", "HEAD")

			refusal := alice.RunExpectingFailure("lost every copy", "git", "push", "--no-verify", "origin", refspec)

			require.Equal(t, tip, s.getTip("main"))
			alice.runCure(refusal)
			alice.RunGit("push", "--no-verify", "origin", refspec)
			s.expectPushed("main", harbor, "lost")
		})
	}
}

func TestSparseCloneUploadsALostObjectWithTheAdvisedCommand(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice := s.join("alice", "a")
	alice.edit(harbor, "never downloaded")
	alice.edit(harbor, "lost")
	bob, carol := s.joinWithCloneOptions("bob", "--dir", filepath.Dir(harbor)), s.join("carol", "a")
	s.deleteServerCopy("lost")
	require.NoError(t, os.RemoveAll(carol.GetPath(".git/lfs/objects")))

	_, advice, _ := strings.Cut(carol.RunExpectingFailure("No replica has the object", "git", "lfs", "fetch"), `run "`)
	command, _, _ := strings.Cut(advice, `"`)
	bob.Run("sh", "-c", command)

	s.expectPushed("main", harbor, "lost")
}
