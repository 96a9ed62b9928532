package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
)

// recordMessages runs the world for duration and returns what senderName sent to recipientName.
func (w *world) recordMessages(senderName, recipientName string, duration time.Duration) (envelopes []*wire.Envelope) {
	w.observeMessage = func(name string, message core.Message) {
		if name == senderName && message.Destination.Name == recipientName {
			envelopes = append(envelopes, message.Envelope)
		}
	}
	w.runFor(duration)
	w.observeMessage = nil
	return envelopes
}

// deliverEnvelopes passes envelopes to the process that runs on r now.
func (r *replica) deliverEnvelopes(senderName string, envelopes []*wire.Envelope) {
	for _, envelope := range envelopes {
		p := r.process
		p.handleInput(func() { p.core.Receive(senderName, envelope) })
		r.world.runFor(time.Millisecond)
	}
}

// forkHistory lets a and b commit lostCount commands without c. Then a fails, the volume of b is rolled back,
// and b and c commit newCount commands. With hasLostElection, the lost commands are of a term that c never saw.
func (w *world) forkHistory(hasLostElection bool, lostCount, newCount int) {
	a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
	a.commitCommands(3)
	w.runFor(time.Second)
	c.cutPower()
	backup := b.disk.cloneDurable()
	if hasLostElection {
		a.killProcess()
		a.startProcess()
		w.runFor(4 * time.Second)
	}
	a.commitCommands(lostCount)
	w.runFor(time.Second)
	a.cutPower()
	b.cutPower()
	w.runFor(time.Second)
	b.disk, w.checker.isForkExpected = backup, true
	b.startProcess()
	c.startProcess()
	w.requireWithin(10*time.Second, "b and c serve", func() bool {
		return b.getStatus().HasQuorum && c.getStatus().HasQuorum
	})
	b.commitCommands(newCount)
}

func TestReplicaStopsAnsweringAfterARollbackHasForkedTheLog(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasLostElection     bool
		lostCount, newCount int
	}{
		"the lost history is longer":         {false, 20, 1},
		"the new history is longer":          {false, 1, 20},
		"both begin with an election":        {true, 5, 5},
		"the new history is compacted":       {true, 5, 500},
		"the lost history is compacted":      {true, 500, 5},
		"the new history has no command yet": {false, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithShortLog(t, func(w *world, a, b, c *replica) {
				w.forkHistory(test.hasLostElection, test.lostCount, test.newCount)
				w.runFor(2 * time.Second)
				processes := []*process{b.process, c.process}
				for range 2 {
					a.startProcess()
					processes = append(processes[:2], a.process)
					isAnswering := func() bool { return a.getStatus().IsCaughtUp || a.getStatus().HasQuorum }
					if w.runUntil(30*time.Second, isAnswering) {
						failRun("a answers with the status %+v", a.getStatus())
					}
					if !errors.Is(a.getStatus().Err, core.ErrDiverged) {
						failRun("a has the status %+v, expected ErrDiverged", a.getStatus())
					}
					if b.process != processes[0] || c.process != processes[1] || a.process != processes[2] {
						failRun("a replica has erased its log")
					}
					b.commitCommands(1)
					c.commitCommands(1)
					a.cutPower()
				}
				w.requireSnapshotCount(0)
				a.disk = newDisk()
				a.startProcess()
				w.waitUntilReady(w.replicas)
			})
		})
	}
}

// The power fails before a has stored the last mark of b, so every voter answers b and none knows that
// its volume was rolled back. The committed entry that a reports must keep b from electing c.
func TestRolledBackVoterDoesNotElectALogThatLacksACommittedEntry(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		c.cutPower()
		backup := b.disk.cloneDurable()
		a.commitCommands(1)
		_, err := a.process.machine.Flush()
		requireNoError(err)
		a.cutPower()
		b.cutPower()
		b.disk = backup
		w.runFor(time.Second)
		for _, r := range w.replicas {
			r.startProcess()
		}
		w.runFor(100 * time.Millisecond)
		w.setIsolated(a, true)
		w.startCommitStream(100 * time.Millisecond)
		w.runFor(8 * time.Second)
		w.setIsolated(a, false)
		w.waitUntilReady(w.replicas)
	})
}

// Replica c reports a mark of b and loses it in a power failure. Replica b resumes from an older copy,
// which no voter can tell, and catches up. Then the report arrives.
func TestLateMarkDoesNotEraseALogThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		backup := b.disk.cloneDurable()
		a.commitCommands(1)
		delayed := w.recordMessages("c", "b", 150*time.Millisecond)
		for _, r := range w.replicas {
			r.cutPower()
		}
		b.disk = backup
		markAsCopy(b.getLogOptions())
		w.runFor(time.Second)
		for _, r := range w.replicas {
			r.startProcess()
		}
		w.waitUntilReady(w.replicas)
		for range 2 {
			b.deliverEnvelopes("c", delayed)
			if w.counts["rejoin"] > 0 {
				failRun("b has erased its log")
			}
			b.cutPower()
			b.startProcess()
			w.waitUntilReady(w.replicas)
		}
		c.commitCommands(1)
	})
}

// Everything that a dead leader sent is delivered again, to the same process and to a later one.
func TestMessagesOfADeadProcessDisturbNoRequest(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, c := w.replicas[0], w.replicas[2]
		stream := w.startCommitStream(20 * time.Millisecond)
		delayed := w.recordMessages("a", "c", 2*time.Second)
		for _, restarted := range []*replica{a, c} {
			restarted.killProcess()
			restarted.startProcess()
			w.runFor(15 * time.Second)
			*stream = commitStream{}
			termCount := len(w.checker.leaders)
			for envelopes := range slices.Chunk(delayed, 1) {
				c.deliverEnvelopes("a", envelopes)
				if status := c.getStatus(); !status.Members[0].IsReachable {
					failRun("c has the status %+v after the envelope %v", status, envelopes[0])
				}
			}
			w.runFor(100 * time.Millisecond)
			if c.process.pendingCount > 3 || stream.failureCount > 0 || len(w.checker.leaders) != termCount {
				failRun("%d requests wait, %d failed, and the status is %+v",
					c.process.pendingCount, stream.failureCount, c.getStatus())
			}
		}
	})
}

// A process that is resumed from a snapshot of its memory finds that a peer remembers writes from its future.
func TestProcessWhoseMemoryWasRolledBackRejoins(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		envelope := proto.CloneOf(w.recordMessages("c", "b", 100*time.Millisecond)[0])
		for _, mark := range envelope.GetPing().Marks {
			mark.WriteCount++
		}
		w.getReplica("b").deliverEnvelopes("c", []*wire.Envelope{envelope})
		w.requireWithin(time.Second, "b rejoins", func() bool { return w.counts["rejoin"] > 0 })
	})
}

// The rolled-back volume dates from when a was the only voter, and its configuration lists no peer.
func TestFormerSoleVoterWithoutSeedsWaitsForPings(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c")
	w.setOfficeLinks()
	if err := runWorld(w, func() {
		a := w.replicas[0]
		a.hasNoSeeds = true
		w.formCluster(w.replicas[:1])
		backup := a.disk.cloneDurable()
		w.growCluster()
		w.startCommitStream(10 * time.Millisecond)
		w.runFor(time.Second)
		a.cutPower()
		a.disk = backup
		w.setIsolated(a, true)
		w.runFor(time.Second)
		a.startProcess()
		w.runFor(time.Second)
		w.setIsolated(a, false)
		w.waitUntilReady(w.replicas)
	}); err != nil {
		t.Fatal(err)
	}
}
