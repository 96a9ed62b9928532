package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	// maxEditAttemptCount bounds the lock requests of one edit cycle.
	maxEditAttemptCount = 30
	// An editor who meets a holder retries after one to two times editRetryDelay.
	editRetryDelay = 100 * time.Millisecond
)

// planEdit draws a client that runs the main job.
func (d *Driver) planEdit(ctx context.Context, random *rand.Rand) task {
	rank := random.IntN(repogen.HotFileCount)
	if random.Float64() >= hotProbability {
		rank = repogen.HotFileCount + repogen.PickSkewed(random, d.Repository.Size.EditableFileCount)
	}
	office := random.IntN(len(d.Offices))
	return func(metrics *metrics, scheduled record.Time) error {
		return d.runEditCycle(ctx, metrics, office, d.Repository.GetEditableFile(rank), scheduled)
	}
}

// runEditCycle locks a file, catching up first if told to, pushes an edit and releases the lock.
func (d *Driver) runEditCycle(ctx context.Context, metrics *metrics, office, file int, scheduled record.Time) error {
	var branch *Branch
	select {
	case branch = <-d.idleBranches:
		defer d.ReturnBranch(branch)
	default:
		metrics.addDropped()
		return nil
	}
	session, err := d.OpenSession(office, d.OpenFile(file))
	if err != nil {
		metrics.addDropped()
		return nil // The run is void, but no answer was wrong.
	}
	defer session.Close()
	session.metrics = metrics

	grant, err := session.Acquire(branch, scheduled)
	if grant == nil {
		return err
	}
	object := d.NewLFSObject()
	if session.Office, err = d.uploadWithFailover(ctx, office, session.User, object); err != nil {
		return err
	}
	if err := session.advertiseRefs(); err != nil {
		return err
	}
	if err := session.PushEdit(ctx, branch, object); err != nil {
		return err
	}
	if err := session.Release(grant); err != nil {
		return err
	}
	metrics.addDuration(kindCycle, office, d.Record.GetTime()-scheduled)
	return nil
}

// Acquire requests the lock until it is granted, carrying the head into branch
// whenever that is behind. It returns nil if others win every attempt.
func (s *Session) Acquire(branch *Branch, scheduled record.Time) (*record.LockRequest, error) {
	lock := func(scheduled record.Time) (*record.LockRequest, error) { return s.Lock(branch.Origin, scheduled) }
	catchUp := func(missingRevision string) error { return s.carryHead(branch, missingRevision) }
	return s.repeatLock(maxEditAttemptCount, scheduled, lock, catchUp)
}

// repeatLock calls lock until it gives a grant, which is nil after attemptCount refusals.
func (s *Session) repeatLock(
	attemptCount int, scheduled record.Time,
	lock func(scheduled record.Time) (*record.LockRequest, error), catchUp func(missingRevision string) error,
) (*record.LockRequest, error) {
	for attempt := 1; ; attempt++ {
		request, err := lock(scheduled)
		switch {
		case err != nil || request.Outcome == record.Granted:
			return request, err
		case attempt == attemptCount:
			return nil, nil
		case request.Outcome == record.RefusedHeld:
			time.Sleep(editRetryDelay + rand.N(editRetryDelay))
		default:
			if err := catchUp(request.MissingRevision); err != nil {
				return nil, err
			}
		}
		scheduled = s.driver.Record.GetTime()
	}
}

// carryHead pushes a commit that takes only this file from missingRevision.
func (s *Session) carryHead(branch *Branch, missingRevision string) error {
	edit, isKnown := s.File.FindEdit(missingRevision)
	if !isKnown {
		return fmt.Errorf("the refusal of %s on %s names revision %q, which did not edit it", s.File.Path, branch.Name, missingRevision)
	}
	pack := repogen.Pack{IsUnlimitedDepth: true}
	commit := NewCommit(&pack, s.User, []repogen.Edit{{Path: s.File.Path, Blob: edit.Blob}}, branch.GetTip())
	// On a trunk, the carry publishes another user's edit before the own one that follows it.
	return s.pushTimed(kindCarry, branch, commit, pack.Encode(), api.PushOptionLand)
}

// pushTimed reads the ref advertisement and pushes commit. The time of the POST counts toward kind.
func (s *Session) pushTimed(kind kind, branch *Branch, commit Commit, pack [][]byte, options ...string) error {
	if err := s.advertiseRefs(); err != nil {
		return err
	}
	sent := s.driver.Record.GetTime()
	if err := s.driver.PushCommit(s.Office, s.User, branch, commit, pack, options...); err != nil {
		return err
	}
	s.metrics.addDuration(kind, s.Office, s.driver.Record.GetTime()-sent)
	return nil
}

func (s *Session) advertiseRefs() error {
	_, err := s.driver.Retry(s.Office, func(office int) error { return s.driver.Offices[office].Endpoint.AdvertiseForPush(s.User) })
	return err
}

// PushEdit pushes a commit that points the locked file to an uploaded object, and records the link.
func (s *Session) PushEdit(ctx context.Context, branch *Branch, object repogen.LFSObject) error {
	commit, pack := NewFileCommit(branch.GetTip(), s.User, s.File.Path, object.Pointer.Encode())
	edit := record.Edit{Revision: commit.ID, Blob: commit.Tree.FindBlob(s.File.Path), Author: s.User.Name, Branch: branch.Name}
	edit.Sent = s.driver.Record.GetTime()
	link := s.File.BeginEdit(edit)
	// As with Git LFS, a repeated push first uploads to its replica.
	upload := func(office int) error { return s.driver.uploadOnce(ctx, office, s.User, object) }
	if err := s.driver.pushCommit(s.Office, s.User, branch, commit, pack, upload); err != nil {
		return err
	}
	received := s.driver.Record.GetTime()
	s.File.AcknowledgeEdit(link, commit.ID, received)
	s.metrics.addDuration(kindPush, s.Office, received-edit.Sent)
	return nil
}

// editHotFiles edits each unedited hot file, so that a run starts as it goes on:
// with nearly every branch behind on them.
func (d *Driver) editHotFiles(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(len(d.workingBranches))
	for file := range repogen.HotFileCount {
		if len(d.OpenFile(file).GetEdits()) == 0 {
			group.Go(func() error { return d.runEditCycle(ctx, nil, file%len(d.Offices), file, 0) })
		}
	}
	return group.Wait()
}
