package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/processtrace"
	"causal.example/causal/internal/testing/testcluster"
)

// A process costs Windows about ten times what it costs Linux. Each count includes "git" and "git-causal".
func TestMainCommandsStartFewProcesses(t *testing.T) {
	studio := newStudio(t)
	testcluster.RequireProgram(t, processtrace.Program, "apt-get install strace")
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	expectAtMost := func(maxCount int, arguments ...string) {
		t.Helper()
		tracePath := t.TempDir() + "/trace"
		command := processtrace.WrapCommand(tracePath, append([]string{"git", "causal"}, arguments...)...)
		alice.Run(command[0], command[1:]...)
		commands, err := processtrace.ReadCommands(tracePath)
		require.NoError(t, err)
		if len(commands) < 2 || len(commands) > maxCount {
			t.Errorf("git causal %q started %d processes; expected 2 to %d:\n%s", arguments, len(commands), maxCount, strings.Join(commands, "\n"))
		}
	}
	bob.edit(harbor, "harbor v1")

	expectAtMost(15, "lock", "--sync", harbor)
	alice.WriteFile(harbor, "harbor v2")
	expectAtMost(8, "status")
	expectAtMost(15, "submit", "-m", "Edit", harbor)
	expectAtMost(5, "lock", harbor)
	expectAtMost(5, "unlock", harbor)
}
