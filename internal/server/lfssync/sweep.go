package lfssync

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

const (
	// sweepInterval is the time between comparisons of a store with the state, and between the counts of a long one.
	sweepInterval = time.Hour
	// minSweepDuration is how long a sweep runs before a request for another one restarts it with newer tips.
	minSweepDuration = 10 * time.Minute
	// A backlog within both of these is fetched almost at once, so its order does not justify a walk of all trees.
	maxUnorderedCount = 64
	maxUnorderedBytes = 64 << 20
	// catchUpTimeout bounds the wait of a lagging replica for the current state.
	catchUpTimeout = 10 * time.Second
)

func (v volume) needsOrder() bool {
	return v.objectCount > maxUnorderedCount || v.byteCount > maxUnorderedBytes
}

// errStopScan ends a scan early.
var errStopScan = errors.New("the scan was stopped")

// Sweeper fetches every recorded object that the local store lacks, in order of risk and demand. It holds one batch per
// pass in memory, and keeps no progress: what is stored drops out of the next pass. A cache replica needs no object.
type Sweeper struct {
	// IsSweepFailing reports that the last sweep failed. Such a sweep is retried without notifications.
	IsSweepFailing atomic.Bool

	state    *state.Store
	local    *lfslocal.Store
	stores   *lfslocal.Registry
	tips     tipScanner
	locator  *Locator
	repairer *Repairer
	fetcher  *lfsfetch.Fetcher
	peers    *peerset.Set
	logger   *slog.Logger

	sweeps background.Signal
	queue  repairQueue
	meter  backlogMeter
}

// RequestSweep schedules a comparison of the store with the state.
func (s *Sweeper) RequestSweep() { s.sweeps.Notify() }

// GetBacklog returns what remains to be fetched.
func (s *Sweeper) GetBacklog() Backlog {
	return s.meter.getBacklog(s.getFetched(), s.queue.getVolume())
}

func (s *Sweeper) getFetched() volume {
	return volume{s.fetcher.CopiedCount.Load(), s.fetcher.CopiedBytes.Load()}
}

func (s *Sweeper) sampleRate(context.Context) error {
	s.meter.addSample(time.Now(), s.getFetched().byteCount, s.GetBacklog().ByteCount > 0)
	return nil
}

// enqueueRecent never blocks. When the queue is full, a sweep replaces it.
func (s *Sweeper) enqueueRecent(repository string, object blobstore.Object) {
	if !s.local.IsCache() && !s.queue.add(repository, object) {
		s.RequestSweep()
	}
}

// awaitCurrentState waits briefly for a replica that is catching up, whose tips would be old. It reports whether it was.
func (s *Sweeper) awaitCurrentState(ctx context.Context) (wasLagging bool) {
	if status := s.peers.GetStatus(); status.HasQuorum && status.IsCaughtUp {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for s.peers.PassReadBarrier(ctx) != nil && timing.Sleep(ctx, catchUpTimeout/100) {
		continue // Without a majority the barrier fails at once.
	}
	return true
}

// repairRecent leaves what it cannot fetch to the sweep, which retries with backoff. It also leaves it the pushes of a
// long outage, since the order of the log has the oldest versions first.
func (s *Sweeper) repairRecent(ctx context.Context) error {
	if s.queue.getVolume() == (volume{}) {
		return nil
	}
	wasLagging := s.awaitCurrentState(ctx)
	byRepository, taken := s.queue.take()
	if wasLagging && taken.needsOrder() {
		s.queue.finish(taken)
		s.RequestSweep()
		return nil
	}
	for repository, objects := range byRepository {
		for batch := range slices.Chunk(objects, lfsrecord.BatchSize) {
			if err := s.repairer.FetchLFS(ctx, lfsfetch.PriorityTrunk, repository, batch); err != nil && !s.IsSweepFailing.Load() {
				s.RequestSweep()
			}
			var finished volume
			finished.addObjects(batch...)
			s.queue.finish(finished)
		}
	}
	return nil
}

// SweepLFS fetches every recorded object that the local store lacks.
func (s *Sweeper) SweepLFS(ctx context.Context) error {
	trashErr := s.state.ForEachRepository(func(repository string) error { return s.local.RestoreAbandonedTrash(ctx, repository) })
	absent, needsOrder, err := s.surveyBacklog(ctx)
	if err == nil && !needsOrder {
		s.meter.setCount(absent, s.getFetched())
	}
	if err != nil || absent.objectCount > 0 {
		err = s.fetchBacklog(ctx, needsOrder)
	}
	if errors.Is(err, errStopScan) {
		return nil // The request that stopped it is pending.
	}
	err = errors.Join(trashErr, err)
	s.IsSweepFailing.Store(err != nil)
	return err
}

// scanAbsent calls visit with the absent objects of each repository, until it returns errStopScan.
func (s *Sweeper) scanAbsent(ctx context.Context, visit func(repository string, absent []blobstore.Object) error) error {
	isStopped := false
	return s.state.ForEachRepository(func(repository string) error {
		if isStopped {
			return nil
		}
		err := s.local.ScanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error { return visit(repository, absent) })
		isStopped = errors.Is(err, errStopScan)
		return err
	})
}

