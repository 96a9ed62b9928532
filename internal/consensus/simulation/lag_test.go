package simulation

import (
	"errors"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// runWithShortLog runs body on three offices, led by a, that retain 4 KiB of log and at most 64 KiB for a
// follower. A command takes about 250 bytes. A snapshot transfer takes 20 s.
func runWithShortLog(t *testing.T, body func(w *world, a, b, c *replica)) {
	t.Helper()
	w := newWorld(1, getLogOutput(t), "a", "b", "c")
	w.retainedLogBytes = 4 << 10
	w.setOfficeLinks()
	if err := runWorld(w, func() {
		w.formCluster(w.replicas)
		w.runFor(time.Second)
		w.snapshotDelay, w.counts["snapshot"] = 20*time.Second, 0
		body(w, w.replicas[0], w.replicas[1], w.replicas[2])
	}); err != nil {
		t.Error(err)
	}
}

func (r *replica) commitCommands(count int) {
	for range count {
		r.world.requireSuccess("a command at "+r.name, func(onReply func(error)) { r.process.proposeCommand(onReply) })
	}
}

// requireRefusalsFor requires r to report no quorum, and to refuse requests at once, for duration.
func (r *replica) requireRefusalsFor(duration time.Duration) {
	w := r.world
	for deadline := w.now + duration; w.now < deadline; {
		refusalCount := 0
		countRefusal := func(err error) {
			if errors.Is(err, core.ErrNoQuorum) {
				refusalCount++
			}
		}
		r.process.proposeCommand(countRefusal)
		r.process.callBarrier(countRefusal)
		if w.runUntil(50*time.Millisecond, func() bool { return r.getStatus().HasQuorum }) || refusalCount != 2 || !r.getStatus().IsCaughtUp {
			failRun("%s refused %d of 2 requests with the status %+v", r.name, refusalCount, r.getStatus())
		}
	}
}

// requireRecovery waits until r reports a quorum, and requires its next command to be fast.
func (r *replica) requireRecovery() {
	w := r.world
	w.requireWithin(time.Minute, r.name+" reports a quorum", func() bool { return r.getStatus().HasQuorum })
	if latency := w.requireSuccess("a command at "+r.name, func(onReply func(error)) { r.process.proposeCommand(onReply) }); latency > 1500*time.Millisecond {
		failRun("the first command at %s took %v", r.name, latency)
	}
}

func (w *world) requireSnapshotCount(expected int) {
	if count := w.counts["snapshot"]; count != expected {
		failRun("%d snapshots were installed, expected %d", count, expected)
	}
}

// delayEntriesToC holds back the entries that a sends to c in the next delay.
func (w *world) delayEntriesToC(delay time.Duration) {
	w.getLink("a", "c").lastArrivals[core.EntryStream] = w.now + delay
}

func TestReconnectedReplicaRefusesUntilItHasInstalledASnapshot(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, _, c *replica) {
		w.setIsolated(c, true)
		a.commitCommands(400)
		w.setIsolated(c, false)
		c.requireRefusalsFor(w.snapshotDelay)
		c.requireRecovery()
		w.requireSnapshotCount(1)
	})
}

func TestRestartedReplicaNeverReportsAQuorumBeforeItsSnapshot(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, _, c *replica) {
		c.killProcess()
		a.commitCommands(400)
		c.startProcess()
		var firstErr error
		c.process.proposeCommand(func(err error) { firstErr = err })
		if w.runUntil(4100*time.Millisecond, func() bool { return c.getStatus().HasQuorum }) || !errors.Is(firstErr, core.ErrNoQuorum) {
			failRun("the first command returned %v, and the status is %+v", firstErr, c.getStatus())
		}
		c.requireRefusalsFor(15 * time.Second)
		c.requireRecovery()
	})
}

func TestRestartedReplicaHoldsRequestsDuringAShortCatchUp(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, _, c *replica) {
		c.killProcess()
		a.commitCommands(20)
		w.delayEntriesToC(3 * time.Second)
		c.startProcess()
		c.commitCommands(1)
	})
}

func TestLeaderRefusesWhileItsOnlyFollowerNeedsASnapshot(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, b, c *replica) {
		w.setIsolated(c, true)
		a.commitCommands(400)
		w.setIsolated(c, false)
		w.runFor(time.Second)
		b.cutPower()
		w.runFor(2 * time.Second)
		a.requireRefusalsFor(15 * time.Second)
		a.requireRecovery()
	})
}

func TestConnectedReplicaRefusesWhileItIsFarBehind(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(w *world, c *replica){
		"stalled apply":   func(_ *world, c *replica) { c.applyDelay = 20 * time.Second },
		"delayed entries": func(w *world, _ *replica) { w.delayEntriesToC(20 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runThreeVoters(t, 1, true, func(w *world) {
				c := w.getReplica("c")
				w.startCommitStream(100 * time.Millisecond)
				stall(w, c)
				w.runFor(5500 * time.Millisecond)
				c.applyDelay = 0
				if c.process.pendingCount > 1 {
					failRun("%d requests are still waiting", c.process.pendingCount)
				}
				c.requireRefusalsFor(14 * time.Second)
				c.requireRecovery()
			})
		})
	}
}

