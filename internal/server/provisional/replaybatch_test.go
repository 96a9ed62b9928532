package provisional_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// readMetric returns the value of a metric without labels at one replica.
func readMetric(t testing.TB, cluster *testcluster.Cluster, replicaName, name string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.GetReplica(replicaName).URL+"/metrics", nil)
	require.NoError(t, err)
	request.SetBasicAuth("admin", cluster.Tokens["admin"])
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(text)
	require.NotNil(t, match, "metric %s", name)
	value, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return value
}

func waitForEmptyJournal(t testing.TB, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.WaitUntil(t, "replica c has replayed its journal", func() bool {
		return readMetric(t, cluster, "c", "causal_provisional_pushes") == 0
	})
}

// The journal has fast-forwards, merges, new branches from provisional commits, and a conflict with its dependents.
func TestManyProvisionalPushesAreReplayedInFewCommands(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	carol.RunGit("push", "origin", "HEAD:refs/heads/conflict")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a", "b")
	const roundCount = 8
	expectedTips := map[string]string{}
	for round := range roundCount {
		carol.CommitFile(fmt.Sprintf("main-%d.txt", round), "main\n")
		repotest.PushProvisionally(t, carol, "main")
		branch := fmt.Sprintf("topics/%d", round)
		carol.RunGit("switch", "--create", branch)
		for _, content := range []string{"first\n", "second\n"} {
			expectedTips[branch] = carol.CommitFile("topic.txt", content)
			repotest.PushProvisionally(t, carol, branch)
		}
		carol.RunGit("switch", "main")
	}
	lastOnMain := carol.GetRevision("main")
	carol.RunGit("switch", "conflict")
	for _, path := range []string{repotest.Script, "dependent.txt", "last.txt"} {
		carol.CommitFile(path, "carol\n")
		repotest.PushProvisionally(t, carol, "conflict")
	}
	moved := alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push", "origin", "main", "main:conflict")
	alice.RunGit("fetch")

	commandCount := readMetric(t, cluster, "a", "causal_commands_total")
	cluster.Heal()
	waitForEmptyJournal(t, cluster)
	alice.RunGit("pull")
	commandCount = readMetric(t, cluster, "a", "causal_commands_total") - commandCount
	require.Less(t, commandCount, 3*roundCount/2)
	alice.RunGit("merge-base", "--is-ancestor", lastOnMain, "main")
	alice.RunGit("merge-base", "--is-ancestor", moved, "main")
	require.Len(t, strings.Fields(alice.RunGit("diff", "--name-only", base, "main")), roundCount+1)
	for branch, tip := range expectedTips {
		require.Equal(t, tip, alice.GetRevision("origin/"+branch))
	}
	require.Equal(t, moved, alice.GetRevision("origin/conflict"))
	require.Len(t, repotest.ListDiverged(t, repository, "carol"), 3)
	repository.Clone("bob", "b").RunGit("fsck", "--strict")
}

func TestAPushOnTopOfProvisionalOnesIsStillCheckedWithAndWithoutTheirPlans(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	carol := repository.Clone("carol", "c")
	carol.RunGit("lfs", "lock", repotest.HarborMap)
	repotest.CutOffReplicaC(cluster)
	for round := range 2 {
		tip := carol.CommitFile("notes.txt", fmt.Sprintln(round))
		repotest.PushProvisionally(t, carol, "main", "main:refs/heads/side")
		if round == 1 {
			cluster.GetReplica("c").Kill()
			require.NoError(t, cluster.GetReplica("c").Start())
			cluster.WaitForQuorumLoss("c")
		}
		carol.CommitFile(repotest.HarborMap, "harbor 1")
		carol.CommitFile("later.txt", "later\n")
		for _, branch := range []string{"main", "side", "new"} {
			carol.RunExpectingFailure("changes an unmergeable file", "git", "push", "origin", "HEAD:refs/heads/"+branch)
		}
		carol.RunGit("reset", "--hard", tip)
	}
}

// BenchmarkReplay reports the time of the first and the last of 1,000 provisional pushes, and of
// their replay over 80 ms links onto a main that has moved.
func BenchmarkReplay(b *testing.B) {
	const pushCount, sampleCount = 1000, 50
	for b.Loop() {
		roundTrips, err := devcluster.ParseRoundTrips("a-b=66ms,a-c=81ms,b-c=140ms")
		require.NoError(b, err)
		cluster := testcluster.Start(b, testcluster.Options{ProxyAllLinks: true, RoundTrips: roundTrips})
		repository, _ := repotest.SeedRepository(cluster)
		alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
		repotest.CutOffReplicaC(cluster)
		cluster.WaitForReplicas("a", "b")
		durations := make([]time.Duration, pushCount)
		for index := range durations {
			carol.CommitFile(fmt.Sprintf("%d/%d.txt", index%30, index), "text\n")
			start := time.Now()
			carol.RunGit("push", "--no-verify")
			durations[index] = time.Since(start)
		}
		alice.CommitFile(repotest.Script, "alice\n")
		alice.RunGit("push")
		for unit, sample := range map[string][]time.Duration{
			"ms/first-push": durations[:sampleCount], "ms/last-push": durations[pushCount-sampleCount:],
		} {
			slices.Sort(sample)
			b.ReportMetric(sample[sampleCount/2].Seconds()*1000, unit)
		}
		cluster.Heal()
		testcluster.WaitUntil(b, "replica c has a majority", func() bool {
			return readMetric(b, cluster, "c", "causal_raft_has_quorum") == 1
		})
		start := time.Now()
		carol.RunGit("push", "--no-verify", "origin", fmt.Sprintf("HEAD~%d:refs/heads/other", pushCount))
		b.ReportMetric(time.Since(start).Seconds(), "s/other-push")
		for readMetric(b, cluster, "c", "causal_provisional_pushes") > 0 {
			time.Sleep(25 * time.Millisecond)
		}
		b.ReportMetric(time.Since(start).Seconds(), "s/replay")
	}
}
