package server

import (
	"context"
	"slices"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
)

const (
	memberStatusPath    = "/server/v1/member-status"
	memberStatusTimeout = 2 * time.Second
)

// clusterObserver describes the members to operators and clients.
type clusterObserver struct {
	network   *peer.Network
	getStatus func() consensus.Status
}

// memberReport is one working replica's view of the members.
type memberReport struct {
	Leader  string
	Members []consensus.MemberStatus
}

func newClusterObserver(network *peer.Network, getStatus func() consensus.Status) clusterObserver {
	peer.HandleCall(network, memberStatusPath, func(context.Context, string, struct{}) (memberReport, error) {
		status := getStatus()
		return memberReport{Leader: status.Leader, Members: status.Members}, status.Err
	})
	return clusterObserver{network: network, getStatus: getStatus}
}

// getClusterStatus returns this replica's status. A failed replica has left the consensus protocol and
// cannot judge its peers, so it takes Leader and Members from the first peer that answers, and is itself
// not reachable.
func (o clusterObserver) getClusterStatus(ctx context.Context) consensus.Status {
	status := o.getStatus()
	if status.Err == nil {
		return status
	}
	if report, isAnswered := o.askPeers(ctx, status); isAnswered {
		status.Leader, status.Members = report.Leader, report.Members
	}
	status.Members = slices.Clone(status.Members)
	for index, member := range status.Members {
		if member.Name == status.Name {
			status.Members[index].IsReachable = false
		}
	}
	return status
}

func (o clusterObserver) askPeers(ctx context.Context, status consensus.Status) (memberReport, bool) {
	ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	reports := make(chan memberReport, len(status.Members))
	for _, member := range status.Members {
		if member.Name == status.Name {
			continue
		}
		go func() {
			var report memberReport
			address := peer.Address{Name: member.Name, HostPort: member.Address}
			if o.network.Call(ctx, address, memberStatusPath, struct{}{}, &report) == nil {
				reports <- report
			}
		}()
	}
	select {
	case report := <-reports:
		return report, true
	case <-ctx.Done():
		return memberReport{}, false
	}
}
