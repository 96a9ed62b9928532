package simulation

import (
	"testing"
	"time"
)

func TestLaterLogThatOnlyAFollowerMeetsContestsTheRecovery(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		w.checker.isForkExpected = true // Both clusters have a leader, and may use the same term.
		a.cutPower()
		w.runFor(3 * time.Second)
		b.commitCommands(3)
		b.cutPower()
		c.cutPower()
		c.disk = newDisk()
		w.runFor(time.Second) // The last pings of b arrive.
		a.startSuccessor(0, w.replicas...)
		a.startProcess()
		c.startProcess()
		w.requireWithin(time.Minute, "the successor has a majority", func() bool { return c.getStatus().HasQuorum && c.getStatus().IsCaughtUp })
		w.runFor(5 * time.Second)
		follower, leader := c, a
		if a.getStatus().Leader == c.name {
			follower, leader = a, c
		}
		w.setCut(leader, b, true)

		b.startProcess()

		leader.waitUntilContested()
		follower.waitUntilContested()
	})
}
