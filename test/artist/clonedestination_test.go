package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloneRefusesADestinationThatItCannotList(t *testing.T) {
	s := newStudio(t)
	alice := artist{s.cluster.NewUserShell("alice"), t}
	// Root can list a directory without the permission, but no user can list a file.
	alice.WriteFile("game", "saved")

	require.Contains(t, alice.expectRefusal(exitUsage, "clone", "--single-branch", s.GetURL("a"), "game"), "Cannot list the destination")

	alice.expectFile("game", "saved")
}
