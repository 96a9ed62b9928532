package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func startReplicaStub(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func writeStatusReply(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Status{Name: name})
	}
}

// getAnsweringName returns the name of the replica that answers a new client.
func getAnsweringName(t *testing.T, replicaURLs ...string) string {
	t.Helper()
	caller, err := client.New(client.Config{ReplicaURLs: replicaURLs, ProbeTimeout: 2 * time.Second})
	require.NoError(t, err)
	status, err := caller.GetStatus(t.Context())
	require.NoError(t, err)
	return status.Name
}

func TestDegradedReplicaAnswersOnlyIfNoOtherDoes(t *testing.T) {
	t.Parallel()
	degraded := startReplicaStub(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(api.FallbackHeader) == "" {
			writeStatusReply("degraded")(writer, request)
			return
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(writer).Encode(api.Refusef(api.CodeUnavailable, "Slow."+api.DegradedSuffix))
	})
	healthy := startReplicaStub(t, writeStatusReply("healthy"))

	require.Equal(t, "healthy", getAnsweringName(t, degraded.URL, healthy.URL))
	require.Equal(t, "degraded", getAnsweringName(t, degraded.URL))
	healthy.Close()
	require.Equal(t, "degraded", getAnsweringName(t, degraded.URL, healthy.URL))
}

func TestRequestInFlightLeavesAReplicaThatBecomesDegraded(t *testing.T) {
	t.Parallel()
	hung := startReplicaStub(t, func(writer http.ResponseWriter, request *http.Request) {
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
	require.Equal(t, "healthy", getAnsweringName(t, hung.URL, startReplicaStub(t, writeStatusReply("healthy")).URL))
}
