package simulation

import (
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// starveProcess pauses the process of r again and again while isStarved is true.
func (r *replica) starveProcess(pause time.Duration, isStarved *bool) {
	if *isStarved {
		r.process.pausedUntil = r.world.now + pause
		r.world.scheduleEvent(pause+15*time.Millisecond, func() { r.starveProcess(pause, isStarved) })
	}
}

func (r *replica) isDegraded() bool { return r.getStatus().Degradation.Cause != "" }

// requireNoDegradation runs the world for duration.
func (w *world) requireNoDegradation(duration time.Duration) {
	w.runUntil(duration, func() bool {
		for _, r := range w.replicas {
			if r.isDegraded() {
				failRun("replica %s is degraded: %s", r.name, r.getStatus().Degradation.Description)
			}
		}
		return false
	})
}

func TestDegradedLeaderNamesItsCauseHandsOverAndReturns(t *testing.T) {
	t.Parallel()
	delaySyncs := func(delay time.Duration) func(*replica, *bool) {
		return func(r *replica, _ *bool) { r.syncDelay = delay }
	}
	starve := func(pause time.Duration) func(*replica, *bool) {
		return func(r *replica, isStarved *bool) { r.starveProcess(pause, isStarved) }
	}
	for name, test := range map[string]struct {
		inject        func(r *replica, isActive *bool)
		expectedCause core.Cause
	}{
		"syncs of 0.2 s":   {delaySyncs(200 * time.Millisecond), core.CauseSlowLog},
		"syncs of 0.8 s":   {delaySyncs(800 * time.Millisecond), core.CauseSlowLog},
		"syncs of 3 s":     {delaySyncs(3 * time.Second), core.CauseSlowLog},
		"pauses of 0.09 s": {starve(90 * time.Millisecond), core.CauseStarved},
		"pauses of 0.25 s": {starve(250 * time.Millisecond), core.CauseStarved},
		"pauses of 0.6 s":  {starve(600 * time.Millisecond), core.CauseStarved},
		"hung apply":       {func(r *replica, _ *bool) { r.applyDelay = 35 * time.Second }, core.CauseSlowApply},
		"hung store": {func(r *replica, _ *bool) {
			r.process.handleInput(func() { r.process.core.ReportStoreProbe("git", 5*time.Second) })
		}, core.CauseHungStore},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range getTimingSeedCount() {
				runThreeVoters(t, seed, true, func(w *world) {
					a, b, isActive := w.getReplica("a"), w.getReplica("b"), true
					w.requireWithin(10*time.Second, "a leads", func() bool { return w.getLeader() == a })
					stream := w.startCommitStreamAt(50*time.Millisecond, w.replicas[1:]...)
					test.inject(a, &isActive)

					w.requireWithin(4*time.Second, "a is degraded and another voter leads", func() bool {
						status := b.getStatus()
						return a.getStatus().Degradation.Cause == test.expectedCause && status.Members[0].IsDegraded && status.Leader != "" && status.Leader != "a"
					})
					termCount := len(w.checker.leaders)
					if w.runUntil(30*time.Second, func() bool { return !a.isDegraded() || b.getStatus().Leader == "a" }) {
						failRun("a is no longer degraded, or leads, during its fault")
					}
					// An election may choose c, which then hands over to b.
					if electionCount := len(w.checker.leaders) - termCount; electionCount > 1 {
						failRun("leadership moved %d more times during the fault", electionCount)
					}

					isActive, a.syncDelay, a.applyDelay = false, 0, 0
					a.process.handleInput(func() { a.process.core.ReportStoreProbe("git", 0) })
					w.requireWithin(45*time.Second, "a leads again", func() bool { return !a.isDegraded() && b.getStatus().Leader == "a" })
					if stream.failureCount > 0 {
						failRun("%d commands failed at the other voters", stream.failureCount)
					}
				})
			}
		})
	}
}

func TestIdleReplicaFindsItsSlowDiskAfterOneCommand(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		c := w.getReplica("c")
		c.syncDelay = 300 * time.Millisecond
		w.replicas[0].commitCommands(1)
		w.requireWithin(3*time.Second, "c is degraded", c.isDegraded)
		c.syncDelay = 0
		w.requireWithin(3*time.Second, "c has recovered", func() bool { return !c.isDegraded() })
	})
}

