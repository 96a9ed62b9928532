package e2e_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

func startClusterWithDiskFaults(t *testing.T) (*testcluster.Cluster, testcluster.DiskFaults) {
	t.Helper()
	disks := testcluster.DiskFaults{Directory: t.TempDir()}
	return testcluster.Start(t, testcluster.Options{GetEnvironment: disks.GetEnvironment}), disks
}

// observeWhileDegraded returns after the first call of observe during all of which replica was degraded for reason.
// Degradation is relative to the other voters, so it ends whenever the machine delays them too. A replica logs each
// change before its status shows it.
func observeWhileDegraded(t *testing.T, replica *devcluster.Replica, reason string, observe func(index int)) {
	t.Helper()
	listChanges := func() []string {
		return regexp.MustCompile(`this replica is (no longer )?degraded.*`).FindAllString(replica.ReadLog(), -1)
	}
	observationCount := 0
	testcluster.WaitUntil(t, "the replica stays degraded during an observation", func() bool {
		changes := listChanges()
		if len(changes) == 0 || !strings.Contains(changes[len(changes)-1], reason) {
			return false
		}
		waitForUnreadyReason(t, replica.URL+"/readyz?quorum", reason)
		observe(observationCount)
		observationCount++
		return len(listChanges()) == len(changes)
	})
}

func TestDegradedLeaderNamesItsCauseAndItsOfficeFailsOver(t *testing.T) {
	t.Parallel()
	for cause, expectedReason := range map[string]string{
		"slow_log": "a sync of its log takes", "starved": "starved of CPU", "hung_store": "its git volume hangs",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			cluster, disks := startClusterWithDiskFaults(t)
			w := startWorkload(t, cluster, "a")
			leader := cluster.GetReplica(cluster.WaitForLeader("a"))
			other := listOtherReplicas(cluster, leader.Name)[0]
			bob, carol := w.Clone("bob", leader.Name), w.Clone("carol", leader.Name)
			testcluster.BuildProgram(t, "git-causal")
			carol.RunGit("causal", "setup")
			clearFault := func() { require.NoError(t, disks.ClearFault(leader)) }
			switch cause {
			case "slow_log":
				require.NoError(t, disks.DelaySyncs(leader, "raft", 1500*time.Millisecond))
				w.Clone("bob", other).RunGit("push", "origin", "HEAD:refs/heads/topic")
			case "starved":
				clearFault = cluster.StarveReplica(leader.Name, 500*time.Millisecond)
			default:
				require.NoError(t, disks.DelaySyncs(leader, "git", time.Hour))
			}

			waitForUnreadyReason(t, leader.URL+"/readyz?quorum", expectedReason)
			waitForStatus(t, leader.URL+"/readyz", http.StatusOK)
			testcluster.WaitUntil(t, "another replica leads", func() bool { return cluster.WaitForLeader(other) != leader.Name })
			require.Contains(t, leader.ReadLog(), expectedReason)
			require.Positive(t, cluster.ReadMetric(leader.Name, "causal_log_sync_duration_seconds_count"))
			require.Positive(t, cluster.ReadMetric(leader.Name, "causal_raft_loop_delay_seconds_count"))
			var gauge float64
			var stockOutput string
			var stockErr, markerErr error
			observeWhileDegraded(t, leader, expectedReason, func(index int) {
				markerPath := carol.GetPath(".git/causal/degraded-replica")
				require.NoError(t, os.RemoveAll(markerPath))
				gauge = cluster.ReadMetric(leader.Name, `causal_replica_is_degraded{cause="`+cause+`"}`)
				stockOutput, stockErr = bob.TryRun("git", "lfs", "lock", fmt.Sprint("Maps/Bob", index, ".umap"))
				carol.RunGit("causal", "lock", fmt.Sprint("Maps/Carol", index, ".umap"))
				_, markerErr = os.Stat(markerPath)
			})
			require.EqualValues(t, 1, gauge)
			require.Error(t, stockErr)
			require.Contains(t, stockOutput, expectedReason)
			require.NoError(t, markerErr)
			carol.RunGit("causal", "lock", skyPath)
			carol.WriteFile(skyPath, "dusk")
			carol.RunGit("causal", "submit", "-m", "Edit the sky")

			clearFault()
			waitForStatus(t, leader.URL+"/readyz?quorum", http.StatusOK)
			bob.RunGit("pull")
			require.Equal(t, "dusk", bob.ReadFile(skyPath))
			bob.RunGit("lfs", "lock", skyPath)
		})
	}
}

