package repo

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/storage/state"
)

// isHeldByCaller adds nothing to the read set.
func (s *session) isHeldByCaller(file chain.FileID) bool {
	record, _ := s.getFileID(file).Record().Get(s.reader)
	return record.Lock != nil && record.Lock.Holder == s.request.Caller.Name
}

// releaseHeldFiles releases those of files that the caller holds, and returns their number.
func (s *session) releaseHeldFiles(files []chain.FileID) (count int) {
	for _, file := range files {
		if s.isHeldByCaller(file) {
			id := s.getFileID(file)
			record, _ := id.Record().Get(s.txn)
			s.endLock(id, record)
			count++
		}
	}
	return count
}

// selectLocksBefore returns those of files that the caller holds, and has not asked for since the command at sequence.
func (s *session) selectLocksBefore(reader state.Reader, files []chain.FileID, sequence uint64) []chain.FileID {
	return slices.DeleteFunc(slices.Clone(files), func(file chain.FileID) bool {
		id := s.getFileID(file)
		return !s.isHeldByCaller(file) ||
			max(id.Record().GetVersion(reader), id.LastReport(s.request.Caller.Name).GetVersion(reader)) > sequence
	})
}

// finishUnlock completes the option "unlock" of a push that has committed. A carried
// file is not in the push's read set, or other users' locks would keep a large merge
// from ever committing. So the push misses a lock that the pusher got after its view.
// The local state now includes every such grant, and nearly always has none. A lock from after the push stays.
func (s *Service) finishUnlock(ctx context.Context, request Request, attempt *pushAttempt) {
	if !attempt.options.unlock {
		return
	}
	var missed []chain.FileID
	err := s.database.Read(func(view *state.View) error {
		missed = s.newSession(ctx, request, view).selectLocksBefore(view, attempt.plan.PushedFiles, attempt.commitSequence)
		return nil
	})
	if err == nil && len(missed) == 0 {
		if attempt.options.reportsVersion {
			attempt.messages = append(attempt.messages, fmt.Sprint(api.VersionPrefix, s.database.GetSequence()))
		}
		return
	}
	count := 0
	err = s.update(ctx, request, state.RoleWrite, func(current *session) error {
		count = current.releaseHeldFiles(current.selectLocksBefore(current.txn, missed, attempt.commitSequence))
		return nil
	})
	message := fmt.Sprintf(api.ReleasedPrefix+"%d more, which you took during the push", count)
	if err != nil {
		message = "A lock that you took during the push may still be held. See:  git causal status"
	}
	attempt.messages = append(attempt.messages, message)
}
