package repo_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestProvisionalPushOfARevokedTokenDiverges(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	clone := repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a")
	repotest.RevokeTokens(t, repository, "a", "carol")
	commit := clone.CommitFile(repotest.Script, "after the revocation\n")
	repotest.PushProvisionally(t, clone, "main")

	cluster.Heal()
	testcluster.WaitUntil(t, "the push has diverged", func() bool {
		refs, _, _ := repository.NewClient("admin", "a").ListDiverged(t.Context(), "carol")
		return len(refs) == 1 && refs[0].Revision == commit
	})
	require.Equal(t, base, repository.Clone("alice", "a").GetRevision("HEAD"))
}

func TestFetchAndUploadAreRefusedIfTheirTokenIsRevokedBeforeTheirBodyEnds(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository, base := repotest.SeedRepository(cluster)
	root := cluster.GetReplica("a").URL + "/" + repository.Name + ".git"

	_, reply := repotest.SendAs(t, cluster, "carol", http.MethodPost, root+"/git-upload-pack", "0032want "+base+"\n00000009done\n",
		func() { repotest.RevokeTokens(t, repository, "a", "carol") })
	require.Contains(t, reply, "has been revoked")

	objectURL := fmt.Sprintf("%s/info/lfs/objects/%x", root, sha256.Sum256([]byte("late")))
	status, _ := repotest.SendAs(t, cluster, "bob", http.MethodPut, objectURL, "late", func() { repotest.RevokeTokens(t, repository, "a", "bob") })
	require.Equal(t, http.StatusUnauthorized, status)
	status, _ = repotest.SendAs(t, cluster, "alice", http.MethodGet, objectURL, "", nil)
	require.Equal(t, http.StatusNotFound, status)
}

func TestFeedOfALaggingReplicaRefusesARevokedToken(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	repotest.LockPaths(t, repository.NewClient("alice", follower), repotest.HarborMap)
	repotest.DelayLink(cluster, leader, follower)
	for user, route := range map[string]string{"bob": "/changes", "carol": "/watch"} {
		repotest.RevokeTokens(t, repository, leader, user)
		status, reply := repotest.SendAs(t, cluster, user, http.MethodGet, cluster.GetReplica(follower).URL+"/api/v1/repos/"+repository.Name+route, "", nil)
		require.Equal(t, http.StatusUnauthorized, status, "%s: %s", route, reply)
	}
}

func TestLaggingReplicaServesNoObjectToARevokedToken(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, base := repotest.SeedRepository(cluster)
	root := cluster.GetReplica(follower).URL + "/" + repository.Name + ".git"
	formatObjectURL := func(replicaName, content string) string {
		return fmt.Sprintf("%s/%s.git/info/lfs/objects/%x", cluster.GetReplica(replicaName).URL, repository.Name, sha256.Sum256([]byte(content)))
	}
	content := repository.Clone("alice", leader).ReadFile(repotest.HarborMap)
	repotest.LockPaths(t, repository.NewClient("alice", follower), repotest.HarborMap)
	repotest.DelayLink(cluster, leader, follower)

	status, _ := repotest.SendAs(t, cluster, "admin", http.MethodPut, formatObjectURL(follower, "unpushed"), "unpushed", func() {})
	require.Equal(t, http.StatusOK, status)
	repotest.RevokeTokens(t, repository, leader, "bob")
	status, _ = repotest.SendAs(t, cluster, "bob", http.MethodGet, formatObjectURL(follower, content), "", nil)
	assert.Equal(t, http.StatusUnauthorized, status, "the first download at the follower")

	repotest.RevokeTokens(t, repository, leader, "carol")
	_, reply := repotest.SendAs(t, cluster, "carol", http.MethodPost, root+"/git-upload-pack", "0032want "+base+"\n00000009done\n", func() {})
	assert.Contains(t, reply, "has been revoked")

	repotest.RevokeTokens(t, repository, leader, "alice")
	status, _ = repotest.SendAs(t, cluster, "alice", http.MethodGet, formatObjectURL(follower, "unpushed"), "", nil)
	assert.Equal(t, http.StatusUnauthorized, status, "an object without a record")
}
