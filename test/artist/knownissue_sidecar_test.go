package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueMergeOfASidecarEditWithoutALinkIsCalledADiscard(t *testing.T) {
	t.Parallel()
	s := importSidecarHistory(t, editHarborThenSettings, editNotes)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("merge", "--no-edit", "origin/props")

	refusal, err := bob.TryRun("git", "push")

	require.Error(t, err)
	testcluster.FailIfFixed(t, !strings.Contains(refusal, "discards an edit"), "the refusal claims no discarded edit")
	bob.runCure(bob.runCausal("merge", "--theirs", harborMeta))
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 1024))
}
