package artist_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestHolderLearnsWhoIsWaiting(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	const bobWaits = "bob is waiting for " + harbor + "."
	watcher, jsonWatcher := alice.startCausal("locks", "--watch"), alice.startCausal("--json", "locks", "--watch")
	watcher.waitForOutput("Locks in scope")
	alice.runCausal("lock", harbor, docks)
	require.NotContains(t, alice.runCausal("status"), "waiting")

	waiter := bob.startCausal("lock", "--wait", harbor)
	watcher.waitForOutput(bobWaits)
	jsonWatcher.waitForOutput(`"path":"` + harbor + `","users":["bob"]`)
	require.Contains(t, alice.runCausal("status"), bobWaits)
	require.Contains(t, alice.runCausal("locks"), bobWaits)
	require.NotContains(t, alice.runCausal("status", docks), "waiting")
	require.NotContains(t, carol.runCausal("locks"), "waiting")
	var status struct{ Waiters []api.WaitQueue }
	alice.readJSON(&status, "status")
	require.Len(t, status.Waiters, 1)
	require.Equal(t, []string{"bob"}, status.Waiters[0].Users)

	alice.WriteFile(docks, "docks v1")
	require.Contains(t, alice.runCausal("submit", "-m", "Build the docks"), "You still hold "+harbor+"\n"+bobWaits)
	alice.WriteFile(harbor, "harbor v1")
	require.Contains(t, alice.runCausal("submit", "-m", "Light the harbor"), "Unlocked "+harbor+"\n"+bobWaits)
	waiter.expectExit(0)
	watcher.waitForOutput("Nobody is waiting")
	jsonWatcher.waitForOutput(`{"waiters":[],`)
	for _, running := range []process{watcher, jsonWatcher} {
		running.sendSignal(syscall.SIGINT)
		running.expectExit(0)
	}
	require.Equal(t, 1, strings.Count(watcher.readOutput(), bobWaits))
}
