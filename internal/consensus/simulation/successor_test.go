package simulation

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/storage"
	"causal.example/causal/internal/consensus/wal"
)

// getLimitedLogOptions returns options whose file system fails from its operation number stepCount on, as if the
// process had died there. 0 is no limit.
func (r *replica) getLimitedLogOptions(stepCount int) wal.Options {
	options := r.getLogOptions()
	var operationCount atomic.Int64 // The end marker has a goroutine of its own.
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		if stepCount > 0 && operationCount.Add(1) >= int64(stepCount) {
			return errInjected
		}
		return nil
	}))
	return options
}

// startSuccessor recovers the cluster from r, which is stopped, and reports whether stepCount was enough.
func (r *replica) startSuccessor(stepCount int, voters ...*replica) bool {
	options, machine := r.getLimitedLogOptions(stepCount), r.openMachine()
	var members []core.Member
	for _, voter := range voters {
		members = append(members, voter.getMember(core.RoleVoter))
	}
	// The new cluster uses the same terms again.
	clear(r.world.checker.leaders)
	survivor, err := storage.OpenSurvivor(options, machine, r.world.random)
	if err == nil {
		err = errors.Join(survivor.StartSuccessor(r.name, members, func() error { return nil }), survivor.Close())
	}
	if !errors.Is(err, errInjected) {
		requireNoError(err)
	}
	requireNoError(machine.Close())
	return err == nil
}

// loseMajority commits commands whose commit a has not stored, and then cuts all power and empties the other disks.
func (w *world) loseMajority() {
	w.replicas[0].commitCommands(5)
	for index, r := range w.replicas {
		r.cutPower()
		if index > 0 {
			r.disk = newDisk()
		}
	}
}

func TestTwoIntactVotersServeAfterACrashAtAnyStepOfAStart(t *testing.T) {
	t.Parallel()
	for _, crash := range []func(*replica){(*replica).cutPower, (*replica).killProcess} {
		for stepCount, isComplete := 1, false; !isComplete && !t.Failed(); stepCount++ {
			runThreeVoters(t, 1, false, func(w *world) {
				b, c := w.replicas[1], w.replicas[2]
				b.commitCommands(2)
				crash(b)
				c.cutPower()
				c.disk = newDisk()
				log, _, err := wal.Open(b.getLimitedLogOptions(stepCount))
				if isComplete = err == nil; isComplete {
					requireNoError(log.Close())
				}
				crash(b)
				b.startProcess()
				c.startProcess()
				w.waitUntilReady(w.replicas)
				c.commitCommands(1)
			})
		}
	}
}

// The checker fails a run in which an applied command is lost or applied twice.
func TestRecoveryLosesNothingAfterACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, crash := range []func(*replica){(*replica).cutPower, (*replica).killProcess} {
		for stepCount, isComplete := 1, false; !isComplete && !t.Failed(); stepCount++ {
			runThreeVoters(t, 1, false, func(w *world) {
				a := w.replicas[0]
				w.loseMajority()
				isComplete = a.startSuccessor(stepCount, w.replicas...)
				crash(a)
				if !isComplete {
					a.startSuccessor(0, w.replicas...)
				}
				for _, r := range w.replicas {
					r.startProcess()
				}
				w.waitUntilReady(w.replicas)
				w.replicas[1].commitCommands(1)
			})
		}
	}
}

// The interrupted recovery may have applied an entry that the old cluster then replaces.
func TestInterruptedRecoveryNeverReturnsAnUncommittedEntryToTheOldCluster(t *testing.T) {
	t.Parallel()
	for stepCount, isComplete := 1, false; !isComplete && !t.Failed(); stepCount++ {
		runThreeVoters(t, 1, false, func(w *world) {
			a, b := w.getReplica(w.replicas[0].getStatus().Leader), w.replicas[0]
			if a == b {
				b = w.replicas[1]
			}
			w.setIsolated(a, true)
			a.process.proposeCommand(func(error) {})
			w.runFor(100 * time.Millisecond)
			committedIndex := a.getStatus().AppliedIndex
			a.cutPower()
			w.checker.isForkExpected = true
			isComplete = a.startSuccessor(stepCount, w.replicas...)
			a.cutPower()
			a.startProcess()
			w.runFor(core.TickInterval * 2)
			status := a.getStatus()
			isOldMember := status.ClusterID == b.getStatus().ClusterID && status.Err == nil
			if isOldMember && status.AppliedIndex > committedIndex {
				failRun("after %d steps, %s has the status %+v", stepCount, a.name, status)
			}
		})
	}
}

func TestSurvivorsWithoutLaterEntriesJoinTheSuccessor(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a := w.replicas[0]
		a.commitCommands(5)
		w.runFor(time.Second)
		for _, r := range w.replicas {
			r.cutPower()
		}
		a.startSuccessor(0, w.replicas...)
		for _, r := range w.replicas {
			r.startProcess()
		}
		w.waitUntilReady(w.replicas)
		if w.counts["rejoin"] != 2 {
			failRun("%d replicas have rejoined, expected 2", w.counts["rejoin"])
		}
		w.replicas[2].commitCommands(1)
	})
}

func TestRecoveryOfACutOffReplicaDoesNotStopTheWorkingMajority(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		a, b := w.replicas[0], w.replicas[1]
		a.cutPower()
		w.runFor(3 * time.Second)
		b.commitCommands(1)
		a.startSuccessor(0, w.replicas...)
		a.startProcess()
		if w.runUntil(10*time.Second, func() bool { return a.getStatus().HasQuorum }) {
			failRun("the successor takes commands")
		}
		b.commitCommands(1)
		a.cutPower()
		a.disk = newDisk()
		a.startProcess()
		w.waitUntilReady(w.replicas)
	})
}

func TestStateWithoutALogCanStartASuccessor(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		a := w.replicas[0]
		w.loseMajority()
		a.startSuccessor(0, w.replicas...)
		a.disk.log = newDisk().log
		a.startSuccessor(0, a)
		a.hasNoSeeds = true
		a.startProcess()
		w.waitUntilReady(w.replicas[:1])
		a.commitCommands(1)
	})
}

func TestEmptyReplicasLeaveAClusterWhoseLastLogIsGone(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, false, func(w *world) {
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		a.commitCommands(5)
		a.cutPower()
		b.cutPower()
		// Without a log, a starts a cluster that does not name the old one, as a restore does.
		a.startSuccessor(0, w.replicas...)
		a.disk.log = newDisk().log
		a.startSuccessor(0, w.replicas...)
		b.disk = newDisk()
		b.startProcess()
		w.runFor(3 * time.Second)
		clear(w.checker.leaders)
		a.startProcess()
		w.runFor(15 * time.Second)
		for _, r := range []*replica{b, c} {
			if reason := r.getStatus().WaitReason; !strings.Contains(reason, "voter a belongs to another cluster") {
				failRun("the WaitReason of %s is %q", r.name, reason)
			}
		}

		c.cutPower()
		c.disk = newDisk()
		c.startProcess()
		w.waitUntilReady(w.replicas)
		b.commitCommands(1)
	})
}
