package remote

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// healthTransport answers each request after delay.
type healthTransport struct {
	delay      time.Duration
	status     int
	isDegraded bool
}

func (h healthTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-time.After(h.delay):
	}
	response := &http.Response{StatusCode: h.status, Header: http.Header{}, Body: http.NoBody}
	if h.isDegraded {
		response.Header.Set(api.DegradedHeader, "true")
	}
	return response, nil
}

func TestCommandReturnsToAMarkedReplicaOnlyIfItReportsItsRecoveryQuickly(t *testing.T) {
	for name, test := range map[string]struct {
		replica       healthTransport
		expectedIndex int
	}{
		"recovered":      {healthTransport{delay: time.Millisecond, status: http.StatusOK}, 0},
		"still degraded": {healthTransport{status: http.StatusOK, isDegraded: true}, 1},
		"failed":         {healthTransport{status: http.StatusServiceUnavailable}, 1},
		"starved":        {healthTransport{delay: time.Second, status: http.StatusOK}, 1},
	} {
		markerPath := filepath.Join(t.TempDir(), degradedMarkerName)
		require.NoError(t, os.WriteFile(markerPath, nil, 0o666))
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			require.NoError(t, os.Chtimes(markerPath, start, start))
			origin := &Remote{ReplicaURLs: []string{"http://own.invalid", "http://next.invalid"}, degradedMarkerPath: markerPath}
			require.Equal(t, test.expectedIndex, origin.getFirstReplicaIndex(t.Context(), &http.Client{Transport: test.replica}), name)
			require.LessOrEqual(t, time.Since(start), recoveryProbeTimeout, name)
			_, err := os.Stat(markerPath)
			require.Equal(t, test.expectedIndex == 0, os.IsNotExist(err), name)
		})
	}
}

// transportsByHost routes each request to the transport of its host.
type transportsByHost map[string]http.RoundTripper

func (t transportsByHost) RoundTrip(request *http.Request) (*http.Response, error) {
	return t[request.URL.Host].RoundTrip(request)
}

func TestSilentOwnReplicaIsMarkedOnlyIfAnotherAnswers(t *testing.T) {
	silent := healthTransport{delay: time.Hour}
	for next, isMarked := range map[healthTransport]bool{{status: http.StatusOK}: true, silent: false} {
		markerPath := filepath.Join(t.TempDir(), degradedMarkerName)
		synctest.Test(t, func(t *testing.T) {
			origin := &Remote{ReplicaURLs: []string{"http://own.invalid", "http://next.invalid"}, degradedMarkerPath: markerPath}
			transport := epochRecorder{RoundTripper: transportsByHost{"own.invalid": silent, "next.invalid": next}, remote: origin}
			server, err := client.New(client.Config{
				ReplicaURLs: origin.ReplicaURLs, HTTPClient: &http.Client{Transport: transport}, AttemptTimeout: attemptTimeout, ProbeTimeout: probeTimeout,
			})
			require.NoError(t, err)
			_, _ = server.GetStatus(t.Context()) // The next replica's reply has no body.
			_, err = os.Stat(markerPath)
			require.Equal(t, isMarked, err == nil)
		})
	}
}
