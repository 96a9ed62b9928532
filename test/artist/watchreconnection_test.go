package artist_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/testing/testcluster"
)

func TestWatchReportsConflictsAgainstTheCurrentHeadAfterAReconnection(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{VoterCount: 1}))
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	watcher := bob.startCausal("--json", "locks", "--watch")
	watcher.waitForOutput(`"view"`)
	alice.edit(harbor, "harbor v1")
	bob.runCausal("lock", "--sync", harbor)
	bob.WriteFile(harbor, "valid edit")
	alice.edit(docks, "docks v1")
	bob.runCausal("edit", docks)
	bob.WriteFile(docks, "conflicting edit")

	s.cluster.GetReplica("a").Kill()
	watcher.waitForOutput(`"is_offline":true`)
	s.cluster.Restart("a")
	watcher.waitForOutput(`"kind":"conflict"`)

	var conflictPaths []string
	for decoder := json.NewDecoder(strings.NewReader(watcher.readOutput())); len(conflictPaths) == 0; {
		var event struct{ Notices []notice.Notice }
		require.NoError(t, decoder.Decode(&event))
		for _, reported := range event.Notices {
			if reported.Kind == notice.KindConflict {
				conflictPaths = append(conflictPaths, reported.Path)
			}
		}
	}
	require.Equal(t, []string{docks}, conflictPaths)
}
