package artist_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// newStudioRequiringBase returns a studio whose repository has the setting of a new one.
func newStudioRequiringBase(t *testing.T) *studio {
	s := newStudio(t)
	_, err := s.NewClient("admin", "a").SetSettings(t.Context(), api.RepositorySettings{RequiresBase: true})
	require.NoError(t, err)
	return s
}

// joinWithDefaults is join for a user whose first command runs setup, which the tests' configuration turns off.
func (s *studio) joinWithDefaults(user string) artist {
	joined := s.join(user, "a")
	joined.RunGit("config", "--global", "--unset", "causal.autosetup")
	return joined
}

func TestStockCloneCannotLockAStaleFileAfterAFetch(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults("bob")
	s.joinWithClone("alice", "a").edit(harbor, "harbor v1")
	bob.RunGit("fetch")

	bob.runCure(bob.RunExpectingFailure("git causal setup", "git", "lfs", "lock", harbor))
	bob.RunExpectingFailure("newer edit", "git", "lfs", "lock", harbor)

	s.expectLocks()
	bob.RunGit("pull")
	bob.RunGit("lfs", "lock", harbor)
}

func TestFirstCommandSetsTheCloneUp(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults("bob")

	require.Contains(t, bob.runCausal("status"), "now set up")

	require.NotContains(t, bob.runCausal("status"), "now set up")
	bob.RunGit("lfs", "lock", harbor)
	s.expectLocks(harbor + ":bob")
}

func TestSetupOfAFirstCommandThatIsOfflineIsRepeatedByTheNext(t *testing.T) {
	bob := newStudioRequiringBase(t).joinWithDefaults("bob")
	bob.goOffline()
	require.NotContains(t, bob.runCausal("status"), "set up")

	bob.goOnline()

	require.Contains(t, bob.runCausal("status"), "now set up")
}

func TestFirstCommandDoesNotStoreATokenFromTheEnvironment(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults("bob")
	credentialPath := filepath.Join(bob.Home, ".git-credentials")
	require.NoError(t, os.Remove(credentialPath))

	bob.withEnvironment("GIT_CAUSAL_USER=bob", "GIT_CAUSAL_TOKEN="+s.cluster.Tokens["bob"]).runCausal("lock", harbor)

	_, err := bob.TryRun("grep", "-rqF", s.cluster.Tokens["bob"], bob.Home, ".git")
	require.ErrorContains(t, err, "exit status 1")
}
