package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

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
