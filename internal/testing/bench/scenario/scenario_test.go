package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/report"
	"causal.example/causal/internal/testing/bench/subprocess"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/bench/watchers"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	subprocess.ServeIfChild(relay.Service, watchers.Service)
	testcluster.Main(m)
}

func startTestbed(t *testing.T, links string, editScale func(*load.Scale)) *testbed.Testbed {
	t.Helper()
	scale, err := load.GetScale("small")
	require.NoError(t, err)
	editScale(&scale)
	bed, err := testbed.Start(t.Context(), testbed.Options{Scale: scale, Seed: 1, Local: testbed.LocalOptions{
		Executable: testcluster.BuildProgram(t, "causald"), VoterCount: 3, Links: links,
	}})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, replica := range bed.Local.Replicas {
			if t.Failed() {
				t.Logf("log of replica %s:\n%s", replica.Name, replica.ReadLogTail())
			}
		}
		if err := bed.Close(); err != nil {
			t.Error(err)
		}
	})
	return bed
}

// runBenchmark fails the test on a wrong answer. A slow machine may make a run void, which is no fault.
func runBenchmark(t *testing.T, bed *testbed.Testbed, name string, options Options) *report.Report {
	t.Helper()
	benchmark, err := FindBenchmark(name)
	require.NoError(t, err)
	result, err := benchmark.Run(t.Context(), bed, options)
	require.NoError(t, err)
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || result.Violations.Count > 0 || len(result.Figures) == 0 {
		t.Fatalf("%s gave wrong answers or no figures (%v):\n%s", name, err, text.String())
	}
	return result
}

func TestKillingTheLeaderDuringCrunchLosesNothing(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, load.OfficeLinks, func(scale *load.Scale) { scale.Workload.Duration = 6 * time.Second })
	leader, err := bed.FindLeader(t.Context())
	require.NoError(t, err)
	var pidsBefore []int
	for _, replica := range bed.Local.Replicas {
		pidsBefore = append(pidsBefore, replica.GetPID())
	}
	run := runBenchmark(t, bed, "crunch", Options{KillsLeader: true}).Runs[0]
	restartCount := 0
	for index, replica := range bed.Local.Replicas {
		if replica.GetPID() != pidsBefore[index] {
			restartCount++
		}
	}
	if restartCount != 1 {
		t.Errorf("%d replicas were restarted; expected the leader, which was replica %d at first", restartCount, leader)
	}
	for name, count := range map[string]int64{
		"grants": run.Total.Grants.Count, "refusals as held": run.HeldCount, "refusals as behind": run.BehindCount,
		"pushes": run.Total.Pushes.Count, "catch-up pushes": run.Total.Carries.Count, "fetches": run.Total.Fetches.Count,
		"lock lists": run.Total.Lists.Count, "releases seen by watchers": run.ReleaseVisibility.Count,
	} {
		if count == 0 {
			t.Errorf("the run checked no %s", name)
		}
	}
}

// shrinkScale gives a repository and workloads that take about a second.
func shrinkScale(scale *load.Scale) {
	scale.Size = repogen.Size{
		FileCount: 2_000, BranchCount: 30, CommitCount: 100, WideDirectoryCount: 1, DirectoryWidth: 200,
		EditableFileCount: 20, SharedObjectCount: 10, WorkingBranchCount: 15,
	}
	scale.UserCount, scale.StandingLockCount = 30, 50
	scale.Workload = load.Workload{Duration: 300 * time.Millisecond, LockRate: 100, PushRate: 4, WatcherCount: 5}
	mix := scale.MixedWorkload.Mix
	mix.MultiFileShare, mix.MergeRate, mix.LargeEditBytes, mix.BulkFileCount = 0.3, 10, mebibyte, 20
	scale.MixedWorkload = scale.Workload
	scale.MixedWorkload.Duration, scale.MixedWorkload.FetchRate, scale.MixedWorkload.Mix = 500*time.Millisecond, 10, mix
}

func TestOtherBenchmarksGetRightAnswers(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "", shrinkScale)
	for _, name := range []string{"push", "asset-edit", "links", "submit", "batch-lock", "failover", "state-size", "restart", "catch-up"} {
		runBenchmark(t, bed, name, Options{LargeAssetBytes: mebibyte})
	}
}

// The load of clients and interference lasts until their steps end, and a pull or a snapshot has to transfer
// all that it has pushed. At a fixed rate, each would prolong the other on a slow machine.
func TestBenchmarksWithBackgroundLoadGetRightAnswers(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "", func(scale *load.Scale) {
		shrinkScale(scale)
		scale.Workload.MaxClientCount, scale.MixedWorkload.MaxClientCount = 8, 8
	})
	options := Options{LargeAssetBytes: mebibyte, ClientExecutable: testcluster.BuildProgram(t, "git-causal")}
	for _, name := range []string{"catch-up", "clients", "interference"} {
		runBenchmark(t, bed, name, options)
	}
}
