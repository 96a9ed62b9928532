package objectsync

import (
	"context"
	"errors"
	"io"
	"time"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

const (
	// scrubInterval is the pause between two background scrubs.
	scrubInterval = 7 * 24 * time.Hour
	// scrubBytesPerSecond limits a background scrub, which reads 60 TB in 11 days.
	scrubBytesPerSecond = 64 << 20
	// minScrubCost is what opening an object counts for, in bytes.
	minScrubCost = 128 << 10
	// failedReadCheckInterval is how soon a failed read of a Git pack starts a scrub.
	failedReadCheckInterval = time.Second
)

// scrubIfDue continues the background scrub, or starts one when it is due.
func (s *Service) scrubIfDue(ctx context.Context) error {
	position := s.notes.get()
	if time.Now().Before(position.NextScrub) {
		return nil
	}
	throttle := &throttle{bytesPerSecond: scrubBytesPerSecond}
	err := s.forEachRepository(func(name string) error {
		switch {
		case name < position.ScrubRepository:
			return nil
		case name == position.ScrubRepository:
			return s.scrubLFSSlowly(ctx, name, position.ScrubbedID, throttle)
		default:
			_, err := s.scrubGit(ctx, name, gitstore.ScrubIDs)
			return errors.Join(err, s.scrubLFSSlowly(ctx, name, blobstore.ID{}, throttle))
		}
	})
	if ctx.Err() == nil {
		s.updateNotes(func(next *notes) { next.NextScrub, next.ScrubRepository = time.Now().Add(scrubInterval), "" })
	}
	return err
}

func (s *Service) scrubLFSSlowly(ctx context.Context, repository string, after blobstore.ID, throttle *throttle) error {
	for batch, err := range s.scanLFSRecords(repository, after) {
		if err != nil {
			return err
		}
		for _, object := range batch {
			_, err := s.scrubLFSObject(ctx, repository, object, throttle)
			if throttle.wait(ctx, minScrubCost); ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil && !errors.Is(err, blobstore.ErrNotFound) { // The sweep handles absent objects.
				s.logger.Error("cannot scrub an LFS object", "repository", repository, "oid", object.ID, "error", err)
			}
		}
		s.updateNotes(func(next *notes) { next.ScrubRepository, next.ScrubbedID = repository, batch[len(batch)-1].ID })
	}
	return nil
}

// scrubAfterFailedReads scrubs each repository in which a read has failed. A
// false alarm is an error, so that the job backs off.
func (s *Service) scrubAfterFailedReads(ctx context.Context) error {
	return s.forEachRepository(func(name string) error {
		repository, err := s.openGitRepository(name)
		if err != nil || !repository.TakeFailedRead() {
			return err
		}
		corruptCount, err := s.scrubGit(ctx, name, gitstore.ScrubChecksums)
		if err == nil && corruptCount == 0 {
			corruptCount, err = s.scrubGit(ctx, name, gitstore.ScrubIDs)
		}
		if err == nil && corruptCount == 0 {
			return errors.New("a read failed, but no pack is corrupt")
		}
		return err
	})
}

// scrubGit verifies a repository's packs, and returns how many were corrupt.
// Their damaged objects are dropped, so that repair fetches them again.
func (s *Service) scrubGit(ctx context.Context, name string, depth gitstore.ScrubDepth) (corruptCount int, err error) {
	repository, err := s.openGitRepository(name)
	if err != nil {
		return 0, err
	}
	report, err := repository.ScrubToDepth(ctx, depth)
	if len(report.CorruptPacks) > 0 {
		s.counters.corruptCount.Add(uint64(len(report.CorruptPacks)))
		s.logger.Error("found corrupt Git packs", "repository", name, "packs", report.CorruptPacks, "dropped_objects", report.DroppedObjectCount)
		err = errors.Join(err, s.recheckGit(ctx, repository))
	}
	return len(report.CorruptPacks), err
}

// throttle limits one goroutine's rate of work.
type throttle struct {
	bytesPerSecond int64
	readyAt        time.Time
}

func (t *throttle) wait(ctx context.Context, byteCount int) {
	cost := time.Duration(int64(byteCount) * int64(time.Second) / t.bytesPerSecond)
	if earliest := time.Now().Add(-time.Second); t.readyAt.Before(earliest) {
		t.readyAt = earliest
	}
	t.readyAt = t.readyAt.Add(cost)
	receiveBefore(ctx, time.After(time.Until(t.readyAt)), nil)
}

// throttledReader ends with ctx, and reads at the rate of throttle unless that is nil.
type throttledReader struct {
	ctx      context.Context
	source   io.Reader
	throttle *throttle
}

func (r *throttledReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	byteCount, err := r.source.Read(buffer)
	if r.throttle != nil {
		r.throttle.wait(r.ctx, byteCount)
	}
	return byteCount, err
}
