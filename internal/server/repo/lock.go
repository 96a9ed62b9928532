package repo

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
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/state"
)

// lockIDRandomSize is the number of random bytes that make a lock id unique.
const lockIDRandomSize = 10

const (
	// defaultLockTimeout bounds the sum of a lock request's waits and conflicts. It is below the 30 s after which git-lfs abandons it.
	defaultLockTimeout = 25 * time.Second
	// A request of more than maxTimedLockPathCount paths has no such timeout, because its work can take longer.
	maxTimedLockPathCount = 1000
)

// Lock grants all of body.Paths to the caller, or none. A path that the caller
// already holds returns its existing lock, unless that belongs to another working copy.
func (s *Service) Lock(ctx context.Context, request Request, body api.LockRequest) (api.LockList, error) {
	reply, grant, err := s.lockWithTimeout(ctx, request, body)
	err = s.keepLocksInRefusal(ctx, request, s.abandonUnreportedGrant(ctx, grant, err))
	s.refusals.addRefusal(request.Repository, err, time.Now())
	delayLateRefusal(ctx, request, err)
	return reply, err
}

// lockWithTimeout is lockWithinQuota, and refuses a request that is undecided after s.lockTimeout.
func (s *Service) lockWithTimeout(ctx context.Context, request Request, body api.LockRequest) (api.LockList, *proposedGrant, error) {
	if len(body.Paths) > maxTimedLockPathCount {
		return s.lockWithinQuota(ctx, request, body)
	}
	timedCtx, cancel := context.WithTimeout(ctx, s.lockTimeout)
	defer cancel()
	reply, grant, err := s.lockWithinQuota(timedCtx, request, body)
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	mayBeCommitted := err == nil || isRefusal && (refusal.IsFinal || refusal.Code == api.CodeOutcomeUnknown)
	if mayBeCommitted || timedCtx.Err() == nil || ctx.Err() != nil {
		return reply, grant, err
	}
	refusal = api.Refusef(api.CodeUnavailable,
		"Replica %s could not decide the request within %v. Nothing was locked. "+api.RetryAfterFormat, s.getStatus().Name, s.lockTimeout, 1)
	refusal.RetryAfterSeconds = 1
	return api.LockList{}, nil, refusal
}

func (s *Service) lockWithinQuota(ctx context.Context, request Request, body api.LockRequest) (reply api.LockList, grant *proposedGrant, err error) {
	err = s.runWithReservation(ctx, request, state.ResourceLocks, body.Paths, func(request Request) (err error) {
		reply, grant, err = s.routeLock(ctx, request, body)
		if _, isMissing := errors.AsType[*missingReservationError](err); isMissing {
			grant = nil // It was not proposed.
		}
		return err
	})
	return reply, grant, err
}

// routeLock evaluates the request here, unless the disk has no room for the Git objects that it needs.
func (s *Service) routeLock(ctx context.Context, request Request, body api.LockRequest) (api.LockList, *proposedGrant, error) {
	if substitute, isFound := s.objects.FindSubstitute(request.Repository); isFound {
		return s.lockThroughPeer(ctx, substitute, request, body)
	}
	reply, grant, err := s.lockLocally(ctx, request, body)
	if diskspace.IsFull(err) && api.GetCode(err) == "" {
		if substitute, isFound := s.objects.FindSubstitute(request.Repository); isFound {
			return s.lockThroughPeer(ctx, substitute, request, body)
		}
	}
	return reply, grant, err
}

func (s *Service) lockLocally(ctx context.Context, request Request, body api.LockRequest) (api.LockList, *proposedGrant, error) {
	return evaluateLock(request, body, s.getStatus().Name, func(evaluate func(*session) error) error {
		return s.update(ctx, request, state.RoleWrite, evaluate)
	})
}

