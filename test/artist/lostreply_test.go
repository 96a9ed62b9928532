package artist_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// routeThroughProxy sends the requests of a's clone to handle until goOnline.
// replica forwards a request to replica a.
func (s *studio) routeThroughProxy(a artist, handle func(writer http.ResponseWriter, request *http.Request, replica http.Handler)) {
	replicaURL, err := url.Parse(s.cluster.GetReplica("a").URL)
	require.NoError(s.t, err)
	replica := httputil.NewSingleHostReverseProxy(replicaURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { handle(writer, request, replica) }))
	s.t.Cleanup(proxy.Close)
	a.RunGit("config", "http.proxy", proxy.URL)
}

// dropReply forwards request, and closes the connection in place of the reply.
func dropReply(request *http.Request, replica http.Handler) {
	replica.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

func TestRepeatingARetractWithAnUnknownOutcomeVoidsOneEdit(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	studio.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/retract") {
			dropReply(request, replica)
		}
		replica.ServeHTTP(writer, request)
	})
	listVoidFlags := func() []bool {
		chain, _, err := studio.NewClient("alice", "a").GetChain(t.Context(), client.ChainQuery{Scope: api.DefaultScope, Path: harbor})
		require.NoError(t, err)
		return []bool{chain.Links[0].Void, chain.Links[1].Void}
	}

	alice.expectRefusal(exitOutcomeUnknown, "retract", harbor)
	alice.goOnline()
	alice.runCausal("retract", harbor)
	require.Equal(t, []bool{false, true}, listVoidFlags())

	alice.runCausal("retract", harbor)
	require.Equal(t, []bool{true, true}, listVoidFlags())
}

func TestSubmitKeepsAnUnknownOutcomeWhenItsRetryFails(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	var hasPushed atomic.Bool
	studio.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		switch {
		case strings.HasSuffix(request.URL.Path, "/git-receive-pack") && !hasPushed.Swap(true):
			dropReply(request, replica)
		case strings.Contains(request.URL.Path, ".git/") && hasPushed.Load():
			writer.WriteHeader(http.StatusBadGateway)
		default:
			replica.ServeHTTP(writer, request)
		}
	})
	alice.WriteFile(notes, "new\n")

	alice.expectRefusal(exitOutcomeUnknown, "submit", "-m", "Add a note")

	studio.expectPushed("main", notes, "new\n")
}

func TestSubmitReportsAnUnconfirmedReleaseAsQueued(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", harbor, docks)
	alice.CommitFile(harbor, "harbor v1")
	alice.WriteFile(docks, "uncommitted")
	studio.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/locks/release") {
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(writer, request)
	})

	output := alice.runCausal("submit")
	require.Contains(t, output, "Queued the release of "+harbor)
	require.NotContains(t, output, "Unlocked")
	studio.expectLocks(harbor+":alice", docks+":alice")

	alice.goOnline()
	alice.runCausal("status")
	studio.expectLocks(docks + ":alice")
}

func TestSubmitFetchesItsResultFromAnotherReplica(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	studio.join("bob", "a").edit(docks, "docks v1")
	var hasPushed atomic.Bool
	studio.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if hasPushed.Load() && "http://"+request.Host == studio.cluster.GetReplica("a").URL {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		hasPushed.CompareAndSwap(false, strings.HasSuffix(request.URL.Path, "/git-receive-pack"))
		replica.ServeHTTP(writer, request)
	})
	alice.WriteFile(notes, "new\n")

	alice.runCausal("submit", "-m", "Add a note")

	alice.expectFile(docks, "docks v1")
}
