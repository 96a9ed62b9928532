package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	// One in conflictDivisor offline clones has edited an asset without its lock.
	conflictDivisor = 3
	// viewTimeout stops a clone whose pages arrive more slowly than the load adds changes.
	viewTimeout = time.Minute
	// recoveryWindow is the time from the kill in which grants are judged.
	recoveryWindow = 10 * time.Second
)

// offlineClone is a clone with an old cursor, a queued release of a lock that is long gone, and a queued push.
type offlineClone struct {
	office    int
	user      *protocol.User
	oldLockID string

	commit load.Commit
	pack   [][]byte
	// conflict is the content of the unlocked edit, if the push has one.
	conflict *repogen.LFSObject
}

// measureFailover kills the leader in the middle of a burst, at the instant at which all clones reconnect.
// Their cursor is as old as the run, and they start at random offices, the dead one included.
func measureFailover(ctx context.Context, s *session) error {
	clones, err := s.prepareClones(ctx, pickByScale(s, 30, 300))
	if err != nil {
		return err
	}
	cursor, err := s.GetCursor(ctx)
	if err != nil {
		return err
	}
	var viewTimes, verdictTimes latency.Histogram
	var staleCount atomic.Int64
	workload, err := s.getMixedWorkload(ctx)
	if err != nil {
		return err
	}
	workload.Duration = min(workload.Duration, load.MaxBurstPeriod)
	var killTime record.Time
	workload.During = func(ctx context.Context) error {
		if err := load.Sleep(ctx, workload.GetFirstBurstPeak()); err != nil {
			return err
		}
		if err := s.killLeader(ctx); err != nil {
			return err
		}
		killTime = s.Record.GetTime()
		var group errgroup.Group
		for _, clone := range clones {
			group.Go(func() error {
				err := timeCall(&viewTimes, func() error { return s.refreshView(ctx, clone, cursor) })
				if errors.Is(err, context.DeadlineExceeded) {
					staleCount.Add(1)
					return nil
				}
				return err
			})
			group.Go(func() error { return timeCall(&verdictTimes, func() error { return s.sendQueuedWork(ctx, clone) }) })
		}
		return group.Wait()
	}
	s.UndecidedSubmits.Reset()
	result, err := s.runLoad(ctx, "mixed with a leader kill", workload)
	if err != nil {
		return err
	}
	if count := staleCount.Load(); count > 0 {
		s.VoidReasons = append(s.VoidReasons, fmt.Sprintf("%d clones had no current view after %v", count, viewTimeout))
	}
	s.AddFigure(fmt.Sprintf("grant p99 in the worst office over %v from the kill", recoveryWindow),
		result.FindWorstGrantP99(killTime, killTime+recoveryWindow), "ms")
	s.AddFigure("longest gap in grants", result.LongestGrantGap, "ms")
	s.AddFigure("submits answered with an unknown outcome", float64(s.UndecidedSubmits.Unknown.Load()), "")
	s.AddFigure("submits accepted provisionally", float64(s.UndecidedSubmits.Provisional.Load()), "")
	s.AddFigure("submits whose connection broke", float64(s.UndecidedSubmits.Disconnected.Load()), "")
	s.AddLatency(fmt.Sprintf("current view at %d clones", len(clones)), &viewTimes)
	s.AddLatency("verdict on their queued pushes", &verdictTimes)
	return nil
}

func (s *session) prepareClones(ctx context.Context, count int) ([]*offlineClone, error) {
	files, err := s.ReserveFiles(count, submitStride)
	if err != nil {
		return nil, err
	}
	clones, base := make([]*offlineClone, count), s.GetMain().GetTip()
	return clones, load.RunConcurrently(ctx, count, setupConcurrency, func(ctx context.Context, index int) error {
		clone := &offlineClone{office: index / conflictDivisor % len(s.Offices), user: s.Users[index%len(s.Users)]}
		clones[index] = clone
		if index%conflictDivisor == 0 {
			clone.conflict = new(s.NewLFSObject())
			clone.commit, clone.pack = load.NewFileCommit(base, clone.user, s.Repository.GetPath(files[index]), clone.conflict.Pointer.Encode())
		} else {
			clone.commit, clone.pack = s.newTextCommit(base, clone.user)
		}
		grants, err := s.LockFiles(ctx, clone.office, clone.user, files[index:index+1])
		if err != nil {
			return err
		}
		clone.oldLockID = grants[0].LockID
		return s.ReleaseLocks(ctx, clone.office, clone.user, grants)
	})
}

// refreshView reads the changes since cursor from a replica that has a majority.
func (s *session) refreshView(ctx context.Context, clone *offlineClone, cursor string) error {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	_, err := s.Retry(clone.office, func(office int) error {
		for {
			page, err := s.Offices[office].Endpoint.SkipChanges(clone.user, cursor)
			switch {
			case err != nil:
				return err
			case page.IsStale:
				return load.ErrStale
			case ctx.Err() != nil || !page.HasMore:
				return ctx.Err()
			}
			cursor = page.Cursor
		}
	})
	return err
}

// sendQueuedWork sends the clone's release and push, and checks the verdicts.
func (s *session) sendQueuedWork(ctx context.Context, clone *offlineClone) error {
	var reply api.ReleaseReply
	releaseContext := client.WithRequestID(ctx, s.NewRequestID())
	_, err := s.Retry(clone.office, func(office int) (err error) {
		reply, err = s.NewClient(office, clone.user).Release(releaseContext, api.ReleaseRequest{LockIDs: []string{clone.oldLockID}})
		return err
	})
	if err != nil {
		return err
	}
	if len(reply.Released) > 0 {
		s.Record.AddViolation("lock %s was released twice", clone.oldLockID)
	}
	if clone.conflict != nil {
		if err := s.Upload(ctx, clone.office, clone.user, *clone.conflict); err != nil {
			return err
		}
	}
	err = s.CreateBranch(clone.office, clone.user, s.newName("offline"), clone.commit.ID, clone.pack)
	if clone.conflict == nil {
		return err
	}
	if api.GetCode(err) != api.CodeNoLock {
		s.Record.AddViolation("a queued edit without a lock was not refused as %s: %v", api.CodeNoLock, err)
	}
	return nil
}
