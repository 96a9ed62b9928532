package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
