package artist_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// interceptStockLocks passes the lock requests of alice's git-lfs to handle, until the returned function is called.
func (s *studio) interceptStockLocks(alice artist, handle func(request *http.Request, replica http.Handler)) (stop func()) {
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if isLockRequest(request) {
			handle(request, replica)
			return
		}
		replica.ServeHTTP(writer, request)
	})
	// lfs.url routes only git-lfs through the proxy.
	endpoint, err := url.Parse(s.GetURL("a") + "/info/lfs")
	require.NoError(s.t, err)
	endpoint.Host = strings.TrimPrefix(alice.RunGit("config", "http.proxy"), "http://")
	endpoint.User = url.UserPassword("alice", s.cluster.Tokens["alice"])
	alice.goOnline()
	alice.RunGit("config", "lfs.url", endpoint.String())
	return func() { alice.RunGit("config", "--unset", "lfs.url") }
}

func TestKnownIssueStockLockStaysAfterItsReplyIsLost(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	s.interceptStockLocks(alice, dropReply)

	alice.RunExpectingFailure("Locking "+harbor+" failed", "git", "lfs", "lock", harbor)

	testcluster.FailIfFixed(t, len(s.listLockedPaths("a")) == 0, "no lock remains")
	s.expectLocks(harbor + ":alice")
}

func TestKnownIssueDelayedStockLockRequestTakesAReleasedLock(t *testing.T) {
	// With one replica, no pause or election can make the server take the request for one that has waited there.
	s := startSingleReplicaStudio(t)
	alice := s.join("alice", "a")
	deliveries := make(chan func() *httptest.ResponseRecorder, 1)
	stopIntercepting := s.interceptStockLocks(alice, func(request *http.Request, replica http.Handler) {
		body, _ := io.ReadAll(request.Body)
		delayed := request.Clone(t.Context())
		select {
		case deliveries <- func() *httptest.ResponseRecorder {
			reply := httptest.NewRecorder()
			delayed.Body = io.NopCloser(bytes.NewReader(body))
			replica.ServeHTTP(reply, delayed)
			return reply
		}:
		default: // git-lfs has repeated the request.
		}
		panic(http.ErrAbortHandler)
	})
	alice.RunExpectingFailure("Locking "+harbor+" failed", "git", "lfs", "lock", harbor)
	stopIntercepting()
	require.Len(t, deliveries, 1)
	alice.RunGit("lfs", "lock", harbor)
	alice.RunGit("lfs", "unlock", harbor)

	reply := (<-deliveries)()

	testcluster.FailIfFixed(t, reply.Code == http.StatusConflict, reply.Body)
	s.expectLocks(harbor + ":alice")
}

func TestKnownIssueDelayedStockLockWithOneReplicaURLTakesALockThatAnotherCloneReleased(t *testing.T) {
	s := startSingleReplicaStudio(t)
	desktop, laptop := s.joinWithClone("alice", "a"), s.joinWithClone("alice", "a")
	password := desktop.Run("sh", "-c", "echo url="+s.GetURL("a")+" | git credential fill 2>/dev/null | sed -n 's/^password=//p'")
	laptop.RunGit("lfs", "lock", harbor)
	laptop.RunGit("lfs", "unlock", harbor)
	body := strings.NewReader(`{"path":"` + harbor + `"}`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.GetURL("a")+"/info/lfs/locks", body)
	require.NoError(t, err)
	request.SetBasicAuth("alice", password)

	response, err := http.DefaultClient.Do(request)

	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	testcluster.FailIfFixed(t, response.StatusCode == http.StatusConflict, response.Status)
}
