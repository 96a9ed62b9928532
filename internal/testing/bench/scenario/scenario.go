// Package scenario holds the benchmarks. Each runs on a loaded testbed, checks
// the answers that it gets, and leaves the testbed fit for the next one.
package scenario

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/bench/report"
	"causal.example/causal/internal/testing/bench/testbed"
)

// Options adjust the benchmarks.
type Options struct {
	// KillsLeader makes crunch and mixed kill the leader halfway through.
	KillsLeader bool
	// LargeAssetBytes is the size of the largest LFS objects. 0 selects the scale's.
	LargeAssetBytes int64
	// AssetFilesPerKind and SmallObjectCount size the workload "assets". 0 selects the scale's.
	AssetFilesPerKind, SmallObjectCount int
	// GiteaExecutable, if set, makes "assets" and "clients" repeat their edits with stock Git LFS on Gitea.
	GiteaExecutable string
	// SlowPaths limits interference to some of its slow paths.
	SlowPaths []string
	// ClientExecutable is the path of git-causal, or empty to search for it.
	ClientExecutable string
	// ProfileDirectory, if set, receives profiles of the last run.
	ProfileDirectory string
	// TraceDuration, if set, adds an execution trace of each replica around the middle of the first burst.
	TraceDuration time.Duration
	// RecordsStages divides the grants of the office farthest from the leader into stages.
	RecordsStages bool
}

// Benchmark is one benchmark.
type Benchmark struct {
	Name, Summary string
	// HasNoLinks marks a benchmark that is defined without link delay.
	HasNoLinks bool
	// NeedsLocalCluster marks a benchmark that stops replicas or changes links. So does Options.KillsLeader.
	NeedsLocalCluster bool

	measure func(ctx context.Context, s *session) error
}

// Benchmarks lists all benchmarks.
var Benchmarks = []Benchmark{
	{Name: "crunch", Summary: "Lock, push and release under a studio's whole load", measure: measureCrunch},
	{Name: "mixed", Summary: "Add bursts, merges, catch-up fetches, submits and bulk edits to crunch", measure: measureMixed},
	{Name: "assets", Summary: "Lock, submit and fetch assets of real size with git causal during crunch", NeedsLocalCluster: true, measure: measureAssets},
	{Name: "saturate", Summary: "Find the highest rate of lock requests with p99 under 50 ms", HasNoLinks: true, measure: measureSaturation},
	{Name: "batch-lock", Summary: "Lock 10,000 files in one request during crunch", measure: measureBatchLock},
	{Name: "push", Summary: "Time one-file pushes, and count them per second on separate branches", measure: measurePushes},
	{Name: "asset-edit", Summary: "Time uploads of 24 MiB, and count the bytes that a partial edit sends to peers", measure: measureAssetEdits},
	{Name: "submit", Summary: "Count one-file submits per second to main, and time them beside large ones", measure: measureSubmits},
	{Name: "links", Summary: "Measure the traffic of idle links, and grants with and without uploads of 24 MiB", NeedsLocalCluster: true, measure: measureLinkUse},
	{Name: "failover", Summary: "Kill the leader in a burst of mixed while 300 clones reconnect", NeedsLocalCluster: true, measure: measureFailover},
	{Name: "state-size", Summary: "Measure the state per new branch and per new scope", NeedsLocalCluster: true, measure: measureStateSize},
	{Name: "restart", Summary: "Time a replica's restart until it grants a lock", NeedsLocalCluster: true, measure: measureRestart},
	{Name: "catch-up", Summary: "Time an empty replica's return on slow links", NeedsLocalCluster: true, measure: measureCatchUp},
	{Name: "interference", Summary: "Measure grants during each slow path", NeedsLocalCluster: true, measure: measureInterference},
	{Name: "clients", Summary: "Time what people wait for in git, git-lfs and git causal", measure: measureClients},
}

// FindBenchmark returns the benchmark with a name.
func FindBenchmark(name string) (Benchmark, error) {
	for _, benchmark := range Benchmarks {
		if benchmark.Name == name {
			return benchmark, nil
		}
	}
	return Benchmark{}, fmt.Errorf("there is no benchmark called %q", name)
}

// session is one execution of a benchmark.
type session struct {
	*testbed.Testbed
	*report.Report
	options Options
	// stoppedOffice names the replica that the current slow path stops, if any.
	stoppedOffice string
}

