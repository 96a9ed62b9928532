package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// mergeAboveUnusedCarry gives bob an unpushed merge that would conflict without his carry of town, and releases its lock.
func mergeAboveUnusedCarry(studio *studio) (admin, bob artist) {
	admin, bob = divergeBeforeLocks(studio)
	admin.edit(town, formatScene("admin", "8"))
	bob.runCausal("lock", "--take", town)
	bob.runCausal("merge", "main")
	admin.runCausal("unlock", "--force", "--reason", "needed", town)
	return admin, bob
}

func TestUnusedCarryStaysBelowAMergeThatWouldConflictWithoutIt(t *testing.T) {
	studio := newStudio(t)
	_, bob := mergeAboveUnusedCarry(studio)
	head := bob.RunGit("rev-parse", "HEAD")

	bob.runCausal("status")
	bob.runCausal("merge")

	require.Equal(t, head, bob.RunGit("rev-parse", "HEAD"))
	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit"))
	studio.expectPushed("props", town, formatScene("admin", "8"))
}

func TestSyncOfAnotherFileKeepsACarryThatAMergeDependsOn(t *testing.T) {
	studio := newStudio(t)
	admin, bob := mergeAboveUnusedCarry(studio)
	admin.edit(harbor, "harbor by admin")

	bob.runCausal("lock", "--sync", harbor)

	require.Equal(t, "harbor by admin", bob.ReadFile(harbor))
	require.Equal(t, formatScene("admin", "8"), bob.ReadFile(town))
}
