package httpapi

import (
	"net/http"
	"strconv"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// announceEpoch lets a clone notice a restore from the replies that it requests anyway.
func (h *Handler) announceEpoch(call *exchange) {
	if call.dialect != dialectJSON || call.request.Method != http.MethodGet || !h.config.Node.GetStatus().IsCaughtUp {
		return
	}
	_ = h.config.Database.Read(func(view *state.View) error { // The route reports a failed read.
		call.Header().Set(api.EpochHeader, strconv.FormatUint(view.GetEpoch(), 10))
		return nil
	})
}

func (h *Handler) listMissingRevisions(call *exchange, request api.RevisionList) (api.RevisionList, error) {
	reply, isStale, err := h.config.Repo.Advertiser.ListMissingRevisions(call.ctx, call.getRepoRequest(), request)
	call.markStale(isStale)
	return reply, err
}

func (h *Handler) listEpochs(call *exchange) (api.EpochList, bool, error) {
	return h.config.Repo.Queries.ListEpochs(call.ctx, call.getRepoRequest())
}
