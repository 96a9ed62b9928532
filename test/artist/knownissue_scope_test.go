package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

const checkOutFix = "git push origin fix && git switch main && git branch -D fix && git switch fix"

// getLockScope returns the scope of bob's only lock of path.
func (s *studio) getLockScope(path string) string {
	s.t.Helper()
	locks, _, err := s.NewClient("bob", "a").ListLocks(s.t.Context(), client.LockFilter{Owner: "bob", Path: path})
	require.NoError(s.t, err)
	require.Len(s.t, locks, 1)
	return locks[0].Scope
}

func TestKnownIssueBranchWithoutAScopeRecordFollowsItsNameIntoAnotherScope(t *testing.T) {
	s := newStudio(t)
	bob := s.reuseNameOfReleaseBranch(checkOutFix)

	output, err := bob.TryRun("git", "causal", "lock", "--sync", harbor)

	testcluster.FailIfFixed(t, err != nil, output)
	s.expectLocks(harbor+":alice", harbor+":bob")
	bob.WriteFile(harbor, "for the release")
	// The client takes the reuse of the name for a forced push.
	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit", "-m", "Edit the harbor"))
	s.expectPushed("fix", "carol.txt", bob.ReadFile("carol.txt"))
	s.expectPushed("fix", harbor, "for the release")

	for name, test := range map[string]struct{ workaround, expectedRefusal string }{
		"status":   {"git causal status", "another branch named fix"},
		"deletion": {"git switch release && git branch -D fix", "alice"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.reuseNameOfReleaseBranch(checkOutFix + " && " + test.workaround)

			output, err := bob.TryRun("git", "causal", "lock", "--sync", harbor)

			require.Error(t, err)
			require.Contains(t, output, test.expectedRefusal)
			s.expectLocks(harbor + ":alice")
		})
	}
}

func TestKnownIssueResetBeforeTheReuseOfANameChangesTheScopeIfTheNewBranchIsAtThatCommit(t *testing.T) {
	s := newStudio(t)
	bob, carol := s.joinWithClone("bob", "a"), s.joinWithClone("carol", "a")
	bob.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release && git switch -c fix && git causal submit")
	bob.CommitFile("discarded.txt", "discarded\n")
	bob.RunGit("reset", "--hard", "origin/fix")
	bob.submitTextFile("fix.txt")
	carol.Run("sh", "-c", "git push origin --delete fix && git push origin main:refs/heads/fix")
	bob.RunGit("fetch")

	output, err := bob.TryRun("git", "causal", "lock", harbor)

	testcluster.FailIfFixed(t, err != nil || strings.Contains(output, "scope release"), output)
	require.Equal(t, "default", s.getLockScope(harbor))
	bob.runCausal("unlock", harbor)
	bob.Run("sh", "-c", "git branch --move fix-bob && git branch --set-upstream-to=origin/release")
	require.Contains(t, bob.runCausal("lock", harbor), "scope release")
}

func TestKnownIssueStockLockIsRefusedAfterAResetToTheNewBranchOfAReusedName(t *testing.T) {
	s := newStudio(t)
	bob := s.reuseNameOfReleaseBranch("git causal submit")
	bob.Run("sh", "-c", "git fetch && git reset --hard origin/fix")

	output, err := bob.TryRun("git", "lfs", "lock", docks)

	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, "other history")
	bob.runCausal("lock", docks)
	bob.RunGit("lfs", "lock", crate)
	require.Equal(t, "default", s.getLockScope(crate))
	s.expectLocks(harbor+":alice", docks+":bob", crate+":bob")
}

func TestKnownIssueStockMergeKeepsBothDestinationsOfAnAssetWhosePathWasReused(t *testing.T) {
	const quay = "Maps/Quay.umap"
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release")
	alice.submitMove(harbor, quay)
	alice.edit(quay, "quay v1")
	alice.RunGit("switch", "main")
	alice.submitMove(harbor, port)
	alice.edit(harbor, "another asset")
	bob := s.joinWithClone("bob", "a")
	bob.runCure(bob.RunExpectingFailure("conflicting versions", "git", "causal", "merge", "release"))
	require.Equal(t, harbor+"\n"+port, bob.RunGit("ls-files", harbor, port, quay))
	bob.runCausal("unlock", "--all")
	alice.RunExpectingFailure("CONFLICT (modify/delete)", "git", "merge", "--no-edit", "release")
	alice.RunGit("add", harbor)
	alice.RunGit("commit", "--no-edit")
	alice.RunGit("lfs", "lock", quay)

	output, err := alice.TryRun("git", "push")

	testcluster.FailIfFixed(t, err != nil, output)
	s.expectPushed("main", port, "harbor v0")
	s.expectPushed("main", quay, "quay v1")
	s.expectPushed("main", harbor, "another asset")
}
