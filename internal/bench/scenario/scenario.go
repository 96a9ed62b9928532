// Package scenario holds the benchmarks. Each runs on a loaded testbed, checks
// the answers that it gets, and leaves the testbed fit for the next one.
package scenario

import (
	"context"
	"fmt"
	"log/slog"

	"causal.example/causal/internal/bench/load"
	"causal.example/causal/internal/bench/report"
	"causal.example/causal/internal/bench/testbed"
)

// Options adjust the benchmarks.
type Options struct {
	// KillsLeader makes crunch kill the leader halfway through.
	KillsLeader bool
}

// Benchmark is one benchmark.
type Benchmark struct {
	Name, Summary string
	// HasNoLinks makes the benchmark run without link delay by default.
	HasNoLinks bool
	// NeedsLocalCluster marks a benchmark that stops replicas or changes links. So does Options.KillsLeader.
	NeedsLocalCluster bool

	measure func(ctx context.Context, s *session) error
}

// Benchmarks lists all benchmarks.
var Benchmarks = []Benchmark{
	{Name: "crunch", Summary: "Lock, push and release under a studio's whole load", measure: measureCrunch},
}

// session is one execution of a benchmark.
type session struct {
	*testbed.Testbed
	*report.Report
	options Options
}

// Run measures, restarts any replica that the benchmark stopped, and compares every replica with the driver's record.
func (b Benchmark) Run(ctx context.Context, bed *testbed.Testbed, options Options) (*report.Report, error) {
	session := &session{bed, &report.Report{Benchmark: b.Name, Setup: bed.Setup}, options}
	err := b.measure(ctx, session)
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
	slog.Info("running", "load", name)
	run, err := report.MeasureRun(ctx, s.Driver, name, workload, s.ListProcesses())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	s.AddRun(run)
	return run.Result, nil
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
