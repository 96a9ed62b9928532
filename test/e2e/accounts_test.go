package e2e_test

import (
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// addUser creates a user through "causald user add", and returns a handle on
// the cluster that knows their token.
func addUser(t *testing.T, cluster *testcluster.Cluster, name string, flags ...string) *testcluster.Cluster {
	t.Helper()
	token := newAdminShell(t, cluster, "a").Run("causald", append([]string{"user", "add", name}, flags...)...)
	handle, inner := *cluster, *cluster.Cluster
	inner.Tokens = maps.Clone(inner.Tokens)
	inner.Tokens[name] = token
	handle.Cluster = &inner
	return &handle
}

func TestRepositoriesShareNoLocksOrObjects(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	first := startWorkload(t, cluster, "a")
	second := cluster.NewRepository()
	second.Seed(map[string]string{mapPath: "another game"})
	bob := second.Clone("bob", "b")
	bob.RunGit("lfs", "lock", mapPath)
	if output, err := bob.TryRun("git", "fetch", "origin", first.revision); err == nil {
		t.Errorf("fetched another repository's commit: %s", output)
	}
	first.requireIntact("b")
}

func TestRolesLimitStockClients(t *testing.T) {
	t.Parallel()
	cluster := addUser(t, testcluster.GetShared(t), "rita")
	w, admin := startWorkload(t, cluster, "a"), newAdminShell(t, cluster, "c")
	cluster.NewUserShell("rita").RunExpectingFailure("not found", "git", "clone", w.GetURL("b"))

	admin.Run("causald", "repo", "grant", w.Name, "rita", "read")
	rita := w.Clone("rita", "b")
	rita.RunExpectingFailure("write role", "git", "lfs", "lock", "Maps/New.umap")
	rita.CommitFile("README.txt", "edited\n")
	rita.RunExpectingFailure("write role", "git", "push", "--no-verify")

	admin.Run("causald", "repo", "grant", w.Name, "rita", "write")
	rita.RunGit("push")
	rita.RunExpectingFailure("admin", "git", "lfs", "unlock", "--force", mapPath)

	admin.Run("causald", "repo", "grant", w.Name, "rita", "admin")
	rita.RunGit("lfs", "unlock", "--force", mapPath)
	testcluster.RequireContainsAll(t, strings.Join(strings.Fields(admin.Run("causald", "repo", "roles", w.Name)), " "), "rita admin", "bob write")
	_, _, err := w.NewClient("rita", "b").ListUsers(t.Context())
	testcluster.RequireCode(t, err, api.CodeForbidden)
}

func TestRepositoryCanRequireTheBaseRevision(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	w, admin := startWorkload(t, cluster, "a"), newAdminShell(t, cluster, "a")
	admin.Run("causald", "repo", "set", w.Name, "--require-base")
	require.Contains(t, strings.Join(strings.Fields(admin.Run("causald", "repo", "list")), " "), w.Name+" true")
	w.alice.RunExpectingFailure("git causal setup", "git", "lfs", "lock", "Maps/New.umap")
	_, err := w.NewClient("alice", "a").LockLFS(t.Context(), client.LFSLockRequest{Path: "Maps/New.umap", Ref: "refs/heads/main", BaseRevision: w.revision})
	require.NoError(t, err)
}

func TestNewRepositoryRequiresTheBaseRevisionUnlessThatIsTurnedOff(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	admin := newAdminShell(t, cluster, "a")
	admin.Run("causald", "repo", "create", "base-default")
	admin.Run("causald", "repo", "create", "base-optional", "--require-base=false")
	request, err := http.NewRequest(http.MethodPost, cluster.GetReplica("a").URL+"/api/v1/repos", strings.NewReader(`{"name": "base-api"}`))
	require.NoError(t, err)
	request.SetBasicAuth("admin", cluster.Tokens["admin"])
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())

	list := strings.Join(strings.Fields(admin.Run("causald", "repo", "list")), " ")
	testcluster.RequireContainsAll(t, list, "base-default true", "base-optional false", "base-api true")
}

func TestExpiredAndRevokedTokensStopWorking(t *testing.T) {
	t.Parallel()
	cluster := addUser(t, testcluster.GetShared(t), "tom", "--label", "laptop")
	admin, url := newAdminShell(t, cluster, "a"), cluster.GetReplica("b").URL+"/api/v1/repos"
	shortToken := admin.Run("causald", "user", "token", "create", "tom", "--expires-in", "5s")
	testcluster.WaitUntil(t, "the token has expired", func() bool {
		status, body := sendGet(t, url, "tom", shortToken)
		return status == http.StatusUnauthorized && strings.Contains(body, "expired")
	})
	if status, body := sendGet(t, url, "tom", cluster.Tokens["tom"]); status != http.StatusOK {
		t.Fatalf("the other token got %d: %s", status, body)
	}

	row := strings.Split(admin.Run("causald", "user", "token", "list", "tom"), "\n")[1]
	testcluster.RequireContainsAll(t, row, "never", "laptop")
	admin.Run("causald", "user", "token", "revoke", "tom", strings.Fields(row)[0])
	if status, body := sendGet(t, url, "tom", cluster.Tokens["tom"]); status != http.StatusUnauthorized {
		t.Errorf("the revoked token got %d: %s", status, body)
	}
}

func TestOffboardingReleasesLocksInEveryRepository(t *testing.T) {
	t.Parallel()
	cluster := addUser(t, testcluster.GetShared(t), "olga")
	admin := newAdminShell(t, cluster, "c")
	workloads := []*workload{startWorkload(t, cluster, "a"), startWorkload(t, cluster, "a")}
	request := api.LockRequest{Branch: "main", Paths: []string{"One.umap", "Two.umap"}}
	for _, w := range workloads {
		admin.Run("causald", "repo", "grant", w.Name, "olga", "write")
		_, err := w.NewClient("olga", "b").Lock(t.Context(), request)
		require.NoError(t, err)
	}

	require.Contains(t, admin.Run("causald", "user", "offboard", "olga"), "Locks released: 4")
	for _, w := range workloads {
		_, err := w.NewClient("olga", "b").Lock(t.Context(), request)
		testcluster.RequireCode(t, err, api.CodeUnauthenticated)
		_, err = w.NewClient("bob", "b").Lock(t.Context(), request)
		require.NoError(t, err)
		entries, _, err := w.NewClient("admin", "b").ListAudit(t.Context(), 0, 1)
		if err != nil || entries[0].Subject != "olga" || entries[0].Detail != "offboarded" {
			t.Errorf("audit log = %+v, %v", entries, err)
		}
		w.requireIntact("b")
	}
}

func TestPeerKeyReplacesALostAdminToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	shell := testcluster.NewShell(t)
	shell.WriteFile("token", shell.Run("causald", "user", "bootstrap", "root", "--config", cluster.GetReplica("b").ConfigPath)+"\r\n")
	asRoot := []string{"--server", cluster.GetReplica("c").URL, "--user", "root", "--token-file", "token"}
	testcluster.RequireContainsAll(t, shell.Run("causald", append([]string{"user", "list"}, asRoot...)...), "alice", "game=write")
	shell.Run("causald", "user", "demote", "root", "--dev", cluster.Directory)
	shell.RunExpectingFailure("cluster admin", "causald", append([]string{"user", "list"}, asRoot...)...)
}
