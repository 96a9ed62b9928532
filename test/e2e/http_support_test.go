package e2e_test

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

var replicaNames = []string{"a", "b", "c"}

// httpFixture is a seeded repository, with helpers for raw HTTP requests.
type httpFixture struct {
	*testcluster.Repository
	t       *testing.T
	cluster *testcluster.Cluster
	seed    string
}

// newHTTPFixture makes the test parallel and seeds a repository on the shared cluster.
func newHTTPFixture(t *testing.T) *httpFixture {
	t.Parallel()
	return seedHTTPFixture(t, testcluster.GetShared(t))
}

func seedHTTPFixture(t *testing.T, cluster *testcluster.Cluster) *httpFixture {
	fixture := &httpFixture{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	fixture.seed = fixture.Seed(map[string]string{mapPath: "harbor 0", "Props/Crate.uasset": "crate 0", "README.md": "readme 0\n"})
	return fixture
}

func (f *httpFixture) getLFSURL(replicaName string) string {
	return f.GetURL(replicaName) + "/info/lfs"
}

func (f *httpFixture) getAPIURL(replicaName string) string {
	return f.cluster.GetReplica(replicaName).URL + "/api/v1/repos/" + f.Name
}

// httpReply is a response whose body has been read.
type httpReply struct {
	status int
	header http.Header
	body   string
}

// openRequest sends a request as user. headerPairs alternates names and values.
func (f *httpFixture) openRequest(user, method, url string, body io.Reader, headerPairs ...string) *http.Response {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, body)
	require.NoError(f.t, err)
	request.SetBasicAuth(user, f.cluster.Tokens[user])
	for index := 0; index < len(headerPairs); index += 2 {
		request.Header.Set(headerPairs[index], headerPairs[index+1])
	}
	response, err := (&http.Client{Timeout: testcluster.Timeout}).Do(request)
	require.NoError(f.t, err)
	return response
}

func (f *httpFixture) sendRequest(user, method, url, body string, headerPairs ...string) httpReply {
	f.t.Helper()
	response := f.openRequest(user, method, url, strings.NewReader(body), headerPairs...)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return httpReply{response.StatusCode, response.Header, string(text)}
}

func (f *httpFixture) lockPaths(user, branch string, paths ...string) []api.Lock {
	f.t.Helper()
	locks, err := f.NewClient(user, "a").Lock(f.t.Context(), api.LockRequest{Branch: branch, Paths: paths})
	require.NoError(f.t, err)
	return locks
}

// expect fails unless the reply has the status and contains each of texts.
func (r httpReply) expect(t *testing.T, status int, texts ...string) httpReply {
	t.Helper()
	if r.status != status {
		t.Fatalf("status = %d, expected %d; body: %.500q", r.status, status, r.body)
	}
	testcluster.RequireContainsAll(t, r.body, texts...)
	return r
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

// generateBytes returns incompressible content.
func generateBytes(seed byte, size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // ChaCha8 never fails.
	return string(content)
}