func TestEquallySlowReplicasAllGrantLocks(t *testing.T) {
	t.Parallel()
	cluster, disks := startClusterWithDiskFaults(t)
	w := startWorkload(t, cluster, "a")
	for _, replica := range cluster.Replicas {
		require.NoError(t, disks.DelaySyncs(replica, "raft", 400*time.Millisecond))
	}
	for round := range 4 {
		for _, replica := range cluster.Replicas {
			request := api.LockRequest{Branch: "main", BaseRevision: w.revision, Paths: []string{fmt.Sprint("Maps/", replica.Name, round, ".umap")}}
			_, err := w.NewClient("bob", replica.Name).Lock(t.Context(), request)
			require.NoError(t, err)
		}
	}
}

func TestLargeSubmitLandsWhileTheLeadersGitVolumeHangs(t *testing.T) {
	t.Parallel()
	cluster, disks := startClusterWithDiskFaults(t)
	w := startWorkload(t, cluster, "a")
	leader := cluster.GetReplica(cluster.WaitForLeader("a"))
	other := listOtherReplicas(cluster, leader.Name)[0]
	bob := w.Clone("bob", other)
	commit := bob.CommitFile("Table.txt", generateText(2<<20))
	require.NoError(t, disks.DelaySyncs(leader, "git", time.Hour))

	bob.RunGit("push", "origin", "HEAD:refs/for/main")

	require.NoError(t, disks.ClearFault(leader))
	cluster.WaitForReplicas(leader.Name)
	require.Equal(t, commit, w.Clone("carol", leader.Name).GetRevision("HEAD"))
}

func TestReplicaResumesByItselfWhenItsFullDiskHasRoom(t *testing.T) {
	t.Parallel()
	cluster, disks := startClusterWithDiskFaults(t)
	w, full := startWorkload(t, cluster, "b"), cluster.GetReplica("a")
	processID := full.GetPID()
	for round := range 2 {
		require.NoError(t, disks.FillDisk(full))
		w.pushEdit(fmt.Sprint("while a is full ", round))
		waitForUnreadyReason(t, full.URL+"/readyz", "takes writes again by itself")

		require.NoError(t, disks.ClearFault(full))

		cluster.WaitForReplicas("a")
		w.requireIntact("a")
	}
	require.Equal(t, processID, full.GetPID())
	require.Equal(t, 1, strings.Count(full.ReadLog(), "msg=starting"))
	cluster.GetReplica("c").Kill()
	cluster.WaitForReplicas("a", "b")
	w.pushEdit("with the vote of a")
}

func TestVoterThatNeedsConfirmDiskReportsIt(t *testing.T) {
	t.Parallel()
	for name, isolate := range map[string]func(*testcluster.Cluster){
		"reboot while cut off":               func(cluster *testcluster.Cluster) { cluster.Partition("b") },
		"reboot while another voter is down": func(cluster *testcluster.Cluster) { cluster.GetReplica("c").Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
			w, rebooted := startWorkload(t, cluster, "b"), cluster.GetReplica("b")
			require.NoError(t, rebooted.Stop())
			isolate(cluster)
			clearRuntimeDirectories(t, cluster, "b")

			require.NoError(t, rebooted.Start())

			waitForUnreadyReason(t, rebooted.URL+"/readyz", "causald confirm-disk")
			waitForLog(t, cluster, "b", "causald confirm-disk")
			require.EqualValues(t, 1, cluster.ReadMetric("b", "causal_raft_is_waiting"))
			require.EqualValues(t, 1, cluster.ReadMetric("b", "causal_raft_is_disk_unconfirmed"))
			confirmDisks(t, cluster, "b")
			require.NoError(t, rebooted.Start())
			waitForStatus(t, rebooted.URL+"/readyz", http.StatusOK)
			require.Zero(t, cluster.ReadMetric("b", "causal_raft_is_disk_unconfirmed"))
			w.requireReadable("b")
		})
	}
}

