package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// startOfficeStreams starts one stream of commands per replica.
func (w *world) startOfficeStreams() (streams []*commitStream) {
	for _, r := range w.replicas {
		streams = append(streams, w.startCommitStreamAt(20*time.Millisecond, r))
	}
	return streams
}

func TestEveryOfficeKeepsCommittingWhileOneLinkIsCut(t *testing.T) {
	t.Parallel()
	for _, cuts := range [][][2]string{
		{{"a", "b"}}, {{"b", "a"}}, {{"a", "b"}, {"b", "a"}},
		{{"a", "c"}}, {{"c", "a"}}, {{"a", "c"}, {"c", "a"}},
		{{"b", "c"}, {"c", "b"}},
	} {
		t.Run(fmt.Sprint(cuts), func(t *testing.T) {
			var gaps []time.Duration
			for seed := range getTimingSeedCount() {
				runThreeVoters(t, seed, true, func(w *world) {
					streams, termCount := w.startOfficeStreams(), len(w.checker.leaders)
					w.runFor(time.Second)
					for _, cut := range cuts {
						w.getLink(cut[0], cut[1]).isCut = true
					}
					w.runFor(15 * time.Second)
					for i, stream := range streams {
						gaps = append(gaps, stream.getLongestGap())
						if stream.failureCount > 0 || w.now-slices.Max(stream.successTimes) > time.Second {
							failRun("%d commands failed at %s, or none succeeds",
								stream.failureCount, w.replicas[i].name)
						}
					}
					if electionCount := len(w.checker.leaders) - termCount; electionCount > 1 {
						failRun("leadership moved %d times", electionCount)
					}
				})
			}
			if t.Logf("longest gap: %v", slices.Max(gaps)); slices.Max(gaps) > time.Second {
				t.Error("expected a gap of at most 1 s")
			}
		})
	}
}

func TestLeadershipMovesBackOnlyAfterALinkHasStoppedFlapping(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, termCount := w.replicas[0], len(w.checker.leaders)
		w.startCommitStream(200 * time.Millisecond)
		for range 6 {
			for _, isCut := range []bool{true, false} {
				w.getLink("a", "c").isCut, w.getLink("c", "a").isCut = isCut, isCut
				w.runFor(8 * time.Second)
			}
		}
		if electionCount := len(w.checker.leaders) - termCount; electionCount != 1 {
			failRun("leadership moved %d times, expected once", electionCount)
		}
		w.requireWithin(30*time.Second, "a leads again", func() bool { return a.getStatus().Leader == "a" })
	})
}

func TestFollowerThatFailsAndReturnsDoesNotMoveLeadership(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		termCount := len(w.checker.leaders)
		w.jitter = 20 * time.Millisecond
		for range 10 {
			for _, r := range w.replicas[1:] {
				r.cutPower()
				w.runFor(w.drawDuration(2 * time.Second))
				r.startProcess()
				w.waitUntilReady(w.replicas)
				w.setIsolated(r, true)
				w.runFor(w.drawDuration(2 * time.Second))
				w.setIsolated(r, false)
				w.runFor(time.Second)
			}
		}
		if electionCount := len(w.checker.leaders) - termCount; electionCount > 0 {
			failRun("leadership moved %d times", electionCount)
		}
	})
}

func TestReadReplicaKeepsCommittingWhileItsLinkToTheLeaderIsCut(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c", "d")
	w.setOfficeLinks()
	if err := runWorld(w, func() {
		a, d := w.replicas[0], w.replicas[3]
		w.formCluster(w.replicas[:3])
		a.addMember(d, core.RoleReader)
		w.waitUntilReady(w.replicas)
		stream, termCount := w.startCommitStreamAt(50*time.Millisecond, d), len(w.checker.leaders)
		w.runFor(time.Second)
		w.getLink("a", "d").isCut, w.getLink("d", "a").isCut = true, true
		w.runFor(time.Minute)
		electionCount := len(w.checker.leaders) - termCount
		if gap := stream.getLongestGap(); gap > time.Second || stream.failureCount > 0 || electionCount != 1 {
			failRun("%d commands failed, the longest gap is %v, and leadership moved %d times",
				stream.failureCount, gap, electionCount)
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func TestContactIDChangesWithARestartOrACutLink(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		b, c := w.replicas[1], w.replicas[2]
		requireChange := func(event string, isChangeExpected bool, run func()) {
			earlierID := b.getStatus().Members[2].ContactID
			run()
			w.runFor(10 * time.Second)
			if member := b.getStatus().Members[2]; !member.IsReachable || (member.ContactID != earlierID) != isChangeExpected {
				failRun("after %s, c is %+v, and its ContactID was %d", event, member, earlierID)
			}
		}
		requireChange("no fault", false, func() {})
		requireChange("a restart", true, func() {
			c.killProcess()
			c.startProcess()
		})
		requireChange("a cut", true, func() {
			w.getLink("b", "c").isCut = true
			w.runFor(10 * time.Second)
			w.getLink("b", "c").isCut = false
		})
	})
}

func TestEmptyVoterRejoinsWhileItsLinkToTheLeaderIsCut(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, c := w.replicas[0], w.replicas[2]
		w.requireWithin(time.Minute, "a leads", func() bool { return a.getStatus().Leader == "a" })
		c.killProcess()
		c.disk = newDisk()
		w.getLink("a", "c").isCut, w.getLink("c", "a").isCut = true, true
		termCount := len(w.checker.leaders)
		c.startProcess()
		w.requireWithin(30*time.Second, "c serves", func() bool { return c.getStatus().IsCaughtUp && c.getStatus().HasQuorum })
		c.commitCommands(1)
		w.runFor(time.Minute)
		if electionCount := len(w.checker.leaders) - termCount; electionCount != 1 {
			failRun("leadership moved %d times", electionCount)
		}
	})
}
