package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

// artistSession is a Session on an artist's own branch.
type artistSession struct {
	*Session
	traffic *mixedTraffic
	branch  *taskBranch
}

// editPlan is what one editor does.
type editPlan struct {
	isSubmit, isLarge bool
	// mergesTrunk makes the editor catch up by a merge instead of a carry.
	mergesTrunk bool
}

// planEdit draws a client that runs the main job.
func (m *mixedTraffic) planEdit(ctx context.Context, random *rand.Rand, elapsed time.Duration) task {
	repository, mix := m.driver.Repository, m.workload.Mix
	file := m.workload.pickHotFile(random, repository.Layout, elapsed)
	if random.Float64() >= hotProbability {
		file = repository.GetEditableFile(repogen.PickSkewed(random, repository.GetEditableCount()))
	}
	artist := m.pickArtist(random)
	plan := editPlan{
		isSubmit:    random.Float64() < mix.SubmitShare,
		isLarge:     random.Float64()*m.workload.PushRate < mix.LargeEditRate,
		mergesTrunk: random.Float64() < mix.CatchUpMergeShare,
	}
	return func(metrics *metrics, scheduled record.Time) error {
		session := m.openSession(metrics, artist, file)
		if session == nil {
			return nil
		}
		defer session.Close()
		return session.runEditCycle(ctx, plan, scheduled)
	}
}

// runEditCycle locks the file, catching up first if told to, pushes or submits an edit, and releases the lock.
func (s *artistSession) runEditCycle(ctx context.Context, plan editPlan, scheduled record.Time) error {
	driver, office := s.driver, s.Office
	grant, err := s.acquire(maxEditAttemptCount, plan.mergesTrunk, scheduled)
	if grant == nil {
		return err
	}
	object := driver.NewLFSObject()
	if plan.isLarge {
		byteCount := s.traffic.workload.Mix.LargeEditBytes
		object = repogen.NewSizedLFSObject(driver.Repository.Seed, driver.newObjectNumber(), byteCount)
	}
	uploadStart := driver.Record.GetTime()
	if s.Office, err = driver.uploadWithFailover(ctx, office, s.User, object); err != nil {
		return err
	}
	if plan.isSubmit {
		err = s.submitEdit(ctx, grant, object)
	} else {
		err = s.pushOwnEdit(ctx, object)
	}
	if err != nil {
		return err
	}
	if plan.isLarge {
		s.metrics.addDuration(kindLargeEdit, office, driver.Record.GetTime()-uploadStart)
	}
	if !plan.isSubmit {
		if err := s.Release(grant); err != nil {
			return err
		}
	}
	s.metrics.addDuration(kindCycle, office, driver.Record.GetTime()-scheduled)
	return nil
}

// acquire requests the lock up to attemptCount times. It returns nil if none was granted.
func (s *artistSession) acquire(
	attemptCount int,
	mergesTrunk bool,
	scheduled record.Time,
) (*record.LockRequest, error) {
	// A branch never moves back along a chain, so the base revision decides even if a push is in flight.
	lock := func(scheduled record.Time) (*record.LockRequest, error) {
		base := s.branch.GetTip()
		return s.sendLock(s.branch.Name, base.ID.String(), s.traffic.findPosition(s.File, base.Tree), scheduled)
	}
	return s.repeatLock(attemptCount, scheduled, lock, func(missingRevision string) error {
		defer func() { mergesTrunk = false }() // The trunk is then too recent to be worth another merge.
		return s.catchUp(missingRevision, mergesTrunk)
	})
}

// findMissingEdit returns the edit that gives a tree the link with missingRevision.
func (s *artistSession) findMissingEdit(missingRevision string) (repogen.Edit, error) {
	edit := repogen.Edit{Path: s.File.Path, Blob: s.traffic.startTree.FindBlob(s.File.Path)}
	if _, isEditable := s.driver.Repository.FindEditableRank(s.File.File); !isEditable {
		return edit, nil
	}
	// A refusal can name the revision of a submit before its author has the reply.
	err := s.traffic.trunk.waitForSubmits(protocol.RetryTimeout, func() error {
		missing, isKnown := s.File.FindEdit(missingRevision)
		if edit.Blob = missing.Blob; !isKnown {
			return fmt.Errorf("a refusal of %s names revision %q, which did not edit it", s.File.Path, missingRevision)
		}
		return nil
	})
	return edit, err
}

// catchUp brings the link with missingRevision into the branch. A merge of the trunk lacks
// it if it has not landed, so a carry then follows in the same push.
func (s *artistSession) catchUp(missingRevision string, mergesTrunk bool) error {
	edit, err := s.findMissingEdit(missingRevision)
	if err != nil {
		return err
	}
	s.branch.pushMutex.Lock()
	defer s.branch.pushMutex.Unlock()
	pack := repogen.Pack{IsUnlimitedDepth: true}
	commit, kind := s.branch.GetTip(), kindCarry
	if mergesTrunk {
		commit, kind = s.traffic.mergeTrunk(&pack, s.User, s.branch), kindCatchUpMerge
	}
	if s.traffic.findPosition(s.File, commit.Tree) < s.File.FindPosition(edit.Blob) {
		commit = NewCommit(&pack, s.User, []repogen.Edit{edit}, commit)
		s.branch.addOwnFile(s.File.File)
	}
	if commit == s.branch.GetTip() {
		return nil // Another request of this artist has caught up meanwhile.
	}
	return s.pushTimed(kind, s.branch.Branch, commit, pack.Encode())
}

func (s *artistSession) pushOwnEdit(ctx context.Context, object repogen.LFSObject) error {
	s.branch.pushMutex.Lock()
	defer s.branch.pushMutex.Unlock()
	if err := s.advertiseRefs(); err != nil {
		return err
	}
	s.branch.addOwnFile(s.File.File)
	return s.PushEdit(ctx, s.branch.Branch, object)
}

// submitEdit lands an edit on the trunk and releases grant in the same push.
// If the file's head has not landed, a commit that carries it comes first.
func (s *artistSession) submitEdit(ctx context.Context, grant *record.LockRequest, object repogen.LFSObject) error {
	path, pointer, clock := s.File.Path, object.Pointer.Encode(), s.driver.Record
	headBlob := s.branch.GetTip().Tree.FindBlob(path)
	edit := record.Edit{
		Blob:   new(repogen.Pack).AddBlob(pointer),
		Author: s.User.Name,
		Branch: s.traffic.trunk.branch.Name,
	}
	edit.Sent = clock.GetTime()
	link := s.File.BeginEdit(edit)
	grant.Release.Sent = edit.Sent
	landed, err := s.traffic.submit(s.Session, func(base Commit) *submission {
		next := newSubmission(s.User, base)
		if base.Tree.FindBlob(path) != headBlob {
			next.addCommit(repogen.Edit{Path: path, Blob: headBlob})
		}
		next.addCommit(repogen.Edit{Path: path, Blob: next.pack.AddBlob(pointer)})
		next.options = []string{"unlock"}
		next.prepareRetry = func(office int) error { return s.driver.uploadOnce(ctx, office, s.User, object) }
		return next
	})
	if err != nil {
		return fmt.Errorf("submit %s: %w", path, err)
	}
	grant.Release.Received = clock.GetTime()
	s.File.AcknowledgeEdit(link, landed.getTip().ID, grant.Release.Received)
	s.metrics.addDuration(kindSubmit, s.Office, grant.Release.Received-edit.Sent)
	return nil
}
