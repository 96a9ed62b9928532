package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func startReplica(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func refuseWith(code api.Code) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(code.GetHTTPStatus())
		_ = json.NewEncoder(writer).Encode(api.Refusef(code, "refused"))
	}
}

func grantLock(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(writer, `{"locks":[{"id":"1"}]}`)
}

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func neverReply(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func newClient(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	config.Repository, config.User, config.Token = "game", "alice", "token"
	c, err := client.New(config)
	require.NoError(t, err)
	return c
}

func TestOutcomeOfAWriteAcrossReplicas(t *testing.T) {
	truncateReply := func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"locks":[`) }
	refuseRepetition := func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusConflict)
		fmt.Fprintf(writer, `{"code":"behind","is_final":%t}`, request.Header.Get(api.RepeatHeader) == "true")
	}
	failInProxy := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }
	for name, testCase := range map[string]struct {
		replicas []http.HandlerFunc
		expected api.Code
	}{
		"a refusal is final":                    {[]http.HandlerFunc{refuseWith(api.CodeHeld), grantLock}, api.CodeHeld},
		"no quorum fails over":                  {[]http.HandlerFunc{refuseWith(api.CodeNoQuorum), grantLock}, ""},
		"a dropped connection is unknown":       {[]http.HandlerFunc{dropConnection}, api.CodeOutcomeUnknown},
		"a truncated reply is unknown":          {[]http.HandlerFunc{truncateReply}, api.CodeOutcomeUnknown},
		"a proxy's error is unknown":            {[]http.HandlerFunc{failInProxy}, api.CodeOutcomeUnknown},
		"no quorum does not hide unknown":       {[]http.HandlerFunc{dropConnection, refuseWith(api.CodeNoQuorum)}, api.CodeOutcomeUnknown},
		"a failed login does not hide unknown":  {[]http.HandlerFunc{dropConnection, refuseWith(api.CodeUnauthenticated)}, api.CodeOutcomeUnknown},
		"a plain refusal does not hide unknown": {[]http.HandlerFunc{dropConnection, refuseWith(api.CodeBehind)}, api.CodeOutcomeUnknown},
		"a final refusal settles the unknown":   {[]http.HandlerFunc{dropConnection, refuseRepetition}, api.CodeBehind},
	} {
		t.Run(name, func(t *testing.T) {
			var config client.Config
			for _, handler := range testCase.replicas {
				config.ReplicaURLs = append(config.ReplicaURLs, startReplica(t, handler))
			}
			_, err := newClient(t, config).Lock(t.Context(), api.LockRequest{})
			if code := api.GetCode(err); code != testCase.expected || (err == nil) != (code == "") {
				t.Fatalf("the code is %q (%v); expected %q", code, err, testCase.expected)
			}
		})
	}
}

func TestUnknownRouteAdvisesAnUpgrade(t *testing.T) {
	replicaURL := startReplica(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(writer).Encode(api.Refusef(api.CodeNotFound, `There is no route POST "/locks".`))
	})

	_, err := newClient(t, client.Config{ReplicaURLs: []string{replicaURL}}).Lock(t.Context(), api.LockRequest{Paths: []string{"a"}})

	require.ErrorContains(t, err, "upgrade the replicas")
}

func TestWriteThatWasNeverSentIsUnavailable(t *testing.T) {
	errUnreachable := errors.New("unreachable")
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errUnreachable }}
	c := newClient(t, client.Config{ReplicaURLs: []string{startReplica(t, grantLock)}, HTTPClient: &http.Client{Transport: transport}})
	if _, err := c.Lock(t.Context(), api.LockRequest{}); api.GetCode(err) != api.CodeUnavailable || !errors.Is(err, errUnreachable) {
		t.Fatalf("the error is %v; expected unavailable with its cause", err)
	}
}

func TestFailoverRepeatsTheRequestIDAndStaysAtTheWorkingReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, requestIDs := newPipeNetwork(t), make(chan string, 3)
		record := func(handler http.HandlerFunc) string {
			return network.startReplica(func(writer http.ResponseWriter, request *http.Request) {
				requestIDs <- request.Header.Get(api.RequestIDHeader)
				handler(writer, request)
			})
		}
		replicaURLs := []string{record(neverReply), record(grantLock)}
		c := network.newClient(client.Config{ReplicaURLs: replicaURLs, AttemptTimeout: 2 * time.Second})
		for range 2 {
			if _, err := c.Lock(t.Context(), api.LockRequest{}); err != nil {
				t.Fatal(err)
			}
		}
		if first, retry, second := <-requestIDs, <-requestIDs, <-requestIDs; first == "" || retry != first || second == first {
			t.Fatalf("the request ids are %q, %q and %q; expected only the first two to be equal", first, retry, second)
		}
		if c.GetReplicaURL() != replicaURLs[1] {
			t.Fatalf("the preferred replica is %s; expected %s", c.GetReplicaURL(), replicaURLs[1])
		}
	})
}

func TestOnlyRetryTimeoutRepeatsAnAttempt(t *testing.T) {
	for retryTimeout, expectedCount := range map[time.Duration]int32{0: 1, time.Minute: 3} {
		var attemptCount atomic.Int32
		replicaURL := startReplica(t, func(writer http.ResponseWriter, request *http.Request) {
			if attemptCount.Add(1) < 3 {
				dropConnection(writer, request)
			}
			grantLock(writer, request)
		})
		_, err := newClient(t, client.Config{ReplicaURLs: []string{replicaURL}, RetryTimeout: retryTimeout}).Lock(t.Context(), api.LockRequest{})
		if attemptCount.Load() != expectedCount || (err == nil) != (retryTimeout > 0) {
			t.Errorf("RetryTimeout %v made %d attempts and returned %v; expected %d", retryTimeout, attemptCount.Load(), err, expectedCount)
		}
	}
}

func TestReadReportsAStaleReply(t *testing.T) {
	replicaURL := startReplica(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(api.StaleHeader, "true")
		grantLock(writer, request)
	})
	locks, isStale, err := newClient(t, client.Config{ReplicaURLs: []string{replicaURL}}).ListLocks(t.Context(), client.LockFilter{})
	if err != nil || !isStale || len(locks) != 1 {
		t.Fatalf("ListLocks returned %v, isStale=%t, %v; expected one stale lock", locks, isStale, err)
	}
}

func TestWatchDropsAnEventThatWasCutOff(t *testing.T) {
	replicaURL := startReplica(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, ": heartbeat\n\nid: 1-7\r\ndata: {\"records\":[{\"path\":\"a\"}]}\r\n\r\nid: 1-8\ndata: {}\n")
	})
	stream, err := newClient(t, client.Config{ReplicaURLs: []string{replicaURL}}).Watch(t.Context(), client.FeedQuery{})
	require.NoError(t, err)
	defer stream.Close()
	if changes, err := stream.ReadEvent(); err != nil || changes.Cursor != "1-7" || len(changes.Records) != 1 {
		t.Fatalf("the first event is %+v, %v", changes, err)
	}
	if changes, err := stream.ReadEvent(); !client.IsRetryable(err) {
		t.Fatalf("the second event is %+v, %v; expected a retryable error", changes, err)
	}
}

func TestDownloadChecksTheHashAndKeepsTheTokenFromThirdParties(t *testing.T) {
	storeURL := startReplica(t, func(writer http.ResponseWriter, request *http.Request) {
		if header := request.Header.Get("Authorization"); header != "" {
			t.Errorf("the object store received Authorization %q", header)
		}
		fmt.Fprint(writer, "content")
	})
	replicaURL := startReplica(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"objects":[{"actions":{"download":{"href":%q}}}]}`, storeURL+"/object")
	})
	c := newClient(t, client.Config{ReplicaURLs: []string{replicaURL}})
	var content bytes.Buffer
	if err := c.DownloadObject(t.Context(), client.HashObject([]byte("content")), &content); err != nil || content.String() != "content" {
		t.Fatalf("the download is %q, %v", content.String(), err)
	}
	if err := c.DownloadObject(t.Context(), client.HashObject([]byte("another")), io.Discard); err == nil {
		t.Fatal("a download with the wrong hash succeeded")
	}
}

