package httpapi

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/timing"
)

const (
	// A replica that has just started holds a request for up to readinessTimeout,
	// because git-lfs never repeats a lock request.
	readinessTimeout      = 3 * time.Second
	readinessPollInterval = 10 * time.Millisecond
	// A replica that is still not ready after maxStartupDuration is copying its data,
	// which can take hours. It refuses at once, so that clients fail over without delay.
	maxStartupDuration = 10 * time.Second
)

// readiness keeps requests from a state that may be older than what the replica once acknowledged.
type readiness struct {
	getStatus func() consensus.Status
	// unreadySince is when a request first found the replica not ready, or nil.
	unreadySince atomic.Pointer[time.Time]
}

func (r *readiness) waitUntilReady(ctx context.Context) error {
	for waited := time.Duration(0); ; waited += readinessPollInterval {
		status, since := r.getStatus(), r.unreadySince.Load()
		switch {
		case errors.Is(status.Err, consensus.ErrRemoved):
			// It counts as caught up for as long as it keeps its log.
			return refuseUnready(status)
		case status.IsCaughtUp && since == nil:
			return nil
		case status.IsCaughtUp:
			r.unreadySince.Store(nil)
			return nil
		case since == nil:
			since = new(time.Now())
			r.unreadySince.Store(since)
		}
		if waited >= readinessTimeout || time.Since(*since) >= maxStartupDuration || !timing.Sleep(ctx, readinessPollInterval) {
			return refuseUnready(status)
		}
	}
}

func refuseUnready(status consensus.Status) *api.Refusal {
	if errors.Is(status.Err, consensus.ErrReplaced) || errors.Is(status.Err, consensus.ErrDiverged) {
		return api.Refusef(api.CodeNoQuorum,
			"Replica %s is out of service, and its log has the cause. Nothing was changed.\n"+
				"Use another replica, or tell an admin.", status.Name)
	}
	if errors.Is(status.Err, consensus.ErrRemoved) {
		return api.Refusef(api.CodeNoQuorum,
			"Replica %s was removed from the cluster, or is not a member yet. Nothing was changed. Use another replica.\n"+
				"It replays no push that it reported as provisional. If you made one, push it again through another replica.", status.Name)
	}
	advice := "Try again shortly, or use another replica."
	if status.WaitReason != "" {
		advice = "The cluster waits: " + status.WaitReason + "."
	}
	return api.Refusef(api.CodeNoQuorum,
		"Replica %s has not yet caught up with a majority of the replicas. Nothing was changed.\n%s",
		status.Name, advice)
}
