package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondSquashAsksAboutAMoveThatTheScopeHasUndone(t *testing.T) {
	const bay = "Maps/Bay.umap"
	t.Parallel()
	for choice, expectedPath := range map[string]string{"--ours": harbor, "--theirs": bay} {
		t.Run(choice, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := squashPortIntoRelease(studio)
			alice.edit(harbor, "harbor v1")
			alice.submitMove(harbor, bay)
			bob.runCure(bob.runCausal("merge", "--squash", "main"))
			bob.submitMove(bay, harbor)

			require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "--squash", "main"), choice+" "+bay)
			bob.runCausal("merge", "--squash", "main", choice, bay)
			bob.runCausal("submit")

			studio.expectPushedPaths("release", "*.umap", docks, port, expectedPath)
		})
	}
}
