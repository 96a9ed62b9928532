package simulation

import (
	"testing"
	"time"

	"causal.example/causal/internal/consensus/core"
)

// The leader keeps the degraded flag of the last ping that it received from d.
// With a fix, leadership moves to a voter that reaches d in both cases, and d has a majority within 10 s.
func TestKnownIssueReaderThatIsCutFromTheLeaderWhileDegradedStaysCutOff(t *testing.T) {
	t.Parallel()
	for _, isDegradedAtCut := range []bool{false, true} {
		runWithReader(t, 1, core.RoleReader, func(w *world, d *replica) {
			a := w.replicas[0]
			d.syncDelay = 400 * time.Millisecond
			a.commitCommands(1)
			w.requireWithin(5*time.Second, "d is degraded", d.isDegraded)
			w.runFor(time.Second)
			if !isDegradedAtCut {
				d.syncDelay = 0
				w.requireWithin(10*time.Second, "d has recovered", func() bool { return !d.isDegraded() })
				w.runFor(time.Second)
			}

			w.setCut(a, d, true)
			d.syncDelay = 0
			w.runFor(20 * time.Second)

			switch hasQuorum := d.getStatus().HasQuorum; {
			case d.isDegraded():
				failRun("d is degraded 20 s after its disk has recovered")
			case !isDegradedAtCut && !hasQuorum:
				failRun("d has no majority, although it was not degraded at the cut")
			case isDegradedAtCut && hasQuorum:
				failRun("fixed: make this a regression test and remove the known issue")
			}
		})
	}
}
