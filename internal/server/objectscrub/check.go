package objectscrub

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/diskspace"
)

const (
	// parallelHashCount is the number of objects that CheckObjects reads at once.
	parallelHashCount = 4
	// maxProblemCount bounds ObjectReport.Problems.
	maxProblemCount = 100
)

// ObjectReport is the result of CheckObjects.
type ObjectReport struct {
	// CorruptCount counts damaged LFS objects and Git packs.
	CorruptCount int
	// FetchedCount counts absent Git roots and LFS objects that peers supplied.
	FetchedCount int
	// Problems describes the first of the objects that are still absent or unreadable.
	Problems []string
}

func (r *ObjectReport) addProblem(format string, arguments ...any) {
	if len(r.Problems) < maxProblemCount {
		r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
	}
}

// CheckObjects checks that this replica has every object of a repository that
// local state names at the call, and if shouldHash is set, that they are intact.
// It repairs what it can, so that a replica that was merely behind has no problems.
func (s *Scrubber) CheckObjects(ctx context.Context, repository string, shouldHash bool) (ObjectReport, error) {
	ctx, cancel := s.jobs.CancelOnClose(ctx)
	defer cancel()
	var report ObjectReport
	var err error
	if report.CorruptCount, report.FetchedCount, err = s.replicator.CheckGit(ctx, repository, shouldHash); err != nil {
		report.addProblem("Git objects: %v", err)
	}
	if pending, err := s.records.ReadPendingRestore(); err != nil || pending.Replica != "" {
		report.addProblem("LFS objects were not checked: replica %s is still copying them from the backup", pending.Replica)
		return report, err
	}
	err = s.local.ScanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error {
		// What it could not fetch is listed below.
		if err := s.repairer.FetchLFS(ctx, lfsfetch.PriorityTip, repository, absent); diskspace.IsFull(err) {
			report.addProblem("the disk is too full for its absent LFS objects")
			return nil
		}
		remaining, err := s.local.ListAbsentLFS(ctx, repository, absent)
		report.FetchedCount += len(absent) - len(remaining)
		for _, object := range remaining {
			if !s.records.IsPurged(repository, object.ID) { // The scan may have read its record before the purge.
				report.addProblem("LFS object %s is absent, and no peer supplied it", object.ID)
			}
		}
		return err
	})
	if err == nil && shouldHash {
		err = s.hashAllLFS(ctx, repository, &report)
	}
	return report, err
}

func (s *Scrubber) hashAllLFS(ctx context.Context, repository string, report *ObjectReport) error {
	var reportMutex sync.Mutex
	var hashes errgroup.Group
	hashes.SetLimit(parallelHashCount)
	for batch, err := range s.records.ScanLFSRecords(repository, blobstore.ID{}) {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return errors.Join(err, hashes.Wait())
		}
		for _, object := range batch {
			hashes.Go(panics.Wrap(func() error {
				isCorrupt, err := s.repairer.ScrubLFSObject(ctx, repository, object, nil)
				reportMutex.Lock()
				defer reportMutex.Unlock()
				if isCorrupt {
					report.CorruptCount++
				}
				// An absent object was listed already, or is newer than the call.
				if err != nil && (isCorrupt || !errors.Is(err, blobstore.ErrNotFound)) {
					report.addProblem("LFS object %s: %v", object.ID, err)
				}
				return ctx.Err()
			}))
		}
	}
	return hashes.Wait()
}
