package locks

import (
	"context"
	"crypto/rand"
	"encoding/base32"
	"errors"
	"slices"
	"strconv"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/lockcheck"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/access"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/quota"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/state"
)

// lockIDRandomSize is the number of random bytes that make a lock id unique.
const lockIDRandomSize = 10

const (
	// DefaultTimeout bounds the sum of a lock request's waits and conflicts. It is below the 30 s after which git-lfs abandons it.
	DefaultTimeout = 25 * time.Second
	// A request of more than maxTimedLockPathCount paths has no such timeout, because its work can take longer.
	maxTimedLockPathCount = 1000
)

// Lock grants all of body.Paths to the caller, or none. A path that the caller
// already holds returns its existing lock, unless that belongs to another working copy.
func (s *Service) Lock(ctx context.Context, request evaluation.Request, body api.LockRequest) (api.LockList, error) {
	reply, grant, err := s.lockWithTimeout(ctx, request, body)
	err = s.Withdrawals.KeepLocksInRefusal(ctx, request, s.Withdrawals.AbandonUnreportedGrant(ctx, grant, err))
	s.refusals.addRefusal(request.Repository, err, time.Now())
	delayLateRefusal(ctx, request, err)
	return reply, err
}

// lockWithTimeout is lockWithinQuota, and refuses a request that is undecided after s.Timeout.
func (s *Service) lockWithTimeout(ctx context.Context, request evaluation.Request, body api.LockRequest) (api.LockList, *withdrawal.Grant, error) {
	if len(body.Paths) > maxTimedLockPathCount {
		return s.lockWithinQuota(ctx, request, body)
	}
	timedCtx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	reply, grant, err := s.lockWithinQuota(timedCtx, request, body)
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	mayBeCommitted := err == nil || isRefusal && (refusal.IsFinal || refusal.Code == api.CodeOutcomeUnknown)
	if mayBeCommitted || timedCtx.Err() == nil || ctx.Err() != nil {
		return reply, grant, err
	}
	refusal = api.Refusef(api.CodeUnavailable,
		"Replica %s could not decide the request within %v. Nothing was locked. "+api.RetryAfterFormat, s.GetStatus().Name, s.Timeout, 1)
	refusal.RetryAfterSeconds = 1
	return api.LockList{}, nil, refusal
}

func (s *Service) lockWithinQuota(ctx context.Context, request evaluation.Request, body api.LockRequest) (reply api.LockList, grant *withdrawal.Grant, err error) {
	err = s.Reservations.RunWithReservation(ctx, request, state.ResourceLocks, body.Paths, func(request evaluation.Request) (err error) {
		reply, grant, err = s.routeLock(ctx, request, body)
		if _, isMissing := errors.AsType[*quota.MissingReservationError](err); isMissing {
			grant = nil // It was not proposed.
		}
		return err
	})
	return reply, grant, err
}

// routeLock evaluates the request here, unless the disk has no room for the Git objects that it needs.
func (s *Service) routeLock(ctx context.Context, request evaluation.Request, body api.LockRequest) (api.LockList, *withdrawal.Grant, error) {
	if substitute, isFound := s.Objects.Git.FindSubstitute(request.Repository); isFound {
		return s.lockThroughPeer(ctx, substitute, request, body)
	}
	reply, grant, err := s.lockLocally(ctx, request, body)
	if diskspace.IsFull(err) && api.GetCode(err) == "" {
		if substitute, isFound := s.Objects.Git.FindSubstitute(request.Repository); isFound {
			return s.lockThroughPeer(ctx, substitute, request, body)
		}
	}
	return reply, grant, err
}

func (s *Service) lockLocally(ctx context.Context, request evaluation.Request, body api.LockRequest) (api.LockList, *withdrawal.Grant, error) {
	status := s.GetStatus()
	prediction := &releasePrediction{slots: &s.predictions, members: status.Members}
	defer prediction.finish()
	return evaluateLock(request, body, status.Name, prediction, func(evaluate func(*evaluation.Session) error) error {
		return s.Evaluator.Update(ctx, request, state.RoleWrite, evaluate)
	})
}

