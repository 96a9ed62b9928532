package artist_test

import (
	"encoding/base64"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueEditThatIsAmendedIntoACarryAndRebasedIsRefused(t *testing.T) {
	s := newCarryStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", "--sync", harbor)
	bob.WriteFile(harbor, "harbor v2")
	bob.RunGit("commit", "--all", "--amend", "-m", "Edit the harbor")
	s.join("carol", "a").submitTextFile("carol.txt")
	bob.RunGit("pull", "--rebase")

	output, err := bob.TryRun("git", "causal", "submit")

	testcluster.FailIfFixed(t, err == nil, output)
	bob.expectFile(harbor, "harbor v2")
	bob.submitRescuedEdit(output, harbor)
	s.expectPushed("main", harbor, "harbor v2")
}

func TestKnownIssueTraceWithoutSetupPrintsTheEncodedToken(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	tracePath := filepath.Join(t.TempDir(), "trace")

	bob.withEnvironment("GIT_TRACE="+tracePath).Run("sh", "-c", "rm -r .git/lfs/objects && git lfs fetch")

	trace := bob.Run("cat", tracePath)
	require.Contains(t, trace, `"download":`)
	// The encoding of a prefix of the credentials is a prefix of theirs if its length is a multiple of 3.
	credentials := "bob:" + s.cluster.Tokens["bob"]
	encodedPrefix := base64.StdEncoding.EncodeToString([]byte(credentials[:len(credentials)/3*3]))
	testcluster.FailIfFixed(t, !strings.Contains(trace, encodedPrefix), "the trace has no token")
}

func TestKnownIssueRewrittenCommitOfARevokedTokenIsPublished(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	rewriteCommands := map[string]string{
		"reworded": "git commit --amend -m Reworded",
		"squashed": "echo bob > bob.txt && git add bob.txt && git reset --soft HEAD~ && git commit -m Squashed",
	}
	s.cluster.WaitForReplicas("a", "b", "c")
	bob, carol := s.joinWithClone("bob", "c"), s.Clone("carol", "c")
	s.cutOffOfficeC(bob)
	admin := s.NewClient("admin", "a")
	account, _, err := admin.GetUserAccount(t.Context(), "carol")
	require.NoError(t, err)
	for _, token := range account.Tokens {
		_, err := admin.RevokeToken(t.Context(), "carol", token.ID)
		require.NoError(t, err)
	}
	revoked := carol.CommitFile("revoked.txt", "revoked\n")
	carol.RunGit("push")
	bob.RunGit("pull")
	s.reconnectOfficeC()
	bob.RunExpectingFailure("without valid access", "git", "causal", "submit")

	for branch, command := range rewriteCommands {
		bob.RunGit("switch", "-c", branch, revoked)
		bob.Run("sh", "-c", command)

		bob.runWronglyAccepted("push", "origin", branch)

		artist{s.Clone("alice", "c", "--branch", branch), t}.expectFile("revoked.txt", "revoked\n")
	}
}

func TestKnownIssueWaitsFormACycleAcrossScopes(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.runCausal("scope", "create", "release")
	alice.runCausal("lock", harbor)
	alice.RunGit("switch", "release")
	bob.Run("sh", "-c", "git fetch && git switch release && git causal lock "+docks+" && git switch main")
	firstWaiter := alice.startCausal("lock", "--wait", docks)
	firstWaiter.waitForOutput("number 1 in the queue")

	secondWaiter := bob.startCausal("lock", "--wait", harbor)

	secondWaiter.waitForOutput("number 1 in the queue") // A fix refuses the request instead.
	for _, waiter := range []process{firstWaiter, secondWaiter} {
		waiter.sendSignal(syscall.SIGKILL)
		waiter.expectExit(-1)
	}
}
