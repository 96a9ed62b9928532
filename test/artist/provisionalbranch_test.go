package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/testing/testcluster"
)

// cutOffOfficeC partitions replica c, and leaves users no other replica.
func (s *studio) cutOffOfficeC(users ...artist) {
	s.cluster.WaitForReplicas("a", "b", "c")
	s.cluster.Partition("c")
	s.cluster.WaitForQuorumLoss("c")
	s.cluster.WaitForReplicas("a", "b")
	for _, user := range users {
		user.limitToReplica(s, "c")
	}
}

func (s *studio) reconnectOfficeC() {
	s.cluster.Heal()
	s.cluster.WaitForReplicas("c")
	testcluster.WaitUntil(s.t, "replica c has replayed its journal", func() bool {
		entries, err := filepath.Glob(filepath.Join(s.cluster.GetReplica("c").DataDirectory, string(datadir.PartProvisional), "*"))
		return err == nil && len(entries) == 0
	})
}

func (s *studio) expectReleaseScope(branchName string) {
	s.t.Helper()
	branch, _, err := s.NewClient("admin", "c").GetBranch(s.t.Context(), branchName)
	require.NoError(s.t, err)
	require.Equal(s.t, "release", branch.Scope)
}

func TestBranchFirstSubmittedInACutOffOfficeJoinsItsParentsScope(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob := s.joinWithClone("bob", "c")
	bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c hotfix origin/release")
	s.cutOffOfficeC(bob)
	for _, branch := range []string{"hotfix", "hotfix2"} {
		bob.CommitFile(branch+".txt", "fix\n")
		require.Contains(t, bob.runCausal("submit"), "provisional")
		bob.RunGit("switch", "-c", branch+"2")
	}

	s.reconnectOfficeC()

	s.expectReleaseScope("hotfix")
	s.expectReleaseScope("hotfix2")
}

func TestCutOffReplicaTakesNoSubmitOfABranchWhoseParentItLacks(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob := s.Clone("alice", "a"), s.joinWithClone("bob", "c")
	s.cutOffOfficeC(bob)
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
	bob.RunGit("fetch", alice.GetPath("."), "refs/remotes/origin/release:refs/remotes/origin/release")
	bob.Run("sh", "-c", "git switch -c hotfix origin/release")
	bob.CommitFile("fix.txt", "fix\n")

	bob.RunExpectingFailure("cannot tell the scope", "git", "causal", "submit")

	s.reconnectOfficeC()
	bob.runCausal("submit")
	s.expectReleaseScope("hotfix")
}

func TestReplayKeepsTheScopeOfANewBranchWhoseForkPointMainHasMerged(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice := s.Clone("alice", "a")
	alice.RunGit("switch", "-c", "release")
	alice.CommitFile("version.txt", "1.0\n")
	alice.RunGit("push", "-u", "-o", "scope=release", "origin", "release")
	bob := s.Clone("bob", "c", "--branch", "release")
	s.cutOffOfficeC()
	for _, path := range []string{"first.txt", "second.txt"} {
		bob.CommitFile(path, "fix\n")
		require.Contains(t, bob.RunGit("push", "origin", "HEAD:refs/heads/hotfix"), "provisional")
	}
	alice.CommitFile("version.txt", "1.1\n")
	alice.Run("sh", "-c", "git push && git switch main && git merge --no-ff --no-edit release && git push")

	s.reconnectOfficeC()

	s.expectReleaseScope("hotfix")
	require.Contains(t, bob.RunGit("ls-remote", "origin", "hotfix"), bob.GetRevision("HEAD"))
}

func TestTwoUsersSubmitToABranchThatWasCreatedInTheirCutOffOffice(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob, carol, alice := s.joinWithClone("bob", "c"), s.joinWithClone("carol", "c"), s.joinWithClone("alice", "c")
	s.cutOffOfficeC(alice, bob, carol)
	bob.RunGit("switch", "-c", "shared")
	bob.CommitFile("bob.txt", "first\n")
	bob.runCausal("submit")
	carol.Run("sh", "-c", "git fetch && git switch shared")
	carol.CommitFile("carol.txt", "carol\n")
	carol.runCausal("submit")
	alice.RunGit("switch", "-c", "shared")
	alice.CommitFile("alice.txt", "alice\n")

	bob.runCausal("submit")
	bob.CommitFile("bob.txt", "second\n")
	bob.runCausal("submit")
	alice.RunExpectingFailure("another branch named shared", "git", "causal", "submit")

	s.reconnectOfficeC()
	bob.RunGit("fetch")
	require.Equal(t, "second", bob.RunGit("show", "origin/shared:bob.txt"))
	require.Equal(t, "carol", bob.RunGit("show", "origin/shared:carol.txt"))
	require.NotContains(t, bob.RunGit("ls-tree", "origin/shared"), "alice.txt")
}

