package httpapi

import "causal.example/causal/api"

func (h *Handler) listWebhookRoutes() []route {
	return []route{
		{"GET " + repositoryRoot + "/webhooks", accessAdmin, h.gates.list, serveQuery(h.listWebhooks)},
		{"POST " + repositoryRoot + "/webhooks", accessAdmin, h.gates.small, serveJSON(h, maxSmallBodySize, h.addWebhook)},
		{"DELETE " + repositoryRoot + "/webhooks/{id}", accessAdmin, h.gates.small, serveJSON(h, maxSmallBodySize, h.removeWebhook)},
	}
}

func (h *Handler) listWebhooks(call *exchange) (api.WebhookList, bool, error) {
	return h.config.Repo.Webhooks.List(call.ctx, call.getRepoRequest())
}

func (h *Handler) addWebhook(call *exchange, request api.AddWebhookRequest) (api.AddedWebhook, error) {
	return h.config.Repo.Webhooks.Add(call.ctx, call.getRepoRequest(), request)
}

func (h *Handler) removeWebhook(call *exchange, _ struct{}) (api.Webhook, error) {
	return h.config.Repo.Webhooks.Remove(call.ctx, call.getRepoRequest(), call.request.PathValue("id"))
}
