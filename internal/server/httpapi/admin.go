package httpapi

import (
	"net/http"
	"net/http/pprof"

	"causal.example/causal/api"
	"causal.example/causal/internal/probe"
	"causal.example/causal/internal/server/evaluation"
)

// metricsPattern is served while a replica catches up, like statusPattern.
const metricsPattern = "GET /metrics"

// listAdminRoutes returns the routes for accounts, membership and monitoring.
func (h *Handler) listAdminRoutes() []route {
	const userRoot = apiRoot + "/users/{user}"
	small, list, idle := h.gates.small, h.gates.list, h.gates.idle
	return []route{
		{"GET " + apiRoot + "/users", accessClusterAdmin, list, serveQuery(h.listUsers)},
		{"POST " + apiRoot + "/users", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.createUser)},
		{"GET " + userRoot, accessUser, small, serveQuery(h.getUser)},
		{"PUT " + userRoot + "/admin", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.setAdmin)},
		{"PUT " + userRoot + "/quota", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.setQuota)},
		{"GET " + apiRoot + "/quotas", accessClusterAdmin, list, serveQuery(h.listQuotas)},
		{"POST " + userRoot + "/tokens", accessUser, small, serveJSON(h, maxSmallBodySize, h.createToken)},
		{"DELETE " + userRoot + "/tokens/{id}", accessUser, small, serveJSON(h, maxSmallBodySize, h.revokeToken)},
		{"POST " + userRoot + "/resume", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.resumeTokens)},
		{"POST " + userRoot + "/offboard", accessClusterAdmin, h.gates.batch, serveJSON(h, maxSmallBodySize, h.offboardUser)},

		{"GET " + apiRoot + "/repos", accessUser, list, serveQuery(h.listRepositories)},
		{"POST " + apiRoot + "/repos", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.createRepository)},
		{"GET " + repositoryRoot, accessRead, small, serveQuery(h.getRepository)},
		{"PUT " + repositoryRoot + "/settings", accessAdmin, small, serveJSON(h, maxSmallBodySize, h.setSettings)},
		{"GET " + repositoryRoot + "/roles", accessAdmin, list, serveQuery(h.listRoles)},
		{"PUT " + repositoryRoot + "/roles/{user}", accessAdmin, small, serveJSON(h, maxSmallBodySize, h.setRole)},

		{"GET " + apiRoot + "/members", accessClusterAdmin, small, serveQuery(h.listMembers)},
		{"POST " + apiRoot + "/members", accessClusterAdmin, small, serveJSON(h, maxSmallBodySize, h.addMember)},
		{"DELETE " + apiRoot + "/members/{name}", accessClusterAdmin, h.gates.idle, serveJSON(h, maxSmallBodySize, h.removeMember)},
		{"GET " + apiRoot + "/replicas", accessUser, small, serveQuery(h.listReplicas)},

		{metricsPattern, accessUser, small, h.serveMetrics},
		{"GET /debug/pprof/", accessClusterAdmin, idle, adaptHandler(pprof.Index)},
		{"GET /debug/pprof/profile", accessClusterAdmin, idle, adaptHandler(pprof.Profile)},
		{"GET /debug/pprof/stages", accessClusterAdmin, idle, adaptHandler(probe.ServeRecording)},
		{"GET /debug/pprof/trace", accessClusterAdmin, idle, adaptHandler(pprof.Trace)},
	}
}

func adaptHandler(serve http.HandlerFunc) handlerFunc {
	return func(call *exchange) error {
		serve(call, call.request)
		return nil
	}
}

func (h *Handler) serveMetrics(call *exchange) error {
	h.config.Metrics.ServeHTTP(call, call.request)
	return nil
}

func (h *Handler) listUsers(call *exchange) (api.UserList, bool, error) {
	return h.config.Accounts.ListUsers(call.ctx, call.caller)
}

func (h *Handler) createUser(call *exchange, request api.CreateUserRequest) (api.User, error) {
	return h.config.Accounts.CreateUser(call.ctx, call.caller, request)
}