// evaluateLock runs a lock request that the replica proposerName received. grant is that of the last evaluation,
// which alone can commit, or nil.
func evaluateLock(
	request Request, body api.LockRequest, proposerName string, runUpdate updateFunc,
) (reply api.LockList, grant *proposedGrant, err error) {
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return reply, nil, err
	}
	if err := checkBatchSize(len(body.ReservedPaths), "reserved_paths"); err != nil && len(body.ReservedPaths) > 0 {
		return reply, nil, err
	}
	if body.Move && request.Sender.ID == "" {
		return reply, nil, api.Refusef(api.CodeInvalid,
			"A request with move needs the header %s.", api.WorkingCopyHeader)
	}
	checks := newLockChecks(paths)
	reply, err = runUpdateOnce(request, body, runUpdate, func(current *session) (api.LockList, error) {
		branch, err := current.selectLockBranch(body)
		if err != nil {
			return api.LockList{}, err
		}
		origin, err := current.openWorkingCopy(branch, body.BaseRevision)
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
		origin.movesLocks, origin.late = body.Move, newLateCheck(current, body, proposerName)
		grant = &proposedGrant{
			Owner: request.getLockOwner(), RequestID: request.RequestID, ReadSequence: current.view.GetSequence(),
		}
		// A late copy of a holder's request must not follow a release.
		current.recordsOutcome = true
		return origin.lockFiles(checks, body, grant, proposerName)
	})
	return reply, grant, err
}

// requireLockable adds what all grants in the scope depend on to the read set.
func (w *workingCopy) requireLockable() error {
	if err := w.checkRegistration(); err != nil {
		return err
	}
	if scope := w.requireScope(w.scope); scope.IsArchived {
		return explain.RefuseArchivedScope(w.scope)
	}
	if settings, _ := w.keys.Settings().Get(w.txn); settings.RequiresBase && w.base.IsZero() {
		return api.Refusef(api.CodeInvalid,
			"This repository needs to know which revision your working copy has.\nSet this clone up once:  git causal setup")
	}
	return nil
}

// requireScope adds a scope's record, or its absence, and its retract epoch to the read set.
func (s *session) requireScope(name string) state.Scope {
	s.keys.RetractEpoch(name).Require(s.txn)
	scope, _ := s.keys.Scope(name).Get(s.txn)
	return scope
}

