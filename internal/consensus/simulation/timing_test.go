package simulation

import (
	"slices"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/wal"
)

// These tests assert on virtual time, which does not depend on the machine.

func getTimingSeedCount() uint64 { return max(*seedCount/8, 1) }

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
		t.Errorf("seed %d: %v", seed, err)
	}
}

// commitStream proposes at every running replica in turn, and records when commands succeed.
type commitStream struct {
	successTimes []time.Duration
	failureCount int
}

func (w *world) startCommitStream(interval time.Duration) *commitStream {
	return w.startCommitStreamAt(interval, w.replicas...)
}

func (w *world) startCommitStreamAt(interval time.Duration, replicas ...*replica) *commitStream {
	stream := &commitStream{}
	var proposeNext func()
	turn := 0
	proposeNext = func() {
		w.scheduleEvent(interval, proposeNext)
		turn++
		if p := replicas[turn%len(replicas)].process; p != nil {
			p.proposeCommand(func(err error) {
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
	for seed := range 3 * getTimingSeedCount() {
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

func retireReplica(r *replica) {
	r.process.handleInput(r.process.core.Retire)
	r.world.requireWithin(time.Second, "another replica leads", func() bool { return r.getStatus().Leader != "" && r.getStatus().Leader != r.name })
	r.killProcess()
}

func TestFailoverGap(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasOfficeLinks bool
		fail           func(*replica)
		limit          time.Duration
	}{
		"handover with office links":   {true, retireReplica, 400 * time.Millisecond},
		"kill":                         {false, (*replica).killProcess, 100 * time.Millisecond},
		"power loss":                   {false, (*replica).cutPower, 500 * time.Millisecond},
		"kill with office links":       {true, (*replica).killProcess, 480 * time.Millisecond},
		"power loss with office links": {true, (*replica).cutPower, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if gap := slices.Max(measureFailover(t, test.hasOfficeLinks, test.fail)); gap > test.limit {
				t.Errorf("the longest gap between commits is %v, limit %v", gap, test.limit)
			}
		})
	}
}

func TestEveryOfficeWaitsOneRoundTripAfterLeadershipHasMovedBack(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		w.startCommitStream(20 * time.Millisecond)
		central := w.getReplica("a")
		central.cutPower()
		w.runFor(3 * time.Second)
		central.startProcess()
		w.requireWithin(10*time.Second, "replica a leads again", func() bool { return areReady(w.replicas) && w.getLeader() == central })
		w.runFor(time.Second)
		for i, roundTrip := range []time.Duration{66 * time.Millisecond, 66 * time.Millisecond, 81 * time.Millisecond} {
			p := w.replicas[i].process
			for range 20 {
				commandLatency := w.requireSuccess("a command", func(onReply func(error)) { p.proposeCommand(onReply) })
				barrierLatency := w.requireSuccess("a barrier", p.callBarrier)
				if max(commandLatency, barrierLatency) > roundTrip+5*time.Millisecond {
					failRun("at %s a command took %v and a barrier %v, expected about %v", p.replica.name, commandLatency, barrierLatency, roundTrip)
				}
			}
		}
	})
}

// A paused process's clock skips time, so its round trips look short.
func TestLeadershipNeverMovesToAReplicaThatKeepsPausing(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		w.startCommitStream(20 * time.Millisecond)
		termCount := len(w.checker.leaders)
		for range 100 {
			w.getReplica("c").process.pausedUntil = w.now + 200*time.Millisecond
			w.runFor(250 * time.Millisecond)
		}
		if electionCount := len(w.checker.leaders) - termCount; electionCount > 0 {
			failRun("leadership moved %d times", electionCount)
		}
	})
}

func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		stream := w.startCommitStream(20 * time.Millisecond)
		w.getLeader().syncDelay = time.Minute
		w.runFor(8 * time.Second)
		if leader, gap := w.getReplica("b").getStatus().Leader, stream.getLongestGap(); leader == "a" || leader == "" || gap > time.Second {
			failRun("the leader is %q after a gap of %v", leader, gap)
		}
	})
}

// An election takes a sync at the candidate and then one at a voter, which can exceed the campaign timeout.
func TestElectionEndsWhileDisksAreSlow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// syncDelays are those of the two followers.
		syncDelays [2]time.Duration
		limit      time.Duration
	}{
		"both at 0.4 s": {[2]time.Duration{400 * time.Millisecond, 400 * time.Millisecond}, 3 * time.Second},
		"both at 0.7 s": {[2]time.Duration{700 * time.Millisecond, 700 * time.Millisecond}, 4 * time.Second},
		"both at 3 s":   {[2]time.Duration{3 * time.Second, 3 * time.Second}, 20 * time.Second},
		"one at 1.5 s":  {[2]time.Duration{0, 1500 * time.Millisecond}, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range 4 * getTimingSeedCount() {
				runThreeVoters(t, seed, false, func(w *world) {
					leader := w.getLeader()
					followers := slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return r == leader })
					for index, follower := range followers {
						follower.syncDelay = test.syncDelays[(index+int(seed))%2]
					}
					stream := w.startCommitStreamAt(100*time.Millisecond, followers...)
					w.runFor(w.drawDuration(time.Second))
					leader.killProcess()
					w.requireWithin(test.limit, "a follower leads", func() bool {
						name := followers[0].getStatus().Leader
						return name != "" && name != leader.name
					})
					electedAt := w.now
					w.requireWithin(test.limit, "commits resume", func() bool {
						return len(stream.successTimes) > 0 && stream.successTimes[len(stream.successTimes)-1] > electedAt
					})
				})
			}
		})
	}
}

