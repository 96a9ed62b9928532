package httpapi

import (
	"cmp"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/pushlog"
)

// listRuleRoutes returns the routes for groups, rules, commit statuses and the push log.
func (h *Handler) listRuleRoutes() []route {
	small, list := h.gates.small, h.gates.list
	return []route{
		{"GET " + apiRoot + "/groups", accessClusterAdmin, list, serveQuery(h.listGroups)},
		{"POST " + apiRoot + "/groups/{group}/members", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.editGroup)},

		{"GET " + repositoryRoot + "/rules", accessRead, list, serveQuery(h.listRules)},
		{"POST " + repositoryRoot + "/rules", accessAdmin, small, serveJSON(h, maxSmallBodySize, h.addRule)},
		{"DELETE " + repositoryRoot + "/rules/{id}", accessAdmin, small, serveJSON(h, maxSmallBodySize, h.removeRule)},
		{"GET " + repositoryRoot + "/statuses/{revision}", accessRead, small, serveQuery(h.listStatuses)},
		{"POST " + repositoryRoot + "/statuses/{revision}", accessWrite, small, serveJSON(h, maxSmallBodySize, h.setStatus)},
		{"GET " + repositoryRoot + "/pushes", accessRead, list, serveQuery(h.listPushes)},
	}
}

func (h *Handler) listGroups(call *exchange) (api.GroupList, bool, error) {
	return h.config.Accounts.ListGroups(call.ctx, call.caller)
}

func (h *Handler) editGroup(call *exchange, request api.EditGroupRequest) (api.Group, error) {
	return h.config.Accounts.EditGroup(call.ctx, call.caller, call.request.PathValue("group"), request)
}

func (h *Handler) listRules(call *exchange) (api.RuleList, bool, error) {
	return h.config.Repo.Access.ListRules(call.ctx, call.getRepoRequest())
}

func (h *Handler) addRule(call *exchange, rule strictRequest[api.Rule]) (api.Rule, error) {
	return h.config.Repo.Access.AddRule(call.ctx, call.getRepoRequest(), rule.value)
}

func (h *Handler) removeRule(call *exchange, _ struct{}) (api.Rule, error) {
	return h.config.Repo.Access.RemoveRule(call.ctx, call.getRepoRequest(), call.request.PathValue("id"))
}

func (h *Handler) listStatuses(call *exchange) (api.CommitStatusList, bool, error) {
	return h.config.Repo.Access.ListStatuses(call.ctx, call.getRepoRequest(), call.request.PathValue("revision"))
}

func (h *Handler) setStatus(call *exchange, status api.CommitStatus) (api.CommitStatus, error) {
	return h.config.Repo.Access.SetStatus(call.ctx, call.getRepoRequest(), call.request.PathValue("revision"), status)
}

func (h *Handler) listPushes(call *exchange) (api.PushLog, bool, error) {
	limit, err := call.getNumberParameter("limit")
	if err != nil {
		return api.PushLog{}, false, err
	}
	parameters := call.request.URL.Query()
	return pushlog.List(call.ctx, h.config.Repo.Evaluator, call.getRepoRequest(), pushlog.Query{
		Cursor: parameters.Get("cursor"), IsNewest: parameters.Get("newest") == "true",
		Limit: int(min(cmp.Or(limit, pushlog.DefaultPageSize), pushlog.MaxPageSize)),
	})
}
