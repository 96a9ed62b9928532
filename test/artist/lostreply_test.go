package artist_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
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

// submitWithLostReply runs "git causal submit" with arguments in the clone of a, and returns the reported revision. The
// push with lostPushNumber, which counts from 1, lands, and its reply is dropped after runAfterLanding has returned.
// No later push reaches the replica until the clone has read the branch, and none at all if failsLaterPushes is set.
func (s *studio) submitWithLostReply(a artist, lostPushNumber int32, failsLaterPushes bool, runAfterLanding func(), arguments ...string) string {
	var pushCount atomic.Int32
	var hasReadBranch atomic.Bool
	hasLanded, isReplyDue := make(chan struct{}), make(chan struct{})
	s.routeThroughProxy(a, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			switch pushNumber := pushCount.Add(1); {
			case pushNumber == lostPushNumber:
				replica.ServeHTTP(httptest.NewRecorder(), request)
				close(hasLanded)
				<-isReplyDue
				panic(http.ErrAbortHandler)
			case pushNumber > lostPushNumber && (failsLaterPushes || !hasReadBranch.Load()):
				panic(http.ErrAbortHandler)
			}
		}
		if strings.HasSuffix(request.URL.Path, "/branch") && pushCount.Load() >= lostPushNumber {
			hasReadBranch.Store(true)
		}
		replica.ServeHTTP(writer, request)
	})
	ctx, cancel := context.WithCancel(s.t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() {
		defer close(isReplyDue)
		select {
		case <-hasLanded:
			runAfterLanding()
		case <-ctx.Done():
		}
	})
	var result struct{ Revision string }
	a.readJSON(&result, append([]string{"submit"}, arguments...)...)
	a.goOnline()
	return result.Revision
}

func TestSubmitWhoseReplyIsLostReportsItsOwnRevision(t *testing.T) {
	t.Parallel()
	for _, landing := range []string{"fast-forward", "merge by the server", "merge by the clone"} {
		for _, failsLaterPushes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, later pushes fail: %t", landing, failsLaterPushes), func(t *testing.T) {
				s := newStudio(t)
				bob := s.join("bob", "a")
				bob.CommitFile(notes, "1\n2\n3\n4\n5\n")
				bob.runCausal("submit")
				alice := s.join("alice", "a")
				alice.runCausal("lock", harbor)
				alice.WriteFile(harbor, "harbor by alice")
				alice.WriteFile(notes, "alice\n2\n3\n4\n5\n")
				lostPushNumber := int32(1)
				switch landing {
				case "merge by the server":
					bob.edit(docks, "docks by bob")
				case "merge by the clone":
					bob.CommitFile(notes, "1\n2\n3\n4\nbob\n")
					bob.runCausal("submit")
					lostPushNumber = 2
				}

				var expectedRevision string
				revision := s.submitWithLostReply(alice, lostPushNumber, failsLaterPushes, func() {
					bob.RunGit("pull")
					expectedRevision = bob.GetRevision("HEAD")
					bob.edit(harbor, "harbor by bob")
				}, "-m", "Edit the harbor")

				require.Equal(t, expectedRevision, revision)
				require.Equal(t, expectedRevision, alice.GetRevision("HEAD"))
				require.Equal(t, bob.GetRevision("HEAD"), alice.GetRevision("origin/main"))
				alice.expectFile(harbor, "harbor by alice")
				s.expectPushed("main", harbor, "harbor by bob")
				s.expectLocks()
			})
		}
	}
}

// The lock request for a file that was saved during the submit has the reported revision as its base.
func TestSubmitWhoseReplyIsLostDoesNotRelockAFileThatLacksALaterEdit(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor by alice")

	s.submitWithLostReply(alice, 1, false, func() {
		bob.RunGit("pull")
		bob.edit(harbor, "harbor by bob")
		alice.WriteFile(harbor, "harbor saved during the submit")
	}, "-m", "Edit the harbor")

	alice.expectFile(harbor, "harbor saved during the submit")
	s.expectLocks()
}

func TestSubmitWhoseReplyIsLostCreatesItsBranchWithAnUpstream(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(notes, "alice\n")
	expectedRevision := alice.GetRevision("HEAD")

	revision := s.submitWithLostReply(alice, 1, false, func() {
		bob.RunGit("fetch")
		bob.RunGit("switch", "props")
		bob.CommitFile(notes, "bob\n")
		bob.runCausal("submit")
	})

	require.Equal(t, expectedRevision, revision)
	require.Equal(t, bob.GetRevision("HEAD"), alice.GetRevision("@{upstream}"))
}

func TestSubmitWhoseReplyIsLostIsResentAfterARestore(t *testing.T) {
	s, restore := startStudioWithTeamBranch(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("switch", "team")
	alice.CommitFile(notes, "alice\n")
	revision := s.submitWithLostReply(alice, 1, false, func() {})
	alice.RunGit("switch", "main")
	alice.RunGit("branch", "-D", "team")
	restore()

	alice.runCausal("resend")

	require.Equal(t, revision, s.getTip("team"))
}