func (h *Handler) getUser(call *exchange) (api.User, bool, error) {
	return h.config.Accounts.GetUser(call.ctx, call.caller, call.request.PathValue("user"))
}

func (h *Handler) setAdmin(call *exchange, request api.SetAdminRequest) (api.User, error) {
	return h.config.Accounts.SetAdmin(call.ctx, call.caller, call.request.PathValue("user"), request.IsAdmin)
}

func (h *Handler) createToken(call *exchange, request strictRequest[api.CreateTokenRequest]) (api.Token, error) {
	return h.config.Accounts.CreateToken(call.ctx, call.caller, call.request.PathValue("user"), request.value)
}

func (h *Handler) revokeToken(call *exchange, _ struct{}) (api.User, error) {
	return h.config.Accounts.RevokeToken(call.ctx, call.caller, call.request.PathValue("user"), call.request.PathValue("id"))
}

func (h *Handler) resumeTokens(call *exchange, _ struct{}) (api.User, error) {
	return h.config.Accounts.ResumeTokens(call.ctx, call.caller, call.request.PathValue("user"))
}

// offboardUser disables the user first, so that they can take no lock between
// the releases. After a failure, repeating the request completes it.
func (h *Handler) offboardUser(call *exchange, _ struct{}) (reply api.OffboardReply, err error) {
	user, err := h.config.Accounts.DisableUser(call.ctx, call.caller, call.request.PathValue("user"))
	if err != nil {
		return reply, err
	}
	defer func() {
		if err != nil {
			err = api.Refusef(api.CodeOutcomeUnknown,
				"User %s is disabled and may still hold locks; repeat the command to release them.\nThe release failed with code %q.", user.Name, api.GetCode(err))
		}
	}()
	list, _, err := h.config.Accounts.ListRepositories(call.ctx, call.caller)
	if err != nil {
		return reply, err
	}
	for _, repository := range list.Repositories {
		request := evaluation.Request{Repository: repository.Name, Caller: call.caller}
		count, err := h.config.Repo.Locks.ReleaseAllOfUser(call.ctx, request, user.Name, "offboarded")
		if err != nil {
			return reply, err
		}
		reply.ReleasedLockCount += count
		if err := h.config.Repo.Pushes.DropPrivateBranchesOfUser(call.ctx, request, user.Name); err != nil {
			return reply, err
		}
		blocking, err := h.config.Repo.Queries.ListBlockingEdits(call.ctx, request, user.Name)
		if err != nil {
			return reply, err
		}
		reply.Blocking = append(reply.Blocking, blocking...)
	}
	return reply, nil
}

func (h *Handler) listRepositories(call *exchange) (api.RepositoryList, bool, error) {
	return h.config.Accounts.ListRepositories(call.ctx, call.caller)
}

func (h *Handler) createRepository(call *exchange, request api.CreateRepositoryRequest) (api.Repository, error) {
	settings := api.RepositorySettings{RequiresBase: request.RequiresBase == nil || *request.RequiresBase}
	return h.config.Accounts.CreateRepository(call.ctx, call.caller, api.Repository{Name: request.Name, RepositorySettings: settings})
}

func (h *Handler) getRepository(call *exchange) (api.Repository, bool, error) {
	return h.config.Accounts.GetRepository(call.ctx, call.caller, call.repository)
}

func (h *Handler) setSettings(call *exchange, settings api.RepositorySettings) (api.Repository, error) {
	return h.config.Accounts.SetSettings(call.ctx, call.caller, call.repository, settings)
}

func (h *Handler) listRoles(call *exchange) (api.RoleList, bool, error) {
	return h.config.Accounts.ListRoles(call.ctx, call.caller, call.repository)
}

func (h *Handler) setRole(call *exchange, request api.SetRoleRequest) (api.SetRoleRequest, error) {
	return request, h.config.Accounts.SetRole(call.ctx, call.caller, call.repository, call.request.PathValue("user"), request.Role)
}
