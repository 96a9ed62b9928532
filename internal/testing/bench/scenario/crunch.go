package scenario

import (
	"context"

	"causal.example/causal/internal/testing/bench/load"
)

func measureCrunch(ctx context.Context, s *session) error {
	workload := s.Scale.Workload
	if s.options.KillsLeader {
		workload.During = func(ctx context.Context) error {
			if err := load.Sleep(ctx, workload.Duration/2); err != nil {
				return err
			}
			return s.killLeader(ctx)
		}
	}
	result, err := s.runLoad(ctx, "crunch", workload)
	if err != nil {
		return err
	}
	s.AddFigure("grant p99 in the worst office", result.WorstGrantP99, "ms")
	s.AddFigure("longest gap in grants", result.LongestGrantGap, "ms")
	s.Figures = append(s.Figures, s.LoadFigures...)
	return nil
}

func measureSaturation(ctx context.Context, s *session) error {
	return s.AddSaturation(ctx, s.Driver, "causal", s.Scale.Workload.LockRate, s.ListProcesses())
}