func TestNobodyIsDegradedWithoutAMuchFasterMajority(t *testing.T) {
	t.Parallel()
	delaySyncs := func(milliseconds ...int) func(*world) {
		return func(w *world) {
			for index, delay := range milliseconds {
				w.replicas[index].syncDelay = time.Duration(delay) * time.Millisecond
			}
		}
	}
	for name, inject := range map[string]func(*world){
		"all disks are slow":          delaySyncs(800, 800, 800),
		"all disks are about as slow": delaySyncs(220, 90, 70),
		"two disks are slow":          delaySyncs(800, 800, 0),
		"one is slow and one is down": func(w *world) {
			w.replicas[2].killProcess()
			w.runFor(time.Second)
			w.replicas[0].syncDelay = 800 * time.Millisecond
		},
		"all are starved": func(w *world) {
			for _, r := range w.replicas {
				r.starveProcess(120*time.Millisecond, new(true))
				w.runFor(w.drawDuration(100 * time.Millisecond))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, interval := range []time.Duration{50 * time.Millisecond, 7 * time.Second} {
				runThreeVoters(t, 1, true, func(w *world) {
					inject(w)
					stream := w.startCommitStream(interval)
					w.requireNoDegradation(30 * time.Second)
					if stream.failureCount > 0 || len(stream.successTimes) == 0 {
						failRun("%d commands failed and %d succeeded", stream.failureCount, len(stream.successTimes))
					}
				})
			}
		})
	}
}

// Replicas on one machine or storage array stall together, but only a replica that writes notices.
func TestStallOfASharedDiskDegradesNobody(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		w.getReplica("c").syncDelay = 6 * time.Second
		w.replicas[0].commitCommands(1)
		w.runFor(400 * time.Millisecond)
		for _, r := range w.replicas {
			r.syncDelay = 5600 * time.Millisecond
		}
		w.requireNoDegradation(5 * time.Second)
		for _, r := range w.replicas {
			r.syncDelay = 0
		}
		w.requireNoDegradation(10 * time.Second)
	})
}

func TestDegradedReplicaServesAgainWhenAFasterVoterDies(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a := w.getReplica("a")
		w.startCommitStream(50 * time.Millisecond)
		a.syncDelay = 800 * time.Millisecond
		w.runFor(6 * time.Second)
		w.requireWithin(0, "a is degraded", a.isDegraded)
		w.getReplica("b").cutPower()
		w.requireWithin(time.Second, "a serves again", func() bool { return !a.isDegraded() })
		w.requireNoDegradation(15 * time.Second)
		w.requireSuccess("a command", func(onReply func(error)) { a.process.proposeCommand(onReply) })
	})
}

func TestBriefStallsNeitherDegradeNorMoveTheLeader(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		w.startCommitStream(20 * time.Millisecond)
		leader, termCount := w.getLeader(), len(w.checker.leaders)
		for range 10 {
			leader.syncDelay = 800 * time.Millisecond
			w.requireNoDegradation(700 * time.Millisecond)
			leader.syncDelay = 0
			w.requireNoDegradation(3 * time.Second)
			leader.process.pausedUntil = w.now + 200*time.Millisecond
			w.requireNoDegradation(2 * time.Second)
		}
		if electionCount := len(w.checker.leaders) - termCount; electionCount > 0 {
			failRun("leadership moved %d times", electionCount)
		}
		// One long pause is an outage, and says nothing about the process afterwards.
		leader.process.pausedUntil = w.now + 10*time.Second
		w.requireNoDegradation(20 * time.Second)
	})
}

func TestRecurringStallsMoveLeadershipAwayAndNotBack(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		w.startCommitStream(100 * time.Millisecond)
		a, termCount := w.getReplica("a"), len(w.checker.leaders)
		for range 12 {
			a.syncDelay = 2500 * time.Millisecond
			w.runFor(time.Second)
			a.syncDelay = 0
			w.runFor(17 * time.Second)
		}
		electionCount := len(w.checker.leaders) - termCount
		t.Logf("leadership moved %d times in 12 stalls", electionCount)
		if electionCount > 3 {
			failRun("leadership moved %d times, expected at most 3", electionCount)
		}
		w.requireWithin(30*time.Second, "a leads again", func() bool { return a.getStatus().Leader == "a" })
	})
}

// Only c reaches both ends of the cut link, so it must lead although it was degraded a moment ago.
func TestRecoveredReplicaLeadsWhenALinkOfTheLeaderIsCut(t *testing.T) {
	t.Parallel()
	for seed := range getTimingSeedCount() {
		runThreeVoters(t, seed, true, func(w *world) {
			a, c := w.getReplica("a"), w.getReplica("c")
			w.requireWithin(10*time.Second, "a leads", func() bool { return w.getLeader() == a })
			streams := w.startOfficeStreams()
			c.process.handleInput(func() { c.process.core.ReportStoreProbe("git", 5*time.Second) })
			w.requireWithin(4*time.Second, "c is degraded", c.isDegraded)
			c.process.handleInput(func() { c.process.core.ReportStoreProbe("git", 0) })
			w.requireWithin(4*time.Second, "c has recovered", func() bool { return !c.isDegraded() })
			w.runFor(time.Second)
			w.getLink("a", "b").isCut, w.getLink("b", "a").isCut = true, true
			w.runFor(15 * time.Second)
			for index, stream := range streams {
				if gap := stream.getLongestGap(); stream.failureCount > 0 || gap > time.Second {
					failRun("%d commands failed at %s, and its longest gap is %v", stream.failureCount, w.replicas[index].name, gap)
				}
			}
		})
	}
}
