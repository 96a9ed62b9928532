package upgrade_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The clone of the fourth release has the original of a submit that the server rebased.
func TestPushOfAnOriginalWithTheCopyThatAReleaseMadeIsRefusedUntilItIsCured(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f *fixture) {
		if f.release.commit != "eb6fd39c" {
			t.Skip("the fixture has no rebased submit")
		}
		const path = "rebased-by-alice.txt"
		f.waitForProvisionalPush()
		clone := f.openClone()
		alice := f.Clone("alice", "a")
		alice.RunGit("fetch", clone.GetPath("."), "rebased-by-alice")
		alice.RunGit("reset", "--hard", "FETCH_HEAD")
		alice.RunGit("revert", "--no-edit", "HEAD")
		alice.RunGit("pull", "--no-rebase", "--no-edit")
		require.FileExists(t, alice.GetPath(path))

		output := alice.RunExpectingFailure("the copy of it that the server made", "git", "push")

		_, cure, _ := strings.Cut(output, "then push again:  ")
		cure, _, _ = strings.Cut(cure, "\n")
		alice.Run("sh", "-c", cure+" && git push")
		require.NoFileExists(t, f.Clone("carol", "b").GetPath(path))
	})
}
