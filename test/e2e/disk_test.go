package e2e_test

import (
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// editFiles calls edit for each regular file that is below directory and
// matches one of the space-separated patterns.
func editFiles(t *testing.T, directory, patterns string, edit func(path string) error) {
	t.Helper()
	for pattern := range strings.FieldsSeq(patterns) {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no file matches %s in %s: %v", pattern, directory, err)
		}
		for _, path := range paths {
			if info, err := os.Stat(path); err != nil || info.IsDir() {
				continue
			}
			require.NoError(t, edit(path))
		}
	}
}

// invertBytes inverts every stride-th byte of a file, from getOffset on.
func invertBytes(path string, getOffset func(size int) int, stride int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for offset := getOffset(len(content)); offset < len(content); offset += stride {
		content[offset] ^= 0xff
	}
	return os.WriteFile(path, content, 0o600)
}

func corruptWholeFile(path string) error { return invertBytes(path, func(int) int { return 0 }, 7) }

func corruptFiles(t *testing.T, directory string, patterns ...string) {
	t.Helper()
	editFiles(t, directory, strings.Join(patterns, " "), corruptWholeFile)
}

func corruptMiddleByte(path string) error {
	return invertBytes(path, func(size int) int { return size / 2 }, math.MaxInt32)
}

func truncateFile(path string) error { return os.Truncate(path, 100) }

// requireRecovered restarts replica c, and checks that it has everything and
// that it votes: replica a, where the edits were pushed, is down meanwhile.
func requireRecovered(t *testing.T, cluster *testcluster.Cluster, w *workload) {
	t.Helper()
	cluster.Restart("c")
	cluster.GetReplica("a").Kill()
	cluster.WaitForLeader("c")
	cluster.WaitForReplicas("b", "c")
	// Damage inside a pack shows at the first read, which fails and starts the repair.
	shell := cluster.NewUserShell("bob")
	testcluster.WaitUntil(t, "replica c serves a clone", func() bool {
		_, err := shell.TryRun("git", "clone", "--bare", w.GetURL("c"), "clone.git")
		return err == nil
	})
	w.requireIntact("c")
	cluster.Restart("a")
}

func TestWipedReplicaNeitherVotesNorAnswersUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	// Only a and c store the workload. Then c loses it, and a is down.
	cluster.GetReplica("b").Kill()
	cluster.WaitForLeader("a")
	w := startWorkload(t, cluster, "a")
	cluster.GetReplica("a").Kill()
	require.NoError(t, cluster.GetReplica("c").Wipe())
	for _, name := range []string{"b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Start())
	}
	waitForStatus(t, cluster.GetReplica("b").URL+"/readyz", http.StatusOK)
	waitForStatus(t, cluster.GetReplica("c").URL+"/readyz", http.StatusServiceUnavailable)
	for _, name := range []string{"c", "b"} {
		_, err := cluster.NewClient("admin", name, "").CreateUser(t.Context(), api.CreateUserRequest{Name: "dave"})
		testcluster.RequireCode(t, err, api.CodeNoQuorum)
	}
	_, _, err := w.NewClient("bob", "c").ListLocks(t.Context(), client.LockFilter{})
	testcluster.RequireCode(t, err, api.CodeNoQuorum)

	cluster.Restart("a")
	cluster.WaitForReplicas("b", "c")
	requireRecovered(t, cluster, w)
}

func TestReplicaWithAnOldDiskCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	replica, oldCopy := cluster.GetReplica("c"), filepath.Join(t.TempDir(), "c")
	replica.KillAndWaitForGit()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(replica.DataDirectory)))
	cluster.Restart("c")
	cluster.GetReplica("b").Kill()
	cluster.WaitForLeader("a")
	w.pushEdit("stored by a and c only")

	require.NoError(t, replica.Wipe())
	require.NoError(t, os.CopyFS(replica.DataDirectory, os.DirFS(oldCopy)))
	cluster.Restart("b")
	requireRecovered(t, cluster, w)
	require.Contains(t, replica.ReadLog(), "a peer remembers")
}

func TestReplicaWithDamagedFilesRecovers(t *testing.T) {
	t.Parallel()
	const everyFile = "* */* */*/* */*/*/* */*/*/*/*"
	for _, damage := range []struct {
		name     string
		edit     func(path string) error
		patterns string
	}{
		{"corrupt tables", corruptWholeFile, "state/*.sst"},
		{"missing tables", os.Remove, "state/*.sst"},
		{"missing manifest", os.Remove, "state/MANIFEST-*"},
		{"corrupt log", corruptWholeFile, "raft/*"},
		{"one bad byte in each pack", corruptMiddleByte, "git/*/objects/pack/*.pack"},
		{"one bad byte in every file", corruptMiddleByte, everyFile},
		{"every file corrupt", corruptWholeFile, everyFile},
		{"every file truncated", truncateFile, everyFile},
	} {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			w := startWorkload(t, cluster, "a")
			replica := cluster.GetReplica("c")
			require.NoError(t, replica.Stop())
			editFiles(t, replica.DataDirectory, damage.patterns, damage.edit)
			requireRecovered(t, cluster, w)
		})
	}
}