func TestCutOffReplicaTakesASubmitOfABranchWhoseParentWasDeleted(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob := s.joinWithClone("bob", "c")
	bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c parent origin/release")
	bob.CommitFile("parent.txt", "parent\n")
	bob.runCausal("submit")
	bob.RunGit("switch", "-c", "child", "origin/parent")
	bob.CommitFile("child.txt", "child\n")
	s.Clone("alice", "c", "--branch", "parent").Run("sh", "-c", "git push origin HEAD:release && git push origin :parent")
	s.cutOffOfficeC(bob)

	require.Contains(t, bob.runCausal("submit"), "provisional")

	s.reconnectOfficeC()
	s.expectReleaseScope("child")
}

func TestSubmitInACutOffOfficeDoesNotUndoAForcedPush(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice := s.Clone("alice", "c")
	alice.CommitFile("secret.txt", "secret\n")
	alice.RunGit("push", "origin", "HEAD:refs/heads/side")
	bob := s.joinWithClone("bob", "c")
	bob.RunGit("switch", "side")
	alice.RunGit("push", "--force", "origin", "HEAD~1:side")
	s.cutOffOfficeC(bob)
	bob.CommitFile("first.txt", "first\n")

	output, err := bob.TryRun("git", "causal", "submit")

	require.Error(t, err)
	_, advice, hasAdvice := strings.Cut(output, "submit only your later commits:  ")
	require.True(t, hasAdvice, output)
	advice, _, _ = strings.Cut(advice, "\n")
	bob.Run("sh", "-c", advice)
	bob.CommitFile("second.txt", "second\n")
	bob.runCausal("submit")
	s.reconnectOfficeC()
	alice.RunGit("fetch")
	require.Equal(t, "first.txt\nsecond.txt", alice.RunGit("diff", "--name-only", "origin/main", "origin/side"))
}

func TestReplayKeepsTheScopeThatThePusherRegisteredAtTheMajority(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob := s.Clone("bob", "c")
	bob.RunGit("switch", "-c", "hotfix")
	s.cutOffOfficeC()
	s.Clone("alice", "a").RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
	connected := artist{s.Clone("bob", "a", "--branch", "release"), t}
	connected.runCausal("setup")
	connected.RunGit("switch", "-c", "hotfix", "origin/release")
	connected.runCausal("lock", harbor)
	for _, path := range []string{"first.txt", "second.txt"} {
		bob.CommitFile(path, "fix\n")
		require.Contains(t, bob.RunGit("push", "origin", "hotfix"), "provisional")
	}

	s.reconnectOfficeC()

	s.expectReleaseScope("hotfix")
	require.Contains(t, bob.RunGit("ls-remote", "origin", "hotfix"), bob.GetRevision("HEAD"))
}

func TestReplayDoesNotGuessTheScopeOfABranchFromAReleaseThatItsReplicaLacked(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob, carol := s.Clone("alice", "a"), s.Clone("bob", "c"), s.joinWithClone("carol", "c")
	s.cutOffOfficeC(carol)
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
	alice.CommitFile("next.txt", "next\n")
	alice.RunGit("push")
	bob.RunGit("fetch", s.GetURL("a"), "release:hotfix")
	bob.RunGit("switch", "hotfix")
	commit := bob.CommitFile("fix.txt", "fix\n")
	require.Contains(t, bob.RunGit("push", "origin", "hotfix"), "provisional")
	// A submit names the scope of the upstream, so it is not ambiguous.
	carol.RunGit("switch", "-c", "feature", "origin/main")
	carol.CommitFile("feature.txt", "feature\n")
	carol.runCausal("submit")

	s.reconnectOfficeC()

	require.Empty(t, bob.RunGit("ls-remote", "--heads", "origin", "hotfix"))
	diverged, _, err := s.NewClient("admin", "c").ListDiverged(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, diverged, 1)
	require.Equal(t, commit, diverged[0].Revision)
	bob.RunExpectingFailure("-o scope=release", "git", "push", "origin", "hotfix")
	bob.RunGit("push", "-o", "scope=release", "origin", "hotfix")
	s.expectReleaseScope("hotfix")
}

