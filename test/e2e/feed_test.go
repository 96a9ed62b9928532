package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// eventReader parses server-sent events without the client package.
type eventReader struct {
	t      *testing.T
	lines  *bufio.Reader
	cursor string
}

// openWatch watches as bob.
func (f *httpFixture) openWatch(replicaName, query string, headerPairs ...string) *eventReader {
	f.t.Helper()
	response := f.openRequest("bob", http.MethodGet, f.getAPIURL(replicaName)+"/watch?"+query, nil, headerPairs...)
	f.t.Cleanup(func() { response.Body.Close() })
	require.Equal(f.t, "text/event-stream", response.Header.Get("Content-Type"), "media type")
	return &eventReader{t: f.t, lines: bufio.NewReader(response.Body)}
}

// requireEvent reads one event, whose records must match expected, each as "PATH STATE OWNER".
func (r *eventReader) requireEvent(expected ...string) {
	r.t.Helper()
	for {
		line, err := r.lines.ReadString('\n')
		require.NoError(r.t, err)
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); field {
		case "id":
			r.cursor = value
		case "data":
			var actual []string
			for _, record := range decodeJSON[api.Changes](r.t, value).Records {
				actual = append(actual, strings.TrimSpace(fmt.Sprint(record.Path, " ", record.State, " ", record.Owner)))
			}
			require.Equal(r.t, strings.Join(expected, ", "), strings.Join(actual, ", "), "records")
			return
		}
	}
}

// requireEnd reads to a clean end of the stream, and returns what preceded it.
func (r *eventReader) requireEnd() string {
	r.t.Helper()
	rest, err := io.ReadAll(r.lines)
	require.NoError(r.t, err)
	return string(rest)
}

func TestAWatchFollowsItsPrefixAndResumesAtAnotherReplica(t *testing.T) {
	fixture := newHTTPFixture(t)
	harbor := fixture.lockPaths("alice", "main", mapPath, "Props/Crate.uasset")[0]
	// Go's client asks for gzip unless the header is set.
	compressed := fixture.openWatch("b", "scope=default&prefix=MAPS/")
	plain := fixture.openWatch("c", "prefix=Maps", "Accept-Encoding", "identity")
	compressed.requireEvent(mapPath + " held alice")
	plain.requireEvent(mapPath + " held alice")
	firstCursor := plain.cursor

	fixture.lockPaths("alice", "main", "Props/Other.uasset")
	_, err := fixture.NewClient("alice", "a").UnlockLFS(t.Context(), harbor.ID, false)
	require.NoError(t, err)
	compressed.requireEvent(mapPath + " released")
	plain.requireEvent(mapPath + " released")

	fixture.lockPaths("carol", "main", "Maps/New.umap")
	fixture.openWatch("a", "prefix=Maps/&cursor="+firstCursor).requireEvent(mapPath+" released", "Maps/New.umap held carol")
	fixture.openWatch("b", "prefix=Maps/&cursor="+firstCursor, "Last-Event-ID", plain.cursor).requireEvent("Maps/New.umap held carol")
	fixture.sendRequest("bob", http.MethodGet, fixture.getAPIURL("c")+"/changes?cursor="+plain.cursor, "").expect(t, http.StatusOK, "Maps/New.umap")
	fixture.sendRequest("bob", http.MethodGet, fixture.getAPIURL("c")+"/watch?cursor=x", "").expect(t, http.StatusUnprocessableEntity, "Cursor")
}

