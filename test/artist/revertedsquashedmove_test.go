package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeAsksAboutASquashedMoveThatWasReverted(t *testing.T) {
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

			require.Contains(t, bob.expectRefusal(exitLocalEdits, arguments...), "--theirs "+bay+" --theirs "+harbor)
			bob.runCure(bob.runCausal(append(arguments, "--theirs", harbor)...))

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
