package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakenDeleteIsPublishedOnlyWithAMoveOfTheFile(t *testing.T) {
	t.Parallel()
	for content, isMove := range map[string]bool{"crate v0": true, "another asset": false} {
		t.Run(content, func(t *testing.T) {
			s := newCarryStudio(t)
			s.alice.runCausal("lock", crate)
			s.alice.submitFiles(map[string]string{crate: ""})
			s.bob.runCausal("lock", "--take", crate)
			s.bob.CommitFile(pier, content)

			require.Contains(t, s.bob.runCausal("submit"), crate+" (deleted), by alice")

			s.expectPushed("main", pier, content)
			require.Equal(t, isMove, s.bob.RunGit("ls-tree", "origin/main", crate) == "")
		})
	}
}
