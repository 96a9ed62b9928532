package httpapi

import (
	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/webui"
	"causal.example/causal/internal/storage/state"
)

var errNoProvider = api.Refusef(api.CodeConflict, "This replica has no identity provider: its configuration lacks [oidc]. Users sign in with a token from an admin.")

// listSignInRoutes returns the routes of device sign-ins and identities.
func (h *Handler) listSignInRoutes() []route {
	return []route{
		{"POST " + api.DeviceSignInPath, accessDelegated, h.gates.page, serveJSON(h, maxSmallBodySize, h.pollDeviceSignIn)},
		{"PUT " + apiRoot + "/users/{user}/identity", accessClusterAdmin, h.gates.small, serveJSON(h, maxSmallBodySize, h.linkIdentity)},
	}
}

func (h *Handler) pollDeviceSignIn(call *exchange, request api.DeviceSignInRequest) (api.DeviceSignInReply, error) {
	if h.config.Provider == nil {
		return api.DeviceSignInReply{}, errNoProvider
	}
	// A cut-off replica would never see the approval. The refusal makes the client try another one.
	if !h.config.Node.GetStatus().HasQuorum {
		return api.DeviceSignInReply{}, state.RefuseWithoutQuorum(consensus.ErrNoQuorum)
	}
	reply, err := h.config.Accounts.PollDevice(call.ctx, request)
	reply.VerificationURL = h.config.Provider.GetServerURL() + webui.DevicePath
	return reply, err
}

func (h *Handler) linkIdentity(call *exchange, request api.LinkRequest) (api.User, error) {
	issuer := ""
	if h.config.Provider != nil {
		issuer = h.config.Provider.GetIssuer()
	} else if request.Subject != "" {
		return api.User{}, errNoProvider
	}
	return h.config.Accounts.LinkIdentity(call.ctx, call.caller, call.request.PathValue("user"), issuer, request)
}
