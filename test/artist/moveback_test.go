package artist_test

import (
	"strings"
	"testing"

	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueUnstagedMoveBackCountsAsAnInterruptedSwitch(t *testing.T) {
	s, alice, _ := joinWithSettings(t)
	alice.RunGit("branch", "earlier")
	alice.moveWithSidecar(harbor, bay)
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.runCausal("lock", bay)
	alice.Run("mv", bay, harbor)
	alice.Run("mv", bayMeta, harborMeta)

	output := alice.Run("sh", "-c", "git causal submit -m 'Move it back' 2>&1 || true")

	testcluster.FailIfFixed(t, !strings.Contains(output, "An interrupted switch"), output)
	alice.Run("sh", "-c", listCures(output)[1]+" && git causal submit -m 'Move it back'")
	s.expectPushed("main", harbor, "harbor v1")
}
