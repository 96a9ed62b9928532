package artist_test

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfAnAmbiguousMoveRequiresOverwrite(t *testing.T) {
	studio := newStudio(t)
	bob := studio.join("bob", "b")
	destinations := []string{"East/" + path.Base(crate), "West/" + path.Base(crate)}
	bob.RunGit("rm", crate)
	for _, destination := range destinations {
		bob.WriteFile(destination, "content of "+destination)
	}
	bob.RunGit("add", "--all")
	bob.RunGit("commit", "-m", "Move the crate, and create a file with its name")
	var rescued struct{ Revision string }
	bob.readJSON(&rescued, "rescue", crate)
	revision := rescued.Revision

	for _, destination := range destinations {
		require.Contains(t, bob.expectRefusal(exitRefused, "restore", revision, destination), "--overwrite")
	}
	studio.expectLocks()
	bob.expectChanges()

	bob.runCure(bob.expectRefusal(exitRefused, "restore", revision, destinations[1]))
	bob.runCausal("submit", "-m", "Restore my crate")
	studio.expectPushed("main", crate, "content of "+destinations[1])
}
