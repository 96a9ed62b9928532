package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestMessagesAboutManyFilesAreShortAndTheirCommandsCoverAllFiles(t *testing.T) {
	const fileCount = 40
	studio := newStudio(t)
	var paths []string
	for index := range fileCount {
		paths = append(paths, fmt.Sprintf("Level/Actor %02d.uasset", index))
	}
	writeAll := func(a artist, content string) {
		for _, path := range paths {
			a.WriteFile(path, content)
		}
	}
	expectShort := func(output string, expected ...string) string {
		t.Helper()
		require.LessOrEqual(t, strings.Count(output, "\n"), 15, output)
		require.LessOrEqual(t, len(output), 1500, output)
		testcluster.RequireContainsAll(t, output, expected...)
		return output
	}
	alice := studio.join("alice", "a")
	writeAll(alice, "v0")
	expectShort(alice.runCausal("status"), "40 files: uncommitted change, new file")
	require.Contains(t, alice.runCausal("status", "--all"), paths[fileCount-1])
	alice.runCausal("submit", "-m", "Add a level")
	bob, admin := studio.join("bob", "a"), studio.join("admin", "a")

	writeAll(alice, "alice's")
	require.Equal(t, "Locked 40 files", alice.runCure(expectShort(alice.runCausal("status"), "not locked")))
	expectShort(alice.expectRefusal(exitLocalEdits, "unlock", "--all"), "40 files")
	expectShort(bob.runCausal("locks"), "alice  40 files")
	require.Contains(t, bob.runCausal("locks", "--all"), paths[fileCount-1])
	writeAll(bob, "bob's")
	expectShort(bob.runCausal("status"), "locked by alice")
	expectShort(bob.expectRefusal(exitHeld, "submit", "-m", "Move the actors"), "40 files", "alice")
	expectShort(bob.RunExpectingFailure("40 files", "git", "push"), "alice", "git causal status")

	admin.runCausal(append([]string{"unlock", "--force", "--reason", "Mistake"}, paths...)...)
	expectShort(alice.runCausal("status"), "More locks that were forced: 35")
	alice.runCure(expectShort(alice.expectRefusal(exitRefused, "submit", "-m", "Light the level")))
	alice.runCausal("submit")

	expectShort(bob.expectRefusal(exitLocalEdits, "lock", "--sync", "Level"), "by alice")
	expectShort(bob.expectRefusal(exitLocalEdits, "merge"), "38 more files")
	rescue := bob.runCure(expectShort(bob.runCausal("status"), "newer edits: alice on branch main"))
	redo := listCures(expectShort(rescue, "Set aside 40 files", "by alice"))[1]
	require.Contains(t, bob.Run("sh", "-c", redo), "Locked 40 files")
}
