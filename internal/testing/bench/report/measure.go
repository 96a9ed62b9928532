package report

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/record"
)

// MeasureRun runs a workload and samples processes during its measured period.
func MeasureRun(ctx context.Context, driver *load.Driver, name string, workload load.Workload, processes []machine.Process) (Run, error) {
	run := Run{Name: name}
	during := workload.During
	workload.During = func(ctx context.Context) error {
		end := time.Now().Add(workload.Duration)
		stopSampling := machine.StartSampling(processes)
		defer func() { run.Processes = stopSampling() }()
		if during != nil {
			if err := during(ctx); err != nil {
				return err
			}
		}
		return load.Sleep(ctx, time.Until(end))
	}
	var err error
	run.Result, err = driver.Run(ctx, workload)
	return run, err
}

const (
	// SaturationLimit is the p99 in milliseconds, of grants and of refusals, that a sustained rate stays under.
	SaturationLimit = 50
	bisectionCount  = 3
	minLockRate     = 10
	stepWarmup      = time.Second
	stepDuration    = 5 * time.Second
)

// AddSaturation finds the highest rate of lock requests that product sustains
// with no other load. It doubles or halves firstRate, and then bisects.
func (r *Report) AddSaturation(ctx context.Context, driver *load.Driver, product string, firstRate float64, processes []machine.Process) error {
	best := Run{Result: &load.Result{}}
	passedRate, failedRate := 0.0, math.Inf(1)
	for rate, bisections := firstRate, 0; rate >= minLockRate && bisections <= bisectionCount; {
		workload := load.Workload{Warmup: stepWarmup, Duration: stepDuration, LockRate: rate}
		run, err := MeasureRun(ctx, driver, product+" at saturation", workload, processes)
		if err != nil {
			return err
		}
		r.AddViolations(run.Violations)
		run.Violations = record.Violations{}
		p99 := max(run.WorstGrantP99, run.Total.Refusals.P99)
		slog.Info("measured", "product", product, "rate", math.Round(rate), "p99_ms", p99, "driver_lateness_p99_ms", run.DriverLateness.P99)
		if p99 < SaturationLimit && run.DroppedCount == 0 && run.Total.Grants.Count > 0 {
			best, passedRate = run, rate
		} else {
			failedRate = rate
		}
		if rate = (passedRate + failedRate) / 2; math.IsInf(rate, 1) {
			rate = 2 * passedRate
		} else if passedRate > 0 {
			bisections++
		}
	}
	if passedRate > 0 {
		best.VoidReasons = nil // At a low rate, few requests meet a holder.
		r.AddRun(best)
	}
	r.AddFigure(fmt.Sprintf("%s: lock requests with p99 under %d ms", product, SaturationLimit), best.LockRequestsPerSecond, "/s")
	return nil
}
