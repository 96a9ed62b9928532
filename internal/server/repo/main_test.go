package repo_test

import (
	"slices"
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	harborMap = "Maps/Harbor.umap"
	castleMap = "Maps/Castle.umap"
	script    = "Source/game.txt"
)

// seedRepository returns a new repository with two unmergeable files and a
// mergeable one, and the id of its only commit.
func seedRepository(cluster *testcluster.Cluster) (*testcluster.Repository, string) {
	repository := cluster.NewRepository()
	return repository, repository.Seed(map[string]string{harborMap: "harbor 0", castleMap: "castle 0", script: "1\n2\n3\n4\n5\n6\n7\n8\n9\n"})
}

func lockPaths(t *testing.T, user *client.Client, paths ...string) []api.Lock {
	t.Helper()
	locks, err := user.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: paths})
	if err != nil {
		t.Fatalf("lock %v as %s: %v", paths, user.GetUser(), err)
	}
	return locks
}

func releaseLocks(t *testing.T, user *client.Client, locks ...api.Lock) api.ReleaseReply {
	t.Helper()
	var request api.ReleaseRequest
	for _, lock := range locks {
		request.LockIDs = append(request.LockIDs, lock.ID)
	}
	reply, err := user.Release(t.Context(), request)
	if err != nil {
		t.Fatalf("release as %s: %v", user.GetUser(), err)
	}
	return reply
}

// requireHolders compares the live locks with "holder path" entries in path order.
func requireHolders(t *testing.T, user *client.Client, expected ...string) {
	t.Helper()
	locks, _, err := user.ListLocks(t.Context(), client.LockFilter{})
	var actual []string
	for _, lock := range locks {
		actual = append(actual, lock.Owner.Name+" "+lock.Path)
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("live locks = %q, %v; expected %q", actual, err, expected)
	}
}

func requireChain(t *testing.T, user *client.Client, path string, expectedRevisions ...string) {
	t.Helper()
	chain, _, err := user.GetChain(t.Context(), client.ChainQuery{Path: path})
	var actual []string
	for _, link := range chain.Links {
		actual = append(actual, link.Revision)
	}
	if err != nil || !slices.Equal(actual, expectedRevisions) {
		t.Fatalf("chain of %s = %v, %v; expected %v", path, actual, err, expectedRevisions)
	}
}

func requireContent(t *testing.T, clone *testcluster.Shell, path, expected string) {
	t.Helper()
	if actual := clone.ReadFile(path); actual != expected {
		t.Fatalf("%s = %q; expected %q", path, actual, expected)
	}
}
