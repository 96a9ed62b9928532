package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
)

// These scenarios need faults in an order that random seeds rarely produce.

func (w *world) setIsolated(r *replica, isIsolated bool) {
	for _, other := range w.replicas {
		w.getLink(r.name, other.name).isCut, w.getLink(other.name, r.name).isCut = isIsolated, isIsolated
	}
}

// addMember has r add the stopped replica added, and starts that.
func (r *replica) addMember(added *replica, role core.Role) {
	r.world.requireSuccess("the addition of "+added.name, func(onReply func(error)) {
		r.process.handleInput(func() {
			r.process.core.AddMember(added.getMember(role), func(_ uint64, err error) { onReply(err) })
		})
	})
	added.startProcess()
}

// growCluster adds all other replicas to the first one, which is the only voter.
func (w *world) growCluster() {
	for i, r := range w.replicas[1:] {
		w.replicas[0].addMember(r, core.RoleVoter)
		w.waitUntilReady(w.replicas[:i+2])
	}
}

// Only a and b store a command. The power fails before a has stored b's mark, and b is restored from a
// copy without the command. No replica can tell that the copy is old, and a becomes unreachable at some
// point of the restart. Replicas b and c must not elect a leader.
func TestOldCopyThatNoPeerRemembersCannotLoseACommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runThreeVoters(t, seed, false, func(w *world) {
			a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
			c.cutPower()
			backup := b.disk.cloneDurable()
			w.requireSuccess("a command", func(onReply func(error)) { a.process.proposeCommand(onReply) })
			a.cutPower()
			b.cutPower()
			b.disk = backup
			markAsCopy(b.getLogOptions())
			for _, r := range w.replicas {
				r.startProcess()
			}
			w.runFor(time.Duration(seed) * 10 * time.Millisecond)
			w.setIsolated(a, true)
			w.startCommitStream(100 * time.Millisecond)
			w.runFor(8 * time.Second)
			w.setIsolated(a, false)
			w.waitUntilReady(w.replicas)
			w.requireSuccess("a barrier", b.process.callBarrier)
		})
	}
}

// The leader of four voters commits the removal of d and tells only d, which leaves. Replicas b and c are
// a majority of the new table but not of the old one, so they must learn from d that it is committed.
func TestSurvivorsLearnOfACommittedRemovalFromTheRemovedReplica(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c", "d")
	if err := runWorld(w, func() {
		w.formCluster(w.replicas)
		w.runFor(time.Second)
		leader, survivors := w.replicas[0], w.replicas[1:3]
		for _, r := range survivors {
			r.syncDelay = 50 * time.Millisecond
		}
		leader.process.handleInput(func() { leader.process.core.RemoveMember("d", func(_ uint64, err error) { requireNoError(err) }) })
		w.runFor(20 * time.Millisecond)
		for _, r := range survivors {
			w.getLink("a", r.name).isCut = true
		}
		w.requireWithin(time.Second, "d has left", func() bool { return w.getReplica("d").getStatus().Err != nil })
		leader.cutPower()
		w.requireWithin(5*time.Second, "a survivor leads", func() bool {
			return slices.ContainsFunc(survivors, func(r *replica) bool { return r.getStatus().Leader == r.name })
		})
	}); err != nil {
		t.Fatal(err)
	}
}

// A voter learns that its removal is committed, and the power fails before the others have stored that
// commit index. They lose as many disks as the new table tolerates, and need its vote once more.
func TestRemovedVoterStaysUntilTheOthersHaveStoredItsRemoval(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c", "d"}} {
		w := newWorld(1, getLogOutput(t), names...)
		if err := runWorld(w, func() {
			w.formCluster(w.replicas)
			w.runFor(time.Second)
			a, survivors, removed := w.replicas[0], w.replicas[:len(names)-1], w.replicas[len(names)-1]
			for _, r := range survivors {
				r.syncDelay = 200 * time.Millisecond
			}
			a.process.handleInput(func() { a.process.core.RemoveMember(removed.name, func(_ uint64, err error) { requireNoError(err) }) })
			w.requireWithin(time.Second, "the removal is known", func() bool { return len(removed.process.core.GetKnownTable().Members) == len(survivors) })
			w.runFor(20 * time.Millisecond)
			for _, r := range w.replicas {
				r.cutPower()
				r.syncDelay = 0
			}
			for _, r := range survivors[:(len(survivors)-1)/2] {
				r.disk = newDisk()
			}
			w.runFor(time.Second)
			for _, r := range w.replicas {
				r.startProcess()
			}
			w.waitUntilReady(survivors)
			w.requireSuccess("a command", func(onReply func(error)) { a.process.proposeCommand(onReply) })
			w.requireWithin(time.Second, "the removed voter has left", func() bool { return removed.getStatus().Err != nil })
		}); err != nil {
			t.Errorf("%d voters: %v", len(names), err)
		}
	}
}

