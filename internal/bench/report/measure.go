package report

import (
	"context"
	"time"

	"causal.example/causal/internal/bench/load"
	"causal.example/causal/internal/bench/machine"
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
