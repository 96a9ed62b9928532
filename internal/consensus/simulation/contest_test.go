package simulation

import (
	"errors"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

func (r *replica) waitUntilContested() {
	r.world.requireWithin(10*time.Second, "the successor is given up", func() bool {
		return errors.Is(r.getStatus().Err, core.ErrContested)
	})
}

func TestReplacedDiskDoesNotCompleteAMistakenRecovery(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		c.cutPower()
		w.runFor(3 * time.Second)
		a.commitCommands(3)
		w.checker.isForkExpected = true // Both clusters have a leader, and may use the same term.
		c.startSuccessor(0, w.replicas...)
		c.startProcess()
		w.runFor(5 * time.Second)

		// c must remember the later entries while no replica that has them runs.
		for _, r := range w.replicas {
			r.cutPower()
		}
		b.disk = newDisk()
		b.startProcess()
		c.startProcess()
		if w.runUntil(20*time.Second, func() bool { return b.getStatus().HasQuorum || c.getStatus().HasQuorum }) {
			failRun("the successor takes commands")
		}
		c.waitUntilContested()

		c.cutPower()
		c.disk = newDisk()
		w.checker.isForkExpected = false
		a.startSuccessor(0, w.replicas...)
		a.startProcess()
		c.startProcess()
		w.waitUntilReady(w.replicas)
		b.commitCommands(1)
	})
}

func TestSoleVoterSuccessorWithoutACommandDoesNotStopTheOldMajority(t *testing.T) {
	t.Parallel()
	for _, laterCommandCount := range []int{0, 2} {
		runThreeVoters(t, 1, true, func(w *world) {
			a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
			w.checker.isForkExpected = true // Both clusters have a leader, and may use the same term.
			w.runFor(time.Second)
			w.setIsolated(c, true)
			c.cutPower()
			a.commitCommands(laterCommandCount)
			c.startSuccessor(0, c)
			c.startProcess()
			w.waitUntilReady([]*replica{c})
			w.setIsolated(c, false)
			w.runFor(5 * time.Second)
			a.commitCommands(1)
			b.commitCommands(1)
			c.waitUntilContested()
		})
	}
}

func TestRepeatedRecoveryReplacesAContestedOne(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		c := w.replicas[2]
		w.checker.isForkExpected = true // The admin discards a's command.
		c.cutPower()
		w.replicas[0].commitCommands(1)
		c.startSuccessor(0, w.replicas...)
		c.startProcess()
		c.waitUntilContested()
		for _, r := range w.replicas {
			r.cutPower()
		}
		w.replicas[0].disk, w.replicas[1].disk = newDisk(), newDisk()
		w.runFor(time.Second)
		c.startSuccessor(0, w.replicas...)
		for _, r := range w.replicas {
			r.startProcess()
		}
		w.waitUntilReady(w.replicas)
		w.replicas[0].commitCommands(1)
	})
}

func TestMemberThatTheSurvivorNeverKnewContestsItsRecovery(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c", "d")
	a, b, c, d := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
	if err := runWorld(w, func() {
		w.formCluster(w.replicas[:3])
		w.checker.isForkExpected = true // Both clusters have a leader, and may use the same term.
		a.cutPower()
		w.runFor(3 * time.Second)
		b.addMember(d, core.RoleReader)
		w.requireWithin(time.Minute, "d serves", func() bool { return d.getStatus().IsCaughtUp && d.getStatus().HasQuorum })
		d.commitCommands(1)
		b.cutPower()
		c.cutPower()
		a.startSuccessor(0, a)
		a.startProcess()
		a.waitUntilContested()
	}); err != nil {
		t.Error(err)
	}
}

func TestOldMembersJoinASuccessorWhoseSurvivorTheyNeverKnew(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c", "d")
	a, b, c, d := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
	if err := runWorld(w, func() {
		w.formCluster(w.replicas[:3])
		a.killProcess()
		w.runFor(3 * time.Second)
		b.addMember(d, core.RoleVoter)
		w.requireWithin(time.Minute, "d serves", func() bool { return d.getStatus().IsCaughtUp && d.getStatus().HasQuorum })
		d.commitCommands(1)
		for _, r := range w.replicas[1:] {
			r.killProcess()
		}
		b.disk, c.disk = newDisk(), newDisk()
		// b and c learn the old table from a, which lacks d.
		for _, r := range w.replicas[:3] {
			r.startProcess()
		}
		w.runFor(15 * time.Second)
		d.startSuccessor(0, w.replicas...)
		d.startProcess()
		w.waitUntilReady(w.replicas)
		a.commitCommands(1)
	}); err != nil {
		t.Error(err)
	}
}
