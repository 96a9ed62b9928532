package repo

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/storage/state"
)

// Actions in the audit log.
const (
	ActionForceRelease = "force_release"
	ActionRetract      = "retract"
	ActionOverwrite    = "overwrite"
	ActionImport       = "import"
	ActionSetPatterns  = "set_scope_patterns"
	ActionArchiveScope = "archive_scope"
	ActionReopenScope  = "reopen_scope"
)

// MaxReasonLength is the limit on the reason of an audited action in bytes.
const MaxReasonLength = 1000

// releaseBatchSize bounds each command of ReleaseAllOfUser.
const releaseBatchSize = 10_000

// Release releases the locks with the given ids, or none if one of them is
// another user's and the caller cannot force it. An id that is not live is
// reported in the reply and affects no later lock of the same file.
func (s *Service) Release(ctx context.Context, request Request, body api.ReleaseRequest) (api.ReleaseReply, error) {
	if err := cmp.Or(checkBatchSize(len(body.LockIDs), "lock ids"), checkReason(body.Reason)); err != nil {
		return api.ReleaseReply{}, err
	}
	lockIDs := removeDuplicates(body.LockIDs)
	reply, err := updateOnce(ctx, s, request, state.RoleWrite, body, func(current *session) (api.ReleaseReply, error) {
		const keysPerFile = 2 // The record and the state.LastRelease.
		current.txn.ExpectKeys(keysPerFile * len(lockIDs))
		reply := api.ReleaseReply{Released: make([]api.Lock, 0, len(lockIDs)), Gone: []api.GoneLock{}}
		for _, lockID := range lockIDs {
			held := current.view.FindLock(request.Repository, lockID)
			switch {
			case held != nil:
				if err := current.releaseLock(held, body); err != nil {
					return api.ReleaseReply{}, err
				}
				reply.Released = append(reply.Released, *held.RenderLock(held.Scope))
			case current.isCurrent():
				reply.Gone = append(reply.Gone, current.describeGoneLock(lockID))
			default:
				return api.ReleaseReply{}, errNeedsCurrentView
			}
		}
		return reply, nil
	})
	reply.Version = s.database.GetSequence()
	return reply, s.keepLocksInRefusal(ctx, request, err)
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

func checkReason(reason string) error {
	if len(reason) > MaxReasonLength {
		return api.Refusef(api.CodeTooLarge, "The reason has %d bytes; the limit is %d.", len(reason), MaxReasonLength)
	}
	return nil
}

func isVisible(character rune) bool {
	return unicode.IsGraphic(character) && !unicode.IsSpace(character)
}

func (s *session) releaseLock(held *state.VersionedFile, body api.ReleaseRequest) error {
	if s.isHeldElsewhere(held.Lock) && !body.Force {
		return explain.RefuseReleaseByID(held.RenderLock(held.Scope))
	}
	if held.Lock.Holder != s.request.Caller.Name {
		if !body.Force || s.role < state.RoleAdmin {
			refusal := api.Refusef(api.CodeForbidden,
				"%s is locked by %s. Only they can release it, or an admin can force that.",
				explain.FormatName(held.Path), held.Lock.Holder)
			refusal.Path, refusal.Lock = held.Path, held.RenderLock(held.Scope)
			return refusal
		}
		if !strings.ContainsFunc(body.Reason, isVisible) {
			return api.Refusef(api.CodeInvalid,
				"Releasing the lock of %s needs a reason, for them and for the audit log.\n"+
					"Give one:  git causal unlock --force --reason TEXT %s",
				held.Lock.Holder, explain.QuotePaths(held.Path))
		}
		s.keys.ForcedRelease(held.Lock.ID).Put(s.txn, state.ForcedRelease{Actor: s.request.Caller.Name, Reason: body.Reason})
		s.appendAudit(api.AuditEntry{Action: ActionForceRelease, Scope: held.Scope, Path: held.Path, Subject: held.Lock.Holder, Detail: body.Reason})
	}
	if branch := s.request.ReleaseBranch; branch != "" {
		if err := s.checkReleaseBranch(branch, held); err != nil {
			return err
		}
	}
	s.endLock(held.FileID, held.File)
	return nil
}

func (s *session) appendAudit(entry api.AuditEntry) {
	entry.Time, entry.Actor = time.Now(), s.request.Caller.Name
	s.txn.AppendAudit(s.request.Repository, entry)
}

func (s *session) describeGoneLock(lockID string) api.GoneLock {
	forced, _ := s.keys.ForcedRelease(lockID).Get(s.reader)
	return api.GoneLock{ID: lockID, ForcedBy: forced.Actor, Reason: forced.Reason}
}

// ListGoneLocks returns those of lockIDs that are not live, and who forced them.
func (s *Service) ListGoneLocks(ctx context.Context, request Request, lockIDs []string) (reply api.ReleaseReply, isStale bool, err error) {
	if err := checkBatchSize(len(lockIDs), "lock ids"); err != nil {
		return reply, false, err
	}
	return query(ctx, s, request, func(current *session) (api.ReleaseReply, error) {
		gone := []api.GoneLock{}
		for _, lockID := range lockIDs {
			if current.view.FindLock(request.Repository, lockID) == nil {
				gone = append(gone, current.describeGoneLock(lockID))
			}
		}
		return api.ReleaseReply{Released: []api.Lock{}, Gone: gone}, nil
	})
}

// ReleaseAllOfUser forces the release of every lock that user holds in the
// repository, and returns their number.
func (s *Service) ReleaseAllOfUser(ctx context.Context, request Request, user, reason string) (int, error) {
	if err := checkReason(reason); err != nil {
		return 0, err
	}
	for totalCount := 0; ; {
		var count int
		err := s.update(ctx, request, state.RoleAdmin, func(current *session) error {
			count = 0
			for held := range current.view.ScanLocks(request.Repository, "", "") {
				if held.Lock.Holder != user {
					continue
				}
				if err := current.releaseLock(held, api.ReleaseRequest{Force: true, Reason: reason}); err != nil {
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
