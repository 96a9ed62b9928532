package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeRestoresTheSourceOfASquashedMoveThatWasReverted(t *testing.T) {
	const bay = "Maps/Bay.umap"
	t.Parallel()
	for name, arguments := range map[string][]string{
		"merge": {"merge", "main"}, "squash": {"merge", "--squash", "main"},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := squashPortIntoRelease(studio)
			alice.submitMove(harbor, bay)
			bob.runCure(bob.runCausal("merge", "--squash", "main"))
			alice.submitMove(bay, harbor)

			bob.runCure(bob.runCausal(arguments...))

			studio.expectPushedPaths("release", "*.umap", docks, port, harbor)
		})
	}
}

func TestMergeAsksAboutARevertedMoveWhoseSourceTheScopeHasReused(t *testing.T) {
	const bay = "Maps/Bay.umap"
	studio := newStudio(t)
	alice, bob := squashPortIntoRelease(studio)
	alice.submitMove(harbor, bay)
	bob.runCure(bob.runCausal("merge", "--squash", "main"))
	bob.submitMove(docks, harbor)
	alice.submitMove(bay, harbor)

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "main"), "--ours")
	bob.runCausal("merge", "main", "--ours", bay)
	bob.runCausal("submit")

	studio.expectPushedPaths("release", "*.umap", bay, port, harbor)
}
