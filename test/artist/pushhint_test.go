package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitIsAdvertisedOnlyWhatItsPushNeeds(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("switch", "--create", "props")
	alice.CommitFile("props.txt", "props")
	alice.RunGit("push", "origin", "props", "props:refs/heads/unrelated")
	alice.RunGit("switch", "main")
	alice.CommitFile("main.txt", "main")
	alice.RunGit("merge", "--no-edit", "props")

	// submitAndTrace returns the packets that the server sent to git push.
	submitAndTrace := func() string {
		tracePath := filepath.Join(t.TempDir(), "trace")
		alice.Run("env", "GIT_TRACE_PACKET="+tracePath, "git", "causal", "submit")
		trace, err := os.ReadFile(tracePath)
		require.NoError(t, err)
		var packets []string
		for line := range strings.Lines(string(trace)) {
			if _, packet, isReceived := strings.Cut(line, "git< "); isReceived {
				packets = append(packets, packet)
			}
		}
		return strings.Join(packets, "")
	}
	bases := []string{alice.GetRevision("origin/main"), alice.GetRevision("props")}
	packets := submitAndTrace()
	require.NotContains(t, packets, "refs/heads/unrelated")
	for _, base := range bases {
		require.Contains(t, packets, base+" .have")
	}
	studio.expectPushed("main", "props.txt", "props")

	// The clone takes a commit for pushed that the server lacks.
	alice.CommitFile("lost.txt", "lost")
	alice.RunGit("update-ref", "refs/remotes/origin/lost", "HEAD")
	alice.CommitFile("next.txt", "next")
	require.Contains(t, submitAndTrace(), "refs/heads/unrelated")
	studio.expectPushed("main", "lost.txt", "lost")
}
