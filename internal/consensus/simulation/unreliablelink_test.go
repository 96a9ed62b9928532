package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// runWithReader runs body on the voters a, b and c and on d, which has role and is in the office of a.
func runWithReader(t *testing.T, seed uint64, role core.Role, body func(w *world, d *replica)) {
	t.Helper()
	w := newWorld(seed, getLogOutput(t), "a", "b", "c", "d")
	w.setOfficeLinks()
	w.setRoundTrip("d", "b", 66*time.Millisecond)
	w.setRoundTrip("d", "c", 81*time.Millisecond)
	if err := runWorld(w, func() {
		w.formCluster(w.replicas[:3])
		w.replicas[0].addMember(w.replicas[3], role)
		w.waitUntilReady(w.replicas)
		w.runFor(5 * time.Second)
		body(w, w.replicas[3])
	}); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func (w *world) setCut(first, second *replica, isCut bool) {
	w.getLink(first.name, second.name).isCut, w.getLink(second.name, first.name).isCut = isCut, isCut
}

// interruptLink cuts a link for up to maxGap, after random intervals of up to maxInterval, while isActive is true.
func (w *world) interruptLink(first, second *replica, maxInterval, maxGap time.Duration, isActive *bool) {
	w.scheduleEvent(w.drawDuration(maxInterval), func() {
		if *isActive {
			w.setCut(first, second, true)
			w.scheduleEvent(w.drawDuration(maxGap), func() {
				w.setCut(first, second, false)
				w.interruptLink(first, second, maxInterval, maxGap, isActive)
			})
		}
	})
}

// cutLinkFor cuts a link for duration, and then lets it work for a second.
func (w *world) cutLinkFor(first, second *replica, duration time.Duration) {
	w.setCut(first, second, true)
	w.runFor(duration)
	w.setCut(first, second, false)
	w.runFor(time.Second)
}

// stallLink delays all messages between two replicas until duration has passed, as TCP does during a cut.
func (w *world) stallLink(first, second *replica, duration time.Duration) {
	for _, path := range []*link{w.getLink(first.name, second.name), w.getLink(second.name, first.name)} {
		for stream := range path.lastArrivals {
			path.lastArrivals[stream] = w.now + duration
		}
	}
}

// requireCutIsCuredAtOnce stalls the link between the leader and reader for 4 s. No command of reader may fail.
func (w *world) requireCutIsCuredAtOnce(reader *replica, stream *commitStream) {
	*stream = commitStream{}
	w.runFor(time.Second)
	w.stallLink(w.getLeader(), reader, 4*time.Second)
	w.runFor(5 * time.Second)
	if stream.failureCount > 0 || w.now-slices.Max(stream.successTimes) > time.Second {
		failRun("%d commands failed at %s, or none succeeds", stream.failureCount, reader.name)
	}
}

func TestSaturatedCacheDoesNotKeepMovingLeadership(t *testing.T) {
	t.Parallel()
	for seed := range getTimingSeedCount() {
		runWithReader(t, seed, core.RoleCache, func(w *world, d *replica) {
			isSaturated := true
			for _, voter := range w.replicas[:3] {
				w.interruptLink(voter, d, 4*time.Second, 2*time.Second, &isSaturated)
			}
			// Each follower must first observe a failure of its own link, and leadership may return to a.
			w.runFor(2 * time.Minute)
			termCount := len(w.checker.leaders)
			w.runFor(2 * time.Minute)
			if electionCount := len(w.checker.leaders) - termCount; electionCount > 1 {
				failRun("leadership moved %d times, expected at most 1", electionCount)
			}

			isSaturated = false
			w.runFor(5*time.Minute + 5*time.Second)
			w.requireCutIsCuredAtOnce(d, w.startCommitStreamAt(50*time.Millisecond, d))
		})
	}
}

func TestEachOfRepeatedCutsBetweenTheLeaderAndACacheIsCuredAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range getTimingSeedCount() {
		runWithReader(t, seed, core.RoleCache, func(w *world, d *replica) {
			stream := w.startCommitStreamAt(50*time.Millisecond, d)
			for range 10 {
				w.requireCutIsCuredAtOnce(d, stream)
				w.runFor(5 * time.Second)
			}
		})
	}
}

