package simulation

import (
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/storage"
)

func TestCacheWithALaterLogJoinsTheSuccessor(t *testing.T) {
	t.Parallel()
	runWithReader(t, 1, core.RoleCache, func(w *world, cache *replica) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		w.checker.isForkExpected = true // The recovery discards the commands that only the cache has.
		c.cutPower()
		w.runFor(3 * time.Second)
		cache.commitCommands(3)
		for _, lost := range []*replica{a, b} {
			lost.cutPower()
			lost.disk = newDisk()
		}
		w.runFor(10 * time.Second)
		clear(w.checker.leaders)
		machine := c.openMachine()
		survivor, err := storage.OpenSurvivor(c.getLogOptions(), machine, w.random)
		requireNoError(err)
		requireNoError(survivor.StartSuccessor(c.name, survivor.ListMembers(), func() error { return nil }))
		requireNoError(survivor.Close())
		requireNoError(machine.Close())
		for _, voter := range w.replicas[:3] {
			voter.startProcess()
		}

		w.waitUntilReady(w.replicas)
		cache.commitCommands(1)
	})
}
