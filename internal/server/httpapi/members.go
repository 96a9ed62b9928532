package httpapi

import (
	"context"
	"errors"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/state"
)

// membershipTimeout bounds one change of the member table.
const membershipTimeout = 30 * time.Second

func (h *Handler) listReplicas(call *exchange) (api.ReplicaList, bool, error) {
	return h.config.ListReplicas(call.ctx), false, nil
}

func (h *Handler) listMembers(call *exchange) (api.MemberList, bool, error) {
	isStale := h.config.Database.ReadBarrier(call.ctx) != nil
	return describeMembers(h.config.GetClusterStatus(call.ctx)), isStale, nil
}

func (h *Handler) addMember(call *exchange, member api.Member) (api.MemberList, error) {
	if err := errors.Join(peer.ValidateName(member.Name), config.ValidateHostPort(member.Address)); err != nil {
		return api.MemberList{}, api.Refusef(api.CodeInvalid, "%v", err)
	}
	return h.changeMembership(call, "member added", member.Name, func(ctx context.Context) error {
		return h.config.Node.AddMember(ctx, consensus.Member{Name: member.Name, Address: member.Address, Role: consensus.Role(member.Role)})
	})
}

func (h *Handler) removeMember(call *exchange, _ struct{}) (api.MemberList, error) {
	name := call.request.PathValue("name")
	if err := h.authorizeMembershipChange(call.ctx, call); err != nil {
		return api.MemberList{}, err
	}
	removal := objectsync.Removal{Name: name, SkipsLost: call.request.URL.Query().Get("skip_lost") == "true"}
	if err := h.config.Objects.PrepareRemoval(call.ctx, removal); err != nil {
		return api.MemberList{}, api.Refusef(api.CodeConflict,
			"Without %s, acknowledged objects might lack a majority. Nothing was changed.\n%v\n"+
				"Fix that and repeat the removal. If an object can only be at a replica that is gone for good, add --skip-lost.", name, err)
	}
	return h.changeMembership(call, "member removed", name, func(ctx context.Context) error {
		return h.config.Node.RemoveMember(ctx, name)
	})
}

// authorizeMembershipChange checks the caller's rights after a barrier, since the member table is outside the
// state's transactions.
func (h *Handler) authorizeMembershipChange(ctx context.Context, call *exchange) error {
	return h.config.Database.ReadCurrent(ctx, func(view *state.View) error { return call.caller.AuthorizeClusterAdmin(view) })
}

// changeMembership runs change and logs event.
func (h *Handler) changeMembership(call *exchange, event, name string, change func(context.Context) error) (api.MemberList, error) {
	ctx, cancel := context.WithTimeout(call.ctx, membershipTimeout)
	defer cancel()
	if err := h.authorizeMembershipChange(ctx, call); err != nil {
		return api.MemberList{}, err
	}
	switch err := change(ctx); {
	case errors.Is(err, consensus.ErrInvalidMembership):
		return api.MemberList{}, api.Refusef(api.CodeConflict, "%v", err)
	case errors.Is(err, consensus.ErrNoQuorum):
		return api.MemberList{}, state.RefuseWithoutQuorum(err)
	case err != nil:
		return api.MemberList{}, api.Refusef(api.CodeOutcomeUnknown, "The change may or may not take effect (%v). Check with: causald member list", err)
	}
	h.config.Logger.Info(event, "actor", call.caller.Name, "member", name)
	return describeMembers(h.config.Node.GetStatus()), nil
}

func describeMembers(status consensus.Status) api.MemberList {
	list := api.MemberList{Members: []api.MemberStatus{}}
	for _, member := range status.Members {
		list.Members = append(list.Members, api.MemberStatus{
			Member:           api.Member{Name: member.Name, Address: member.Address, Role: string(member.Role)},
			IsLeader:         member.Name == status.Leader,
			IsLearner:        member.IsLearner,
			IsReachable:      member.IsReachable,
			Lag:              member.Lag,
			RoundTripSeconds: member.RoundTrip.Seconds(),
		})
	}
	return list
}
