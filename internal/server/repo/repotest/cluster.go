package repotest

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/testing/testcluster"
)

// WaitForBobsDivergedRefs returns the diverged refs of the user bob once there are count of them.
func WaitForBobsDivergedRefs(t *testing.T, repository *testcluster.Repository, count int) (diverged []api.DivergedRef) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprintf("%d pushes of bob have diverged", count), func() bool {
		diverged, _, _ = repository.NewClient("admin", "c").ListDiverged(t.Context(), "bob")
		return len(diverged) == count
	})
	return diverged
}

// ListAdvisedCommands returns the command of each line of the notice that has one.
func ListAdvisedCommands(diverged api.DivergedRef) (commands []string) {
	for line := range strings.Lines(explain.DescribeDiverged(diverged, "origin")) {
		if _, command, hasCommand := strings.Cut(line, ":  "); hasCommand {
			commands = append(commands, command)
		}
	}
	return commands
}

// ReplicaOfUser maps each user of a test to the name of their office's replica.
var ReplicaOfUser = map[string]string{"alice": "a", "bob": "b", "carol": "c"}

// The paths of SeedRepository.
const (
	HarborMap = "Maps/Harbor.umap"
	CastleMap = "Maps/Castle.umap"
	Script    = "Source/game.txt"
)

// SeedRepository returns a new repository with two unmergeable files and a
// mergeable one, and the id of its only commit.
func SeedRepository(cluster *testcluster.Cluster) (*testcluster.Repository, string) {
	repository := cluster.NewRepository()
	return repository, repository.Seed(map[string]string{HarborMap: "harbor 0", CastleMap: "castle 0", Script: "1\n2\n3\n4\n5\n6\n7\n8\n9\n"})
}

// LockPaths locks paths on main, or fails the test.
func LockPaths(t *testing.T, user *client.Client, paths ...string) []api.Lock {
	t.Helper()
	locks, err := user.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: paths})
	if err != nil {
		t.Fatalf("lock %v as %s: %v", paths, user.GetUser(), err)
	}
	return locks
}

