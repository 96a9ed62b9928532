package repo_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// revokeTokens may run in any goroutine.
func revokeTokens(t *testing.T, repository *testcluster.Repository, replicaName, user string) {
	admin := repository.NewClient("admin", replicaName)
	account, _, err := admin.GetUserAccount(t.Context(), user)
	assert.NoError(t, err)
	for _, token := range account.Tokens {
		_, err := admin.RevokeToken(t.Context(), user, token.ID)
		assert.NoError(t, err)
	}
}

func TestProvisionalPushOfARevokedTokenDiverges(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	clone := repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	cluster.WaitForReplicas("a")
	revokeTokens(t, repository, "a", "carol")
	commit := clone.CommitFile(script, "after the revocation\n")
	pushProvisionally(t, clone, "main")

	cluster.Heal()
	testcluster.WaitUntil(t, "the push has diverged", func() bool {
		refs, _, _ := repository.NewClient("admin", "a").ListDiverged(t.Context(), "carol")
		return len(refs) == 1 && refs[0].Revision == commit
	})
	require.Equal(t, base, repository.Clone("alice", "a").GetRevision("HEAD"))
}

// hookedBody calls beforeRead before each read.
type hookedBody struct {
	io.Reader
	beforeRead func()
}

func (b hookedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	return b.Reader.Read(buffer)
}

// sendAs calls onAdmission once the server asks for a body. It returns the status and the start of the reply.
func sendAs(t *testing.T, cluster *testcluster.Cluster, user, method, url, body string, onAdmission func()) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	request.SetBasicAuth(user, cluster.Tokens[user])
	if body != "" {
		request.Body = io.NopCloser(hookedBody{strings.NewReader(body), sync.OnceFunc(onAdmission)})
		request.ContentLength = int64(len(body))
		request.Header.Set("Expect", "100-continue")
	}
	transport := &http.Transport{ExpectContinueTimeout: time.Hour}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply := make([]byte, 4096)
	byteCount, _ := response.Body.Read(reply)
	return response.StatusCode, string(reply[:byteCount])
}

func TestFetchAndUploadAreRefusedIfTheirTokenIsRevokedBeforeTheirBodyEnds(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository, base := seedRepository(cluster)
	root := cluster.GetReplica("a").URL + "/" + repository.Name + ".git"

	_, reply := sendAs(t, cluster, "carol", http.MethodPost, root+"/git-upload-pack", "0032want "+base+"\n00000009done\n",
		func() { revokeTokens(t, repository, "a", "carol") })
	require.Contains(t, reply, "has been revoked")

	objectURL := fmt.Sprintf("%s/info/lfs/objects/%x", root, sha256.Sum256([]byte("late")))
	status, _ := sendAs(t, cluster, "bob", http.MethodPut, objectURL, "late", func() { revokeTokens(t, repository, "a", "bob") })
	require.Equal(t, http.StatusUnauthorized, status)
	status, _ = sendAs(t, cluster, "alice", http.MethodGet, objectURL, "", nil)
	require.Equal(t, http.StatusNotFound, status)
}

func TestFeedOfALaggingReplicaRefusesARevokedToken(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := startClusterWithFollower(t)
	repository, _ := seedRepository(cluster)
	lockPaths(t, repository.NewClient("alice", follower), harborMap)
	delayLink(cluster, leader, follower)
	for user, route := range map[string]string{"bob": "/changes", "carol": "/watch"} {
		revokeTokens(t, repository, leader, user)
		status, reply := sendAs(t, cluster, user, http.MethodGet, cluster.GetReplica(follower).URL+"/api/v1/repos/"+repository.Name+route, "", nil)
		require.Equal(t, http.StatusUnauthorized, status, "%s: %s", route, reply)
	}
}

func TestLaggingReplicaServesNoObjectToARevokedToken(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := startClusterWithFollower(t)
	repository, base := seedRepository(cluster)
	root := cluster.GetReplica(follower).URL + "/" + repository.Name + ".git"
	formatObjectURL := func(replicaName, content string) string {
		return fmt.Sprintf("%s/%s.git/info/lfs/objects/%x", cluster.GetReplica(replicaName).URL, repository.Name, sha256.Sum256([]byte(content)))
	}
	content := repository.Clone("alice", leader).ReadFile(harborMap)
	lockPaths(t, repository.NewClient("alice", follower), harborMap)
	delayLink(cluster, leader, follower)

	status, _ := sendAs(t, cluster, "admin", http.MethodPut, formatObjectURL(follower, "unpushed"), "unpushed", func() {})
	require.Equal(t, http.StatusOK, status)
	revokeTokens(t, repository, leader, "bob")
	status, _ = sendAs(t, cluster, "bob", http.MethodGet, formatObjectURL(follower, content), "", nil)
	assert.Equal(t, http.StatusUnauthorized, status, "the first download at the follower")

	revokeTokens(t, repository, leader, "carol")
	_, reply := sendAs(t, cluster, "carol", http.MethodPost, root+"/git-upload-pack", "0032want "+base+"\n00000009done\n", func() {})
	assert.Contains(t, reply, "has been revoked")

	revokeTokens(t, repository, leader, "alice")
	status, _ = sendAs(t, cluster, "alice", http.MethodGet, formatObjectURL(follower, "unpushed"), "", nil)
	assert.Equal(t, http.StatusUnauthorized, status, "an object without a record")
}