// evaluateLock runs a lock request that the replica proposerName received. grant is that of the last evaluation,
// which alone can commit, or nil. prediction is nil if runUpdate supplies only current views.
func evaluateLock(
	request evaluation.Request, body api.LockRequest, proposerName string, prediction *releasePrediction, runUpdate evaluation.UpdateFunc,
) (reply api.LockList, grant *withdrawal.Grant, err error) {
	paths, err := input.CleanPaths(body.Paths)
	if err != nil {
		return reply, nil, err
	}
	if len(body.ReservedPaths) > 0 {
		if err := input.CheckBatchSize(len(body.ReservedPaths), "reserved_paths"); err != nil {
			return reply, nil, err
		}
	}
	if body.Move && request.Sender.ID == "" {
		return reply, nil, api.Refusef(api.CodeInvalid,
			"A request with move needs the header %s.", api.WorkingCopyHeader)
	}
	checks := newLockChecks(paths)
	reply, err = evaluation.RunUpdateOnce(request, body, runUpdate, func(current *evaluation.Session) (api.LockList, error) {
		current.ReadSetExemption = evaluation.ExemptLock
		branch, err := selectLockBranch(current, body)
		if err != nil {
			return api.LockList{}, err
		}
		origin, err := OpenWorkingCopy(current, branch, body.BaseRevision)
		if err != nil {
			return api.LockList{}, err
		}
		if err := origin.requireLockable(); err != nil {
			return api.LockList{}, err
		}
		if err := origin.checkSenderScope(paths); err != nil {
			return api.LockList{}, err
		}
		if err := origin.checkBaseScope(); err != nil {
			return api.LockList{}, err
		}
		if err := origin.resolveMergedRevisions(body.MergedRevisions); err != nil {
			return api.LockList{}, err
		}
		origin.movesLocks, origin.prediction, origin.late = body.Move, prediction, newLateCheck(current, body, proposerName)
		grant = &withdrawal.Grant{
			Owner: withdrawal.GetLockOwner(current.Request), RequestID: current.Request.RequestID, ReadSequence: current.View.GetSequence(),
		}
		// A late copy of a holder's request must not follow a release.
		current.RecordsOutcome = true
		return origin.lockFiles(checks, body, grant, proposerName)
	})
	return reply, grant, err
}

// requireLockable adds what all grants in the scope depend on to the read set.
func (w *WorkingCopy) requireLockable() error {
	if err := w.checkRegistration(); err != nil {
		return err
	}
	if scope := w.RequireScope(w.Scope); scope.IsArchived {
		return explain.RefuseArchivedScope(w.Scope)
	}
	if settings, _ := w.Keys.Settings().Get(w.Txn); settings.RequiresBase && w.Base.IsZero() {
		return api.Refusef(api.CodeInvalid,
			"This repository needs to know which revision your working copy has.\nSet this clone up once:  git causal setup")
	}
	return nil
}

// selectGrantable returns the checks of the distinct files to lock, or the request's refusal.
func (w *WorkingCopy) selectGrantable(checks *lockChecks, body api.LockRequest, now time.Time) ([]*chain.LockCheck, error) {
	selected := make([]*chain.LockCheck, 0, len(checks.paths))
	var refusals []*api.Refusal
	isSeen := make(map[filekey.Key]bool, len(checks.paths))
	isReserved := sets.FromSlice(body.ReservedPaths)
	for index := range checks.paths {
		check, err := checks.updateCheck(w, index)
		if err != nil {
			return nil, err
		}
		if isSeen[check.File.Key] {
			continue
		}
		isSeen[check.File.Key] = true
		if body.SkipMergeable && (check.IsMergeable || (check.CanBecomeMergeable && !isReserved[body.Paths[index]])) {
			if !w.IsCurrent() {
				return nil, evaluation.ErrNeedsCurrentView // No read set covers a file that is left out.
			}
			continue
		}
		if refusal := access.CheckLock(w.Session, w.branch, checks.paths[index]); refusal != nil {
			refusals = append(refusals, refusal)
			continue
		}
		holder := check.Record.Holder
		if len(checks.paths) == 1 && w.predictRelease(check) {
			holder = ""
		}
		refusal, err := w.findRefusal(check, holder, now)
		switch {
		case err != nil:
			return nil, err
		case refusal != nil:
			refusals = append(refusals, refusal)
		default:
			selected = append(selected, check)
		}
	}
	if len(refusals) > 0 {
		return nil, explain.CombineFiles(refusals, "Nothing was locked.")
	}
	return selected, nil
}

// predictRelease reports whether the evaluation goes on as if another user's lock of the file had been released.
// A refusal would need a barrier, and the lock may be released during it. A grant that expects
// that release takes the same one trip, and its conflict is the barrier.
func (w *WorkingCopy) predictRelease(check *chain.LockCheck) bool {
	holder, id, user := check.Record.Holder, w.GetFileID(check.File), w.Request.Caller.Name
	if w.IsCurrent() || holder == "" || holder == user || !w.prediction.tryStart(id, user) {
		return false
	}
	w.Txn.PredictRelease(id)
	return true
}

