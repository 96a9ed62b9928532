package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func writeStatusReply(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Status{Name: name})
	}
}

// getAnsweringName returns the name of the replica that answers a new client.
func (n *pipeNetwork) getAnsweringName(replicaURLs ...string) string {
	n.t.Helper()
	status, err := n.newClient(client.Config{ReplicaURLs: replicaURLs, ProbeTimeout: 2 * time.Second}).GetStatus(n.t.Context())
	require.NoError(n.t, err)
	return status.Name
}

func TestDegradedReplicaAnswersOnlyIfNoOtherDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		degraded := network.startReplica(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(api.FallbackHeader) == "" {
				writeStatusReply("degraded")(writer, request)
				return
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(writer).Encode(api.Refusef(api.CodeUnavailable, "Slow."+api.DegradedSuffix))
		})
		healthy := network.startReplica(writeStatusReply("healthy"))

		require.Equal(t, "healthy", network.getAnsweringName(degraded, healthy))
		require.Equal(t, "degraded", network.getAnsweringName(degraded))
		network.stopReplica(healthy)
		require.Equal(t, "degraded", network.getAnsweringName(degraded, healthy))
	})
}

func TestRequestInFlightLeavesAReplicaThatBecomesDegraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		hung := network.startReplica(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/healthz" {
				writer.Header().Set(api.DegradedHeader, "true")
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			select {
			case <-request.Context().Done():
			case <-time.After(time.Minute):
				writeStatusReply("hung")(writer, request)
			}
		})
		require.Equal(t, "healthy", network.getAnsweringName(hung, network.startReplica(writeStatusReply("healthy"))))
	})
}
