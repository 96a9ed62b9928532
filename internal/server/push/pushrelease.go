package push

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// FinishPush acknowledges attempt, which has committed, and completes its option "unlock". A repeated push
// has written nothing, so it gets the local sequence number, which is not below that of its first attempt.
func (s *Service) FinishPush(ctx context.Context, request evaluation.Request, attempt *Attempt) {
	acknowledgement := api.Acknowledgement{Epoch: attempt.epoch, Sequence: cmp.Or(attempt.CommitSequence, s.Database.GetSequence())}
	attempt.Messages = append(attempt.Messages, api.FormatAcknowledgement(acknowledgement, attempt.SubmitOldTip))
	s.finishUnlock(ctx, request, attempt)
}

// IsHeldByCaller adds nothing to the read set.
func IsHeldByCaller(current *evaluation.Session, file chain.FileID) bool {
	record, _ := current.GetFileID(file).Record().Get(current.Reader)
	return record.Lock != nil && record.Lock.Holder == current.Request.Caller.Name
}

// ReleaseHeldFiles releases those of files that the caller holds, and returns their number.
func ReleaseHeldFiles(current *evaluation.Session, files []chain.FileID) (count int) {
	for _, file := range files {
		if IsHeldByCaller(current, file) {
			id := current.GetFileID(file)
			record, _ := id.Record().Get(current.Txn)
			current.EndLock(id, record)
			count++
		}
	}
	return count
}

// selectLocksBefore returns those of files that the caller holds, and has not asked for since the command at sequence.
func selectLocksBefore(current *evaluation.Session, reader state.Reader, files []chain.FileID, sequence uint64) []chain.FileID {
	return slices.DeleteFunc(slices.Clone(files), func(file chain.FileID) bool {
		id := current.GetFileID(file)
		return !IsHeldByCaller(current, file) ||
			max(id.Record().GetVersion(reader), id.LastReport(current.Request.Caller.Name).GetVersion(reader)) > sequence
	})
}

// finishUnlock completes the option "unlock" of a push that has committed. A carried
// file is not in the push's read set, or other users' locks would keep a large merge
// from ever committing. So the push misses a lock that the pusher got after its view.
// The local state now includes every such grant, and nearly always has none. A lock from after the push stays.
func (s *Service) finishUnlock(ctx context.Context, request evaluation.Request, attempt *Attempt) {
	if !attempt.Options.Unlock {
		return
	}
	var missed []chain.FileID
	err := s.Database.Read(func(view *state.View) error {
		missed = selectLocksBefore(s.Evaluator.NewSession(ctx, request, view), view, attempt.Plan.PushedFiles, attempt.CommitSequence)
		return nil
	})
	if err == nil && len(missed) == 0 {
		if attempt.Options.reportsVersion {
			attempt.Messages = append(attempt.Messages, fmt.Sprint(api.VersionPrefix, s.Database.GetSequence()))
		}
		return
	}
	count := 0
	err = s.Evaluator.Update(ctx, request, state.RoleWrite, func(current *evaluation.Session) error {
		count = ReleaseHeldFiles(current, selectLocksBefore(current, current.Txn, missed, attempt.CommitSequence))
		return nil
	})
	message := fmt.Sprintf(api.ReleasedPrefix+"%d more, which you took during the push", count)
	if err != nil {
		message = "A lock that you took during the push may still be held. See:  git causal status"
	}
	attempt.Messages = append(attempt.Messages, message)
}
