package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestGitProcessEndsWithItsKilledReplica(t *testing.T) {
	t.Parallel()
	realGit, err := exec.LookPath("git")
	require.NoError(t, err)
	// This upload-pack touches no pipe, like one that enumerates a large history.
	directory := t.TempDir()
	pidPath := filepath.Join(directory, "pid")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *upload-pack*) echo $$ >%s; exec sleep 150;; esac\nexec %s \"$@\"\n", pidPath, realGit)
	testcluster.WriteProgram(t, filepath.Join(directory, "git"), script)
	cluster := testcluster.Start(t, testcluster.Options{
		VoterCount: 1, GetEnvironment: func(string) []string { return []string{"PATH=" + directory + ":" + os.Getenv("PATH")} },
	})
	repository := cluster.NewRepository()
	repository.Seed(nil)
	clone := cluster.NewUserShell("alice").NewCommand(t.Context(), "git", "clone", "--depth=1", repository.GetURL("a"))
	require.NoError(t, clone.Start())
	var pid []byte
	testcluster.WaitUntil(t, "upload-pack has started", func() bool {
		pid, _ = os.ReadFile(pidPath)
		return len(pid) > 0
	})

	cluster.GetReplica("a").Kill()
	testcluster.WaitUntil(t, "upload-pack has ended", func() bool {
		commandLine, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(pid)) + "/cmdline") // It is empty for a zombie.
		return len(commandLine) == 0
	})
	require.Error(t, clone.Wait())
}
