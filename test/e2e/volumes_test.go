package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func waitForUnreadyReason(t *testing.T, url, expectedReason string) {
	t.Helper()
	testcluster.WaitUntil(t, url+" reports "+expectedReason, func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		require.NoError(t, response.Body.Close())
		status, body := sendGet(t, url, "", "")
		return status != http.StatusOK && strings.Contains(body, expectedReason)
	})
}

func TestBackupAndRestoreUseNewVolumes(t *testing.T) {
	t.Parallel()
	backupVolume, gitVolume := t.TempDir(), t.TempDir()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a, admin := startWorkload(t, cluster, "a"), cluster.GetReplica("a"), newAdminShell(t, cluster, "a")
	oldRepository := filepath.Join(gitVolume, "old.git")
	for _, path := range []string{filepath.Join(backupVolume, "lost+found"), filepath.Join(gitVolume, "lost+found"), oldRepository} {
		require.NoError(t, os.Mkdir(path, 0o700))
	}
	admin.Run("causald", "backup", backupVolume)
	wipeReplicas(t, cluster)
	require.NoError(t, os.MkdirAll(a.DataDirectory, 0o700))
	require.NoError(t, os.Symlink(gitVolume, filepath.Join(a.DataDirectory, "git")))

	restore := []string{"restore", backupVolume, "--keep-tokens", "--config", a.ConfigPath}
	admin.RunExpectingFailure("move its contents elsewhere", "causald", restore...)
	require.NoError(t, os.Remove(oldRepository))
	admin.Run("causald", restore...)
	require.DirExists(t, filepath.Join(gitVolume, w.Name+".git"))
	cluster.Restart("a")
	w.requireIntact("a")
}

func TestSoleVoterWithoutItsGitVolumeRefusesFetchesAndPushes(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"mount", "accept the loss"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
			w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
			// The log has no copy of a pack of this size.
			tip := w.alice.CommitFile("Large.txt", generateText(1<<20))
			w.alice.RunGit("push")
			require.NoError(t, a.Stop())
			gitPath := filepath.Join(a.DataDirectory, "git")
			require.NoError(t, os.Rename(gitPath, gitPath+".volume"))
			startReplicas(t, cluster, "a")
			waitForUnreadyReason(t, a.URL+"/readyz?quorum", "older than its log")
			testcluster.WaitUntil(t, "the replica refuses to list its refs", func() bool {
				_, err := w.alice.TryRun("git", "ls-remote")
				return err != nil
			})
			w.alice.RunExpectingFailure("mount its volume", "git", "fetch", "--prune")
			w.alice.RunExpectingFailure("mount its volume", "git", "push", "origin", "main:work")

			require.NoError(t, a.Stop())
			if remedy == "mount" {
				require.NoError(t, os.Rename(gitPath, gitPath+".hidden"))
				require.NoError(t, os.Rename(gitPath+".volume", gitPath))
			} else {
				require.NoError(t, os.Remove(filepath.Join(a.DataDirectory, "objectsync", "objectsync.json")))
			}
			cluster.Restart("a")
			if remedy != "mount" {
				// The push stores a lost tip once a repair has missed it.
				testcluster.WaitUntil(t, "a push restores the tip of main", func() bool {
					_, _ = w.alice.TryRun("git", "push", "origin", tip+":refs/restored/"+tip)
					return strings.Contains(w.alice.RunGit("ls-remote"), tip+"\trefs/heads/main")
				})
			}
			require.Equal(t, tip, w.Clone("bob", "a").GetRevision("HEAD"))
		})
	}
}

func TestReplicaIsUnreadyOnceAnObjectDirectoryIsDetached(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	a := cluster.GetReplica("a")
	// A stop stores a generation.
	require.NoError(t, a.Stop())
	cluster.Restart("a")
	storePath := filepath.Join(a.DataDirectory, "lfs")
	require.NoError(t, os.Rename(storePath, storePath+".volume"))
	waitForUnreadyReason(t, a.URL+"/readyz", "unmounted")
}

func TestReplicaRefusesPushesOnceItsGitDirectoryIsDetached(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	// A stop stores a generation.
	require.NoError(t, a.Stop())
	cluster.Restart("a")
	w.alice.RunGit("fetch")
	tip := w.alice.CommitFile("Notes.txt", "notes\n")
	// Open packs stay readable, as after a lazy unmount.
	gitPath := filepath.Join(a.DataDirectory, "git")
	require.NoError(t, os.Rename(gitPath, gitPath+".volume"))
	w.alice.RunExpectingFailure("unmounted or replaced", "git", "push")

	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(gitPath))
	require.NoError(t, os.Rename(gitPath+".volume", gitPath))
	cluster.Restart("a")
	w.alice.RunGit("push")
	require.Equal(t, tip, w.Clone("bob", "a").GetRevision("HEAD"))
}

func TestSoleVoterWithoutItsLFSVolumeRefusesNewObjects(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"mount", "accept the loss", "upload again"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1, ReaderCount: 1})
			w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
			readerClone := w.Clone("bob", "b")
			require.NoError(t, cluster.GetReplica("b").Stop())
			require.NoError(t, a.Stop())
			// The voter would otherwise refill its store from the read replica.
			require.NoError(t, os.RemoveAll(w.getObjectPath(cluster, "b", w.content)))
			storePath := filepath.Join(a.DataDirectory, "lfs")
			require.NoError(t, os.Rename(storePath, storePath+".volume"))
			startReplicas(t, cluster, "a", "b")
			waitForUnreadyReason(t, a.URL+"/readyz", "filling")
			cluster.WaitForReplicas("b")

			w.alice.CommitFile("Maps/Voter.umap", "uploaded at the voter")
			w.alice.RunExpectingFailure("mount its volume", "git", "push")
			readerClone.RunGit("config", "lfs.transfer.maxretries", "1")
			readerClone.CommitFile("Maps/Reader.umap", "uploaded at the read replica")
			_, err := readerClone.TryRun("git", "push", "origin", "HEAD:work")
			require.Error(t, err)
			require.NoFileExists(t, w.getObjectPath(cluster, "a", "uploaded at the read replica"))

			if remedy == "upload again" {
				w.alice.RunExpectingFailure("git lfs push --all origin origin/BRANCH", "git", "lfs", "push", "--all", "origin")
				w.alice.RunGit("lfs", "push", "--all", "origin", "origin/main")
				cluster.WaitForReplicas("a")
			} else {
				require.NoError(t, a.Stop())
				if remedy == "mount" {
					require.NoError(t, os.Rename(storePath, storePath+".hidden"))
					require.NoError(t, os.Rename(storePath+".volume", storePath))
				} else {
					require.NoError(t, os.Remove(filepath.Join(a.DataDirectory, "objectsync", "objectsync.json")))
				}
				cluster.Restart("a")
			}
			w.alice.RunGit("push")
			require.FileExists(t, w.getObjectPath(cluster, "a", "uploaded at the voter"))
		})
	}
}
