package simulation

import (
	"slices"
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

const (
	slowLinkBytesPerSecond = 20_000_000 / 8
	packBytes              = 240_000
)

// proposePacks proposes packCount large commands at once, and returns a function that reports whether all succeeded.
func (w *world) proposePacks(proposer string, propose proposeMethod, packCount int) (isDone func() bool) {
	for range packCount {
		w.getReplica(proposer).process.proposeWith(propose, "", packBytes, func(err error) {
			requireNoError(err)
			packCount--
		})
	}
	return func() bool { return packCount == 0 }
}

// measurePackInterference returns the longest latency of a small command at c while packs cross slowLinks.
func measurePackInterference(t *testing.T, proposer string, propose proposeMethod, packCount int, slowLinks ...string) (longest time.Duration) {
	runThreeVoters(t, 1, true, func(w *world) {
		for _, names := range slowLinks {
			w.getLink(names[:1], names[1:]).bytesPerSecond = slowLinkBytesPerSecond
		}
		latencies, links := w.startPoissonCommands(300), w.countTraffic()
		// The capacity allows 8 packs in 0.8 s.
		w.requireWithin(1500*time.Millisecond, "the packs are applied", w.proposePacks(proposer, propose, packCount))
		w.runFor(time.Second)
		longest = slices.Max(*latencies)
		for name, traffic := range links {
			if traffic.byteCount > (packCount+1)*packBytes {
				failRun("%s: %d bytes for %d packs of %d; expected each pack once", name, traffic.byteCount, packCount, packBytes)
			}
		}
	})
	return longest
}

func TestBulkCommandsDoNotDelayOthersOnSlowLinks(t *testing.T) {
	t.Parallel()
	const limit = (81 + 6) * time.Millisecond
	for _, proposer := range []string{"a", "b", "c"} {
		// In the second case a majority has fast links, and only c would wait.
		for _, slowLinks := range [][]string{{"ab", "ba", "ac", "ca"}, {"ac", "ca"}} {
			if longest := measurePackInterference(t, proposer, (*core.Core).ProposeBulk, 8, slowLinks...); longest > limit {
				t.Errorf("packs from %s, slow links %v: a command took %v, expected at most %v", proposer, slowLinks, longest, limit)
			}
		}
	}
	if longest := measurePackInterference(t, "b", (*core.Core).Propose, 1, "ac"); longest < limit+50*time.Millisecond {
		t.Errorf("beside an urgent pack a command took %v; expected the link to delay it by over 50ms", longest)
	}
}

func TestBulkCommandsSurviveFailuresDuringTheirTransfer(t *testing.T) {
	t.Parallel()
	cutBriefly := func(from, to string) func(*world) {
		return func(w *world) {
			w.getLink(from, to).isCut = true
			w.scheduleEvent(150*time.Millisecond, func() { w.getLink(from, to).isCut = false })
		}
	}
	for name, test := range map[string]struct {
		injectFault func(*world)
		timeout     time.Duration
	}{
		"none":                       {func(*world) {}, (81 + 66 + 15) * time.Millisecond},
		"lost on the way to a":       {cutBriefly("c", "a"), time.Second},
		"lost on the way to b":       {cutBriefly("a", "b"), time.Second},
		"the receipt of b is lost":   {cutBriefly("b", "a"), time.Second},
		"the other follower crashes": {func(w *world) { w.getReplica("b").cutPower() }, time.Second},
		"the leader crashes":         {func(w *world) { w.scheduleEvent(60*time.Millisecond, w.getReplica("a").killProcess) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runThreeVoters(t, 1, true, func(w *world) {
				test.injectFault(w)
				w.requireWithin(test.timeout, "the packs are applied", w.proposePacks("c", (*core.Core).ProposeBulk, 2))
			})
		})
	}
}

func TestBulkCommandsOfAMajorityDoNotWaitLongForASlowVoter(t *testing.T) {
	t.Parallel()
	for _, proposer := range []string{"a", "b"} {
		runThreeVoters(t, 1, true, func(w *world) {
			// This link needs 38 s for the packs.
			w.getLink("a", "c").bytesPerSecond = slowLinkBytesPerSecond / 10
			w.requireWithin(4*time.Second, "the packs are applied", w.proposePacks(proposer, (*core.Core).ProposeBulk, 40))
		})
	}
}
