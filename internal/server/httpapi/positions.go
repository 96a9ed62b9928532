package httpapi

import "causal.example/causal/api"

func (h *Handler) findPositions(call *exchange, request api.PositionsRequest) (api.PositionsReply, error) {
	reply, isStale, err := h.config.Repo.Queries.FindPositions(call.ctx, call.getRepoRequest(), request)
	call.markStale(isStale)
	return reply, err
}

func (h *Handler) planMerge(call *exchange, request api.MergeRequest) (api.MergeReply, error) {
	reply, isStale, err := h.config.Repo.Queries.PlanMerge(call.ctx, call.getRepoRequest(), request)
	call.markStale(isStale)
	return reply, err
}