// Run measures, restarts any replica that the benchmark stopped, and compares every replica with the driver's record.
func (b Benchmark) Run(ctx context.Context, bed *testbed.Testbed, options Options) (*report.Report, error) {
	session := &session{Testbed: bed, Report: &report.Report{Benchmark: b.Name, Setup: bed.Setup}, options: options}
	getStolenPercent := machine.StartStealMeasurement()
	err := b.measure(ctx, session)
	session.StolenCPUPercent = getStolenPercent()
	if err == nil && session.IsAbandoned() {
		return session.Report, nil
	}
	if err == nil && bed.Local != nil {
		err = bed.Local.StartStoppedReplicas(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b.Name, err)
	}
	session.AddViolations(bed.CheckAnswers())
	violations, err := bed.VerifyReplicas(ctx)
	session.AddViolations(violations)
	return session.Report, err
}

// runLoad runs a workload, measures the processes during it, and adds it to the report.
func (s *session) runLoad(ctx context.Context, name string, workload load.Workload) (*load.Result, error) {
	leader, err := s.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	var timelines []report.Timeline
	if s.options.ProfileDirectory != "" {
		timelines = make([]report.Timeline, len(s.Offices))
		workload = s.addProfiling(workload, timelines)
	}
	var recording stageRecording
	if s.options.RecordsStages {
		workload = s.addStageRecording(workload, leader, &recording)
	}
	var allocationRates []float64
	workload = s.addAllocationMeasurement(workload, &allocationRates)
	var lateness relay.Lateness
	if s.Local != nil {
		workload = s.addLatenessMeasurement(workload, &lateness)
	}
	slog.Info("running", "load", name)
	run, err := report.MeasureRun(ctx, s.Driver, name, workload, s.ListProcesses())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	run.Leader, run.Timelines, run.LinkLateness = s.Offices[leader].Name, timelines, lateness
	run.AllocationRates = allocationRates
	if s.options.RecordsStages {
		if run.Stages, err = s.summarizeStages(&recording, run.Result); err != nil {
			return nil, err
		}
	}
	// On shared cores or through proxies, a run checks answers and is no measurement of real links.
	if lateness.Read.Count > 0 && s.Testbed.Setup.CoresPerReplica > 0 {
		run.RequirePunctualLinks()
	}
	s.AddRun(run)
	return run.Result, nil
}

// addLatenessMeasurement makes workload fill lateness for its measured period.
func (s *session) addLatenessMeasurement(workload load.Workload, lateness *relay.Lateness) load.Workload {
	during := workload.During
	workload.During = func(ctx context.Context) error {
		end := time.Now().Add(workload.Duration)
		_, err := s.Local.Relay.TakeLateness()
		if err == nil && during != nil {
			err = during(ctx)
		}
		if err == nil {
			err = load.Sleep(ctx, time.Until(end))
		}
		if err == nil {
			*lateness, err = s.Local.Relay.TakeLateness()
		}
		return err
	}
	return workload
}

// pickByScale returns full, unless the repository is too small for it, as that of the scale small is.
func pickByScale[T any](s *session, small, full T) T {
	if s.Scale.Size.FileCount < minFullFileCount {
		return small
	}
	return full
}

const minFullFileCount = 500_000

// newName returns a name for a branch, scope or directory that nothing else has.
func (s *session) newName(kind string) string { return kind + "-" + s.NewRequestID() }

// findFollower returns the index of the last voter that is not the leader.
func (s *session) findFollower(ctx context.Context) (int, error) {
	leader, err := s.FindLeader(ctx)
	voterCount := s.Local.VoterCount
	if err == nil && voterCount < devcluster.DefaultVoterCount {
		err = fmt.Errorf("the benchmark needs %d voters, and the cluster has %d", devcluster.DefaultVoterCount, voterCount)
	}
	if leader == voterCount-1 {
		return voterCount - 2, err
	}
	return voterCount - 1, err
}

// timeCall adds the duration of a successful call to histogram.
func timeCall(histogram *latency.Histogram, call func() error) error {
	start := time.Now()
	if err := call(); err != nil {
		return err
	}
	histogram.Add(time.Since(start))
	return nil
}

// killLeader sends the leader SIGKILL.
func (s *session) killLeader(ctx context.Context) error {
	leader, err := s.FindLeader(ctx)
	if err == nil {
		slog.Info("killing the leader", "replica", s.Offices[leader].Name)
		s.Local.Replicas[leader].Kill()
	}
	return err
}
