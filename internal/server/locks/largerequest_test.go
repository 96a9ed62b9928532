package locks_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// The state has tests of the single steps. This one sends the stages through real replicas and a restart.
func TestLargeLockAndReleaseFinishBesideTextCommitsAndSurviveARestart(t *testing.T) {
	t.Parallel()
	const fileCount = 20_000
	cluster := testcluster.Start(t, testcluster.Options{})
	repository, _ := repotest.SeedRepository(cluster)
	bob, alice := repository.Clone("bob", "b"), repository.NewClient("alice", "c")
	paths := make([]string, fileCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("Props/%d/%d.bin", index/200, index)
	}
	var isDone atomic.Bool
	trafficResult := make(chan error, 1)
	go func() {
		var err error
		for count := 0; err == nil && !isDone.Load(); count++ {
			command := fmt.Sprintf("echo %d > n.txt && git add . && git commit -m Text && git push --no-verify", count)
			_, err = bob.TryRun("sh", "-c", command)
		}
		trafficResult <- err
	}()
	locks, err := alice.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: paths})
	isDone.Store(true)
	require.NoError(t, err)
	require.NoError(t, <-trafficResult)

	cluster.GetReplica("a").Kill()
	cluster.Restart("a")
	listed, _, err := repository.NewClient("carol", "a").ListLocks(t.Context(), client.LockFilter{})
	require.NoError(t, err)
	require.Len(t, listed, fileCount)
	require.Len(t, repotest.ReleaseLocks(t, alice, locks...).Released, fileCount)
	repotest.RequireHolders(t, repository.NewClient("carol", "a"))
}

// BenchmarkCreateScopes times one push that creates many scopes, and an ordinary push afterwards.
func BenchmarkCreateScopes(b *testing.B) {
	for _, scopeCount := range []int{500, 5000} {
		b.Run(fmt.Sprint(scopeCount), func(b *testing.B) {
			repository, _ := repotest.SeedRepository(testcluster.Start(b, testcluster.Options{}))
			patterns := api.SetPatternsRequest{Patterns: []api.ScopePattern{{Pattern: "release/*"}}}
			_, err := repository.NewClient("admin", "a").SetPatterns(b.Context(), patterns)
			require.NoError(b, err)
			clone := repository.Clone("alice", "a")
			var stream strings.Builder
			for index := range scopeCount {
				fmt.Fprintf(&stream, "commit refs/heads/release/%d\ncommitter a <a@example.com> %[1]d +0000\n", index)
				stream.WriteString("data 0\nfrom refs/heads/main\n")
			}
			command := clone.NewCommand(b.Context(), "git", "fast-import", "--quiet")
			command.Stdin = strings.NewReader(stream.String())
			require.NoError(b, command.Run())
			// Git's own matching of 5,000 refs is quadratic, and takes most of this time.
			start := time.Now()
			clone.RunGit("push", "--no-verify", repository.GetURL("a"), "refs/heads/release/*")
			creationTime := time.Since(start)
			for b.Loop() {
				clone.RunGit("commit", "--allow-empty", "-m", "Empty")
				clone.RunGit("push", "--no-verify", "origin", "HEAD:refs/for/main")
			}
			b.ReportMetric(creationTime.Seconds(), "s/creation")
		})
	}
}

// Many clients read no reply before they have sent the whole request, and fail if the server resets the connection.
func TestRefusalReachesAClientThatIsStillSendingItsBody(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, replicaURL := cluster.NewRepository(), cluster.GetReplica("a").URL
	body := strings.Repeat(" ", 33<<20)
	for _, test := range []struct {
		path, token    string
		expectedStatus int
	}{
		{"/api/v1/repos/" + repository.Name + "/locks", cluster.Tokens["alice"], http.StatusRequestEntityTooLarge},
		{"/" + repository.Name + ".git/git-receive-pack", "wrong", http.StatusUnauthorized},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, replicaURL+test.path, strings.NewReader(body))
		require.NoError(t, err)
		request.SetBasicAuth("alice", test.token)
		connection, err := net.Dial("tcp", request.Host)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, test.expectedStatus, response.StatusCode)
	}
}
