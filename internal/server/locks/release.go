package locks

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/storage/state"
)

// releaseBatchSize bounds each command of ReleaseAllOfUser.
const releaseBatchSize = 10_000

// Release releases the locks with the given ids, or none if one of them is
// another user's and the caller cannot force it. An id that is not live is
// reported in the reply and affects no later lock of the same file.
func (s *Service) Release(ctx context.Context, request evaluation.Request, body api.ReleaseRequest) (api.ReleaseReply, error) {
	if err := cmp.Or(input.CheckBatchSize(len(body.LockIDs), "lock ids"), input.CheckReason(body.Reason)); err != nil {
		return api.ReleaseReply{}, err
	}
	lockIDs := removeDuplicates(body.LockIDs)
	reply, err := evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleWrite, body, func(current *evaluation.Session) (api.ReleaseReply, error) {
		const keysPerFile = 2 // The record and the state.LastRelease.
		current.Txn.ExpectKeys(keysPerFile * len(lockIDs))
		reply := api.ReleaseReply{Released: make([]api.Lock, 0, len(lockIDs)), Gone: []api.GoneLock{}}
		for _, lockID := range lockIDs {
			held := current.View.FindLock(current.Request.Repository, lockID)
			switch {
			case held != nil:
				if err := releaseLock(current, held, body); err != nil {
					return api.ReleaseReply{}, err
				}
				reply.Released = append(reply.Released, *held.RenderLock(held.Scope))
			case current.IsCurrent():
				reply.Gone = append(reply.Gone, describeGoneLock(current, lockID))
			default:
				return api.ReleaseReply{}, evaluation.ErrNeedsCurrentView
			}
		}
		return reply, nil
	})
	reply.Version = s.Database.GetSequence()
	return reply, s.Withdrawals.KeepLocksInRefusal(ctx, request, err)
}

// removeDuplicates keeps the order of lockIDs. That is usually the order of their paths,
// in which a large command compresses much better than in the order of the ids.
func removeDuplicates(lockIDs []string) []string {
	isSeen := make(map[string]bool, len(lockIDs))
	return slices.DeleteFunc(slices.Clone(lockIDs), func(lockID string) bool {
		wasSeen := isSeen[lockID]
		isSeen[lockID] = true
		return wasSeen
	})
}

func releaseLock(current *evaluation.Session, held *state.VersionedFile, body api.ReleaseRequest) error {
	if isHeldElsewhere(current, held.Lock) && !body.Force {
		return explain.RefuseReleaseByID(held.RenderLock(held.Scope))
	}
	if held.Lock.Holder != current.Request.Caller.Name {
		if !body.Force || current.Role < state.RoleAdmin {
			refusal := api.Refusef(api.CodeForbidden,
				"%s is locked by %s. Only they can release it, or an admin can force that.",
				explain.FormatName(held.Path), held.Lock.Holder)
			refusal.Path, refusal.Lock = held.Path, held.RenderLock(held.Scope)
			return refusal
		}
		if !strings.ContainsFunc(body.Reason, input.IsVisible) {
			return api.Refusef(api.CodeInvalid,
				"Releasing the lock of %s needs a reason, for them and for the audit log.\n"+
					"Give one:  git causal unlock --force --reason TEXT %s",
				held.Lock.Holder, explain.QuotePaths(held.Path))
		}
		current.Keys.ForcedRelease(held.Lock.ID).Put(current.Txn, state.ForcedRelease{Actor: current.Request.Caller.Name, Reason: body.Reason})
		current.AppendAudit(api.AuditEntry{Action: evaluation.ActionForceRelease, Scope: held.Scope, Path: held.Path, Subject: held.Lock.Holder, Detail: body.Reason})
	}
	if branch := current.Request.ReleaseBranch; branch != "" {
		if err := checkReleaseBranch(current, branch, held); err != nil {
			return err
		}
	}
	current.EndLock(held.FileID, held.File)
	return nil
}

func describeGoneLock(current *evaluation.Session, lockID string) api.GoneLock {
	forced, _ := current.Keys.ForcedRelease(lockID).Get(current.Reader)
	return api.GoneLock{ID: lockID, ForcedBy: forced.Actor, Reason: forced.Reason}
}

// ListGoneLocks returns those of lockIDs that are not live, and who forced them.
func (s *Service) ListGoneLocks(ctx context.Context, request evaluation.Request, lockIDs []string) (reply api.ReleaseReply, isStale bool, err error) {
	if err := input.CheckBatchSize(len(lockIDs), "lock ids"); err != nil {
		return reply, false, err
	}
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.ReleaseReply, error) {
		gone := []api.GoneLock{}
		for _, lockID := range lockIDs {
			if current.View.FindLock(request.Repository, lockID) == nil {
				gone = append(gone, describeGoneLock(current, lockID))
			}
		}
		return api.ReleaseReply{Released: []api.Lock{}, Gone: gone}, nil
	})
}

// ReleaseAllOfUser forces the release of every lock that user holds in the
// repository, and returns their number.
func (s *Service) ReleaseAllOfUser(ctx context.Context, request evaluation.Request, user, reason string) (int, error) {
	if err := input.CheckReason(reason); err != nil {
		return 0, err
	}
	for totalCount := 0; ; {
		var count int
		err := s.Evaluator.Update(ctx, request, state.RoleAdmin, func(current *evaluation.Session) error {
			count = 0
			for held := range current.View.ScanLocks(request.Repository, "", "") {
				if held.Lock.Holder != user {
					continue
				}
				if err := releaseLock(current, held, api.ReleaseRequest{Force: true, Reason: reason}); err != nil {
					return err
				}
				if count++; count == releaseBatchSize {
					break
				}
			}
			return nil
		})
		if err != nil || count == 0 {
			return totalCount, err
		}
		totalCount += count
	}
}
