package scenario

import (
	"context"
	"time"

	"causal.example/causal/internal/testing/bench/load"
)

func measureCrunch(ctx context.Context, s *session) error {
	return s.measureWorkload(ctx, "crunch", s.Scale.Workload)
}

func measureMixed(ctx context.Context, s *session) error {
	workload, err := s.getMixedWorkload(ctx)
	if err != nil {
		return err
	}
	return s.measureWorkload(ctx, "mixed", workload)
}

// getMixedWorkload returns the workload "mixed" for the current leader.
func (s *session) getMixedWorkload(ctx context.Context) (load.Workload, error) {
	workload := s.Scale.MixedWorkload
	leader, err := s.FindLeader(ctx)
	if err != nil {
		return workload, err
	}
	workload.Mix.FarOffice = s.findFarOffice(leader)
	return workload, nil
}

func (s *session) measureWorkload(ctx context.Context, name string, workload load.Workload) error {
	var linkGrowth linkCounters
	workload.During = func(ctx context.Context) error {
		end := time.Now().Add(workload.Duration)
		leader, err := s.FindLeader(ctx)
		if err == nil {
			linkGrowth, err = s.measureLinks(ctx, leader, func() error { return load.Sleep(ctx, time.Until(end)) })
		}
		return err
	}
	if s.options.KillsLeader {
		workload.During = func(ctx context.Context) error {
			if err := load.Sleep(ctx, workload.Duration/2); err != nil {
				return err
			}
			return s.killLeader(ctx)
		}
	}
	result, err := s.runLoad(ctx, name, workload)
	if err != nil {
		return err
	}
	s.AddFigure("grant p99 in the worst office", result.WorstGrantP99, "ms")
	s.AddFigure("longest gap in grants", result.LongestGrantGap, "ms")
	addLinkFigures(s.Report, linkGrowth, s.Offices, result)
	s.Figures = append(s.Figures, s.LoadFigures...)
	return nil
}

func measureSaturation(ctx context.Context, s *session) error {
	return s.AddSaturation(ctx, s.Driver, "causal", s.Scale.Workload.LockRate, s.ListProcesses())
}
