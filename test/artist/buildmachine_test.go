package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
)

// pushLostEdit pushes an edit of crate, and deletes its LFS object at the only replica. It returns the author's clone.
func (s *studio) pushLostEdit() artist {
	const content = "crate v1"
	alice := s.join("alice", "a")
	alice.edit(crate, content)
	id := client.HashObject([]byte(content)).OID
	objectPaths, err := filepath.Glob(filepath.Join(s.cluster.Replicas[0].DataDirectory, "lfs/objects/*/*", id))
	require.NoError(s.t, err)
	require.Len(s.t, objectPaths, 1)
	require.NoError(s.t, os.Remove(objectPaths[0]))
	return alice
}

func TestPullOfAFullCloneFailsIfADownloadDoes(t *testing.T) {
	s := startSingleReplicaStudio(t)
	bob := s.joinWithDefaults()
	require.Contains(t, bob.runCausal("status"), "now set up")
	s.pushLostEdit()

	bob.RunExpectingFailure("smudge filter lfs failed", "git", "pull")
}

func TestStatusNamesAPlaceholderAndDownloadFailsWhileItRemains(t *testing.T) {
	s := startSingleReplicaStudio(t)
	bob := s.joinWithClone("bob", "a")
	s.pushLostEdit()
	bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")

	require.Contains(t, bob.runCausal("status"), "their content was not downloaded: "+crate)
	require.Contains(t, bob.expectRefusal(exitRefused, "download"), "the server lacks: 1")
}

func TestPullOfAPartialCloneChangesNothingUntilItsDownloadsSucceed(t *testing.T) {
	s := startSingleReplicaStudio(t)
	bob := s.joinWithClone("bob", "a")
	head, content := bob.RunGit("rev-parse", "HEAD"), bob.ReadFile(crate)
	alice := s.pushLostEdit()

	for range 2 { // Only the first transfer brings a pack.
		bob.RunExpectingFailure("This pull was stopped", "git", "pull")
		require.Equal(t, head, bob.RunGit("rev-parse", "HEAD"))
		require.Equal(t, content, bob.ReadFile(crate))
	}

	alice.edit(crate, "crate v2")
	bob.RunGit("pull")
	require.Equal(t, "crate v2", bob.ReadFile(crate))
}

func TestKnownIssueMergeInAPartialCloneSucceedsWithAPlaceholder(t *testing.T) {
	s := startSingleReplicaStudio(t)
	bob := s.joinWithClone("bob", "a")
	s.pushLostEdit()
	bob.RunGit("fetch")

	bob.runWronglyAccepted("merge", "origin/main")

	require.True(t, strings.HasPrefix(bob.ReadFile(crate), pointerPrefix))
}

func TestPullOfAFullCloneAllowsPlaceholdersOnlyWithoutAMajority(t *testing.T) {
	office := startSlowOffice(t)
	office.pushFile(uncopiedMap, office.content)
	office.bob.RunGit("fetch")
	office.cutOff()
	office.carol.RunGit("pull")

	office.reconnect()

	require.Contains(t, office.carol.RunGit("pull"), "their content was not downloaded: "+uncopiedMap)
	require.NotContains(t, office.carol.RunGit("config", "--list"), "skipdownloaderrors")
}

func TestFirstCommandKeepsAFilterThatSkipsDownloads(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithDefaults()
	bob.RunGit("lfs", "install", "--local", "--skip-smudge")
	require.Contains(t, bob.runCausal("status"), "now set up")
	s.join("alice", "a").edit(crate, "crate v1")

	bob.RunGit("pull")

	require.True(t, strings.HasPrefix(bob.ReadFile(crate), pointerPrefix))
	bob.runCausal("lock", crate)
	require.Equal(t, "crate v1", bob.ReadFile(crate))
}

func TestConcurrentFirstCommandsRunOneSetup(t *testing.T) {
	bob := newStudio(t).joinWithDefaults()

	output := bob.Run("sh", "-c", "for index in 1 2 3 4; do git causal locks 2>&1 & done; wait")

	require.NotContains(t, output, "could not be set up")
	require.Equal(t, 1, strings.Count(output, "now set up"))
}

func TestFirstSetupThatFailsHalfwayIsRepeatedByTheNextCommand(t *testing.T) {
	bob := newStudio(t).joinWithDefaults()
	hookPath := bob.GetPath(".git/hooks/post-index-change")
	require.NoError(t, os.MkdirAll(hookPath, 0o777))
	require.Contains(t, bob.runCausal("locks"), "could not be set up")
	require.NoError(t, os.Remove(hookPath))

	require.Contains(t, bob.runCausal("locks"), "now set up")

	require.FileExists(t, hookPath)
}