// ReleaseLocks releases locks, or fails the test.
func ReleaseLocks(t *testing.T, user *client.Client, locks ...api.Lock) api.ReleaseReply {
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

// RequireHolders compares the live locks with "holder path" entries in path order.
func RequireHolders(t *testing.T, user *client.Client, expected ...string) {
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

// RequireChain compares the revisions of the links of path with expectedRevisions.
func RequireChain(t *testing.T, user *client.Client, path string, expectedRevisions ...string) {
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

// RequireContent compares a file of clone with expected.
func RequireContent(t *testing.T, clone *testcluster.Shell, path, expected string) {
	t.Helper()
	if actual := clone.ReadFile(path); actual != expected {
		t.Fatalf("%s = %q; expected %q", path, actual, expected)
	}
}

// StartPartitionableCluster starts three replicas whose links a test can cut.
func StartPartitionableCluster(t *testing.T) *testcluster.Cluster {
	t.Helper()
	return testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
}

// StartClusterWithFollower starts a partitionable cluster, and names its leader and a follower.
func StartClusterWithFollower(t *testing.T) (cluster *testcluster.Cluster, leader, follower string) {
	t.Helper()
	cluster = StartPartitionableCluster(t)
	if leader = cluster.WaitForLeader("a"); leader == "c" {
		return cluster, leader, "b"
	}
	return cluster, leader, "c"
}

// DelayLink makes the receiver's state lag.
func DelayLink(cluster *testcluster.Cluster, sender, receiver string) {
	cluster.GetLink(sender, receiver).Update(func(conditions *netem.Conditions) { conditions.Delay = 200 * time.Millisecond })
}

// CutOffReplicaC isolates replica c, and waits until it has no majority.
func CutOffReplicaC(cluster *testcluster.Cluster) {
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	cluster.WaitForReplicas("a", "b") // If c was the leader, they need an election.
}

// PushProvisionally runs "git push" with arguments, and requires a provisional result.
func PushProvisionally(t *testing.T, clone *testcluster.Shell, arguments ...string) {
	t.Helper()
	if output := clone.RunGit(append([]string{"push", "origin"}, arguments...)...); !strings.Contains(output, "stored in this office only") {
		t.Fatalf("the push was not announced as provisional:\n%s", output)
	}
}

// WaitForCommitOnMain fetches until main contains commit.
func WaitForCommitOnMain(t *testing.T, clone *testcluster.Shell, commit string) {
	t.Helper()
	testcluster.WaitUntil(t, "commit "+commit+" on main", func() bool {
		clone.RunGit("fetch")
		_, err := clone.TryRun("git", "merge-base", "--is-ancestor", commit, "origin/main")
		return err == nil
	})
}

// ListJournalEntries returns the directories in the provisional journal of replica c.
func ListJournalEntries(t *testing.T, cluster *testcluster.Cluster) []string {
	t.Helper()
	entries, err := filepath.Glob(filepath.Join(cluster.GetReplica("c").DataDirectory, string(datadir.PartProvisional), "*"))
	require.NoError(t, err)
	return entries
}

// HealAndWaitForEmptyJournal ends the partition, and waits until replica c has replayed all its pushes.
func HealAndWaitForEmptyJournal(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	cluster.Heal()
	cluster.WaitForReplicas("c")
	testcluster.WaitUntil(t, "replica c has replayed its journal", func() bool { return len(ListJournalEntries(t, cluster)) == 0 })
}

// ListDiverged returns the diverged refs of author.
func ListDiverged(t *testing.T, repository *testcluster.Repository, author string) []api.DivergedRef {
	t.Helper()
	diverged, _, err := repository.NewClient("admin", "a").ListDiverged(t.Context(), author)
	require.NoError(t, err)
	return diverged
}

// HealAndReplay returns once replica c has replayed what it can.
func HealAndReplay(cluster *testcluster.Cluster, cloneOfC *testcluster.Shell) {
	cluster.Heal()
	cluster.WaitForReplicas("a", "b", "c")
	cloneOfC.RunGit("ls-remote", "origin")
}

// ReplayOnADivergedPush returns after the replay of carol's push, which has diverged, and of what pushLater has pushed on top of it.
func ReplayOnADivergedPush(t *testing.T, pushLater func(bob *testcluster.Shell)) (repository *testcluster.Repository, bob, carol *testcluster.Shell) {
	t.Helper()
	cluster := StartPartitionableCluster(t)
	repository, _ = SeedRepository(cluster)
	alice := repository.Clone("alice", "a")
	bob, carol = repository.Clone("bob", "c"), repository.Clone("carol", "c")
	CutOffReplicaC(cluster)
	alice.CommitFile(Script, "alice\n")
	alice.RunGit("push")
	carol.CommitFile(Script, "carol\n")
	PushProvisionally(t, carol, "main")
	pushLater(bob)
	HealAndWaitForEmptyJournal(t, cluster)
	require.Len(t, ListDiverged(t, repository, "carol"), 1)
	return repository, bob, carol
}

// RevokeTokens may run in any goroutine.
func RevokeTokens(t *testing.T, repository *testcluster.Repository, replicaName, user string) {
	admin := repository.NewClient("admin", replicaName)
	account, _, err := admin.GetUserAccount(t.Context(), user)
	assert.NoError(t, err)
	for _, token := range account.Tokens {
		_, err := admin.RevokeToken(t.Context(), user, token.ID)
		assert.NoError(t, err)
	}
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

// SendAs calls onAdmission once the server asks for a body. It returns the status and the start of the reply.
func SendAs(t *testing.T, cluster *testcluster.Cluster, user, method, url, body string, onAdmission func()) (int, string) {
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

// SubmitHead submits the clone's HEAD to main and returns the revision that landed.
func SubmitHead(t *testing.T, clone *testcluster.Shell, options ...string) string {
	t.Helper()
	output := clone.RunGit(append(append([]string{"push"}, options...), "origin", "HEAD:refs/for/main")...)
	_, revision, _ := strings.Cut(output, api.SubmittedPrefix)
	if len(revision) < 40 {
		t.Fatalf("the submit named no revision:\n%s", output)
	}
	return revision[:40]
}

// RequireMainAt compares the server's tip of main with expected.
func RequireMainAt(t *testing.T, clone *testcluster.Shell, expected string) {
	t.Helper()
	clone.RunGit("fetch")
	require.Equal(t, expected, clone.GetRevision("origin/main"))
}
