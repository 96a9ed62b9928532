package e2e_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

// startSmallReplica returns a fixture with one replica, a, that has the smallest limits.
func startSmallReplica(t *testing.T) *httpFixture {
	t.Parallel()
	return seedHTTPFixture(t, testcluster.Start(t, testcluster.Options{VoterCount: 1, EditConfig: func(settings *config.Config) {
		settings.MemoryLimit, settings.UploadQuota = config.MinMemoryLimit, 1<<20
	}}))
}

// readLimitMetric returns replica a's value of a causal_limit_ metric for one limit.
func (f *httpFixture) readLimitMetric(metric, limit string) int {
	f.t.Helper()
	metrics := f.sendRequest("admin", http.MethodGet, f.cluster.GetReplica("a").URL+"/metrics", "").body
	match := regexp.MustCompile(fmt.Sprintf(`causal_limit_%s\{limit=%q\} (\d+)`, metric, limit)).FindStringSubmatch(metrics)
	require.NotNil(f.t, match, "metric %s of %s", metric, limit)
	value, err := strconv.Atoi(match[1])
	require.NoError(f.t, err)
	return value
}

// stallRequests opens requestCount requests of alice that send body and then neither write nor
// read, until cancel is called. It returns when the replica has counted all of them toward limit.
func (f *httpFixture) stallRequests(limit string, requestCount int, method, url, body string, declaredSize int) (cancel func()) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	f.t.Cleanup(cancel)
	countRequests := func() (count int) {
		// A request moves from the last metric to one of the others, so this order never counts it twice.
		for _, metric := range []string{"admissions_total", "refusals_total", "waiting_requests"} {
			count += f.readLimitMetric(metric, limit)
		}
		return count
	}
	earlierCount := countRequests()
	for range requestCount {
		request, err := http.NewRequestWithContext(f.t.Context(), method, url, nil)
		require.NoError(f.t, err)
		request.SetBasicAuth("alice", f.cluster.Tokens["alice"])
		connection, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", request.URL.Host)
		require.NoError(f.t, err)
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		go fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nGit-Protocol: version=2\r\nContent-Length: %d\r\n\r\n%s",
			method, request.URL.RequestURI(), request.URL.Host, request.Header.Get("Authorization"), declaredSize, body)
	}
	testcluster.WaitUntil(f.t, "the replica has all requests for "+limit, func() bool {
		return countRequests() >= earlierCount+requestCount
	})
	return cancel
}

func TestOneUsersStalledWritesLeaveEveryClassOpenToOthers(t *testing.T) {
	fixture := startSmallReplica(t)
	bob := fixture.Clone("bob", "a")
	asset := client.HashObject([]byte("0123456789"))
	fixture.stallRequests("pushes", 1030, http.MethodPost, fixture.GetURL("a")+"/git-receive-pack", "00", 1000)
	fixture.stallRequests("uploads", 600, http.MethodPut, fixture.getLFSURL("a")+"/objects/"+asset.OID, "01", 10)
	padding := strings.Repeat(" ", 300<<10)
	fixture.stallRequests("large JSON bodies", 8, http.MethodPost, fixture.getLFSURL("a")+"/objects/batch", padding, 1<<20)

	bob.CommitFile("Props/Barrel.uasset", "barrel")
	bob.RunGit("push")
	fixture.sendRequest("bob", http.MethodPost, fixture.getLFSURL("a")+"/objects/batch", padding+`{"operation": "download"}`).
		expect(t, http.StatusOK)
	require.Equal(t, 256, fixture.readLimitMetric("held_slots", "pushes"))
	require.Zero(t, fixture.readLimitMetric("held_slots", "cores per user"), "a stalled request holds no core")
}

func TestRefusedClientsLearnTheRetryTimeAndWaitForIt(t *testing.T) {
	fixture := startSmallReplica(t)
	alice := fixture.Clone("alice", "a")
	testcluster.BuildProgram(t, "git-causal")
	alice.RunGit("causal", "setup")
	// pushAfterRefusal frees the limit once it has refused one of the command's requests.
	pushAfterRefusal := func(limit string, earlierCount int, cancelRequests func(), arguments ...string) string {
		var output string
		var command errgroup.Group
		command.Go(func() (err error) {
			output, err = alice.TryRun("git", arguments...)
			return err
		})
		testcluster.WaitUntil(t, "a refusal", func() bool { return fixture.readLimitMetric("refusals_total", limit) > earlierCount })
		cancelRequests()
		require.NoError(t, command.Wait())
		return output
	}

	alice.CommitFile("Props/Barrel.uasset", "barrel")
	uploadURL := fixture.getLFSURL("a") + "/objects/" + client.HashObject([]byte("0123456789")).OID
	pushAfterRefusal("uploads", 0, fixture.stallRequests("uploads", 128, http.MethodPut, uploadURL, "01", 10), "push")

	tip := alice.CommitFile("README.md", "readme 1\n")
	cancelPushes := fixture.stallRequests("pushes", 256+4096, http.MethodPost, fixture.GetURL("a")+"/git-receive-pack", "00", 1000)
	alice.RunExpectingFailure("limit for pushes. Nothing was changed. Retry after 17 s.", "git", "push")
	earlierCount := fixture.readLimitMetric("refusals_total", "pushes")
	require.Contains(t, pushAfterRefusal("pushes", earlierCount, cancelPushes, "causal", "submit"), "Pushing again in 17s")
	require.Equal(t, tip, fixture.Clone("bob", "a").GetRevision("HEAD"))
}

