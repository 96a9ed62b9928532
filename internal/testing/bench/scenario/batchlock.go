package scenario

import (
	"context"
	"fmt"
	"time"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
)

const (
	// phaseDuration is the shortest measured period of a benchmark that compares several.
	phaseDuration    = 10 * time.Second
	batchesPerOffice = 2
)

// getPhaseWorkload returns crunch for a period that during may lengthen.
func (s *session) getPhaseWorkload(during func(context.Context) error) load.Workload {
	workload := s.Scale.Workload
	workload.Duration, workload.During = min(workload.Duration, phaseDuration), during
	return workload
}

func measureBatchLock(ctx context.Context, s *session) error {
	alone, err := s.runLoad(ctx, "crunch alone", s.getPhaseWorkload(nil))
	if err != nil {
		return err
	}
	lockBatches, err := prepareBatchLocks(ctx, s)
	if err != nil {
		return err
	}
	loaded, err := s.runLoad(ctx, "crunch with batch locks", s.getPhaseWorkload(lockBatches))
	if err != nil {
		return err
	}
	s.AddFigure("growth of other clients' grant p99", loaded.WorstGrantP99-alone.WorstGrantP99, "ms")
	return nil
}

// prepareBatchLocks returns a slow path that locks and releases whole directories from each office in turn.
func prepareBatchLocks(_ context.Context, s *session) (slowPath, error) {
	batchSize := pickByScale(s, s.Repository.AssetCount/100, 10_000)
	batches := make([][]int, batchesPerOffice*len(s.Offices))
	for index := range batches {
		var err error
		if batches[index], err = s.ReserveFiles(batchSize, 1); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) error {
		lockTimes := make([]latency.Histogram, len(s.Offices))
		var releaseTimes latency.Histogram
		for index, files := range batches {
			office := index % len(s.Offices)
			grants, err := s.LockFiles(ctx, office, s.Users[0], files)
			if err != nil {
				return err
			}
			lockTimes[office].Add(grants[0].Received - grants[0].Sent)
			if err := load.Sleep(ctx, s.getPhaseWorkload(nil).Duration/time.Duration(2*len(batches))); err != nil {
				return err
			}
			if err := timeCall(&releaseTimes, func() error { return s.ReleaseLocks(ctx, office, s.Users[0], grants) }); err != nil {
				return err
			}
		}
		for index, office := range s.Offices {
			s.AddLatency(fmt.Sprintf("lock %d files at %s", batchSize, office.Name), &lockTimes[index])
		}
		s.AddLatency(fmt.Sprintf("release %d files", batchSize), &releaseTimes)
		return nil
	}, nil
}
