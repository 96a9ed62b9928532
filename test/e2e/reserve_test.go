package e2e_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// listRefs returns a replica's advertisement for bob, or its error, and whether it is marked as stale.
func (w *workload) listRefs(cluster *testcluster.Cluster, replicaName string) (listing string, isStale bool) {
	w.t.Helper()
	request, err := http.NewRequestWithContext(w.t.Context(), http.MethodGet, w.GetURL(replicaName)+"/info/refs?service=git-upload-pack", nil)
	require.NoError(w.t, err)
	request.SetBasicAuth("bob", cluster.Tokens["bob"])
	response, err := http.DefaultClient.Do(request)
	require.NoError(w.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(w.t, err)
	return string(body), response.Header.Get(api.StaleHeader) != ""
}

func waitForFailedGitRepair(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.WaitUntil(t, "replica c has no room for a push", func() bool {
		for line := range strings.Lines(cluster.GetReplica("c").ReadLog()) {
			if strings.Contains(line, "repair Git objects") && strings.Contains(line, "do not fit") {
				return true
			}
		}
		return false
	})
}

// waitUntilGitSucceeds repeats a command, since a busy machine can interrupt the forwarding of requests.
func waitUntilGitSucceeds(t *testing.T, shell *testcluster.Shell, arguments ...string) {
	t.Helper()
	testcluster.WaitUntil(t, "git "+strings.Join(arguments, " ")+" succeeds", func() bool {
		_, err := shell.TryRun("git", arguments...)
		return err == nil
	})
}

func TestReplicaWithoutRoomForOtherOfficesPushesGoesOnWithFetchesAndLocks(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string]struct{ freeBytes, pushBytes int }{"large push": {60 << 20, 4 << 20}, "small push": {30 << 20, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			sizePath := restartOnSmallDisk(t, cluster, "c")
			w := startWorkload(t, cluster, "a")
			bob := w.Clone("bob", "c")
			setFreeBytes(t, sizePath, sizes.freeBytes)
			w.alice.CommitFile("Table.txt", generateText(sizes.pushBytes))
			w.pushEdit("while c is full")
			w.alice.RunGit("lfs", "unlock", mapPath)
			waitForFailedGitRepair(t, cluster)

			testcluster.WaitUntil(t, "bob has the edit", func() bool {
				waitUntilGitSucceeds(t, bob, "fetch")
				return bob.GetRevision("origin/main") == w.revision
			})
			bob.RunGit("merge", "origin/main")
			require.Equal(t, w.content, bob.ReadFile(mapPath))
			waitUntilGitSucceeds(t, bob, "lfs", "lock", mapPath)
			require.Contains(t, bob.RunGit("lfs", "locks", "--verify"), mapPath)
			bob.RunGit("lfs", "unlock", mapPath)
			bob.CommitFile("Notes.txt", "from c")
			bob.RunExpectingFailure("The disk of replica c is full", "git", "push")
			newAdminShell(t, cluster, "a").RunExpectingFailure("no space left", "causald", "verify", "--quick")

			setFreeBytes(t, sizePath, 120<<20)
			bob.RunGit("push")
			w.revision = bob.GetRevision("HEAD")
			runVerify(t, cluster)
			cluster.GetReplica("a").Kill()
			cluster.GetReplica("b").Kill()
			cluster.WaitForQuorumLoss("c")
			w.requireReadable("c")
		})
	}
}

func TestOlderTipIsMarkedAsStaleAndDoesNotCountAsAFetch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	sizePath := restartOnSmallDisk(t, cluster, "c")
	w := startWorkload(t, cluster, "a")
	bob := w.Clone("bob", "c")
	setFreeBytes(t, sizePath, 60<<20)
	w.alice.CommitFile("Table.txt", generateText(4<<20))
	w.pushEdit("not at c")
	w.alice.RunGit("lfs", "unlock", mapPath)
	// Replica a is down, and b cannot open its repository.
	cluster.GetReplica("a").Kill()
	cluster.GetReplica("b").KillAndWaitForGit()
	bob.WriteFile(w.getGitPath(cluster, "b")+"/causal-format", "999\n")
	cluster.Restart("b")
	cluster.WaitForReplicas("c")
	setFreeBytes(t, sizePath, 120<<20)
	cluster.Restart("c")

	listing, isStale := w.listRefs(cluster, "c")
	require.NotContains(t, listing, w.revision)
	require.True(t, isStale, listing)
	cluster.Restart("a")
	bob.RunExpectingFailure(w.revision[:7], "git", "lfs", "lock", mapPath)
	bob.RunGit("pull")
	bob.RunGit("lfs", "lock", mapPath)
	require.Equal(t, w.content, bob.ReadFile(mapPath))
}

func TestLeaderAtItsReserveDoesNotBlockSubmits(t *testing.T) {
	t.Parallel()
	cluster, sizePaths := testcluster.Start(t, testcluster.Options{}), map[string]string{}
	for _, replica := range cluster.Replicas {
		sizePaths[replica.Name] = restartOnSmallDisk(t, cluster, replica.Name)
	}
	leader := cluster.WaitForLeader("a")
	followers := listOtherReplicas(cluster, leader)
	w := startWorkload(t, cluster, followers[0])
	setFreeBytes(t, sizePaths[leader], 60<<20)
	for _, byteCount := range []int{4 << 20, 100} {
		content := generateText(byteCount)
		w.alice.CommitFile("Table.txt", content)
		w.alice.RunGit("push", "origin", "HEAD:refs/for/main")
		require.True(t, content == w.Clone("bob", followers[1]).ReadFile("Table.txt"), "main has the file of %d bytes", byteCount)
	}
}

func TestShallowCloneDeepensFromAProvisionalTip(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w := startWorkload(t, cluster, "c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	w.alice.CommitFile("Notes.txt", "first")
	w.alice.RunGit("push", "origin", "HEAD:refs/heads/start")
	for _, content := range []string{"second", "third", "fourth"} {
		w.alice.CommitFile("Notes.txt", content)
	}
	w.alice.RunGit("push")
	bob := w.Clone("bob", "c", "--depth=1")
	bob.RunGit("fetch", "--deepen=1")
	require.Equal(t, "2", strings.TrimSpace(bob.RunGit("rev-list", "--count", "HEAD")))
	bob.RunGit("fetch", "--shallow-exclude=start")
	require.Equal(t, "3", strings.TrimSpace(bob.RunGit("rev-list", "--count", "HEAD")))
}

func TestSubmitFailsOverFromAReplicaWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	for name, path := range map[string]string{"text": "Notes.txt", "LFS object": mapPath} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			sizePath := restartOnSmallDisk(t, cluster, "c")
			cluster.WaitForReplicas("a", "b", "c")
			w := startWorkload(t, cluster, "c")
			w.alice.RunGit("causal", "setup", "--replica", cluster.GetReplica("a").URL)
			w.alice.RunGit("causal", "lock", "--move", mapPath)
			revision := w.alice.CommitFile(path, "while c is full")
			setFreeBytes(t, sizePath, 30<<20)

			require.Contains(t, w.alice.RunGit("causal", "submit"), "is full, so this goes to")

			testcluster.WaitUntil(t, "replica a lists the submit", func() bool {
				listing, _ := w.listRefs(cluster, "a")
				return strings.Contains(listing, revision)
			})
			require.Equal(t, "while c is full", w.Clone("bob", "a").ReadFile(path))
		})
	}
}
