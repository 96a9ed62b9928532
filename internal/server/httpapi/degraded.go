package httpapi

import (
	"causal.example/causal/api"
)

// grantPatterns are the routes that grant locks.
var grantPatterns = map[string]bool{
	"POST " + lfsRoot + "/locks":              true,
	"POST " + repositoryRoot + "/locks":       true,
	"POST " + repositoryRoot + "/locks/queue": true,
}

// refuseIfDegraded sends clients to the faster replicas. It refuses every lock request, and other requests only if
// their client has another replica to try. A lock request is never forwarded, because only the replica that its client
// called knows when it arrived and whether its reply did: see journal/bugs/forwarded-locks-broke-promises.md.
func (h *Handler) refuseIfDegraded(call *exchange, row route) error {
	status, hasFallback := h.config.Node.GetStatus(), call.request.Header.Get(api.FallbackHeader) == "true"
	reason := status.Degradation.Description
	if reason == "" && hasFallback && status.HasQuorum && h.lacksRoomForReplay(call.repository) {
		reason = "its disk has no room to replay its provisional pushes"
	}
	if reason == "" {
		return nil
	}
	call.Header().Set(api.DegradedHeader, "true")
	if row.pattern == statusPattern || !grantPatterns[row.pattern] && !hasFallback {
		return nil
	}
	return api.Refusef(api.CodeUnavailable, "Replica %s is degraded: %s. Nothing was changed."+api.DegradedSuffix, status.Name, reason)
}

// lacksRoomForReplay reports whether this replica serves older tips of repository than the others, and refuses
// pushes to them, until its disk has room.
func (h *Handler) lacksRoomForReplay(repository string) bool {
	return h.config.Repo.Provisional.CountProvisionalPushes() > 0 && h.config.Repo.Provisional.HasProvisionalTips(repository) && !h.config.Objects.Git.HasSpaceForPacks(repository)
}
