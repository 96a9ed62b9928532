package simulation

import (
	"fmt"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// shutDownMachine cuts the power. The disk stays intact, but the next process finds no witness of its log.
func (r *replica) shutDownMachine() {
	r.cutPower()
	markAsCopy(r.getLogOptions())
}

// runVoters runs body in a parallel subtest, on a cluster of voterCount voters.
func runVoters(t *testing.T, seed uint64, voterCount int, body func(*scenario)) {
	t.Run(fmt.Sprintf("voters=%d,seed=%d", voterCount, seed), func(t *testing.T) {
		t.Parallel()
		w := newWorld(seed, getLogOutput(t), []string{"a", "b", "c", "d", "e"}[:voterCount]...)
		s := &scenario{world: w, members: w.replicas, roles: map[*replica]core.Role{}}
		for _, r := range s.members {
			s.roles[r] = core.RoleVoter
		}
		if err := runWorld(w, func() {
			s.drawLinks()
			w.formCluster(s.members)
			s.members[0].commitCommands(1)
			body(s)
			s.requireProgress()
		}); err != nil {
			t.Fatal(err)
		}
	})
}

// Replica a returns from a reboot and cannot reach the last voter. Replica b reboots when a erases its log.
func TestRebootDuringARejoinDoesNotStopTheCluster(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 4, 5} {
		runVoters(t, 1, voterCount, func(s *scenario) {
			a, b, last := s.members[0], s.members[1], s.members[voterCount-1]
			a.shutDownMachine()
			last.process.handleInput(last.process.core.Retire)
			s.runFor(3 * time.Second)
			s.getLink(last.name, a.name).isCut = true
			a.startProcess()
			// The leader waits 15 s before it retires the id of a, which leaves 8.5 s for the rejoin.
			s.requireWithin(23500*time.Millisecond, "a rejoins", func() bool { return s.counts["rejoin"] > 0 })
			for _, r := range []*replica{a, b, last} {
				r.shutDownMachine()
			}
			s.restartProcesses()
		})
	}
}

func TestRebootedVoterKeepsItsLogIfItsNetworkStartsLate(t *testing.T) {
	t.Parallel()
	runVoters(t, 1, 3, func(s *scenario) {
		a := s.members[0]
		for _, delayed := range s.members[1:] {
			a.shutDownMachine()
			s.setIsolated(a, true)
			a.startProcess()
			s.runFor(5 * time.Second)
			s.setIsolated(a, false)
			s.cutLinkTemporarily(delayed, a, 10*time.Second)
			s.waitUntilReady(s.members)
		}
		if count := s.counts["rejoin"]; count > 0 {
			failRun("the rejoin count is %d, expected 0", count)
		}
	})
}

// The state of a was last flushed when it was the only voter, so its Raft configuration lacks the others at first.
func TestRebootedVoterResumesBeforeItHasAppliedTheMemberTable(t *testing.T) {
	t.Parallel()
	runVoters(t, 1, 3, func(s *scenario) {
		a := s.members[0]
		a.shutDownMachine()
		s.runFor(15 * time.Second)
		a.applyDelay = time.Second
		a.startProcess()
		expectedTerm := s.members[1].getStatus().Term + 1
		s.requireWithin(time.Second, "a skips a term", func() bool { return a.getStatus().Term >= expectedTerm })
	})
}

// No disk is lost, so the cluster must recover without an administrator after any sequence of reboots.
func TestRandomReboots(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runVoters(t, seed, 3+int(seed%3), func(s *scenario) {
			s.restartProcesses()
			isLoaded := true
			s.generateLoad(400*time.Millisecond, &isLoaded)
			for range faultsPerSeed {
				s.drawConditions()
				rejoinCount := s.counts["rejoin"]
				s.runUntil(s.drawDuration(4*time.Second), func() bool { return s.counts["rejoin"] > rejoinCount })
				drawElement(s.world, (*replica).shutDownMachine, (*replica).shutDownMachine, s.rebootBehindCutLink,
					s.shutDownAllMachines, s.crashReplica, s.isolateReplica, s.healAndWait)(s.drawVictim())
			}
			isLoaded = false
		})
	}
}

func (s *scenario) rebootBehindCutLink(r *replica) {
	r.shutDownMachine()
	s.cutLinkTemporarily(drawElement(s.world, s.members...), r, s.drawDuration(drawElement(s.world, 6*time.Second, 40*time.Second)))
	r.startProcess()
}

func (s *scenario) shutDownAllMachines(*replica) {
	for _, r := range s.members {
		r.shutDownMachine()
	}
}
