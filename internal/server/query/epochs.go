package query

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// ListEpochs lets a clone tell which of its acknowledged pushes a restore or a recovery has undone.
func (s *Service) ListEpochs(ctx context.Context, request evaluation.Request) (list api.EpochList, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.EpochList, error) {
		list := api.EpochList{Current: current.View.GetEpoch(), Ended: []api.EndedEpoch{}}
		for ended := range state.EndedEpochs.Scan(current.View) {
			list.Ended = append(list.Ended, api.EndedEpoch{
				Epoch: ended.Epoch, LastSequence: ended.LastSequence, RewoundRefs: ended.RewoundRefs[request.Repository],
			})
		}
		return list, nil
	})
}
