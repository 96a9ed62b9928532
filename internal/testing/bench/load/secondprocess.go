package load

import (
	"slices"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/protocol"
)

// getReadEndpoint returns the endpoint for fetches, lock lists and watchers.
func (o *Office) getReadEndpoint() *protocol.Endpoint {
	if o.SecondProcess != nil {
		return o.SecondProcess.Endpoint
	}
	return o.Endpoint
}

// getPushReplica returns the replica for pushes and LFS uploads.
func (o *Office) getPushReplica() *Office {
	if o.PushesToSecondProcess {
		return o.SecondProcess
	}
	return o
}

func (t *Target) newUploadClient(office int, user *protocol.User) *client.Client {
	return t.newClientForURL(t.Offices[office].getPushReplica().URL, user)
}

// listReplicas returns Offices, followed by their second processes.
func (t *Target) listReplicas() []Office {
	replicas := slices.Clone(t.Offices)
	for _, office := range t.Offices {
		if office.SecondProcess != nil {
			replicas = append(replicas, *office.SecondProcess)
		}
	}
	return replicas
}
