package faults_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/faults"
	"causal.example/causal/internal/testing/faults/workload"
)

var (
	crunchFlag = flag.Float64("crunch", 0.1, "factor on the rates of the small crunch load")
	clonesFlag = flag.Int("clones", 300, "number of offline clones on the worst day")
)

const (
	artistCount = 12
	// roundDuration is about the time that one of each fault in a test takes.
	roundDuration = time.Minute
)

func newOptions(t *testing.T, hasCrunch bool) faults.Options {
	t.Helper()
	options := faults.Options{Options: workload.Options{Duration: roundDuration + *durationFlag, ArtistCount: artistCount}}
	if hasCrunch {
		var err error
		options.Crunch, err = faults.GetCrunchScale("small", *crunchFlag)
		require.NoError(t, err)
	}
	return options
}

var (
	crashesAndPartitions = []func(*injector){
		(*injector).killReplica, (*injector).killAll, (*injector).pauseReplica, (*injector).stopReplica,
		(*injector).isolateLeader, (*injector).cutOneWay, (*injector).cutOneLink, (*injector).flapPartition, (*injector).slowReplica,
		(*injector).restartWhileCutOff,
	}
	lostDisksAndMembers = []func(*injector){
		(*injector).wipeDisk, (*injector).restoreOldDisk, (*injector).wipeDiskDuringPartition, (*injector).restoreOldDiskDuringPartition,
		(*injector).crashDuringReplay, (*injector).replaceVoter,
	}
	degradations = []func(*injector){
		(*injector).slowLeaderDisk, (*injector).slowAllDisks, (*injector).hangDisk, (*injector).hangObjectVolume,
		(*injector).starveReplica, (*injector).fillDisk,
	}
)

// injectAll injects each required fault once in a seeded order, and then faults of any kind until -duration has passed.
func injectAll(required []func(*injector)) func(*injector) {
	return func(in *injector) {
		start, all := time.Now(), append(slices.Concat(crashesAndPartitions, lostDisksAndMembers, degradations), (*injector).floodReplica)
		inject := func(fault func(*injector)) {
			in.sleep(300*time.Millisecond, time.Second)
			fault(in)
			in.waitForRecovery()
		}
		for _, index := range in.random.Perm(len(required)) {
			inject(required[index])
		}
		for time.Since(start) < *durationFlag {
			inject(all[in.random.IntN(len(all))])
		}
	}
}

func TestCrashesAndPartitionsUnderCrunch(t *testing.T) {
	t.Parallel()
	report := runFaults(t, newOptions(t, true), injectAll(crashesAndPartitions))
	requireOutcomes(t, report, "lock accepted", "lock held", "lock no_quorum", "release accepted", "push accepted", "note provisional", "chain accepted",
		"queue accepted", "lock queued")
}

func TestSlowHungAndFullReplicasUnderCrunch(t *testing.T) {
	t.Parallel()
	report := runFaults(t, newOptions(t, true), injectAll(degradations))
	requireOutcomes(t, report, "lock accepted", "lock held", "lock unavailable", "lock no_quorum", "release accepted", "push accepted", "submit accepted")
}

// Without crunch, garbage collection runs with no grace period. At the end all disks are lost, and a backup is restored.
func TestLostDisksAndMembershipChanges(t *testing.T) {
	t.Parallel()
	options := newOptions(t, false)
	options.BackupDirectory = t.TempDir()
	report := runFaults(t, options, injectAll(lostDisksAndMembers))
	requireOutcomes(t, report, "lock accepted", "lock behind", "push accepted", "submit accepted", "note provisional", "collect accepted")
}

// The leader dies in the middle of grants while clones that were offline
// reconnect with stale views, old releases and queued pushes.
func TestStudiosWorstDay(t *testing.T) {
	t.Parallel()
	options := newOptions(t, false)
	options.CloneCount = *clonesFlag
	report := runFaults(t, options, func(in *injector) {
		leader := ""
		err := in.clients.RunWorstDay(t.Context(), func() {
			leader = in.cluster.WaitForLeader("a")
			in.recordFault("kill of the leader", nil, in.cluster.GetReplica(leader).Kill)
		})
		if err != nil {
			t.Error(err)
		}
		if leader != "" {
			in.startReplica(leader)
		}
	})
	requireOutcomes(t, report, "fault kill of the leader", "push accepted", "push held", "push behind", "push no_lock")
}