func TestExpiredCertificateIsNamedAndFailsReadiness(t *testing.T) {
	t.Parallel()
	expiry := time.Now().Add(-time.Minute).Truncate(time.Second)
	validCertificate, validKey := generateCertificate(t, "valid")
	expiredCertificate, expiredKey := generateCertificateUntil(t, "expired", expiry)
	files := testcluster.NewShell(t)
	files.WriteFile("trusted.crt", validCertificate+expiredCertificate)
	installCertificate := func(certificate, key string) {
		files.WriteFile("tls.crt", certificate)
		files.WriteFile("tls.key", key)
	}
	installCertificate(validCertificate, validKey)
	// Like a load balancer's health check, this client does not verify the certificate.
	checker := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	cluster := testcluster.Start(t, testcluster.Options{
		VoterCount: 1, HTTPClient: checker,
		EditConfig: func(settings *config.Config) {
			settings.HTTP.CertificateFile, settings.HTTP.KeyFile = files.GetPath("tls.crt"), files.GetPath("tls.key")
		},
	})
	cluster.ShellEnvironment = []string{"GIT_SSL_CAINFO=" + files.GetPath("trusted.crt")}
	alice, replica := startWorkload(t, cluster, "a").alice, cluster.GetReplica("a")
	testcluster.BuildProgram(t, "git-causal")
	alice.RunGit("causal", "setup")
	readPage := func(path string) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, replica.URL+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth("admin", cluster.Tokens["admin"])
		response, err := checker.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return fmt.Sprint(response.StatusCode, " ", string(body))
	}

	installCertificate(expiredCertificate, expiredKey)

	waitForLog(t, cluster, "a", "the TLS certificate has expired")
	expectedText := "TLS certificate expired at " + expiry.UTC().Format(time.RFC3339)
	testcluster.RequireContainsAll(t, readPage("/readyz"), "503 ", expectedText)
	require.Contains(t, readPage("/metrics"), fmt.Sprint(`causal_certificate_expiry_timestamp_seconds{certificate="http"} `, float64(expiry.Unix())))
	alice.CommitFile("Notes.txt", "local work goes on")
	alice.RunGit("switch", "--create", "topic")
	alice.RunGit("switch", "main")
	for _, arguments := range [][]string{{"status"}, {"lock", skyPath}, {"unlock", mapPath}, {"submit"}} {
		output := alice.RunExpectingFailure(expectedText, "git", append([]string{"causal"}, arguments...)...)
		require.NotContains(t, output, "offline")
	}
	installCertificate(validCertificate, validKey)
	cluster.WaitForReplicas("a")
	alice.RunGit("causal", "lock", skyPath)
}

func TestSubmitFailsOverFromAReplicaWithoutRoomToReplay(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	sizePath := restartOnSmallDisk(t, cluster, "c")
	cluster.WaitForReplicas("a", "b", "c")
	w := startWorkload(t, cluster, "a")
	bob, carol := w.Clone("bob", "c"), w.Clone("carol", "c")
	bob.RunGit("causal", "setup")
	carol.RunGit("causal", "setup")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	cluster.WaitForReplicas("a", "b")
	admin := w.Clone("admin", "c")
	admin.CommitFile("First.txt", "provisional")
	require.Contains(t, admin.RunGit("push"), "provisional")
	bob.RunGit("pull", w.GetURL("c"), "main")
	setFreeBytes(t, sizePath, 30<<20)
	w.alice.CommitFile("Table.txt", generateText(4<<20))
	w.pushEdit("while c is full")
	cluster.Heal()
	waitForFailedGitRepair(t, cluster)
	waitForLog(t, cluster, "c", "the replay of a provisional push failed")

	for path, clone := range map[string]*testcluster.Shell{"Bob.txt": bob, "Carol.txt": carol} {
		clone.CommitFile(path, "submitted")
		clone.RunGit("causal", "submit")
	}

	w.alice.RunGit("pull")
	require.Equal(t, "submitted", w.alice.ReadFile("Bob.txt"))
	require.Equal(t, "submitted", w.alice.ReadFile("Carol.txt"))
	setFreeBytes(t, sizePath, 120<<20)
	testcluster.WaitUntil(t, "c has replayed its push", func() bool { return cluster.ReadMetric("c", "causal_provisional_pushes") == 0 })
	require.Equal(t, "provisional", w.Clone("carol", "c").ReadFile("First.txt"))
}
