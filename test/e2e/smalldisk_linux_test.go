package e2e_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"causal.example/causal/internal/testing/testcluster"
)

// mountNamespaceVariable is set in the environment of a test that runInMountNamespace has started.
const mountNamespaceVariable = "CAUSAL_TEST_MOUNT_NAMESPACE"

const mountAdvice = "this test mounts a tmpfs, so run it as root or enable unprivileged user namespaces"

// runInMountNamespace runs the test t in a process that may mount file systems, which needs root or user namespaces.
func runInMountNamespace(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v")
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if os.Getuid() != 0 {
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "cannot create a mount namespace: %v; %s", err, mountAdvice)
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

// fillDisk grows or shrinks the file at path until its file system has freeBytes left.
func fillDisk(t *testing.T, path string, freeBytes int64) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &usage))
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, int64(usage.Bavail)*usage.Bsize-freeBytes))
}

func TestObjectsLeaveRoomForTheLogAndAFullDiskGivesAClearError(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	// A disk of this size has a reserve of 64 MiB.
	directory := t.TempDir()
	disk := filepath.Join(directory, "a")
	require.NoError(t, os.Mkdir(disk, 0o700))
	require.NoError(t, unix.Mount("none", disk, "tmpfs", 0, "size=128m"), mountAdvice)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	cluster := testcluster.Start(t, testcluster.Options{Directory: directory, ProxyAllLinks: true})
	w, filler := startWorkload(t, cluster, "a"), filepath.Join(disk, "filler")
	bob := w.Clone("bob", "a")
	bob.RunGit("config", "lfs.transfer.maxretries", "1")
	requireRefused := func(path string, byteCount int) {
		t.Helper()
		bob.CommitFile(path, generateText(byteCount))
		bob.RunExpectingFailure("The disk of replica a is full", "git", "push")
		bob.RunGit("reset", "--hard", "HEAD^")
	}

	fillDisk(t, filler, 65<<20)
	requireRefused("Maps/Large.umap", 2<<20)
	requireRefused("Large.txt", 4<<20)
	bob.CommitFile("Small.txt", "small")
	bob.RunGit("push")
	w.alice.RunGit("pull")
	w.pushEdit("while little room is left")
	bob.RunGit("pull")

	fillDisk(t, filler, 40<<20)
	requireRefused("Small.txt", 100)
	bob.RunGit("lfs", "lock", skyPath)
	w.requireIntact("a")
	cluster.Partition("a")
	cluster.WaitForQuorumLoss("a")
	requireRefused("Provisional.txt", 100)
	cluster.Heal()

	replica := cluster.GetReplica("a")
	replica.KillAndWaitForGit()
	fillDisk(t, filler, 0)
	output := testcluster.NewShell(t).RunExpectingFailure("is full", "causald", "serve", "--config", replica.ConfigPath)
	require.NotContains(t, output, "goroutine")
	require.NoError(t, os.Remove(filler))
	cluster.Restart("a")
	w.requireIntact("a")
	w.pushEdit("after the disk has room again")
}