func TestAWatchReportsNothingAfterItsUserLosesAccess(t *testing.T) {
	t.Parallel()
	fixture := seedHTTPFixture(t, testcluster.Start(t, testcluster.Options{VoterCount: 1}))
	admin := fixture.NewClient("admin", "a")
	for index, revokeAccess := range []func(){
		func() { require.NoError(t, admin.SetRole(t.Context(), "bob", api.RoleNone)) },
		func() { newAdminShell(t, fixture.cluster, "a").Run("causald", "user", "offboard", "bob") },
	} {
		require.NoError(t, admin.SetRole(t.Context(), "bob", api.RoleRead))
		directory := fmt.Sprint("Round", index, "/")
		watch := fixture.openWatch("a", "prefix="+directory)
		watch.requireEvent()
		fixture.lockPaths("alice", "main", directory+"Public.umap")
		watch.requireEvent(directory + "Public.umap held alice")
		revokeAccess()
		fixture.lockPaths("alice", "main", directory+"Secret.umap")
		if rest := watch.requireEnd(); strings.Contains(rest, "Secret") {
			t.Errorf("revocation %d was followed by %q", index, rest)
		}
	}
}

func TestACutOffReplicaEndsWatchesRefusesLocksAndStillServesReads(t *testing.T) {
	t.Parallel()
	fixture := seedHTTPFixture(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	fixture.lockPaths("alice", "main", mapPath)
	clone := fixture.Clone("bob", "c")
	watch := fixture.openWatch("c", "")
	watch.requireEvent(mapPath + " held alice")

	fixture.cluster.Partition("c")
	watch.requireEnd()
	fixture.cluster.WaitForQuorumLoss("c")
	url := fixture.getLFSURL("c") + "/locks"
	fixture.sendRequest("bob", http.MethodGet, fixture.getAPIURL("c")+"/watch", "").expect(t, http.StatusServiceUnavailable, "no_quorum")
	fixture.sendRequest("bob", http.MethodPost, url, formatLockBody("New.umap", "refs/heads/main")).expect(t, http.StatusServiceUnavailable, "no_quorum")
	verified := fixture.sendRequest("bob", http.MethodPost, url+"/verify", "{}").expect(t, http.StatusOK, mapPath)
	require.Equal(t, "true", verified.header.Get(api.StaleHeader), "stale header")
	for _, route := range []string{"/branch?name=new", "/chain?scope=new&path=" + mapPath, "/changes?scope=new"} {
		refusal := fixture.sendRequest("bob", http.MethodGet, fixture.getAPIURL("c")+route, "")
		require.NotEqual(t, http.StatusOK, refusal.status, route)
		require.Equal(t, "true", refusal.header.Get(api.StaleHeader), route)
	}
	require.Contains(t, clone.RunGit("lfs", "locks"), mapPath)
	require.Contains(t, fixture.cluster.NewUserShell("carol").RunGit("clone", fixture.GetURL("c")), "cannot reach a majority")

	fixture.cluster.WaitForLeader("a")
	fixture.lockPaths("carol", "main", "New.umap")
	fixture.cluster.Heal()
	fixture.cluster.WaitForReplicas("c")
	fixture.openWatch("c", "cursor="+watch.cursor).requireEvent("New.umap held carol")
}

func TestAWatcherThatStopsReadingIsDropped(t *testing.T) {
	t.Parallel()
	fixture := seedHTTPFixture(t, testcluster.Start(t, testcluster.Options{VoterCount: 1}))
	fixture.openWatch("a", "", "Accept-Encoding", "identity")
	hasWatcher := func() bool {
		metrics := fixture.sendRequest("bob", http.MethodGet, fixture.cluster.GetReplica("a").URL+"/metrics", "").expect(t, http.StatusOK)
		return strings.Contains(metrics.body, "watchers 1\n")
	}
	require.True(t, hasWatcher(), "has a watcher")

	// 1 MB exceeds the client's receive buffer, but would fit into a send buffer of the default size.
	paths := make([]string, 250)
	for index := range paths {
		paths[index] = fmt.Sprint(strings.Repeat(strings.Repeat("x", 199)+"/", 20), index)
	}
	fixture.lockPaths("alice", "main", paths...)
	testcluster.WaitUntil(t, "the watcher is dropped", func() bool { return !hasWatcher() })
}