// findRefusal returns nil if the file can be locked. holder replaces that of check.
func (w *WorkingCopy) findRefusal(check *chain.LockCheck, holder string, now time.Time) (*api.Refusal, error) {
	if w.isGrantable(*check, holder, now) {
		sidecar := w.findBlockingSidecar(check)
		if sidecar == nil {
			return w.checkLockPath(*check)
		}
		check = sidecar
	}
	if !w.IsCurrent() {
		return nil, evaluation.ErrNeedsCurrentView
	}
	head, err := w.renderHead(*check)
	if err != nil {
		return nil, err
	}
	return w.explainRefusedLock(*check, head, now), nil
}

// lockFiles adds the locks that it creates to grant.
func (w *WorkingCopy) lockFiles(checks *lockChecks, body api.LockRequest, grant *withdrawal.Grant, proposerName string) (api.LockList, error) {
	const keysPerFile = 3 // The record, the queue and the SidecarChange.
	w.Txn.ExpectKeys(keysPerFile * len(checks.paths))
	now := time.Now()
	selected, err := w.selectGrantable(checks, body, now)
	if err != nil {
		return api.LockList{}, err
	}
	reply := api.LockList{Locks: make([]api.Lock, len(selected))}
	grant.Locks = make([]withdrawal.ProposedLock, 0, len(selected))
	var added state.Usage
	for _, check := range selected {
		if check.Record.Holder != w.Request.Caller.Name {
			added = added.Add(state.GetPathUsage(check.Record.Path), 1)
		}
	}
	if err := quota.Check(w.Session, state.ResourceLocks, added); err != nil {
		return api.LockList{}, err
	}
	for index, check := range selected {
		reply.Locks[index] = w.grantLock(*check, now, grant)
	}
	if err := w.late.getRefusal(); err != nil {
		return api.LockList{}, err
	}
	if len(grant.Locks) > 0 {
		state.ReplicaFence(proposerName).Require(w.Txn)
		w.Keys.LastGrant(w.Request.Caller.Name, proposerName).Put(w.Txn, state.Marker{})
		if len(checks.paths) == 1 {
			w.Txn.TolerateFinishedLocks(w.GetFileID(selected[0].File), w.Request.Caller.Name)
		}
	}
	return reply, nil
}

func (w *WorkingCopy) isGrantable(check chain.LockCheck, holder string, now time.Time) bool {
	if check.IsMergeable || !check.TipContainsHead || w.isBaseBehind(check) {
		return false
	}
	if holder != "" {
		file, _ := w.GetFileID(check.File).Record().Get(w.Reader)
		return holder == w.Request.Caller.Name && (w.movesLocks || !isHeldElsewhere(w.Session, file.Lock))
	}
	return len(listWaitersAhead(w.Session, w.GetFileID(check.File), now)) == 0
}

func (w *WorkingCopy) explainRefusedLock(check chain.LockCheck, head *api.Link, now time.Time) *api.Refusal {
	id, path := w.GetFileID(check.File), check.Record.Path
	var missing *api.Link
	if !check.TipContainsHead || w.isBaseBehind(check) {
		missing = head
	}
	file, _ := id.Record().Get(w.Reader)
	switch holder := check.Record.Holder; {
	case check.IsMergeable:
		return explain.RefuseMergeableLock(path, w.branch)
	case holder != "" && holder != w.Request.Caller.Name:
		return explain.RefuseHeldLock(file.RenderLock(w.Scope), w.branch, missing)
	case isHeldElsewhere(w.Session, file.Lock) && !w.movesLocks:
		return explain.RefuseLockHeldElsewhere(file.RenderLock(w.Scope), w.branch, missing)
	case !check.TipContainsHead:
		return explain.RefuseBranchBehind(path, w.branch, missing)
	case missing != nil && w.IsPrivateTip(w.Base, w.Scope):
		return explain.RefuseCarryBehind(path, w.branch, missing)
	case missing != nil:
		return explain.RefuseWorkingCopyBehind(path, w.branch, missing)
	default:
		return explain.RefuseQueuedLock(path, w.branch, listWaitersAhead(w.Session, id, now)[0].User)
	}
}

