package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	// catchUpBytesPerSecond is 200 Mbit/s.
	catchUpBytesPerSecond = 25_000_000
	// catchUpTimeout ends the load even if the replica has not caught up.
	catchUpTimeout = 4 * time.Minute
)

// measureCatchUp empties a follower's disk during crunch on slow links, and times its return as a voter.
func measureCatchUp(ctx context.Context, s *session) error {
	follower, err := s.findFollower(ctx)
	if err != nil {
		return err
	}
	stateBytes, err := s.growState(ctx, follower, pickByScale[int64](s, mebibyte, 1e9))
	if err != nil {
		return fmt.Errorf("grow the state: %w", err)
	}
	s.AddFigure("state before compression", float64(stateBytes)/1e6, "MB")
	if err := s.Local.Relay.SetBandwidth(catchUpBytesPerSecond); err != nil {
		return err
	}
	replica, figureName := s.Local.Replicas[follower], "from an empty disk to voting"
	var duration time.Duration
	result, err := s.runLoad(ctx, "crunch during a catch-up", s.getPhaseWorkload(func(ctx context.Context) error {
		if err := replica.Wipe(); err != nil {
			return err
		}
		limited, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		start := time.Now()
		err := s.Local.StartStoppedReplicas(limited)
		duration = time.Since(start)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			figureName = "still not voting after"
			return nil
		}
		return err
	}))
	if err := errors.Join(err, s.Local.Relay.SetBandwidth(0)); err != nil {
		return err
	}
	s.AddFigure(figureName, duration.Seconds(), "s")
	for index, office := range result.Offices {
		peakMiB := s.Runs[0].Processes[index].PeakAnonymousMiB
		s.AddFigure("peak anonymous memory of replica "+office.Office, float64(peakMiB), "MiB")
	}
	return nil
}

// growState pushes new assets until a snapshot of the replica in office has minBytes, and returns its size.
// The assets have random names, because a studio's state is full of ids that do not compress.
func (s *session) growState(ctx context.Context, office int, minBytes int64) (int64, error) {
	// approximateBytesPerFile only limits how often the size is measured.
	const approximateBytesPerFile, filesPerDirectory = 900, 100
	objects, err := s.uploadObjects(ctx, 0, pickByScale(s, 10, 1_000))
	if err != nil {
		return 0, err
	}
	filesPerPush := pickByScale(s, 1_000, 50_000)
	for {
		size, err := s.readStateSize(ctx, office)
		if err != nil || size >= minBytes {
			return size, err
		}
		slog.Info("growing the state", "byte_count", size)
		pushCount := 1 + int(minBytes-size)/approximateBytesPerFile/filesPerPush
		for range pushCount {
			var pack repogen.Pack
			root, edits := s.newName("Grown"), make([]repogen.Edit, filesPerPush)
			for index := range edits {
				edits[index] = repogen.Edit{
					Path: fmt.Sprintf("%s/Part%04d/%s.uasset", root, index/filesPerDirectory, rand.Text()),
					Blob: pack.AddBlob(objects[index%len(objects)].Pointer.Encode()),
				}
			}
			commit := load.NewCommit(&pack, s.Users[0], edits, s.GetMain().GetTip())
			if err := s.CreateBranch(0, s.Users[0], s.newName("grown"), commit.ID, pack.Encode()); err != nil {
				return 0, err
			}
		}
	}
}
