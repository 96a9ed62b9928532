package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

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
