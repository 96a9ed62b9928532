package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// takeEditBesideReleaseFix gives alice, on main, a carry of bob's unlanded edit of the harbor, which a release has changed too.
func takeEditBesideReleaseFix(t *testing.T) (s *studio, alice, bob artist) {
	s = newStudio(t)
	alice, bob = s.joinWithClone("alice", "a"), s.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "lighting", "origin/main")
	bob.edit(harbor, "lighting")
	alice.runCausal("scope", "create", "release")
	alice.RunGit("switch", "release")
	alice.edit(harbor, "hotfix")
	alice.RunGit("switch", "main")
	alice.runCausal("lock", "--sync", harbor)
	return s, alice, bob
}

func TestMergeNamesTheUnlandedEditThatItReplacesAndItsAuthorIsTold(t *testing.T) {
	const source = harbor + ", by bob on branch lighting"
	s, alice, bob := takeEditBesideReleaseFix(t)
	require.Contains(t, alice.expectRefusal(exitLocalEdits, "merge", "release"), source)

	merged := alice.runCausal("merge", "release", "--theirs", harbor)
	submitted := alice.runCausal("submit", "--overwrite")

	require.Contains(t, merged, "replaces work from another branch:\n  "+source)
	require.NotContains(t, merged, "this branch's version")
	require.Contains(t, submitted, "Files replaced that bob edited on branch lighting: 1 ("+harbor+")")
	require.NotContains(t, submitted, "published")
	s.expectPushed("main", harbor, "hotfix")
	testcluster.RequireContainsAll(t, bob.runCausal("status"), "alice has replaced your unlanded edit of "+harbor, "git causal log "+harbor)
	require.NotContains(t, bob.runCausal("status"), "replaced")
	require.NotContains(t, alice.runCausal("status"), "replaced")
}

func TestMergeThatKeepsACarriedVersionLands(t *testing.T) {
	s, alice, bob := takeEditBesideReleaseFix(t)
	alice.runCausal("merge", "release", "--ours", harbor)

	status := alice.runCausal("status")
	submitted := alice.runCausal("submit")

	require.Contains(t, status, "A submit would also publish work from other branches:\n  "+harbor+", by bob")
	require.Contains(t, submitted, harbor+", by bob on branch lighting")
	s.expectPushed("main", harbor, "lighting")
	require.NotContains(t, bob.runCausal("status"), "replaced")
}

func TestStatusAndSubmitAgreeOnAStockMergeThatKeepsACarriedVersion(t *testing.T) {
	s, alice, _ := takeEditBesideReleaseFix(t)
	alice.RunGit("merge", "--no-edit", "--strategy=ours", "release")
	const landCommand = "git causal submit --land " + harbor

	testcluster.RequireContainsAll(t, alice.runCausal("status"), "NOT safe", landCommand)
	require.Equal(t, []string{landCommand}, listCures(alice.expectRefusal(exitLocalEdits, "submit")))

	alice.Run("sh", "-c", landCommand)
	s.expectPushed("main", harbor, "lighting")
}
