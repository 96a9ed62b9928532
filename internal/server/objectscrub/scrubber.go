// Package objectscrub verifies the stored Git and LFS objects, on request and in the background.
package objectscrub

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// scheduleCheckInterval is how often the scrubber checks whether a scrub is due.
const scheduleCheckInterval = 10 * time.Minute

// Scrubber verifies a replica's objects, and has the damaged ones replaced.
type Scrubber struct {
	state      *state.Store
	local      *lfslocal.Store
	records    *lfsrecord.Reader
	repairer   *lfssync.Repairer
	replicator *gitsync.Replicator
	period     time.Duration
	notes      *objectnotes.File
	jobs       *background.Runner
	logger     *slog.Logger
}

// New returns a scrubber of the stores of git and lfs. A background scrub takes at most about period.
func New(
	store *state.Store, git *gitsync.Service, lfs *lfssync.Service, period time.Duration,
	notes *objectnotes.File, jobs *background.Runner, logger *slog.Logger,
) *Scrubber {
	return &Scrubber{
		state: store, local: lfs.Store, records: lfs.Reader, repairer: lfs.Repairer, replicator: git.Replicator,
		period: period, notes: notes, jobs: jobs, logger: logger,
	}
}

// StartSchedule begins the background scrubs. Call it once.
func (s *Scrubber) StartSchedule() {
	s.jobs.StartJob("scrub", scheduleCheckInterval, nil, s.ScrubIfDue)
}

const (
	// maxScrubPause is the pause between two background scrubs, unless the period leaves less.
	maxScrubPause = 7 * 24 * time.Hour
	// minScrubRate, in bytes per second, lets the scrub of a small store end early.
	minScrubRate = 16 << 20
	// minScrubCost is what opening an object counts for, in bytes.
	minScrubCost = 128 << 10
)

// ScrubIfDue continues the background scrub, or starts one when it is due.
func (s *Scrubber) ScrubIfDue(ctx context.Context) error {
	position := s.notes.Get()
	if time.Now().Before(position.NextScrub) {
		return nil
	}
	cost, err := s.measureCost()
	if err != nil {
		return err
	}
	bytesPerSecond, pause := planScrub(cost, s.period)
	throttle := &lfslocal.Throttle{BytesPerSecond: bytesPerSecond}
	err = s.state.ForEachRepository(func(name string) error {
		switch {
		case name < position.ScrubRepository:
			return nil
		case name == position.ScrubRepository:
			return s.scrubLFSSlowly(ctx, name, position.ScrubbedID, throttle)
		default:
			_, err := s.replicator.ScrubGit(ctx, name, gitstore.ScrubIDs)
			return errors.Join(err, s.scrubLFSSlowly(ctx, name, blobstore.ID{}, throttle))
		}
	})
	if ctx.Err() == nil {
		s.notes.Update(func(next *objectnotes.Notes) {
			next.NextScrub, next.ScrubRepository = time.Now().Add(pause), ""
		})
	}
	return err
}

// planScrub returns the rate and the following pause with which scrubs that read cost bytes start at most period apart.
func planScrub(cost int64, period time.Duration) (bytesPerSecond int64, pause time.Duration) {
	bytesPerSecond = max(minScrubRate, int64(math.Ceil(float64(cost)/period.Seconds())))
	duration := time.Duration(cost/bytesPerSecond) * time.Second
	return bytesPerSecond, min(maxScrubPause, period-duration)
}

// measureCost returns the bytes that a whole scrub charges to its throttle.
func (s *Scrubber) measureCost() (cost int64, err error) {
	err = s.state.ForEachRepository(func(name string) error {
		for batch, err := range s.records.ScanLFSRecords(name, blobstore.ID{}) {
			if err != nil {
				return err
			}
			for _, object := range batch {
				cost += object.Size + minScrubCost
			}
		}
		return nil
	})
	return cost, err
}

// scrubLFSSlowly skips a cache. Its copies are checked when they are read, and a scrub would make them all recently used.
func (s *Scrubber) scrubLFSSlowly(ctx context.Context, repository string, after blobstore.ID, throttle *lfslocal.Throttle) error {
	if s.local.IsCache() {
		return nil
	}
	for batch, err := range s.records.ScanLFSRecords(repository, after) {
		if err != nil {
			return err
		}
		for _, object := range batch {
			_, err := s.repairer.ScrubLFSObject(ctx, repository, object, throttle)
			if throttle.Wait(ctx, minScrubCost); ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil && !errors.Is(err, blobstore.ErrNotFound) { // The sweep handles absent objects.
				s.logger.Error("cannot scrub an LFS object", "repository", repository, "oid", object.ID, "error", err)
			}
		}
		s.notes.Update(func(next *objectnotes.Notes) {
			next.ScrubRepository, next.ScrubbedID = repository, batch[len(batch)-1].ID
		})
	}
	return nil
}