// The certificate of a removed replica stays valid. A member table or a mark from it could make a
// member erase its log, or admit the sender again.
func TestRemovedReplicaIsNotBelievedUntilItIsAddedAgain(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		a, c := w.replicas[0], w.replicas[2]
		w.requireSuccess("the removal", func(onReply func(error)) {
			a.process.handleInput(func() { a.process.core.RemoveMember("c", func(_ uint64, err error) { onReply(err) }) })
		})
		w.waitUntilReady(w.replicas[:2])
		w.runFor(time.Second)
		original, table := a.process, a.process.core.GetKnownTable()
		falseTable := proto.CloneOf(table)
		falseTable.Index, falseTable.Members[0].Name, falseTable.Members[0].Id = table.Index+1, "c", 1
		falseMark := &wire.DiskMark{MemberId: table.Members[0].Id, Incarnation: 1, WriteCount: 1 << 40}
		c.killProcess()
		for _, ping := range []*wire.Ping{
			{Table: falseTable},
			{Marks: []*wire.DiskMark{falseMark}},
			{CommittedIndex: 1, CommittedTerm: 1 << 40},
		} {
			// The ping echoes one of a, so it completes the handshake.
			echoed := w.recordMessages("a", "c", 100*time.Millisecond)[0].GetPing()
			ping.EchoIncarnation, ping.EchoSentAt = echoed.Sender.Incarnation, echoed.SentAt
			ping.Sender = &wire.DiskMark{MemberId: 1, Incarnation: 1}
			envelope := &wire.Envelope{Body: &wire.Envelope_Ping{Ping: ping}}
			original.handleInput(func() { original.core.Receive("c", envelope) })
			w.runFor(time.Second)
			if a.process != original || original.core.GetKnownTable() != table || !a.getStatus().IsCaughtUp {
				failRun("a believed the envelope %v", envelope)
			}
		}
		c.startProcess()
		original.handleInput(func() {
			original.core.AddMember(c.getMember(core.RoleVoter), func(_ uint64, err error) { requireNoError(err) })
		})
		w.waitUntilReady(w.replicas)
	})
}

// Replica c falls behind by more than the retained log, because the leader cannot reach it. Replica b can,
// and keeps the entries. A snapshot would leave the outcome of the commands that wait at c unknown.
func TestNewLeaderHasTheEntriesThatAReachableFollowerNeeds(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c")
	w.retainedLogBytes = 1024
	if err := runWorld(w, func() {
		w.formCluster(w.replicas)
		w.runFor(time.Second)
		a, c, snapshotCount := w.replicas[0], w.replicas[2], w.counts["snapshot"]
		// The new leader has time to compact before c answers its first append.
		w.setRoundTrip("b", "c", 400*time.Millisecond)
		w.getLink("a", "c").isCut = true
		for range 40 {
			w.requireSuccess("a command", func(onReply func(error)) { a.process.proposeCommand(onReply) })
			w.runFor(100 * time.Millisecond)
		}
		a.killProcess()
		w.requireWithin(10*time.Second, "c has a majority", func() bool { return c.getStatus().Leader == "b" && c.getStatus().HasQuorum })
		w.requireSuccess("a command at c", func(onReply func(error)) { c.process.proposeCommand(onReply) })
		if w.counts["snapshot"] != snapshotCount {
			failRun("c received a snapshot")
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// The copy dates from when a was the only voter, so its own table names nobody to ask.
func TestCopyOfAFormerSoleVoterDoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c")
	if err := runWorld(w, func() {
		a := w.replicas[0]
		w.formCluster(w.replicas[:1])
		backup := a.disk.cloneDurable()
		w.growCluster()
		w.startCommitStream(100 * time.Millisecond)
		w.runFor(time.Second)
		a.cutPower()
		a.disk = backup
		markAsCopy(a.getLogOptions())
		w.setIsolated(a, true)
		// The messages in flight would tell the copy that it is old.
		w.runFor(time.Second)
		a.startProcess()
		w.runFor(15 * time.Second)
		w.setIsolated(a, false)
		w.waitUntilReady(w.replicas)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestRejoinBesideAVoterThatHasNotJoinedLeavesNoDeadVoter(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c", "d")
	if err := runWorld(w, func() {
		a, c, d := w.replicas[0], w.replicas[2], w.replicas[3]
		w.formCluster(w.replicas[:3])
		a.addMember(d, core.RoleVoter)
		d.cutPower()
		c.cutPower()
		c.disk = newDisk()
		c.startProcess()
		w.requireWithin(time.Minute, "c has rejoined", func() bool { return c.getStatus().IsCaughtUp })
		w.runFor(time.Second)
		c.cutPower()
		w.runFor(5 * time.Second)
		a.commitCommands(1)
	}); err != nil {
		t.Error(err)
	}
}

// A rebooted voter's log counts as a copy.
func TestCopyThatMissedAMembershipChangeResumesOnceEveryVoterAnswers(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		c.cutPower()
		w.requireSuccess("the removal of b", func(onReply func(error)) {
			a.process.handleInput(func() { a.process.core.RemoveMember(b.name, func(_ uint64, err error) { onReply(err) }) })
		})
		w.runFor(5 * time.Second)
		markAsCopy(c.getLogOptions())
		c.startProcess()
		w.waitUntilReady([]*replica{a, c})
		c.commitCommands(1)
	})
}

func TestSoleVoterWithACopyDoesNotWaitForAnEmptyStranger(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b")
	if err := runWorld(w, func() {
		a := w.replicas[0]
		a.hasNoSeeds = true
		w.formCluster(w.replicas[:1])
		a.cutPower()
		markAsCopy(a.getLogOptions())
		w.replicas[1].startProcess()
		a.startProcess()
		w.waitUntilReady(w.replicas[:1])
	}); err != nil {
		t.Error(err)
	}
}
