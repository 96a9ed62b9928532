package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The merge base has a version of port that release rejected, so it is at no link of that scope's chain.
func TestMergeAsksWhenTwoScopesMoveAnAssetAfterARejectedEdit(t *testing.T) {
	const bay, cove = "Maps/Bay.umap", "Maps/Cove.umap"
	t.Parallel()
	for choice, expectedPath := range map[string]string{"--ours": bay, "--theirs": cove} {
		t.Run(choice, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := squashPortIntoRelease(studio)
			alice.edit(port, "port of main")
			bob.edit(port, "port of release")
			bob.runCure(bob.runCausal("merge", "main", "--ours", port))
			bob.submitMove(port, bay)
			alice.submitMove(port, cove)

			require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "main"), choice+" "+bay)
			bob.runCure(bob.runCausal("merge", "main", choice, bay))

			studio.expectPushedPaths("release", "*.umap", docks, harbor, expectedPath)
		})
	}
}

// Release starts after the move to bay, and the merge base precedes it. So its chain never had harbor.
func TestMergeFindsTwoMovesFromAPathThatTheScopeNeverHad(t *testing.T) {
	const bay, cove = "Maps/Bay.umap", "Maps/Cove.umap"
	t.Parallel()
	for name, isMovedInRelease := range map[string]bool{"two moves": true, "one move": false} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
			alice.RunGit("push", "origin", "main:props")
			alice.submitMove(harbor, bay)
			bob.RunGit("pull")
			bob.runCausal("scope", "create", "release")
			bob.RunGit("switch", "release")
			alice.RunGit("switch", "props")
			alice.runCure(alice.runCausal("merge", "--squash", "main"))
			alice.submitMove(bay, cove)

			if isMovedInRelease {
				bob.submitMove(bay, port)
			}
			require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "props"), "--theirs "+cove)
			bob.runCure(bob.runCausal("merge", "props", "--theirs", cove))

			studio.expectPushedPaths("release", "*.umap", docks, cove)
		})
	}
}
