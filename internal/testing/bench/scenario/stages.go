package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/probe"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/stages"
)

// stageRecording holds the replies of package probe from the leader and from the follower farthest from it.
type stageRecording struct {
	follower                   int
	followerReply, leaderReply bytes.Buffer
	downloads                  errgroup.Group
}

// findFarOffice returns the last office that does not lead, which in load.OfficeRoundTrips is the farthest from the leader.
func (s *session) findFarOffice(leader int) int {
	if last := len(s.Offices) - 1; leader != last {
		return last
	}
	return max(leader-1, 0)
}

// addStageRecording makes workload fill recording during its measured period.
func (s *session) addStageRecording(workload load.Workload, leader int, recording *stageRecording) load.Workload {
	recording.follower = s.findFarOffice(leader)
	route := fmt.Sprintf("stages?seconds=%.0f", math.Ceil(workload.Duration.Seconds())+1)
	during := workload.During
	workload.During = func(ctx context.Context) error {
		// The run's end is set when During returns, so the downloads outlast it.
		recording.downloads.Go(func() error {
			return s.downloadProfile(ctx, s.Offices[recording.follower], route, &recording.followerReply)
		})
		recording.downloads.Go(func() error { return s.downloadProfile(ctx, s.Offices[leader], route, &recording.leaderReply) })
		if during == nil {
			return nil
		}
		return during(ctx)
	}
	return workload
}

func (s *session) summarizeStages(recording *stageRecording, result *load.Result) (*stages.Summary, error) {
	downloadErr := recording.downloads.Wait()
	followerEvents, followerErr := probe.ReadRecording(&recording.followerReply)
	leaderEvents, leaderErr := probe.ReadRecording(&recording.leaderReply)
	if err := errors.Join(downloadErr, followerErr, leaderErr); err != nil {
		return nil, fmt.Errorf("record the stages, which needs a follower and a leader that keep running: %w", err)
	}
	grants := result.ListGrants(recording.follower, s.Record)
	return stages.Summarize(s.Offices[recording.follower].Name, grants, followerEvents, leaderEvents), nil
}