// blockReplayOfCarolsPush returns once replica c serves the committed tip of main instead of carol's provisional commit.
// The replay succeeds after temporaryDirectory is created.
func blockReplayOfCarolsPush(t *testing.T, hasSetup bool) (s *studio, carol artist, temporaryDirectory string) {
	t.Helper()
	t.Parallel()
	temporaryDirectory = filepath.Join(t.TempDir(), "missing")
	s = seedStudio(t, testcluster.Start(t, testcluster.Options{
		ProxyAllLinks: true, GetEnvironment: func(string) []string { return []string{"TMPDIR=" + temporaryDirectory} },
	}))
	alice := s.join("alice", "a")
	alice.CommitFile(notes, "1\n2\n3\n4\n5\n")
	alice.RunGit("push")
	bob, carol := s.join("bob", "c"), s.join("carol", "c")
	if hasSetup {
		carol.runCausal("setup")
	}
	s.cutOffOfficeC(carol)
	carol.CommitFile(notes, "one\n2\n3\n4\n5\n")
	// The replica keeps serving the provisional tip of the second branch.
	require.Contains(t, carol.RunGit("push", "origin", "main", "main:served"), "provisional")
	committedTip := alice.CommitFile(notes, "1\n2\n3\n4\nfive\n")
	alice.RunGit("push")
	s.cluster.Heal()
	s.cluster.WaitForReplicas("a", "b", "c")
	testcluster.WaitUntil(t, "replica c advertises the committed tip", func() bool {
		return strings.HasPrefix(bob.RunGit("ls-remote", "origin", "refs/heads/main"), committedTip)
	})
	return s, carol, temporaryDirectory
}

func TestPullWithRebaseKeepsTheCommitsOfABlockedReplay(t *testing.T) {
	const merged = "one\n2\n3\n4\nfive\n"
	s, carol, temporaryDirectory := blockReplayOfCarolsPush(t, true)

	carol.RunExpectingFailure("This pull was stopped", "git", "pull", "--rebase")
	carol.RunGit("pull", "--rebase")

	carol.expectFile(notes, merged)
	require.Contains(t, carol.RunGit("for-each-ref", "refs/causal/provisional/"), "/served")
	carol.CommitFile("later.txt", "later\n")
	require.NoError(t, os.Mkdir(temporaryDirectory, 0o700))
	s.reconnectOfficeC()
	require.NotContains(t, carol.RunGit("pull", "--rebase"), "missing")
	carol.runCausal("submit")
	s.expectPushed("main", notes, merged)
	s.expectPushed("main", "later.txt", "later\n")
}

func TestCommitsOfABlockedReplayReturnToACloneWithoutSetupAfterTheReplay(t *testing.T) {
	s, carol, temporaryDirectory := blockReplayOfCarolsPush(t, false)

	carol.RunGit("pull", "--rebase")

	require.Equal(t, carol.GetRevision("origin/main"), carol.GetRevision("HEAD"))
	require.NoError(t, os.Mkdir(temporaryDirectory, 0o700))
	s.reconnectOfficeC()
	carol.RunGit("pull", "--rebase")
	carol.expectFile(notes, "one\n2\n3\n4\nfive\n")
}

func TestBranchSubmittedInACutOffOfficeIgnoresTheRegistrationOfAnEarlierBranchWithItsName(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	bob := s.joinWithClone("bob", "c")
	bob.RunGit("switch", "-c", "fix")
	bob.runCausal("lock", harbor)
	bob.runCausal("unlock", harbor)
	bob.Run("sh", "-c", "git switch main && git branch -D fix")
	bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c fix origin/release")
	s.cutOffOfficeC(bob)
	for _, path := range []string{"first.txt", "second.txt"} {
		bob.CommitFile(path, "fix\n")
		require.Contains(t, bob.runCausal("submit"), "provisional")
	}

	s.reconnectOfficeC()

	s.expectReleaseScope("fix")
	require.Contains(t, bob.RunGit("ls-remote", "origin", "fix"), bob.GetRevision("HEAD"))
}
