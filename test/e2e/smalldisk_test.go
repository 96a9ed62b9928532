package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// setFreeBytes makes the replica that reads sizePath see a disk of 128 MiB, whose reserve is 64 MiB, with freeBytes left.
func setFreeBytes(t *testing.T, sizePath string, freeBytes int) {
	t.Helper()
	require.NoError(t, os.WriteFile(sizePath+".tmp", fmt.Appendln(nil, 128<<20, freeBytes), 0o600))
	require.NoError(t, os.Rename(sizePath+".tmp", sizePath))
}

// restartOnSmallDisk restarts a replica on a disk with room, and returns the sizePath for setFreeBytes.
func restartOnSmallDisk(t *testing.T, cluster *testcluster.Cluster, replicaName string) string {
	t.Helper()
	replica, sizePath := cluster.GetReplica(replicaName), filepath.Join(t.TempDir(), "size")
	setFreeBytes(t, sizePath, 120<<20)
	replica.Command = append([]string{"env", "CAUSAL_TEST_DISK_SIZE_FILE=" + sizePath}, replica.Command...)
	cluster.Restart(replicaName)
	return sizePath
}

func TestObjectsLeaveRoomForTheLogAndAFullDiskGivesAClearError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	replica, sizePath := cluster.GetReplica("a"), restartOnSmallDisk(t, cluster, "a")
	w := startWorkload(t, cluster, "a")
	bob := w.Clone("bob", "a")
	bob.RunGit("config", "lfs.transfer.maxretries", "1")
	requireRefused := func(path string, byteCount int) {
		t.Helper()
		bob.CommitFile(path, generateText(byteCount))
		bob.RunExpectingFailure("The disk of replica a is full", "git", "push")
		bob.RunGit("reset", "--hard", "HEAD^")
	}

	// git-lfs can panic if a refusal precedes the end of its upload. The replica reads up to 256 KiB before it refuses.
	setFreeBytes(t, sizePath, 64<<20+64<<10)
	requireRefused("Maps/Large.umap", 128<<10)
	setFreeBytes(t, sizePath, 65<<20)
	content := generateText(2 << 20)
	err := w.NewClient("bob", "a").UploadObject(t.Context(), client.HashObject([]byte(content)), strings.NewReader(content))
	require.ErrorContains(t, err, "The disk of replica a is full")
	requireRefused("Large.txt", 4<<20)
	bob.CommitFile("Small.txt", "small")
	bob.RunGit("push")
	w.alice.RunGit("pull")
	w.pushEdit("while little room is left")
	bob.RunGit("pull")

	setFreeBytes(t, sizePath, 40<<20)
	requireRefused("Small.txt", 100)
	bob.RunGit("lfs", "lock", skyPath)
	w.requireIntact("a")
	cluster.Partition("a")
	cluster.WaitForQuorumLoss("a")
	requireRefused("Provisional.txt", 100)
	cluster.Heal()

	replica.KillAndWaitForGit()
	setFreeBytes(t, sizePath, 0)
	output := testcluster.NewShell(t).RunExpectingFailure("is full", replica.Command[0], replica.Command[1:]...)
	require.NotContains(t, output, "goroutine")
	setFreeBytes(t, sizePath, 120<<20)
	cluster.Restart("a")
	w.requireIntact("a")
	w.pushEdit("after the disk has room again")
}
