// Package e2e_test checks clusters of real processes as an operator and as stock
// clients see them.
package e2e_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

const mapPath = "Maps/Harbor.umap"

func TestMain(m *testing.M) { testcluster.Main(m) }

// workload is a repository in which alice has pushed an edit of mapPath and
// still holds its lock.
type workload struct {
	*testcluster.Repository
	t        *testing.T
	alice    *testcluster.Shell
	content  string
	revision string
}

// startWorkload creates a workload whose author works at replicaName.
func startWorkload(t *testing.T, cluster *testcluster.Cluster, replicaName string) *workload {
	t.Helper()
	w := &workload{Repository: cluster.NewRepository(), t: t}
	w.Seed(map[string]string{mapPath: "first draft", "README.txt": "game\n"})
	w.alice = w.Clone("alice", replicaName)
	w.alice.RunGit("lfs", "lock", mapPath)
	w.pushEdit("second draft")
	return w
}

func (w *workload) pushEdit(content string) {
	w.t.Helper()
	w.content, w.revision = content, w.alice.CommitFile(mapPath, content)
	w.alice.RunGit("push")
}

// requireIntact checks a replica's commits, LFS object, chain and lock.
func (w *workload) requireIntact(replicaName string) {
	w.t.Helper()
	bob := w.requireReadable(replicaName)
	chain, _, err := w.NewClient("bob", replicaName).GetChain(w.t.Context(), client.ChainQuery{Path: mapPath})
	if err != nil || len(chain.Links) == 0 || chain.Links[len(chain.Links)-1].Revision != w.revision {
		w.t.Fatalf("replica %s: chain = %+v, %v; expected head %s", replicaName, chain, err, w.revision)
	}
	bob.RunExpectingFailure("alice", "git", "lfs", "lock", mapPath)
}

// requireReadable checks a new clone from a replica, and returns it.
func (w *workload) requireReadable(replicaName string) *testcluster.Shell {
	w.t.Helper()
	bob := w.Clone("bob", replicaName)
	bob.RunGit("fsck", "--strict")
	if revision, content := bob.GetRevision("HEAD"), bob.ReadFile(mapPath); revision != w.revision || content != w.content {
		w.t.Fatalf("replica %s has %q at %s, expected %q at %s", replicaName, content, revision, w.content, w.revision)
	}
	return bob
}

// sendGet returns the status and body of a GET request, or 0 and the error. An
// empty user sends no credentials.
func sendGet(t *testing.T, url, user, token string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	if user != "" {
		request.SetBasicAuth(user, token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(body)
}

func waitForStatus(t *testing.T, url string, expected int) {
	t.Helper()
	testcluster.WaitUntil(t, url+" answers "+http.StatusText(expected), func() bool {
		status, _ := sendGet(t, url, "", "")
		return status == expected
	})
}

// newAdminShell returns a shell in which causald acts as the admin at replicaName.
func newAdminShell(t *testing.T, cluster *testcluster.Cluster, replicaName string) *testcluster.Shell {
	shell := testcluster.NewShell(t)
	shell.Environment = append(shell.Environment, "CAUSAL_SERVER="+cluster.GetReplica(replicaName).URL, "CAUSAL_TOKEN="+cluster.Tokens["admin"])
	return shell
}

// listOtherReplicas returns the names of all replicas except excludedName.
func listOtherReplicas(cluster *testcluster.Cluster, excludedName string) []string {
	var names []string
	for _, replica := range cluster.Replicas {
		if replica.Name != excludedName {
			names = append(names, replica.Name)
		}
	}
	return names
}
