// Package faults runs the fault test against a running cluster: the recorded
// workload of package workload, optionally beside the benchmark's load, and
// then package checker. The caller or an operator injects the faults.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/faults/checker"
	"causal.example/causal/internal/testing/faults/history"
	"causal.example/causal/internal/testing/faults/workload"
)

// crunchGCGrace exceeds the time for which a benchmark client retries a push after its upload.
const crunchGCGrace = 2 * time.Minute

// Options configure Run.
type Options struct {
	workload.Options
	// Crunch, if set, runs beside the workload in a repository of its own, and checks its own answers.
	Crunch *load.Scale
	// Output receives the summary.
	Output io.Writer
}

// Run applies the load while during runs, and returns an error if a promise was
// broken. After during, every replica must be running and connected, or become so.
// The report is nil only if no history was recorded.
func Run(ctx context.Context, options Options, during func(context.Context, *workload.Workload) error) (*checker.Report, error) {
	var bed *testbed.Testbed
	if options.Crunch != nil {
		var err error
		if bed, err = testbed.Attach(ctx, options.Manifest, *options.Crunch, options.Seed); err != nil {
			return nil, fmt.Errorf("load the repository of crunch: %w", err)
		}
		defer bed.Close()
		options.GCGrace = max(options.GCGrace, crunchGCGrace)
	}
	clients, err := workload.New(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	var crunchErr error
	runErr := clients.Run(ctx, func(ctx context.Context) (err error) {
		if bed == nil {
			return during(ctx, clients)
		}
		// The audit follows whatever crunch finds, so that the history is complete.
		crunchErr = runCrunch(ctx, bed, options, func(ctx context.Context) error { err = during(ctx, clients); return err })
		return err
	})
	if err := clients.Close(); err != nil {
		return nil, errors.Join(runErr, err)
	}
	report, err := CheckFile(options.HistoryPath, options.Output)
	if runErr != nil && errors.Is(crunchErr, runErr) {
		crunchErr = nil
	}
	return report, errors.Join(runErr, crunchErr, err)
}

func runCrunch(ctx context.Context, bed *testbed.Testbed, options Options, during func(context.Context) error) error {
	crunch := bed.Scale.Workload
	crunch.During, crunch.Duration = during, time.Millisecond // The measured period lasts as long as during.
	result, err := bed.Run(ctx, crunch)
	if err != nil {
		return fmt.Errorf("crunch: %w", err)
	}
	final, err := bed.VerifyReplicas(ctx)
	wrong := result.Violations
	wrong.Add(final)
	fmt.Fprintf(options.Output, "crunch: %.0f lock requests/s for %.0f s, longest gap in grants %.0f ms, %d dropped clients, %d wrong answers\n\n",
		result.LockRequestsPerSecond, result.Seconds, result.LongestGrantGap, result.DroppedCount, wrong.Count)
	if wrong.Count > 0 {
		err = errors.Join(err, fmt.Errorf("crunch got %d wrong answers:\n  %s%s",
			wrong.Count, strings.Join(wrong.Examples, "\n  "), wrong.SaveHistories(filepath.Dir(options.HistoryPath))))
	}
	return err
}

// CheckFile checks a recorded history, writes the summary to output, and returns any violation as an error.
func CheckFile(path string, output io.Writer) (*checker.Report, error) {
	record, err := history.Read(path)
	if err != nil {
		return nil, err
	}
	report := checker.Check(record)
	return report, errors.Join(report.WriteSummary(output), report.Validate())
}

// GetCrunchScale returns the benchmark's scale called name, with its rates and watchers multiplied by rateFactor.
func GetCrunchScale(name string, rateFactor float64) (*load.Scale, error) {
	scale, err := load.GetScale(name)
	crunch := &scale.Workload
	for _, rate := range []*float64{&crunch.LockRate, &crunch.PushRate, &crunch.FetchRate, &crunch.ListRate} {
		*rate *= rateFactor
	}
	crunch.WatcherCount = int(float64(crunch.WatcherCount) * rateFactor)
	return &scale, err
}
