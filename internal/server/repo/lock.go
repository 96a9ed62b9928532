package repo

import (
	"context"
	"crypto/rand"
	"strconv"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/storage/state"
)

// lockIDRandomLength is the number of base32 digits, 80 bits, that make a lock id unique.
const lockIDRandomLength = 16

// Lock grants all of body.Paths to the caller, or none. A path that the caller
// already holds returns its existing lock, unless that belongs to another working copy.
func (s *Service) Lock(ctx context.Context, request Request, body api.LockRequest) (api.LockList, error) {
	paths, err := cleanPaths(body.Paths)
	if err != nil {
		return api.LockList{}, err
	}
	if body.Move && request.Sender.ID == "" {
		return api.LockList{}, api.Refusef(api.CodeInvalid,
			"A request with move needs the header %s.", api.WorkingCopyHeader)
	}
	var grant *proposedGrant // Only the last evaluation can commit.
	reply, err := updateOnce(ctx, s, request, state.RoleWrite, body, func(current *session) (api.LockList, error) {
		origin, err := current.openWorkingCopy(body.Branch, body.BaseRevision)
		if err != nil {
			return api.LockList{}, err
		}
		if err := origin.requireLockable(); err != nil {
			return api.LockList{}, err
		}
		origin.movesLocks, origin.late = body.Move, newLateCheck(current, body.SeenVersion)
		grant = &proposedGrant{
			Owner: request.getLockOwner(), RequestID: request.RequestID, ReadSequence: current.view.GetSequence(),
		}
		// A late copy of a holder's request must not follow a release.
		current.recordsOutcome = true
		return origin.lockFiles(paths, body.SkipMergeable, grant)
	})
	err = s.abandonUnreportedGrant(ctx, grant, err)
	s.refusals.addRefusal(request.Repository, err, time.Now())
	delayLateRefusal(ctx, request, err)
	return reply, err
}

// requireLockable adds what all grants in the scope depend on to the read set.
func (w *workingCopy) requireLockable() error {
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

// lockFiles adds the locks that it creates to grant.
func (w *workingCopy) lockFiles(paths []string, skipsMergeable bool, grant *proposedGrant) (api.LockList, error) {
	reply := api.LockList{Locks: make([]api.Lock, 0, len(paths))}
	var refusals []*api.Refusal
	isSeen := make(map[chain.FileID]bool, len(paths))
	now := time.Now()
	for _, path := range paths {
		check, err := w.checkFile(path)
		if err != nil {
			return reply, err
		}
		if isSeen[check.File] {
			continue
		}
		isSeen[check.File] = true
		if check.IsMergeable && skipsMergeable && w.isCurrent() {
			continue
		}
		if holder := check.Record.Holder; len(paths) == 1 && !w.isCurrent() && holder != "" && holder != w.request.Caller.Name {
			// A refusal would need a barrier, and the lock may be released during it. A grant
			// that expects that release takes the same one trip, and its conflict is the barrier.
			w.txn.PredictRelease(w.getFileID(check.File))
			check.Record.Holder = ""
		}
		if !w.isGrantable(check, now) {
			if !w.isCurrent() {
				return reply, errNeedsCurrentView
			}
			head, err := w.renderHead(check)
			if err != nil {
				return reply, err
			}
			refusals = append(refusals, w.explainRefusedLock(check, head, now))
			continue
		}
		refusal, err := w.checkAbsentPath(check)
		switch {
		case err != nil:
			return reply, err
		case refusal != nil:
			refusals = append(refusals, refusal)
		case len(refusals) == 0:
			reply.Locks = append(reply.Locks, *w.grantLock(check, now, grant))
		}
	}
	if len(refusals) > 0 {
		return api.LockList{}, explain.CombineFiles(refusals, "Nothing was locked.")
	}
	if err := w.late.getRefusal(); err != nil {
		return api.LockList{}, err
	}
	if len(grant.Locks) > 0 {
		replica := w.getStatus().Name
		state.ReplicaFence(replica).Require(w.txn)
		w.keys.LastGrant(w.request.Caller.Name, replica).Put(w.txn, state.Marker{})
	}
	return reply, nil
}

func (w *workingCopy) isGrantable(check chain.LockCheck, now time.Time) bool {
	if check.IsMergeable || !check.TipContainsHead || w.isBaseBehind(check) {
		return false
	}
	if check.Record.Holder != "" {
		file, _ := w.getFileID(check.File).Record().Get(w.reader)
		return check.Record.Holder == w.request.Caller.Name && (w.movesLocks || !w.isHeldElsewhere(file.Lock))
	}
	waiters := w.listLiveWaiters(w.getFileID(check.File), now)
	return len(waiters) == 0 || waiters[0].User == w.request.Caller.Name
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
		return explain.RefuseQueuedLock(path, w.branch, w.listLiveWaiters(id, now)[0].User)
	}
}

func (w *workingCopy) grantLock(check chain.LockCheck, now time.Time, grant *proposedGrant) *api.Lock {
	id := w.getFileID(check.File)
	file, exists := id.Record().Get(w.txn)
	if !check.IsUnmergeableOnTrunk {
		w.requireFile(id)
	}
	// Creating a mergeable file writes no record. On the trunk, the marker in requireFile reveals it.
	if check.CanBecomeMergeable && getBranchRef(w.branch) != w.requireScope(w.scope).Trunk {
		w.keys.Ref(getBranchRef(w.branch)).Require(w.txn)
	}
	wasHeld := file.Lock != nil
	if !wasHeld || w.replacesLock(file.Lock) {
		w.late.addFile(id, check.Record.Path, exists)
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
		id.Record().Put(w.txn, file)
	}
	w.leaveQueue(id, now)
	lock := file.RenderLock(w.scope)
	if wasHeld {
		w.reportLocks(*lock)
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

func newLockID(epoch uint64) string {
	return strconv.FormatUint(epoch, 36) + "-" + strings.ToLower(rand.Text()[:lockIDRandomLength])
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
	status := api.FileStatus{Path: check.Record.Path, IsMergeable: check.IsMergeable}
	if err != nil || check.IsMergeable {
		return status, err
	}
	status.IsBranchBehind, status.IsBaseBehind = !check.TipContainsHead, w.isBaseBehind(check)
	if check.HasRecord {
		file, _ := w.getFileID(check.File).Record().Get(w.reader)
		status.Lock = file.RenderLock(w.scope)
	}
	status.Head, err = w.renderHead(check)
	if err != nil || !status.IsBaseBehind {
		return status, err
	}
	return status, w.markUnlanded(w.rules, check.File, status.Head)
}