func (w *WorkingCopy) grantLock(check chain.LockCheck, now time.Time, grant *withdrawal.Grant) api.Lock {
	id := w.GetFileID(check.File)
	record := id.Record()
	file, exists := record.Get(w.Txn)
	if !check.IsUnmergeableOnTrunk {
		w.RequireFile(id)
	}
	// A concurrent grant can make the owner of a sidecar unmergeable, and then includes the sidecar.
	if owner, isSidecar := evaluation.GetOwnerID(id); isSidecar {
		owner.Record().Require(w.Txn)
	} else {
		id.SidecarChange().Require(w.Txn)
	}
	// Creating a mergeable file writes no record. On the trunk, the marker in RequireFile reveals it.
	if check.CanBecomeMergeable && refname.GetBranchRef(w.branch) != w.RequireScope(w.Scope).Trunk {
		w.Keys.Ref(refname.GetBranchRef(w.branch)).Require(w.Txn)
	}
	wasHeld := file.Lock != nil
	if !wasHeld || w.replacesLock(file.Lock) {
		w.late.addFile(id, record, check.Record.Path, exists)
		if wasHeld {
			w.EndLock(id, file)
		}
		if !check.HasRecord {
			w.StartChain(&file, check)
		}
		file.Path, file.ReleasedLockID = check.Record.Path, ""
		file.Lock = &state.Lock{
			ID: newLockID(w.View.GetEpoch()), Holder: w.Request.Caller.Name, Branch: w.branch,
			Time: now.Truncate(time.Second), WorkingCopy: w.Request.Sender.WorkingCopy,
		}
		w.WriteRecord(id, file)
		w.Txn.LogLockChange(id, &file, api.LockActionGrant, w.Request.Caller.Name)
	}
	leaveQueue(w.Session, id, now)
	lock := *file.RenderLock(w.Scope)
	if wasHeld {
		w.ReportLocks(lock)
	} else {
		grant.Locks = append(grant.Locks, withdrawal.ProposedLock{ID: lock.ID, LinkCount: file.LinkCount})
	}
	return lock
}

// replacesLock reports whether the caller's existing lock gets a new id, so that a
// release of the old id, which some working copy may have queued, misses it.
func (w *WorkingCopy) replacesLock(lock *state.Lock) bool {
	sender := w.Request.Sender
	return sender.RenewsLocks || (w.movesLocks && lock.WorkingCopy.ID != sender.ID)
}

// isHeldElsewhere reports a lock of the caller that belongs to a working copy other than the sender.
func isHeldElsewhere(current *evaluation.Session, lock *state.Lock) bool {
	return lock != nil && lock.Holder == current.Request.Caller.Name &&
		lock.WorkingCopy.IsOtherThan(current.Request.Sender.WorkingCopy)
}

var lockIDEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

func newLockID(epoch uint64) string {
	var random [lockIDRandomSize]byte
	rand.Read(random[:])
	text := append(strconv.AppendUint(make([]byte, 0, 32), epoch, 36), '-')
	return string(lockIDEncoding.AppendEncode(text, random[:]))
}

// CheckFiles reports, for each path, what a lock request would find.
func (s *Service) CheckFiles(ctx context.Context, request evaluation.Request, body api.CheckRequest) (reply api.CheckReply, isStale bool, err error) {
	paths, err := input.CleanPaths(body.Paths)
	if err != nil {
		return reply, false, err
	}
	return withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(current *evaluation.Session) (api.CheckReply, error) {
		origin, err := OpenWorkingCopy(current, body.Branch, body.BaseRevision)
		if err != nil {
			return api.CheckReply{}, err
		}
		files := make([]api.FileStatus, len(paths))
		for index, path := range paths {
			if files[index], err = s.getFileStatus(origin, path); err != nil {
				return api.CheckReply{}, err
			}
		}
		return api.CheckReply{Scope: origin.Scope, Files: files}, nil
	})
}

func (s *Service) getFileStatus(origin *WorkingCopy, path string) (api.FileStatus, error) {
	check, err := origin.checkFile(path)
	isGroupBehind := slices.ContainsFunc(check.Sidecars, origin.isBehind) || origin.isBehind(check)
	lockID := origin.GetFileID(check.File)
	if err == nil && check.File.Key != filekey.FromPath(path) {
		check, err = origin.runCheck(lockcheck.CheckFile, path)
	}
	status := api.FileStatus{Path: check.Record.Path, IsMergeable: check.IsMergeable}
	if err != nil || check.IsMergeable {
		return status, err
	}
	status.IsBranchBehind, status.IsBaseBehind = !check.TipContainsHead, origin.isBaseBehind(check)
	status.IsGroupBehind = isGroupBehind
	if file, exists := lockID.Record().Get(origin.Reader); exists {
		status.Lock = s.Withdrawals.RenderShownLock(origin.Session, lockID, file)
	}
	if check.HasRecord {
		status.RetractedLinks = linkreport.ListRetractedLinks(origin.Session, check.File, check.Record)
	}
	status.Head, err = origin.renderHead(check)
	if err != nil || !status.IsBaseBehind {
		return status, err
	}
	return status, linkreport.MarkUnlanded(origin.Session, origin.Rules, check.File, status.Head)
}
