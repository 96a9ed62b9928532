package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDownloadOfTheHistoryLetsBlameAndSearchRunWithoutTheServer(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "a")
	for _, version := range []string{"first draft\n", "second draft\n", "third draft\n", "final\n"} {
		bob.WriteFile("Maps/readme.txt", version)
		bob.WriteFile(notes, "notes for the "+version)
		bob.runCausal("submit", "-m", "Write "+version)
	}
	alice := studio.joinWithClone("alice", "a")
	offline := alice.withEnvironment("GIT_ALLOW_PROTOCOL=none")
	_, err := offline.TryRun("git", "log", "-Ssecond", "--", "Maps")
	require.Error(t, err)

	alice.runCausal("download", "--history", "Maps")
	require.Equal(t, "Write third draft\nWrite second draft", offline.RunGit("log", "--format=%s", "-Ssecond", "--", "Maps"))
	_, err = offline.TryRun("git", "log", "-Ssecond", "--", notes)
	require.Error(t, err)

	alice.runCausal("download", "--history")
	require.Contains(t, offline.RunGit("blame", "HEAD~2", "--", notes), "second draft")
	require.Contains(t, offline.RunGit("log", "--format=%s", "-Sfirst"), "Write first draft")
	require.Contains(t, alice.runCausal("download", "--history"), "Past versions downloaded: 0.")
}
