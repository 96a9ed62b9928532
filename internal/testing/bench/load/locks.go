package load

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	// hotProbability is the share of lock requests and edits on the hot files.
	hotProbability = 1.0 / 3
	// workingProbability is the share of lock requests from working branches.
	// The others come from any branch, stale and release branches included.
	workingProbability = 0.5
	// A lock without an edit is held for up to twice meanHoldTime.
	meanHoldTime = 100 * time.Millisecond
	// maxLockAttemptCount bounds the requests of a client that locks without editing.
	maxLockAttemptCount = 3
)

// Session is one user's work on one file through one office.
type Session struct {
	driver  *Driver
	metrics *metrics
	Office  int
	User    *protocol.User
	File    *record.File

	userIndex int
}

// OpenSession starts work on file by a user who has no other session on it. Call Close at the end.
func (d *Driver) OpenSession(office int, file *record.File) (*Session, error) {
	userIndex, isReserved := file.ReserveUser(rand.IntN(len(d.Users)), len(d.Users))
	if !isReserved {
		return nil, fmt.Errorf("all %d users are waiting for an answer about %s", len(d.Users), file.Path)
	}
	return &Session{driver: d, Office: office, User: d.Users[userIndex], File: file, userIndex: userIndex}, nil
}

// Close ends the session.
func (s *Session) Close() { s.File.FreeUser(s.userIndex) }

// Lock requests the lock from a branch and records the answer. The error is
// nil for a grant and for a refusal as held or behind.
func (s *Session) Lock(branch *repogen.Branch, scheduled record.Time) (*record.LockRequest, error) {
	driver := s.driver
	position, baseRevision := 0, ""
	base := Commit{ID: branch.Tip}
	if working := driver.branchesByName[branch.Name]; working != nil {
		base = working.GetTip()
	}
	_, isEditable := driver.Repository.FindEditableRank(s.File.File)
	if isEditable && base.Tree != nil {
		position = s.File.FindPosition(base.Tree.FindBlob(s.File.Path))
	} else if !driver.Repository.HasTrunkContent(branch, s.File.File) {
		position = record.OffChain
	}
	// Without a base revision, the answer about an edited file would depend on the user's last fetch.
	if isEditable || s.userIndex%2 == 0 {
		baseRevision = base.ID.String()
	}
	return s.sendLock(branch.Name, baseRevision, position, scheduled)
}

// sendLock is Lock for a base revision whose position in the file's chain is known.
func (s *Session) sendLock(branch, baseRevision string, position int, scheduled record.Time) (*record.LockRequest, error) {
	driver := s.driver
	wire := protocol.LockRequest{
		Path: s.File.Path, Branch: branch, Scope: s.File.Scope, BaseRevision: baseRevision, RequestID: driver.NewRequestID(),
	}
	request := &record.LockRequest{User: s.User.Name, Position: position}
	s.File.AddRequest(request)
	request.Sent = driver.Record.GetTime()
	var err error
	request.IsUncertain, err = driver.Retry(s.Office, func(office int) (err error) {
		sent := driver.Record.GetTime()
		request.LockID, err = driver.Offices[office].Locks.Lock(s.User, wire)
		if code := api.GetCode(err); len(request.Attempts) > 0 || protocol.IsUndecided(code) {
			interval := record.Interval{Sent: sent, Received: driver.Record.GetTime()}
			isWithdrawn := code == api.CodeOutcomeUnknown && !errors.Is(err, protocol.ErrConnectionLost) && !driver.IsLockOnly
			attempt := record.Attempt{Interval: interval, Office: office, Code: code, IsWithdrawn: isWithdrawn}
			request.Attempts = append(request.Attempts, attempt)
		}
		return err
	})
	request.Received = driver.Record.GetTime()
	if refusal, _ := errors.AsType[*api.Refusal](err); err == nil {
		request.Outcome = record.Granted
	} else if !recordRefusal(request, refusal) {
		return nil, fmt.Errorf("lock %s on %s: %w", s.File.Path, branch, err)
	}
	s.metrics.addLock(s.Office, wire.RequestID, request, scheduled)
	return request, nil
}