// selectGrantable returns the checks of the distinct files to lock, or the request's refusal.
func (w *workingCopy) selectGrantable(checks *lockChecks, body api.LockRequest, now time.Time) ([]*chain.LockCheck, error) {
	selected := make([]*chain.LockCheck, 0, len(checks.paths))
	var refusals []*api.Refusal
	isSeen := make(map[filekey.Key]bool, len(checks.paths))
	isReserved := make(map[string]bool, len(body.ReservedPaths))
	for _, path := range body.ReservedPaths {
		isReserved[path] = true
	}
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
			if !w.isCurrent() {
				return nil, errNeedsCurrentView // No read set covers a file that is left out.
			}
			continue
		}
		holder := check.Record.Holder
		if len(checks.paths) == 1 && !w.isCurrent() && holder != "" && holder != w.request.Caller.Name {
			// A refusal would need a barrier, and the lock may be released during it. A grant
			// that expects that release takes the same one trip, and its conflict is the barrier.
			w.txn.PredictRelease(w.getFileID(check.File))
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

// findRefusal returns nil if the file can be locked. holder replaces that of check.
func (w *workingCopy) findRefusal(check *chain.LockCheck, holder string, now time.Time) (*api.Refusal, error) {
	if w.isGrantable(*check, holder, now) {
		sidecar := w.findBlockingSidecar(check)
		if sidecar == nil {
			return w.checkLockPath(*check)
		}
		check = sidecar
	}
	if !w.isCurrent() {
		return nil, errNeedsCurrentView
	}
	head, err := w.renderHead(*check)
	if err != nil {
		return nil, err
	}
	return w.explainRefusedLock(*check, head, now), nil
}

// lockFiles adds the locks that it creates to grant.
func (w *workingCopy) lockFiles(checks *lockChecks, body api.LockRequest, grant *proposedGrant, proposerName string) (api.LockList, error) {
	const keysPerFile = 3 // The record, the queue and the SidecarChange.
	w.txn.ExpectKeys(keysPerFile * len(checks.paths))
	now := time.Now()
	selected, err := w.selectGrantable(checks, body, now)
	if err != nil {
		return api.LockList{}, err
	}
	reply := api.LockList{Locks: make([]api.Lock, len(selected))}
	grant.Locks = make([]proposedLock, 0, len(selected))
	var added state.Usage
	for _, check := range selected {
		if check.Record.Holder != w.request.Caller.Name {
			added = added.Add(state.GetPathUsage(check.Record.Path), 1)
		}
	}
	if err := w.checkQuota(state.ResourceLocks, added); err != nil {
		return api.LockList{}, err
	}
	for index, check := range selected {
		reply.Locks[index] = w.grantLock(*check, now, grant)
	}
	if err := w.late.getRefusal(); err != nil {
		return api.LockList{}, err
	}
	if len(grant.Locks) > 0 {
		state.ReplicaFence(proposerName).Require(w.txn)
		w.keys.LastGrant(w.request.Caller.Name, proposerName).Put(w.txn, state.Marker{})
		if len(checks.paths) == 1 {
			w.txn.TolerateFinishedLocks(w.getFileID(selected[0].File), w.request.Caller.Name)
		}
	}
	return reply, nil
}

func (w *workingCopy) isGrantable(check chain.LockCheck, holder string, now time.Time) bool {
	if check.IsMergeable || !check.TipContainsHead || w.isBaseBehind(check) {
		return false
	}
	if holder != "" {
		file, _ := w.getFileID(check.File).Record().Get(w.reader)
		return holder == w.request.Caller.Name && (w.movesLocks || !w.isHeldElsewhere(file.Lock))
	}
	return len(w.listWaitersAhead(w.getFileID(check.File), now)) == 0
}

func (w *workingCopy) explainRefusedLock(check chain.LockCheck, head *api.Link, now time.Time) *api.Refusal {
	id, path := w.getFileID(check.File), check.Record.Path
	var missing *api.Link
	if !check.TipContainsHead || w.isBaseBehind(check) {
		missing = head
	}
	file, _ := id.Record().Get(w.reader)
	switch holder := check.Record.Holder; {
	case check.IsMergeable:
		return explain.RefuseMergeableLock(path, w.branch)
	case holder != "" && holder != w.request.Caller.Name:
		return explain.RefuseHeldLock(file.RenderLock(w.scope), w.branch, missing)
	case w.isHeldElsewhere(file.Lock) && !w.movesLocks:
		return explain.RefuseLockHeldElsewhere(file.RenderLock(w.scope), w.branch, missing)
	case !check.TipContainsHead:
		return explain.RefuseBranchBehind(path, w.branch, missing)
	case missing != nil && w.isPrivateTip(w.base, w.scope):
		return explain.RefuseCarryBehind(path, w.branch, missing)
	case missing != nil:
		return explain.RefuseWorkingCopyBehind(path, w.branch, missing)
	default:
		return explain.RefuseQueuedLock(path, w.branch, w.listWaitersAhead(id, now)[0].User)
	}
}

func (w *workingCopy) grantLock(check chain.LockCheck, now time.Time, grant *proposedGrant) api.Lock {
	id := w.getFileID(check.File)
	record := id.Record()
	file, exists := record.Get(w.txn)
	if !check.IsUnmergeableOnTrunk {
		w.requireFile(id)
	}
	// A concurrent grant can make the owner of a sidecar unmergeable, and then includes the sidecar.
	if owner, isSidecar := getOwnerID(id); isSidecar {
		owner.Record().Require(w.txn)
	} else {
		id.SidecarChange().Require(w.txn)
	}
	// Creating a mergeable file writes no record. On the trunk, the marker in requireFile reveals it.
	if check.CanBecomeMergeable && getBranchRef(w.branch) != w.requireScope(w.scope).Trunk {
		w.keys.Ref(getBranchRef(w.branch)).Require(w.txn)
	}
	wasHeld := file.Lock != nil
	if !wasHeld || w.replacesLock(file.Lock) {
		w.late.addFile(id, record, check.Record.Path, exists)
		if wasHeld {
			w.endLock(id, file)
		}
		if !check.HasRecord {
			w.startChain(&file, check)
		}
		file.Path, file.ReleasedLockID = check.Record.Path, ""
		file.Lock = &state.Lock{
			ID: newLockID(w.view.GetEpoch()), Holder: w.request.Caller.Name, Branch: w.branch,
			Time: now.Truncate(time.Second), WorkingCopy: w.request.Sender.WorkingCopy,
		}
		w.writeRecord(id, file)
	}
	w.leaveQueue(id, now)
	lock := *file.RenderLock(w.scope)
	if wasHeld {
		w.reportLocks(lock)
	} else {
		grant.Locks = append(grant.Locks, proposedLock{ID: lock.ID, LinkCount: file.LinkCount})
	}
	return lock
}

// replacesLock reports whether the caller's existing lock gets a new id, so that a
// release of the old id, which some working copy may have queued, misses it.
func (w *workingCopy) replacesLock(lock *state.Lock) bool {
	sender := w.request.Sender
	return sender.RenewsLocks || (w.movesLocks && lock.WorkingCopy.ID != sender.ID)
}

// isHeldElsewhere reports a lock of the caller that belongs to a working copy other than the sender.
func (s *session) isHeldElsewhere(lock *state.Lock) bool {
	return lock != nil && lock.Holder == s.request.Caller.Name &&
		lock.WorkingCopy.IsOtherThan(s.request.Sender.WorkingCopy)
}

var lockIDEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

func newLockID(epoch uint64) string {
	var random [lockIDRandomSize]byte
	rand.Read(random[:])
	text := append(strconv.AppendUint(make([]byte, 0, 32), epoch, 36), '-')
	return string(lockIDEncoding.AppendEncode(text, random[:]))
}

// CheckFiles reports, for each path, what a lock request would find.
func (s *Service) CheckFiles(ctx context.Context, request Request, body api.CheckRequest) (reply api.CheckReply, isStale bool, err error) {
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return reply, false, err
	}
	return queryLocks(ctx, s, request, func(current *session) (api.CheckReply, error) {
		origin, err := current.openWorkingCopy(body.Branch, body.BaseRevision)
		if err != nil {
			return api.CheckReply{}, err
		}
		files := make([]api.FileStatus, len(paths))
		for index, path := range paths {
			if files[index], err = origin.getFileStatus(path); err != nil {
				return api.CheckReply{}, err
			}
		}
		return api.CheckReply{Scope: origin.scope, Files: files}, nil
	})
}

func (w *workingCopy) getFileStatus(path string) (api.FileStatus, error) {
	check, err := w.checkFile(path)
	isGroupBehind := slices.ContainsFunc(check.Sidecars, w.isBehind) || w.isBehind(check)
	lockID := w.getFileID(check.File)
	if err == nil && check.File.Key != filekey.FromPath(path) {
		check, err = w.runCheck(w.rules.CheckFile, path)
	}
	status := api.FileStatus{Path: check.Record.Path, IsMergeable: check.IsMergeable}
	if err != nil || check.IsMergeable {
		return status, err
	}
	status.IsBranchBehind, status.IsBaseBehind = !check.TipContainsHead, w.isBaseBehind(check)
	status.IsGroupBehind = isGroupBehind
	if file, exists := lockID.Record().Get(w.reader); exists {
		status.Lock = w.renderShownLock(lockID, file)
	}
	if check.HasRecord {
		status.RetractedLinks = w.listRetractedLinks(check.File, check.Record)
	}
	status.Head, err = w.renderHead(check)
	if err != nil || !status.IsBaseBehind {
		return status, err
	}
	return status, w.markUnlanded(w.rules, check.File, status.Head)
}
