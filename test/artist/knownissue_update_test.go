package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// The workaround is TestSubmitRefusesToPublishACarryOverAnEditWhoseRestoreIsUncommitted.
func TestKnownIssueStockPushPublishesACarryOverAnEditWhoseRestoreIsUncommitted(t *testing.T) {
	s := newStudio(t)
	bob := takeOverRebasedEdit(s, 0)
	bob.RunExpectingFailure("git push -o overwrite", "git", "push")

	bob.runWronglyAccepted("push", "-o", "overwrite")

	s.expectPushed("props", town, formatScene("1", "8"))
	bob.expectFile(town, formatScene("bob", "8"))
	bob.runCausal("submit", "-m", "Keep the edit")
	s.expectPushed("props", town, formatScene("bob", "8"))
}

// The workaround is TestRescueInARebaseSavesAnEditThatGitMovedOntoAConflict.
func TestKnownIssueRescueAfterStagingASideSavesOneOfTwoCollidingVersions(t *testing.T) {
	t.Parallel()
	for side, stagedContent := range map[string]string{"--ours": "harbor by bob", "--theirs": "port by bob"} {
		t.Run(side, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			alice.submitMove(harbor, port)
			bob.WriteFile(harbor, "harbor by bob")
			bob.WriteFile(port, "port by bob")
			bob.RunGit("add", "--all")
			bob.RunGit("commit", "-m", "Create the port")
			bob.RunExpectingFailure("CONFLICT (add/add)", "git", "pull", "--rebase")
			bob.RunGit("checkout", side, port)
			bob.RunGit("add", port)

			output := bob.runCausal("rescue", port)

			rescued := strings.Fields(bob.RunGit("ls-remote", "origin", "refs/heads/rescue/*"))[0]
			testcluster.FailIfFixed(t, bob.RunGit("ls-tree", rescued, harbor) != "", output)
			require.Equal(t, stagedContent, bob.readRescued(port))
			bob.runCure(output)
			bob.expectAbsent(harbor)
			bob.expectFile(port, "harbor v0")
			require.Equal(t, "harbor by bob", bob.RunGit("cat-file", "--filters", "main@{1}:"+harbor))
			require.Equal(t, "port by bob", bob.RunGit("cat-file", "--filters", "main@{1}:"+port))
		})
	}
}

func TestKnownIssueEditAfterAMixedResetOfItsCarryIsRefused(t *testing.T) {
	s := newCarryStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", "--sync", harbor)
	bob.RunGit("reset", "HEAD~")
	bob.expectFile(harbor, "harbor v1")
	bob.WriteFile(harbor, "harbor v2")

	output, err := bob.TryRun("git", "causal", "submit", "-m", "Edit the harbor")

	testcluster.FailIfFixed(t, err == nil, output)
	bob.submitRescuedEdit(output, harbor)
	s.expectPushed("main", harbor, "harbor v2")
}

func TestKnownIssueEditThatIsAmendedIntoACarryIsRefusedAfterACarryOnAnotherBranch(t *testing.T) {
	s := newCarryStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", "--sync", harbor)
	bob.WriteFile(harbor, "harbor v2")
	bob.RunGit("commit", "--all", "--amend", "-m", "Edit the harbor")
	bob.RunGit("switch", "--no-track", "-c", "other", "origin/main")
	bob.runCausal("lock", "--sync", docks)
	bob.RunGit("switch", "main")

	output, err := bob.TryRun("git", "causal", "submit")

	testcluster.FailIfFixed(t, err == nil, output)
	bob.submitRescuedEdit(output, harbor)
	s.expectPushed("main", harbor, "harbor v2")
}

// submitRescuedEdit rescues the edit of path that refusal names, and submits it on top of the head.
func (a artist) submitRescuedEdit(refusal, path string) {
	a.t.Helper()
	require.Contains(a.t, refusal, "git causal rescue")
	a.runCausal("rescue", path)
	a.runCausal("lock", "--sync", path)
	a.WriteFile(path, a.readRescued(path))
	a.RunGit("add", path) // Otherwise submit takes the rescued version for the result of an interrupted switch.
	a.runCausal("submit", "-m", "Edit "+path)
}
