package artist_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// newStudioRequiringBase returns a studio whose repository has the setting of a new one.
func newStudioRequiringBase(t *testing.T) *studio {
	s := newStudio(t)
	s.requireBase()
	return s
}

func (s *studio) requireBase() {
	_, err := s.NewClient("admin", "a").SetSettings(s.t.Context(), api.RepositorySettings{RequiresBase: true})
	require.NoError(s.t, err)
}

// joinWithDefaults is join for bob, whose first command runs setup, which the tests' configuration turns off.
func (s *studio) joinWithDefaults() artist {
	joined := s.join("bob", "a")
	joined.RunGit("config", "--global", "--unset", "causal.autosetup")
	return joined
}

func TestStockCloneCannotLockAStaleFileAfterAFetch(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults()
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
	bob := s.joinWithDefaults()

	require.Contains(t, bob.runCausal("status"), "now set up")

	require.NotContains(t, bob.runCausal("status"), "now set up")
	bob.RunGit("lfs", "lock", harbor)
	s.expectLocks(harbor + ":bob")
}

func TestSetupOfAFirstCommandThatIsOfflineIsRepeatedByTheNext(t *testing.T) {
	bob := newStudioRequiringBase(t).joinWithDefaults()
	bob.goOffline()
	require.NotContains(t, bob.runCausal("status"), "set up")

	bob.goOnline()

	require.Contains(t, bob.runCausal("status"), "now set up")
}

func TestFirstCommandDoesNotStoreATokenFromTheEnvironment(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults()
	credentialPath := filepath.Join(bob.Home, ".git-credentials")
	require.NoError(t, os.Remove(credentialPath))

	bob.withEnvironment("GIT_CAUSAL_USER=bob", "GIT_CAUSAL_TOKEN="+s.cluster.Tokens["bob"]).runCausal("lock", harbor)

	_, err := bob.TryRun("grep", "-rqF", s.cluster.Tokens["bob"], bob.Home, ".git")
	require.ErrorContains(t, err, "exit status 1")
}

func TestFirstCommandNoticesAnEarlierSaveOverAPlaceholder(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		s.requireBase()
		bob := s.joinWithDefaults()
		s.joinWithClone("alice", "a").edit(crate, "crate v1")
		bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
		bob.WriteFile(crate, "unrelated")
		bob.Run("sh", "-c", command)
		bob.RunExpectingFailure("git causal setup", "git", "lfs", "lock", crate)
		bob.runCausal("lock", crate)

		require.Contains(s.t, bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add a crate"), "placeholder")

		s.expectPushed("main", crate, "crate v1")
	}, "git add "+crate, "git commit --all --message Edit")
}

func TestFirstCommandNoticesAnEarlierSaveOutsideTheSparseCheckout(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults()
	bob.RunGit("sparse-checkout", "set", "Maps")
	bob.WriteFile(crate, "unrelated")
	bob.RunGit("add", "--sparse", crate)
	bob.runCausal("lock", crate)

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add a crate"), "lacks the content")

	s.expectPushed("main", crate, "crate v0")
}

func TestFirstCommandAcceptsAnEarlierEditOfAFileThatTheCloneHad(t *testing.T) {
	s := newStudioRequiringBase(t)
	bob := s.joinWithDefaults()
	bob.CommitFile(crate, "crate v1")
	bob.runCausal("lock", crate)

	bob.runCausal("submit")

	s.expectPushed("main", crate, "crate v1")
}

func TestFirstCommandNoticesAConflictThatAnUncommittedEditResolved(t *testing.T) {
	const binaryPath = "logo.bin"
	s := newStudioRequiringBase(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(binaryPath, "\x00v0")
	alice.RunGit("push")
	bob := s.joinWithDefaults()
	alice.edit(binaryPath, "\x00v1")
	alice.edit(binaryPath, "\x00v2")
	bob.CommitFile(binaryPath, "\x00v1")
	bob.WriteFile(binaryPath, "\x00an edit of v1")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	bob.RunGit("commit", "--all", "--no-edit")
	bob.RunExpectingFailure("git causal setup", "git", "lfs", "lock", binaryPath)
	bob.runCausal("lock", binaryPath)

	bob.RunExpectingFailure("lacks the content", "git", "push")
	bob.expectRefusal(exitLocalEdits, "submit")

	s.expectPushed("main", binaryPath, "\x00v2")
}

func TestSubmitAsksAboutASaveOverAPlaceholderThatWasMovedWithoutGit(t *testing.T) {
	const box = "Props/Box.uasset"
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	s.join("alice", "a").edit(crate, "crate v1")
	bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
	bob.RunGit("lfs", "lock", crate)
	bob.Run("mv", crate, box)
	bob.WriteFile(box, "unrelated")
	bob.RunGit("add", "--all")

	refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Move")

	s.expectPushed("main", crate, "crate v1")
	bob.Run("sh", "-c", listCures(refusal)[1])
	s.expectPushed("main", box, "unrelated")
}

func TestCloneFromACutOffReplicaCannotLockAStaleFileWithoutABaseRevision(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice := s.joinWithClone("alice", "a")
	s.join("carol", "c") // Replica c then has the LFS objects.
	s.cutOffOfficeC()
	bob := s.join("bob", "c")
	s.reconnectOfficeC()
	revision := alice.edit(harbor, "harbor v1")

	bob.RunExpectingFailure(revision, "git", "lfs", "lock", harbor)

	bob.RunGit("pull")
	bob.RunGit("lfs", "lock", harbor)
}