func TestOneUsersStalledClonesLeaveClonesOpenToOthers(t *testing.T) {
	fixture := startSmallReplica(t)
	admin := fixture.Clone("admin", "a")
	tip := admin.CommitFile("large.bin", generateBytes(1, 16<<20)) // It exceeds the buffers of a connection.
	admin.RunGit("push")
	for _, argument := range []string{"thin-pack", "deepen 1"} {
		body := "0012command=fetch\n0001"
		for _, line := range []string{"ofs-delta", argument, "want " + tip, "done"} {
			body += fmt.Sprintf("%04x%s\n", len(line)+5, line)
		}
		body += "0000"
		fixture.stallRequests("fetches", 40, http.MethodPost, fixture.GetURL("a")+"/git-upload-pack", body, len(body))
	}
	testcluster.WaitUntil(t, "alice's clones have filled her share", func() bool {
		return fixture.readLimitMetric("waiting_requests", "clones") == 32 &&
			fixture.readLimitMetric("waiting_requests", "clones being packed") >= 20
	})
	require.Equal(t, tip, fixture.Clone("bob", "a").GetRevision("HEAD"))
	require.Equal(t, tip, fixture.Clone("carol", "a", "--depth=1").GetRevision("HEAD"))
}

// commitRepeatedTrees commits a directory whose 100 subdirectories are one tree of 100 files.
func commitRepeatedTrees(t *testing.T, clone *testcluster.Shell, directory string) {
	writeTree := func(mode, id, nameFormat string) string {
		var entries strings.Builder
		for index := range 100 {
			fmt.Fprintf(&entries, "%s %s\t"+nameFormat+"\n", mode, id, index)
		}
		command := clone.NewCommand(t.Context(), "git", "mktree")
		command.Stdin = strings.NewReader(entries.String())
		output, err := command.Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	files := writeTree("100644 blob", clone.GetRevision("HEAD:"+mapPath), "%d.uasset")
	clone.RunGit("read-tree", "--prefix="+directory+"/", writeTree("040000 tree", files, "%d"))
	clone.RunGit("commit", "--quiet", "--message", "Add "+directory)
}

// The class of the largest requests has one slot, so each of them ran alone.
func TestRequestsForManyFilesAreAdmittedByTheirMemoryAndNotByTheirSize(t *testing.T) {
	fixture := startSmallReplica(t)
	clones := map[string]*testcluster.Shell{}
	for _, user := range []string{"alice", "bob"} {
		clones[user] = fixture.Clone(user, "a")
		commitRepeatedTrees(t, clones[user], user)
	}
	var paths []string
	for index := range 10_000 {
		paths = append(paths, fmt.Sprintf("carol/%d.uasset", index))
	}
	var requests errgroup.Group
	for user, clone := range clones {
		requests.Go(func() error {
			_, err := clone.TryRun("git", "push", "origin", "HEAD:refs/heads/"+user)
			return err
		})
	}
	carol := fixture.NewClient("carol", "a")
	requests.Go(func() error {
		_, err := carol.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: paths})
		return err
	})
	fixture.lockPaths("admin", "main", mapPath)
	require.NoError(t, requests.Wait())
	require.GreaterOrEqual(t, fixture.readLimitMetric("admissions_total", "the largest requests"), 3)
	testcluster.WaitUntil(t, "the memory is free", func() bool {
		return fixture.readLimitMetric("held_slots", "the largest requests") == 0
	})
}

func TestUnreferencedUploadsHaveAQuotaAndBothRemediesWork(t *testing.T) {
	fixture := startSmallReplica(t)
	const fileSize = 600 << 10
	alice := fixture.Clone("alice", "a")
	first := alice.CommitFile("First.uasset", generateBytes(1, fileSize))
	alice.CommitFile("Second.uasset", generateBytes(2, fileSize))
	alice.RunExpectingFailure("exceeds your quota of 1.0 MiB", "git", "push")
	alice.RunGit("push", "origin", first+":refs/heads/main")
	alice.RunGit("push")

	upload := func(user string, seed byte) httpReply {
		content := generateBytes(seed, fileSize)
		return fixture.sendRequest(user, http.MethodPut, fixture.getLFSURL("a")+"/objects/"+client.HashObject([]byte(content)).OID, content)
	}
	upload("alice", 3).expect(t, http.StatusOK)
	upload("alice", 4).expect(t, http.StatusRequestEntityTooLarge, "causald gc")
	upload("bob", 5).expect(t, http.StatusOK)
	upload("admin", 6).expect(t, http.StatusOK)
	upload("admin", 7).expect(t, http.StatusOK)
	newAdminShell(t, fixture.cluster, "a").Run("causald", "gc", "--grace", "0")
	upload("alice", 4).expect(t, http.StatusOK)
}

func TestAPushOfManySmallUploadsSurvivesTheLossOfItsReplica(t *testing.T) {
	t.Parallel()
	fixture := seedHTTPFixture(t, testcluster.Start(t, testcluster.Options{}))
	alice := fixture.Clone("alice", "a")
	const fileCount = 250
	for index := range fileCount {
		alice.WriteFile(fmt.Sprintf("Bulk/%d.uasset", index), fmt.Sprint("asset ", index))
	}
	alice.RunGit("add", "--all")
	alice.RunGit("commit", "--quiet", "--message", "Add many files")
	alice.Environment = append(alice.Environment, "GIT_TRACE=1")
	require.Contains(t, alice.RunGit("push"), "bulk=true")

	fixture.cluster.GetReplica("a").Kill()
	fixture.cluster.WaitForLeader("b")
	bob := fixture.Clone("bob", "b")
	for index := range fileCount {
		require.Equal(t, fmt.Sprint("asset ", index), bob.ReadFile(fmt.Sprintf("Bulk/%d.uasset", index)))
	}
}
