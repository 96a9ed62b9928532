package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestOnlyHealthChecksAreAnonymous(t *testing.T) {
	t.Parallel()
	url := testcluster.GetShared(t).GetReplica("b").URL
	for path, expected := range map[string]int{
		"/healthz":       http.StatusOK,
		"/readyz":        http.StatusOK,
		"/metrics":       http.StatusUnauthorized,
		"/debug/pprof/":  http.StatusUnauthorized,
		"/api/v1/status": http.StatusUnauthorized,
		"/api/v1/repos":  http.StatusUnauthorized,
		"/ui/game/locks": http.StatusUnauthorized,
		"/game.git/info/refs?service=git-upload-pack": http.StatusUnauthorized,
		"/game.git/info/lfs/locks":                    http.StatusUnauthorized,
	} {
		if status, body := sendGet(t, url+path, "", ""); status != expected {
			t.Errorf("GET %s = %d, expected %d: %s", path, status, expected, body)
		}
	}
}

func TestMetricsDescribeRequestsLocksAndMembers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	startWorkload(t, cluster, "b").requireIntact("b")
	_, text := sendGet(t, cluster.GetReplica("b").URL+"/metrics", "bob", cluster.Tokens["bob"])
	testcluster.RequireContainsAll(t, text,
		`causal_http_request_duration_seconds_count{route="POST /{repository}.git/info/lfs/locks",status="201"} 1`,
		`causal_http_request_duration_seconds_count{route="POST /{repository}.git/info/lfs/locks",status="409"} 1`,
		"\ncausal_locks 1\n", "\ncausal_watchers 0\n", "\ncausal_raft_has_quorum 1\n", "\ncausal_provisional_pushes 0\n",
		`causal_member_is_reachable{member="c"} 1`, "\ncausal_lfs_uploaded_bytes_total 12\n", "\ngo_goroutines ")
}

func TestReplicasListEachOthersURLs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	_, body := sendGet(t, cluster.GetReplica("b").URL+"/api/v1/replicas", "bob", cluster.Tokens["bob"])
	for _, replica := range cluster.Replicas {
		require.Contains(t, body, `{"name":"`+replica.Name+`","url":"`+replica.URL+`"}`)
	}
}