func TestStalledStateMachineBoundsTheLog(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		stalled := w.getLeader()
		w.retainedLogBytes = 1024
		stalled.endProcess()
		stalled.startProcess()
		w.waitUntilReady(w.replicas)
		stream := w.startCommitStream(10 * time.Millisecond)
		stalled.applyDelay = 20 * time.Second
		w.runFor(5 * time.Second)
		getLogBytes := func() int64 { return measureDirectory(stalled.getLogOptions()) }
		logBytes := getLogBytes()
		w.runFor(10 * time.Second)
		if gap := stream.getLongestGap(); getLogBytes() > 2*logBytes || gap > time.Second {
			failRun("the log grew from %d to %d bytes, and the longest gap between commits is %v", logBytes, getLogBytes(), gap)
		}
		stalled.applyDelay = 0
		sequence := w.checker.sequence
		w.requireWithin(time.Minute, "the replica catches up", func() bool { return stalled.process.machine.GetSequence() > sequence })
	})
}

func measureDirectory(options wal.Options) (byteCount int64) {
	names, err := options.FS.List(options.Directory)
	requireNoError(err)
	for _, name := range names {
		info, err := options.FS.Stat(options.FS.PathJoin(options.Directory, name))
		requireNoError(err)
		byteCount += info.Size()
	}
	return byteCount
}

func TestLeaderTimeoutAdaptsToLongStalls(t *testing.T) {
	t.Parallel()
	electionCount := 0
	for seed := range getTimingSeedCount() {
		runThreeVoters(t, seed, false, func(w *world) {
			for _, r := range w.replicas {
				w.stallProcess(r, 500*time.Millisecond)
			}
			w.runFor(10 * time.Second)
			termCount := len(w.checker.leaders)
			w.runFor(time.Minute)
			electionCount += len(w.checker.leaders) - termCount
		})
	}
	if t.Logf("%d elections in %d minutes", electionCount, getTimingSeedCount()); electionCount > int(getTimingSeedCount()) {
		t.Error("expected at most one election per minute")
	}
}

// stallProcess keeps pausing r for up to maxStall, as a starved machine does.
func (w *world) stallProcess(r *replica, maxStall time.Duration) {
	stall := w.drawDuration(maxStall)
	r.process.pausedUntil = w.now + stall
	w.scheduleEvent(stall+w.drawDuration(time.Second), func() { w.stallProcess(r, maxStall) })
}

func TestNoSpuriousElections(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(w *world){
		"140 ms links with jitter and loss": func(w *world) {
			w.setRoundTrip("a", "b", 140*time.Millisecond)
			w.setRoundTrip("a", "c", 140*time.Millisecond)
			w.jitter, w.retransmitRate = 20*time.Millisecond, 0.02
		},
		"starved processes": func(w *world) {
			w.setRoundTrip("a", "b", 0)
			w.setRoundTrip("a", "c", 0)
			w.setRoundTrip("b", "c", 0)
			for _, r := range w.replicas {
				w.stallProcess(r, 250*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range getTimingSeedCount() {
				runThreeVoters(t, seed, true, func(w *world) {
					disturb(w)
					stream, termCount := w.startCommitStream(100*time.Millisecond), len(w.checker.leaders)
					w.runFor(time.Minute)
					if count := len(w.checker.leaders) - termCount; count > 0 || stream.failureCount > 0 {
						failRun("%d elections and %d failed commands", count, stream.failureCount)
					}
				})
			}
		})
	}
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

func TestLeadershipLeavesAnOfficeThatIsFarFromTwoCloseOnes(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		w.setRoundTrip("a", "b", 120*time.Millisecond)
		w.setRoundTrip("a", "c", 124*time.Millisecond)
		w.setRoundTrip("b", "c", 6*time.Millisecond)
		w.requireWithin(time.Minute, "b or c leads", func() bool {
			return slices.Contains([]string{"b", "c"}, w.replicas[0].getStatus().Leader)
		})
		w.runFor(time.Second)
		if latency := w.requireSuccess("a command at b", w.getReplica("b").process.proposeCommand); latency > 10*time.Millisecond {
			failRun("a command at b took %v, expected at most 10ms", latency)
		}
	})
}
