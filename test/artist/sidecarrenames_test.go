package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestSidecarEditFollowsAMoveWithRenameDetectionDisabled(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"merge.renames", "diff.renames"} {
		for _, command := range []string{"lock", "submit"} {
			t.Run(setting+", "+command, func(t *testing.T) {
				s, alice, bob := joinWithSettings(t)
				bob.RunGit("config", setting, "false")
				if command == "lock" {
					alice.RunGit("switch", "-c", "props")
				}
				alice.moveWithSidecar(harbor, bay)
				alice.runCausal("submit", "-m", "Move the harbor")
				alice.runCausal("unlock", "--all")
				bob.CommitFile(harborMeta, formatSettings(harborGUID, 0, 32))

				if command == "lock" {
					bob.runCausal("lock", "--take", harbor)
					bob.WriteFile(bay, "bay v2")
				}
				bob.runCausal("submit", "-m", "Edit the bay")

				s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 32))
				require.False(t, bob.isTracked(harborMeta))
			})
		}
	}
}

// replaceHarborBesideSetting has alice submit the harbor's delete and a new asset with a similar sidecar, and bob commit a setting of the harbor.
func replaceHarborBesideSetting(t *testing.T) (s *studio, bob artist) {
	s, alice, bob := joinWithSettings(t)
	alice.runCausal("lock", harbor)
	alice.RunGit("rm", harbor, harborMeta)
	alice.WriteFile(bay, "a new asset")
	alice.WriteFile(bayMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit", "-m", "Replace the harbor")
	bob.CommitFile(harborMeta, formatSettings(harborGUID, 0, 32))
	return s, bob
}

func TestStockMergeStopsBeforeItAppliesASidecarEditToAnotherAsset(t *testing.T) {
	s, bob := replaceHarborBesideSetting(t)

	cures := listCures(bob.RunExpectingFailure("to another asset", "git", "pull", "--no-rebase"))
	bob.Run("sh", "-c", cures[0]+" && git causal submit")

	s.expectPushed("main", bayMeta, formatSettings(otherGUID, 0, 1024))
}

func TestStockMergeAppliesASidecarEditToItsMovedAsset(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	alice.moveWithSidecar(harbor, bay)
	alice.runCausal("submit", "-m", "Move the harbor")
	bob.CommitFile(harborMeta, formatSettings(harborGUID, 0, 32))

	bob.RunGit("pull", "--no-rebase")

	require.Equal(t, formatSettings(harborGUID, 0, 32), bob.ReadFile(bayMeta))
}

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