func TestOrdinaryDelaysFailNoRequest(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(w *world, c *replica){
		"every apply takes 2 s": func(_ *world, c *replica) { c.applyDelay = 2 * time.Second },
		"the process pauses":    func(w *world, c *replica) { c.process.pausedUntil = w.now + time.Second },
		"entries are 4 s late":  func(w *world, _ *replica) { w.delayEntriesToC(4 * time.Second) },
		"a 64 MiB command takes 15 s": func(w *world, c *replica) {
			c.process.handleInput(func() { c.process.core.ReportLargeEnvelope("a", 64<<20) })
			w.delayEntriesToC(15 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runThreeVoters(t, 1, true, func(w *world) {
				c, stream := w.getReplica("c"), w.startCommitStream(100*time.Millisecond)
				disturb(w, c)
				if w.runUntil(25*time.Second, func() bool { return !c.getStatus().HasQuorum }) || stream.failureCount > 0 {
					failRun("%d commands failed, and the status is %+v", stream.failureCount, c.getStatus())
				}
			})
		})
	}
}

// Replica c misses ten times the retained log. It does not matter whether the leader survives.
func TestUnreachableReplicaCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	for _, isLeaderLost := range []bool{false, true} {
		runWithShortLog(t, func(w *world, a, _, c *replica) {
			c.cutPower()
			a.commitCommands(160)
			w.runFor(time.Minute)
			if isLeaderLost {
				a.cutPower()
			}
			c.startProcess()
			c.requireRecovery()
			w.requireSnapshotCount(0)
		})
	}
}

// Replica c trails by more than the retained log while the log grows by three times its limit. Only the
// entries that c lacks count toward that limit, so it never loses them.
func TestCompactionFollowsAReplicaThatStaysBehind(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, _, c *replica) {
		c.syncDelay = time.Second
		for range 16 {
			w.setIsolated(c, true)
			a.commitCommands(40)
			w.setIsolated(c, false)
			a.commitCommands(20)
		}
		c.syncDelay = 0
		w.runFor(5 * time.Second)
		c.requireRecovery()
		w.requireSnapshotCount(0)
	})
}

func TestEntriesForAnUnreachableReplicaAreBounded(t *testing.T) {
	t.Parallel()
	for name, exceedLimit := range map[string]func(w *world, a *replica){
		"size": func(_ *world, a *replica) { a.commitCommands(200) },
		"time": func(w *world, _ *replica) { w.runFor(10 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithShortLog(t, func(w *world, a, b, c *replica) {
				c.cutPower()
				a.commitCommands(200)
				heldBytes := measureDirectory(a.getLogOptions())
				exceedLimit(w, a)
				w.runFor(time.Second)
				for _, r := range []*replica{a, b} {
					if logBytes := measureDirectory(r.getLogOptions()); logBytes > heldBytes/2 {
						failRun("the log of %s has %d bytes, and %d were held for c", r.name, logBytes, heldBytes)
					}
				}
			})
		})
	}
}

func TestLeaderWithAStalledApplyHandsOverAndRefuses(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, b := w.replicas[0], w.replicas[1]
		stream := w.startCommitStream(20 * time.Millisecond)
		a.applyDelay = 30 * time.Second
		w.requireWithin(3*time.Second, "b leads", func() bool { return b.getStatus().Leader == "b" })
		w.runFor(3 * time.Second)
		a.applyDelay = 0
		if a.process.pendingCount > 1 || !a.getStatus().IsStalled {
			failRun("%d requests wait at a, whose status is %+v", a.process.pendingCount, a.getStatus())
		}
		a.requireRefusalsFor(20 * time.Second)
		if leader, gap := b.getStatus().Leader, stream.getLongestGap(); leader != "b" || gap > time.Second {
			failRun("the leader is %q after a gap of %v", leader, gap)
		}
		a.requireRecovery()
	})
}

// No voter is ahead of another, so only the duration of the apply shows the stall.
func TestRequestsEndWhenEveryApplyStalls(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		w.startCommitStream(100 * time.Millisecond)
		for _, r := range w.replicas {
			r.applyDelay = 40 * time.Second
		}
		w.runFor(21 * time.Second)
		for _, r := range w.replicas {
			r.applyDelay = 0
			if r.process.pendingCount > 1 || !r.getStatus().IsStalled {
				failRun("%d requests wait, and the status is %+v", r.process.pendingCount, r.getStatus())
			}
		}
		w.waitUntilReady(w.replicas)
	})
}

// The voters have never heard from c in their new processes, and must keep its entries all the same.
func TestArchiveSurvivesARestartOfEveryVoter(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, b, c *replica) {
		c.cutPower()
		a.commitCommands(120)
		for _, r := range []*replica{a, b} {
			r.cutPower()
			r.startProcess()
		}
		w.runFor(time.Minute)
		a.commitCommands(40)
		c.startProcess()
		c.requireRecovery()
		w.requireSnapshotCount(0)
		if w.counts["archive read"] == 0 {
			failRun("the leader had all entries in memory")
		}
	})
}

// The log grows by ten times its size in memory during the transfer, and then the leader fails.
func TestOneSnapshotIsEnoughWhileTheLogGrows(t *testing.T) {
	t.Parallel()
	runWithShortLog(t, func(w *world, a, _, c *replica) {
		c.cutPower()
		c.disk = newDisk()
		c.startProcess()
		w.runFor(time.Second)
		a.commitCommands(160)
		w.requireWithin(time.Minute, "c has the snapshot", func() bool { return w.counts["snapshot"] > 0 })
		w.setIsolated(a, true)
		w.runFor(time.Second)
		w.setIsolated(a, false)
		w.waitUntilReady(w.replicas)
		w.requireSnapshotCount(1)
	})
}
