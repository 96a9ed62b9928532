package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	restartCount   = 3
	restartTimeout = 10 * time.Minute
)

// measureStateSize compares the sizes of a follower's state before and after pushes of new branches.
func measureStateSize(ctx context.Context, s *session) error {
	follower, err := s.findFollower(ctx)
	if err != nil {
		return err
	}
	previousSize, err := s.readStateSize(ctx, follower)
	if err != nil {
		return err
	}
	for _, kind := range []string{"branch", "scope"} {
		count := pickByScale(s, 20, 200)
		err := load.RunConcurrently(ctx, count, setupConcurrency/8, func(context.Context, int) error {
			name := s.newName(kind)
			var options []string
			if kind == "scope" {
				options = []string{"scope=" + name}
			}
			return s.CreateBranch(follower, s.Users[0], name, s.GetMain().GetTip().ID, new(repogen.Pack).Encode(), options...)
		})
		if err != nil {
			return err
		}
		size, err := s.readStateSize(ctx, follower)
		if err != nil {
			return err
		}
		s.AddFigure("state per new "+kind, float64(size-previousSize)/float64(count), "bytes")
		previousSize = size
	}
	s.AddFigure("whole state", float64(previousSize)/mebibyte, "MiB")
	return nil
}

// readStateSize stops a replica, measures a snapshot of its state, and starts it again.
func (s *session) readStateSize(ctx context.Context, office int) (size int64, err error) {
	replica := s.Local.Replicas[office]
	s.CloseIdleConnections()
	if err := errors.Join(s.Local.WaitUntilReady(ctx, replica), replica.Stop()); err != nil {
		return 0, err
	}
	store, err := state.Open(filepath.Join(replica.DataDirectory, string(datadir.PartState)), state.Options{})
	if err != nil {
		return 0, err
	}
	err = store.Read(func(view *state.View) (err error) {
		size, err = view.WriteTo(io.Discard)
		return err
	})
	return size, errors.Join(err, store.Close(), s.Local.StartStoppedReplicas(ctx))
}

// measureRestart kills a follower right after a period of crunch, so that it has a log to replay.
func measureRestart(ctx context.Context, s *session) error {
	files, err := s.ReserveFiles(restartCount, submitStride)
	if err != nil {
		return err
	}
	var histogram latency.Histogram
	for _, file := range files {
		if _, err := s.runLoad(ctx, "crunch before a restart", s.getPhaseWorkload(nil)); err != nil {
			return err
		}
		follower, err := s.findFollower(ctx)
		if err != nil {
			return err
		}
		s.Local.Replicas[follower].Kill()
		s.CloseIdleConnections()
		var lockID string
		request := protocol.LockRequest{Path: s.Repository.GetPath(file), Branch: s.GetMain().Name, RequestID: s.NewRequestID()}
		err = timeCall(&histogram, func() error {
			if err := s.Local.Replicas[follower].Start(); err != nil {
				return err
			}
			return load.WaitUntil(ctx, restartTimeout, func() (err error) {
				lockID, err = s.Offices[follower].Locks.Lock(s.Users[0], request)
				return err
			})
		})
		if err != nil {
			return fmt.Errorf("restart replica %s: %w", s.Offices[follower].Name, err)
		}
		if err := s.Offices[follower].Locks.Release(s.Users[0], lockID, s.NewRequestID()); err != nil {
			return err
		}
	}
	s.AddLatency("restart after SIGKILL to the first grant", &histogram)
	var peakMiB uint64
	for _, run := range s.Runs {
		for _, usage := range run.Processes[:len(s.Offices)] {
			peakMiB = max(peakMiB, usage.PeakAnonymousMiB)
		}
	}
	s.AddFigure("peak anonymous memory of a replica", float64(peakMiB), "MiB")
	return nil
}