func TestProbesLeaveOnlyASilentReplicaThatHasAnAlternative(t *testing.T) {
	// grantAfterProbes answers a lock request once three probes have arrived, which go to handleProbe.
	grantAfterProbes := func(handleProbe http.HandlerFunc) http.HandlerFunc {
		var probeCount atomic.Int32
		isProbed := make(chan struct{})
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/healthz" {
				<-isProbed
				grantLock(writer, request)
				return
			}
			if probeCount.Add(1) == 3 {
				close(isProbed)
			}
			handleProbe(writer, request)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		for name, testCase := range map[string]struct {
			first, second http.HandlerFunc
			expectedIndex int
		}{
			"a paused replica": {neverReply, grantLock, 1},
			"a slow request":   {grantAfterProbes(grantLock), grantLock, 0},
			"a congested link": {grantAfterProbes(neverReply), dropConnection, 0},
		} {
			network := newPipeNetwork(t)
			replicaURLs := []string{network.startReplica(testCase.first), network.startReplica(testCase.second)}
			c := network.newClient(client.Config{ReplicaURLs: replicaURLs, ProbeTimeout: time.Second})
			_, err := c.Lock(t.Context(), api.LockRequest{})
			require.NoError(t, err, name)
			require.Equal(t, replicaURLs[testCase.expectedIndex], c.GetReplicaURL(), name)
		}
	})
}

func TestAttemptTimeoutGrowsWithTheSizeOfARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptTimeout = 50 * time.Millisecond
		network := newPipeNetwork(t)
		replicaURL := network.startReplica(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body) // A pipe has no buffer.
			time.Sleep(4 * attemptTimeout)
			grantLock(writer, request)
		})
		c := network.newClient(client.Config{ReplicaURLs: []string{replicaURL}, AttemptTimeout: attemptTimeout})
		if _, err := c.Release(t.Context(), api.ReleaseRequest{LockIDs: make([]string, api.MaxBatchSize)}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestDownloadThatEndsEarlyIsNotCalledUnreachable(t *testing.T) {
	var url string
	url = startReplica(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			fmt.Fprintf(writer, `{"objects":[{"oid":"0","size":2,"actions":{"download":{"href":"%s/object"}}}]}`, url)
			return
		}
		writer.Header().Set("Content-Length", "2")
		fmt.Fprint(writer, "1")
	})
	err := newClient(t, client.Config{ReplicaURLs: []string{url}}).DownloadObject(t.Context(), client.Object{OID: "0", Size: 2}, io.Discard)
	require.ErrorContains(t, err, "found its copy corrupt")
	require.NotContains(t, err.Error(), "cannot reach")
	require.True(t, client.IsRetryable(err))
}
