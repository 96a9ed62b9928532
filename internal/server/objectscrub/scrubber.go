// Package objectscrub verifies the stored Git and LFS objects, on request and in the background.
package objectscrub

import (
	"context"
	"errors"
	"log/slog"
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
	notes      *objectnotes.File
	jobs       *background.Runner
	logger     *slog.Logger
}

// New returns a scrubber of the stores of git and lfs.
func New(store *state.Store, git *gitsync.Service, lfs *lfssync.Service, notes *objectnotes.File, jobs *background.Runner, logger *slog.Logger) *Scrubber {
	return &Scrubber{
		state: store, local: lfs.Store, records: lfs.Reader, repairer: lfs.Repairer, replicator: git.Replicator, notes: notes, jobs: jobs, logger: logger,
	}
}

// StartSchedule begins the background scrubs. Call it once.
func (s *Scrubber) StartSchedule() {
	s.jobs.StartJob("scrub", scheduleCheckInterval, nil, s.ScrubIfDue)
}

const (
	// scrubInterval is the pause between two background scrubs.
	scrubInterval = 7 * 24 * time.Hour
	// scrubBytesPerSecond limits a background scrub, which reads 60 TB in 11 days.
	scrubBytesPerSecond = 64 << 20
	// minScrubCost is what opening an object counts for, in bytes.
	minScrubCost = 128 << 10
)

// ScrubIfDue continues the background scrub, or starts one when it is due.
func (s *Scrubber) ScrubIfDue(ctx context.Context) error {
	position := s.notes.Get()
	if time.Now().Before(position.NextScrub) {
		return nil
	}
	throttle := &lfslocal.Throttle{BytesPerSecond: scrubBytesPerSecond}
	err := s.state.ForEachRepository(func(name string) error {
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
			next.NextScrub, next.ScrubRepository = time.Now().Add(scrubInterval), ""
		})
	}
	return err
}

func (s *Scrubber) scrubLFSSlowly(ctx context.Context, repository string, after blobstore.ID, throttle *lfslocal.Throttle) error {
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
