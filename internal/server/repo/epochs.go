package repo

import (
	"cmp"
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// ListEpochs lets a clone tell which of its acknowledged pushes a restore or a recovery has undone.
func (s *Service) ListEpochs(ctx context.Context, request Request) (list api.EpochList, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.EpochList, error) {
		list := api.EpochList{Current: current.view.GetEpoch(), Ended: []api.EndedEpoch{}}
		for ended := range state.EndedEpochs.Scan(current.view) {
			list.Ended = append(list.Ended, api.EndedEpoch{
				Epoch: ended.Epoch, LastSequence: ended.LastSequence, RewoundRefs: ended.RewoundRefs[request.Repository],
			})
		}
		return list, nil
	})
}

// finishPush acknowledges attempt, which has committed, and completes its option "unlock". A repeated push
// has written nothing, so it gets the local sequence number, which is not below that of its first attempt.
func (s *Service) finishPush(ctx context.Context, request Request, attempt *pushAttempt) {
	acknowledgement := api.Acknowledgement{Epoch: attempt.epoch, Sequence: cmp.Or(attempt.commitSequence, s.database.GetSequence())}
	attempt.messages = append(attempt.messages, api.FormatAcknowledgement(acknowledgement, attempt.submitOldTip))
	s.finishUnlock(ctx, request, attempt)
}