// surveyBacklog counts absent objects until their order matters. Those that no peer offers do not matter, or else each
// retry of a sweep with a lost object would walk all trees.
func (s *Sweeper) surveyBacklog(ctx context.Context) (absent volume, needsOrder bool, _ error) {
	var located volume
	hasBackup := s.local.HasBackup()
	err := s.scanAbsent(ctx, func(repository string, objects []blobstore.Object) error {
		absent.addObjects(objects...)
		// Fewer answers only locate fewer objects.
		search, _ := s.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: objects}, hasAnyCopy)
		located.addObjects(lfsrecord.SelectByIndex(objects, func(index int) bool { return hasBackup || hasAnyCopy(search.Copies[index]) })...)
		if located.needsOrder() {
			return errStopScan
		}
		return nil
	})
	if located.needsOrder() {
		return absent, true, nil
	}
	return absent, false, err
}

// countBacklog publishes each partial count that exceeds the current estimate, so that an empty replica never looks complete.
func (s *Sweeper) countBacklog(ctx context.Context) {
	var absent volume
	err := s.scanAbsent(ctx, func(_ string, objects []blobstore.Object) error {
		if absent.addObjects(objects...); absent.objectCount > s.GetBacklog().ObjectCount {
			s.meter.setCount(absent, s.getFetched())
		}
		return ctx.Err()
	})
	if err == nil {
		s.meter.setCount(absent, s.getFetched())
	}
}

// fetchBacklog runs the passes. The search for objects at risk asks the peers about every absent object, which takes
// long, so it runs beside the other passes, and its fetches take precedence by their priority. The last pass covers
// every object, so only its failures count.
func (s *Sweeper) fetchBacklog(ctx context.Context, needsOrder bool) error {
	startTime := time.Now()
	checkRestart := func() error {
		if time.Since(startTime) < minSweepDuration {
			return ctx.Err()
		}
		// During a restore, the peers gain files of the tips that the earlier passes did not find.
		if pending, _ := s.tips.records.ReadPendingRestore(); pending.Replica != "" && !s.local.HasBackup() {
			s.RequestSweep()
		}
		if len(s.sweeps) > 0 {
			return errStopScan
		}
		return ctx.Err()
	}
	helperCtx, cancelHelpers := context.WithCancel(ctx)
	var helpers errgroup.Group
	if needsOrder {
		s.awaitCurrentState(ctx)
		helpers.Go(panics.Wrap(func() error {
			for s.countBacklog(helperCtx); timing.Sleep(helperCtx, sweepInterval); {
				s.countBacklog(helperCtx)
			}
			return nil
		}))
		helpers.Go(panics.Wrap(func() error {
			return s.scanAbsent(helperCtx, func(repository string, absent []blobstore.Object) error {
				s.fetchByRisk(helperCtx, repository, absent, lfsfetch.PriorityAtRisk)
				return helperCtx.Err()
			})
		}))
		s.fetchTips(ctx, true, lfsfetch.PriorityTrunk, checkRestart)
		s.fetchTips(ctx, false, lfsfetch.PriorityTip, checkRestart)
	}
	var firstErr error
	err := s.scanAbsent(ctx, func(repository string, absent []blobstore.Object) error {
		if err := checkRestart(); err != nil {
			return err
		}
		firstErr = cmp.Or(firstErr, s.repairer.FetchLFS(ctx, lfsfetch.PriorityHistory, repository, absent))
		return nil
	})
	cancelHelpers()
	_ = helpers.Wait()
	if err = errors.Join(err, firstErr); err == nil {
		s.meter.setCount(volume{}, s.getFetched())
	} else if needsOrder && !errors.Is(err, errStopScan) {
		s.countBacklog(ctx)
	}
	return err
}

// fetchTips fetches the current files of the trunks, or else of the other branches, in every repository.
func (s *Sweeper) fetchTips(ctx context.Context, selectsTrunks bool, priority lfsfetch.Priority, checkRestart func() error) {
	err := s.state.ForEachRepository(func(repository string) error {
		if err := checkRestart(); err != nil {
			return err
		}
		return s.tips.scanTips(ctx, repository, selectsTrunks, func(objects []blobstore.Object) error {
			absent, err := s.local.ListAbsentLFS(ctx, repository, objects)
			if err != nil {
				return err
			}
			durable, copies := s.fetchByRisk(ctx, repository, absent, lfsfetch.PriorityUrgent)
			_, _ = s.fetcher.FetchLocated(ctx, priority, repository, durable, copies) // The last pass reports failures.
			return checkRestart()
		})
	})
	if err != nil && checkRestart() == nil {
		s.logger.Warn("cannot fetch the LFS objects of the tips first", "error", err)
	}
}

// fetchByRisk fetches those of absent that have a source but no majority. It returns the durable ones with their copies.
func (s *Sweeper) fetchByRisk(
	ctx context.Context, repository string, absent []blobstore.Object, priority lfsfetch.Priority,
) (durable []blobstore.Object, durableCopies [][]lfslocal.Copy) {
	current := s.peers.GetCluster()
	isDurable := func(copies []lfslocal.Copy) bool { return s.stores.IsDurable(current, copies) }
	// Fewer answers only put more objects at risk.
	search, _ := s.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: absent}, isDurable)
	hasBackup := s.local.HasBackup()
	var atRisk []blobstore.Object
	var atRiskCopies [][]lfslocal.Copy
	for index, copies := range search.Copies {
		if isDurable(copies) {
			durable, durableCopies = append(durable, absent[index]), append(durableCopies, copies)
		} else if hasBackup || hasAnyCopy(copies) {
			atRisk, atRiskCopies = append(atRisk, absent[index]), append(atRiskCopies, copies)
		}
	}
	_, _ = s.fetcher.FetchLocated(ctx, priority, repository, atRisk, atRiskCopies) // The last pass reports failures.
	return durable, durableCopies
}
