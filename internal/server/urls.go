package server

import (
	"context"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/peer"
)

const (
	publicURLPath    = "/server/v1/public-url"
	publicURLTimeout = 2 * time.Second
)

// urlDirectory knows the http.public_url of each member. That is a setting of
// each replica and not replicated state, so it asks the members.
type urlDirectory struct {
	network  *peer.Network
	observer clusterObserver
	// lastKnown maps a replica name to its URL, for use while it is unreachable.
	lastKnown sync.Map
}

func newURLDirectory(network *peer.Network, observer clusterObserver, ownURL string) *urlDirectory {
	peer.HandleCall(network, publicURLPath, func(context.Context, string, struct{}) (string, error) { return ownURL, nil })
	directory := &urlDirectory{network: network, observer: observer}
	directory.lastKnown.Store(network.GetName(), ownURL)
	return directory
}

// listReplicas returns the members whose URL is known, in name order.
func (d *urlDirectory) listReplicas(ctx context.Context) api.ReplicaList {
	ctx, cancel := context.WithTimeout(ctx, publicURLTimeout)
	defer cancel()
	members := d.observer.getClusterStatus(ctx).Members
	var calls sync.WaitGroup
	for _, member := range members {
		if !member.IsReachable || member.Name == d.network.GetName() {
			continue
		}
		calls.Go(func() {
			var url string
			if d.network.Call(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, publicURLPath, struct{}{}, &url) == nil {
				d.lastKnown.Store(member.Name, url)
			}
		})
	}
	calls.Wait()

	list := api.ReplicaList{Replicas: []api.Replica{}}
	for _, member := range members {
		if url, ok := d.lastKnown.Load(member.Name); ok && url != "" {
			list.Replicas = append(list.Replicas, api.Replica{Name: member.Name, URL: url.(string)})
		}
	}
	return list
}
