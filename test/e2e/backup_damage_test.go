package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// describeFiles lists everything below directory with its size and the time of its last change.
func describeFiles(shell *testcluster.Shell, directory string) string {
	return shell.Run("sh", "-c", `find "$1" -printf '%p %s %C@\n' | sort`, "sh", directory)
}

// listFiles returns the paths below directory that match pattern, of which there must be some.
func listFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths
}

func wipeReplicas(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Wipe())
	}
}

func TestPushIsStoredAfterAnUnfinishedRestoreOfANewerSnapshot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	olderSnapshot, olderRevision := filepath.Base(listFiles(t, directory, "snapshots/*")[0]), w.revision
	for _, content := range []string{"third draft", "fourth draft", "fifth draft", "sixth draft"} {
		w.pushEdit(content)
	}
	admin.Run("causald", "backup", directory)
	editFiles(t, directory, "lfs/objects/*/*/"+client.HashObject([]byte(w.content)).OID, os.Remove)
	wipeReplicas(t, cluster)

	replica := cluster.GetReplica("a")
	restore := []string{"restore", directory, "--keep-tokens", "--config", replica.ConfigPath}
	admin.RunExpectingFailure("--skip-lost", "causald", restore...)
	admin.Run("causald", append(restore, "--snapshot", olderSnapshot)...)
	cluster.Restart("a", "b", "c")

	newerRevision := w.revision
	w.alice.RunGit("reset", "--hard", olderRevision)
	w.pushEdit("after the restore")
	runVerify(t, cluster)
	w.requireIntact("c")
	_, err := admin.TryRun("git", "--git-dir", listFiles(t, replica.DataDirectory, "git/*.git")[0], "cat-file", "-e", newerRevision)
	require.Error(t, err, "the unfinished restore left its commits")
}

func TestBackupOnAFullDiskKeepsIntactPacksAndRestoreOnlyReadsThem(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	w.alice.CommitFile("Large.txt", generateText(4<<20))
	w.pushEdit("third draft")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	editFiles(t, directory, "git/*/objects/pack/*.idx", truncateFile)

	sizePath := filepath.Join(t.TempDir(), "size")
	setFreeBytes(t, sizePath, 60<<20)
	admin.RunExpectingFailure("no space left", "env", "CAUSAL_TEST_DISK_SIZE_FILE="+sizePath, "causald", "backup", directory)
	files := describeFiles(admin, directory)
	require.NotContains(t, files, "/corrupt/")

	restoreCluster(t, cluster, directory, "--keep-tokens")
	require.Equal(t, files, describeFiles(admin, directory), "the backup after the restore")
	w.requireIntact("a")
}

func TestCorruptPackBlocksNeitherTheRestoreNorTheBackupOfOtherRepositories(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	damaged, intact := startWorkload(t, cluster, "a"), startWorkload(t, cluster, "a")
	damaged.alice.CommitFile("Large.txt", generateText(1<<20)) // The snapshot itself has the recent small packs.
	damaged.pushEdit("third draft")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	packPath := listFiles(t, directory, "git/"+damaged.Name+".git/objects/pack/*.pack")[0]
	require.NoError(t, corruptMiddleByte(packPath))
	files := describeFiles(admin, directory)
	wipeReplicas(t, cluster)

	restore := []string{"restore", directory, "--keep-tokens", "--config", cluster.GetReplica("a").ConfigPath}
	lostRef := "refs/heads/main at " + damaged.revision + " of repository " + damaged.Name
	require.Contains(t, admin.RunExpectingFailure(lostRef, "causald", restore...), filepath.Base(packPath))
	admin.Run("causald", append(restore, "--skip-lost")...)
	require.Equal(t, files, describeFiles(admin, directory), "the backup after the restore")
	cluster.Restart("a", "b", "c")
	intact.requireIntact("c")

	intact.pushEdit("after the restore")
	admin.RunExpectingFailure(lostRef, "causald", "backup", directory)
	require.Len(t, listFiles(t, directory, "snapshots/*"), 2)

	damaged.alice.RunGit("push", "origin", damaged.revision+":refs/restored/"+damaged.revision)
	runVerify(t, cluster)
	admin.Run("causald", "backup", directory)
	restoreCluster(t, cluster, directory, "--keep-tokens")
	damaged.requireIntact("c")
	intact.requireIntact("c")
}

func TestPartialCloneUploadsALostTipOnTopOfTheIntactHistory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	w.alice.CommitFile("Large.txt", generateText(1<<20)) // The snapshot itself has the recent small packs.
	w.alice.CommitFile("Large.txt", "short\n")
	w.pushEdit("third draft")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	packPattern := "git/" + w.Name + ".git/objects/pack/*.pack"
	intactPacks := listFiles(t, directory, packPattern)

	partial := w.Clone("bob", "a", "--filter=blob:none")
	lostTip := partial.CommitFile("Other.txt", generateText(2<<20))
	partial.RunGit("push")
	admin.Run("causald", "backup", directory)
	for _, path := range listFiles(t, directory, packPattern) {
		if !slices.Contains(intactPacks, path) {
			require.NoError(t, corruptMiddleByte(path))
		}
	}
	restoreCluster(t, cluster, directory, "--keep-tokens", "--skip-lost")
	intactRef := "refs/restored/intact/" + w.revision
	// Until its tip is back, main is served at its newest stored tip.
	require.Equal(t, w.revision+"\trefs/heads/main\n"+w.revision+"\t"+intactRef, strings.TrimSpace(partial.RunGit("ls-remote", "--refs", "origin")))

	partial.RunGit("push", "origin", lostTip+":refs/restored/"+lostTip)
	runVerify(t, cluster)
	partial.RunGit("push", "origin", ":"+intactRef)
	complete := w.Clone("carol", "a")
	require.Equal(t, lostTip, complete.GetRevision("HEAD"))
	complete.RunGit("fsck")
}

func TestBackupListsALostLFSObjectAndHasEverythingElse(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	lostID := client.HashObject([]byte(w.content)).OID
	editFiles(t, directory, "lfs/objects/*/*/"+lostID, corruptMiddleByte)
	restoreCluster(t, cluster, directory, "--keep-tokens", "--skip-lost")
	other := startWorkload(t, cluster, "a")

	admin.RunExpectingFailure(lostID, "causald", "backup", directory)
	require.Len(t, listFiles(t, directory, "snapshots/*"), 2)
	admin.Run("causald", "backup", "--skip-lost", directory)
	restoreCluster(t, cluster, directory, "--keep-tokens", "--skip-lost")
	other.requireIntact("c")

	w.alice.RunGit("lfs", "push", "--object-id", "origin", lostID)
	admin.Run("causald", "backup", directory)
	restoreCluster(t, cluster, directory, "--keep-tokens")
	w.requireIntact("c")
}

func TestBackupVerifiesAllObjectsOnRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	editFiles(t, directory, "lfs/objects/*/*/* git/*/objects/pack/*.pack", corruptMiddleByte)

	admin.Run("causald", "backup", "--verify-all", directory)
	restoreCluster(t, cluster, directory, "--keep-tokens")
	w.requireIntact("a")
}

func TestBackupThroughASilentReplicaEndsAndReleasesItsDirectory(t *testing.T) {
	t.Parallel()
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")

	admin.RunExpectingFailure("has not answered", "causald", "backup", "--server", silent.URL, directory)
	admin.Run("causald", "backup", directory)
}
