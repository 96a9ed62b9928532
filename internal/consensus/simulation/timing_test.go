package simulation

import (
	"slices"
	"testing"
	"time"
)

// These tests assert on virtual time, which does not depend on the machine.

// runThreeVoters runs body on a cluster that has had time to settle.
func runThreeVoters(t *testing.T, seed uint64, hasOfficeLinks bool, body func(w *world)) {
	t.Helper()
	w := newWorld(seed, getLogOutput(t), "a", "b", "c")
	if hasOfficeLinks {
		w.setOfficeLinks()
	}
	if err := runWorld(w, func() {
		w.formCluster(w.replicas)
		w.runFor(time.Second + w.drawDuration(time.Second))
		body(w)
	}); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

// commitStream proposes at every running replica in turn, and records when commands succeed.
type commitStream struct {
	successTimes []time.Duration
	failureCount int
}

func (w *world) startCommitStream(interval time.Duration) *commitStream {
	stream := &commitStream{}
	var proposeNext func()
	turn := 0
	proposeNext = func() {
		w.scheduleEvent(interval, proposeNext)
		turn++
		if p := w.replicas[turn%len(w.replicas)].process; p != nil {
			p.proposeCommand("", func(err error) {
				if err != nil {
					stream.failureCount++
				} else {
					stream.successTimes = append(stream.successTimes, w.now)
				}
			})
		}
	}
	proposeNext()
	return stream
}

func (s *commitStream) getLongestGap() (gap time.Duration) {
	for i := range len(s.successTimes) - 1 {
		gap = max(gap, s.successTimes[i+1]-s.successTimes[i])
	}
	return gap
}

func (w *world) getLeader() *replica { return w.getReplica(w.replicas[0].getStatus().Leader) }

// measureFailover returns the sorted longest gaps between commits, one per seed, when fail hits the leader.
func measureFailover(t *testing.T, hasOfficeLinks bool, fail func(*replica)) []time.Duration {
	var gaps []time.Duration
	for seed := range *seedCount {
		runThreeVoters(t, seed, hasOfficeLinks, func(w *world) {
			stream := w.startCommitStream(5 * time.Millisecond)
			w.runFor(300 * time.Millisecond)
			fail(w.getLeader())
			failedAt := w.now
			w.requireWithin(10*time.Second, "commits resume", func() bool {
				return stream.successTimes[len(stream.successTimes)-1] > failedAt+time.Second
			})
			if stream.failureCount > 0 {
				failRun("%d commands failed during an ordinary election", stream.failureCount)
			}
			gaps = append(gaps, stream.getLongestGap())
		})
	}
	slices.Sort(gaps)
	t.Logf("gap: median %v, maximum %v", gaps[len(gaps)/2], gaps[len(gaps)-1])
	return gaps
}

func TestElectionIsWaitedOut(t *testing.T) {
	t.Parallel()
	measureFailover(t, false, (*replica).cutPower)
	measureFailover(t, true, (*replica).cutPower)
}

func TestCutOffReplicaRefusesWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		runThreeVoters(t, seed, true, func(w *world) {
			victim, direction := w.replicas[seed%3], seed/3
			for _, other := range w.replicas {
				w.getLink(victim.name, other.name).isCut = direction != 0
				w.getLink(other.name, victim.name).isCut = direction != 1
			}
			w.requireWithin(2*time.Second, "the replica reports no quorum", func() bool { return !victim.getStatus().HasQuorum })
			if w.runUntil(10*time.Second, func() bool { return victim.getStatus().HasQuorum }) {
				failRun("replica %s reports a quorum while it is cut off", victim.name)
			}
		})
	}
}
