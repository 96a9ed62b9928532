package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// squashPortIntoRelease returns users on main and on release. Both have port, and their merge base lacks it.
func squashPortIntoRelease(studio *studio) (alice, bob artist) {
	alice, bob = studio.join("alice", "a"), studio.join("bob", "a")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("switch", "release")
	alice.CommitFile(port, "port v0")
	alice.runCausal("submit")
	bob.runCausal("merge", "--squash", "main")
	bob.runCausal("submit")
	return alice, bob
}

func TestMergeAsksWhenTwoScopesMoveAnAssetThatASquashCopied(t *testing.T) {
	const bay, cove = "Maps/Bay.umap", "Maps/Cove.umap"
	t.Parallel()
	for choice, expectedPath := range map[string]string{"--ours": bay, "--theirs": cove} {
		t.Run(choice, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := squashPortIntoRelease(studio)
			bob.submitMove(port, bay)
			alice.edit(port, "port v1")
			alice.submitMove(port, cove)

			require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "main"), choice+" "+bay)
			bob.runCure(bob.runCausal("merge", "main", choice, bay))

			studio.expectPushedPaths("release", "*.umap", docks, harbor, expectedPath)
		})
	}
}

// No squash is an ancestor, so both sides have changed the asset since their merge base.
func TestRepeatedSquashesAskAboutAnotherScopesMovesButNotItsEdits(t *testing.T) {
	const bay, cove = "Maps/Bay.umap", "Maps/Cove.umap"
	studio := newStudio(t)
	alice, bob := squashPortIntoRelease(studio)
	squashMove := func(source, destination string) {
		alice.submitMove(source, destination)
		require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "--squash", "main"), "--theirs "+source)
		bob.runCure(bob.runCausal("merge", "--squash", "main", "--theirs", destination))
	}

	squashMove(port, bay)
	alice.edit(bay, "port v1")
	bob.runCure(bob.runCausal("merge", "--squash", "main"))
	squashMove(bay, cove)

	studio.expectPushedPaths("release", "*.umap", docks, harbor, cove)
}