func TestOtherFaultsDoNotMakeTheLinksOfACacheUnreliable(t *testing.T) {
	t.Parallel()
	forFollowersAndCache := func(inject func(w *world, r *replica, duration time.Duration)) func(*world) {
		return func(w *world) {
			for _, duration := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
				for _, r := range w.replicas[1:] {
					inject(w, r, duration)
					w.runFor(3 * time.Second)
				}
			}
		}
	}
	for name, injectFaults := range map[string]func(w *world){
		"pauses": forFollowersAndCache(func(w *world, r *replica, duration time.Duration) {
			r.process.pausedUntil = w.now + duration
			w.runFor(duration)
		}),
		"isolation": forFollowersAndCache(func(w *world, r *replica, duration time.Duration) {
			w.setIsolated(r, true)
			w.runFor(duration)
			w.setIsolated(r, false)
		}),
		"stalls of all links": forFollowersAndCache(func(w *world, r *replica, duration time.Duration) {
			for _, other := range w.replicas {
				w.stallLink(r, other, duration)
			}
			w.runFor(duration)
		}),
		"restarts": forFollowersAndCache(func(w *world, r *replica, duration time.Duration) {
			r.killProcess()
			w.runFor(duration)
			r.startProcess()
		}),
		"a cut at one follower": func(w *world) { w.cutLinkFor(w.replicas[1], w.replicas[3], 3*time.Second) },
		"long cuts at both followers": func(w *world) {
			w.cutLinkFor(w.replicas[1], w.replicas[3], 11*time.Second)
			w.cutLinkFor(w.replicas[2], w.replicas[3], 11*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range getTimingSeedCount() {
				runWithReader(t, seed, core.RoleCache, func(w *world, d *replica) {
					injectFaults(w)
					w.waitUntilReady(w.replicas)
					w.runFor(5 * time.Second)
					w.requireCutIsCuredAtOnce(d, w.startCommitStreamAt(50*time.Millisecond, d))
				})
			}
		})
	}
}

func TestCutIsCuredWithinTenSecondsIfEveryOtherLinkOfAReaderIsUnreliable(t *testing.T) {
	t.Parallel()
	for _, role := range []core.Role{core.RoleReader, core.RoleCache} {
		runWithReader(t, 1, role, func(w *world, d *replica) {
			a := w.replicas[0]
			w.cutLinkFor(w.replicas[1], d, time.Second)
			w.cutLinkFor(w.replicas[2], d, time.Second)
			w.setCut(a, d, true)
			if w.runUntil(7*time.Second, func() bool { return a.getStatus().Leader != "a" }) {
				failRun("leadership left a within 7 s of the cut")
			}
			w.requireWithin(2*time.Second, "d has a majority", func() bool { return d.getStatus().HasQuorum })
			d.commitCommands(1)
		})
	}
}

// stallPartition stalls each link between the replicas in names and the others, and runs until all have resumed.
// They resume at different times, as after TCP's backoff.
func (w *world) stallPartition(names string) {
	duration := 400*time.Millisecond + w.drawDuration(4*time.Second)
	for _, first := range w.replicas {
		for _, second := range w.replicas {
			if strings.Contains(names, first.name) && !strings.Contains(names, second.name) {
				w.stallLink(first, second, duration+w.drawDuration(duration))
			}
		}
	}
	w.runFor(2*duration + 3*time.Second)
}

func TestPartitionThatHealsLinkByLinkMakesNoLinkUnreliable(t *testing.T) {
	t.Parallel()
	for _, sides := range [][]string{{"d"}, {"a"}, {"ad"}, {"bd"}, {"cd"}, {"bc", "b", "c"}} {
		for seed := range getTimingSeedCount() {
			runWithReader(t, seed, core.RoleCache, func(w *world, d *replica) {
				for _, names := range slices.Repeat(sides, 3) {
					w.stallPartition(names)
				}
				w.waitUntilReady(w.replicas)
				w.runFor(time.Minute)
				w.requireCutIsCuredAtOnce(d, w.startCommitStreamAt(50*time.Millisecond, d))
			})
		}
	}
}
