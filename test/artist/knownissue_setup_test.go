package artist_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueStockPruneOfGitLFS33DeletesAStagedEdit(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("setup")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "staged")
	alice.RunGit("add", harbor)
	alice.WriteFile(harbor, "saved later")
	id := client.HashObject([]byte("staged")).OID
	require.NotEmpty(t, alice.Run("find", ".git/lfs/objects", "-name", id))

	output, err := alice.TryRun("git", "lfs", "prune")

	copies := alice.Run("find", ".git/lfs/objects", "-name", id)
	if strings.HasPrefix(alice.RunGit("lfs", "version"), "git-lfs/3.3.") {
		testcluster.FailIfFixed(t, copies != "", output)
		require.NoError(t, err)
	} else {
		require.Equal(t, "staged", alice.ReadFile(copies))
	}
}

// pullLFSConfigByURL pulls an .lfsconfig that names another server, without the remote helper.
// It returns the header of that server's last request, or nil if it got none. configure runs before setup.
func pullLFSConfigByURL(t *testing.T, configure func(s *studio, bob artist)) *http.Header {
	t.Helper()
	s := newStudio(t)
	var lastHeader atomic.Pointer[http.Header]
	otherServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := request.Header.Clone()
		lastHeader.Store(&header)
		writer.WriteHeader(http.StatusNotFound)
	}))
	t.Cleanup(otherServer.Close)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	configure(s, bob)
	bob.runCausal("setup")
	alice.edit(harbor, "harbor v1")
	alice.CommitFile(".lfsconfig", "[lfs]\nurl = "+otherServer.URL+"\n")
	alice.RunGit("push", "--no-verify")
	// A racily clean file would start git-lfs, which reads its settings once, before the checkout writes .lfsconfig.
	bob.Run("sh", "-c", "git ls-files -z | xargs -0 touch -t 200101010000 && git status")

	_, err := bob.TryRun("git", "pull", bob.RunGit("remote", "get-url", "origin"), "main")

	if lastHeader.Load() == nil {
		require.NoError(t, err)
	}
	return lastHeader.Load()
}

func TestKnownIssuePullByURLAsksTheServerOfANewLFSConfig(t *testing.T) {
	header := pullLFSConfigByURL(t, func(*studio, artist) {})

	testcluster.FailIfFixed(t, header == nil, "the other server got no request")
	require.Empty(t, header.Get("Authorization"))
}

func TestKnownIssuePullByURLWithASecondRemoteSendsAnUnscopedHeaderToTheServerOfANewLFSConfig(t *testing.T) {
	header := pullLFSConfigByURL(t, func(_ *studio, bob artist) {
		addMirrorRemote(t, bob)
		bob.RunGit("config", "http.extraHeader", "X-Office: north")
	})

	testcluster.FailIfFixed(t, header == nil || header.Get("X-Office") == "", header)
}

func TestPullByURLWithASecondRemoteSendsNoTokenToTheServerOfANewLFSConfig(t *testing.T) {
	header := pullLFSConfigByURL(t, func(s *studio, bob artist) {
		addMirrorRemote(t, bob)
		bob.RunGit("config", "http.extraHeader", formatAuthorization(s.cluster.Tokens["bob"]))
	})

	require.Nil(t, header)
}

func TestKnownIssueStockLockIsRefusedAfterANewNetrcEntry(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.writeNetrc("machine 127.0.0.1 login bob password " + s.cluster.Tokens["bob"])

	output, err := bob.TryRun("git", "lfs", "lock", harbor)

	testcluster.FailIfFixed(t, err == nil, output)
	require.ErrorContains(t, err, "a new entry in .netrc")
	bob.RunGit("fetch")
	bob.RunGit("lfs", "lock", harbor)
	s.expectLocks(harbor + ":bob")
}

// The requests are those of git-lfs with another login in .netrc, behind a proxy that reuses no connection.
func TestKnownIssueTenthChallengeIsFinalWithAConnectionPerRequest(t *testing.T) {
	s := newStudio(t)
	getStatus := func(userName, password string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.GetURL("a")+"/info/lfs/locks", nil)
		require.NoError(t, err)
		request.Header.Set("User-Agent", "git-lfs/3.3.0")
		request.SetBasicAuth(userName, password)
		// Each connection stays open until the end, so that no other one gets its source port.
		transport := new(http.Transport)
		t.Cleanup(transport.CloseIdleConnections)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for range 9 {
		require.Equal(t, http.StatusUnauthorized, getStatus(s.Name, "guest"))
		require.Equal(t, http.StatusOK, getStatus("bob", s.cluster.Tokens["bob"]))
	}

	status := getStatus(s.Name, "guest")

	testcluster.FailIfFixed(t, status == http.StatusUnauthorized, status)
	require.Equal(t, http.StatusForbidden, status)
}
