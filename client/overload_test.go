package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// overloadedReplica refuses requests with a retry time of 7 s until readyTime.
type overloadedReplica struct {
	readyTime    time.Time
	requestCount int
}

func (r *overloadedReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	r.requestCount++
	recorder := httptest.NewRecorder()
	if time.Now().Before(r.readyTime) {
		recorder.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(recorder).Encode(api.Refusal{Code: api.CodeUnavailable, RetryAfterSeconds: 7})
	} else {
		grantLock(recorder, request)
	}
	return recorder.Result(), nil
}

func TestACallWaitsForTheRetryTimeOfAnOverloadedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		config               client.Config
		expectedRequestCount int
		expectedDelay        time.Duration
	}{
		"one attempt":           {client.Config{}, 1, 7 * time.Second},
		"retry timeout":         {client.Config{RetryTimeout: time.Minute}, 4, 0},
		"overload timeout":      {client.Config{OverloadTimeout: time.Minute}, 4, 0},
		"overload outlasts it":  {client.Config{OverloadTimeout: 10 * time.Second}, 2, 7 * time.Second},
		"retry time exceeds it": {client.Config{RetryTimeout: time.Second}, 1, 7 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			replica := &overloadedReplica{readyTime: time.Now().Add(20 * time.Second)}
			test.config.ReplicaURLs, test.config.HTTPClient = []string{"http://a.example"}, &http.Client{Transport: replica}
			_, err := newClient(t, test.config).Lock(t.Context(), api.LockRequest{Paths: []string{"a"}})
			require.Equal(t, test.expectedDelay, api.GetRetryDelay(err), name)
			require.Equal(t, test.expectedDelay == 0, err == nil, name)
			require.Equal(t, test.expectedRequestCount, replica.requestCount, name)
		})
	}
}

func TestTheRetryTimeOfAPushIsReadFromItsReason(t *testing.T) {
	require.Equal(t, 12, api.ParseRetryAfterSeconds("unavailable: At its limit. "+fmt.Sprintf(api.RetryAfterFormat, 12)))
	require.Zero(t, api.ParseRetryAfterSeconds("unavailable: Retry after lunch."))
}
