package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitAsksWhetherANewFileReplacesATakenDelete(t *testing.T) {
	const moved = "Maps/Bay.umap"
	for name, isMove := range map[string]bool{"moved": true, "unrelated": false} {
		t.Run(name, func(t *testing.T) {
			s := newCarryStudio(t)
			s.alice.runCausal("lock", crate)
			s.alice.RunGit("rm", crate)
			s.alice.runCausal("submit", "-m", "Delete the crate")
			s.bob.runCausal("lock", "--take", crate)
			s.bob.CommitFile(moved, "crate, restored and moved")
			tip := s.getTip("main")

			require.Contains(t, s.bob.expectRefusal(2, "submit"), "git causal submit --land "+crate)
			require.Equal(t, tip, s.getTip("main"))

			if isMove {
				s.bob.runCausal("submit", "--land", crate)
				require.Empty(t, s.bob.RunGit("ls-tree", "origin/main", crate))
			} else {
				s.bob.runCausal("unlock", crate)
				s.bob.runCausal("submit")
				s.expectPushed("main", crate, "crate v0")
			}
			s.expectPushed("main", moved, "crate, restored and moved")
		})
	}
}