// recordRefusal fills in the answer of request. It reports false unless refusal is one as held or behind.
func recordRefusal(request *record.LockRequest, refusal *api.Refusal) bool {
	switch {
	case refusal != nil && refusal.Code == api.CodeHeld && refusal.Lock != nil:
		request.Outcome, request.MissingRevision = record.RefusedHeld, refusal.MissingRevision
		request.LockID, request.Holder = refusal.Lock.ID, refusal.Lock.Owner.Name
	case refusal != nil && refusal.Code == api.CodeBehind:
		request.Outcome, request.MissingRevision = record.RefusedBehind, refusal.MissingRevision
	default:
		return false
	}
	return true
}

// Release releases a granted lock and records that.
func (s *Session) Release(grant *record.LockRequest) error {
	driver, requestID := s.driver, s.driver.NewRequestID()
	grant.Release.Sent = driver.Record.GetTime()
	isUncertain, err := driver.Retry(s.Office, func(office int) error {
		return driver.Offices[office].Locks.Release(s.User, grant.LockID, requestID)
	})
	if err != nil && (!isUncertain || api.GetCode(err) != api.CodeNotFound) {
		return fmt.Errorf("release lock %s on %s: %w", grant.LockID, s.File.Path, err)
	}
	grant.Release.Received = driver.Record.GetTime()
	s.metrics.addDuration(kindRelease, s.Office, grant.Release.Received-grant.Release.Sent)
	return nil
}

// pickColdFile draws an asset that no benchmark has reserved.
func (d *Driver) pickColdFile(random *rand.Rand) int {
	for {
		if file := d.Repository.PickAsset(random); d.fileUses[file] != useReserved && d.fileUses[file] != useExternal {
			return file
		}
	}
}

// planLock draws a client that takes a lock and releases it without an edit.
func (d *Driver) planLock(random *rand.Rand) task {
	repository := d.Repository
	file := random.IntN(repogen.HotFileCount)
	if random.Float64() >= hotProbability {
		file = d.pickColdFile(random)
	}
	branchCount := len(repository.Branches)
	if random.Float64() < workingProbability {
		branchCount = len(d.workingBranches)
	}
	branch := repository.Branches[random.IntN(branchCount)]
	office, holdTime := random.IntN(len(d.Offices)), time.Duration(random.Int64N(int64(2*meanHoldTime)))

	return func(metrics *metrics, scheduled record.Time) error {
		key := record.FileKey{Scope: cmp.Or(branch.Scope, api.DefaultScope), File: file}
		session, err := d.OpenSession(office, d.Record.OpenFile(key, repository.GetPath))
		if err != nil {
			metrics.addDropped()
			return nil // The run is void, but no answer was wrong.
		}
		defer session.Close()
		session.metrics = metrics
		return session.holdLock(branch, scheduled, holdTime)
	}
}

// holdLock locks the file for holdTime. A client that is behind switches to the
// branch that has the head and retries, and one that meets a holder retries
// later. On a hot file, the following arrivals stand for those retries.
func (s *Session) holdLock(branch *repogen.Branch, scheduled record.Time, holdTime time.Duration) error {
	for attemptCount := 1; ; attemptCount++ {
		request, err := s.Lock(branch, scheduled)
		switch {
		case err != nil:
			return err
		case request.Outcome == record.Granted:
			time.Sleep(holdTime)
			return s.Release(request)
		case s.File.File < repogen.HotFileCount || attemptCount == maxLockAttemptCount:
			return nil
		case request.MissingRevision != "":
			branch = s.driver.Repository.Branches[0]
			if edit, isEdit := s.File.FindEdit(request.MissingRevision); isEdit {
				branch = s.driver.branchesByName[edit.Branch].Origin
			}
		}
		if request.Outcome == record.RefusedHeld {
			time.Sleep(meanHoldTime + holdTime)
		}
		scheduled = s.driver.Record.GetTime()
	}
}
