package artist_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// seedBlendFile returns the clone of alice, who has submitted an empty blendFile.
func seedBlendFile(s *studio) artist {
	testcluster.RequireProgram(s.t, "blender", "apt-get install blender")
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("lfs", "track", "--lockable", "*.blend")
	alice.WriteFile(".gitignore", "*.blend[0-9]\n*.unsaved-*.blend\n")
	alice.runCausal("submit", "-m", "Track Blender files")
	require.NoError(s.t, alice.runBlender(s.t.Context(), "create_file"))
	return alice
}

func TestBlenderWithAWindowSubmitsTheOpenSceneAndKeepsNewerEdits(t *testing.T) {
	s := newStudio(t)
	testcluster.RequireProgram(t, "xvfb-run", "apt-get install xvfb xauth")
	alice := seedBlendFile(s)
	for _, step := range []string{
		"submit_after_undo", "submit_after_redo", "submit_after_save_copy",
		"save_as_over_same_version", "save_as_over_newer_version", "save_after_move",
	} {
		alice.WriteFile(step+".blend", alice.ReadFile(blendFile))
	}
	alice.runCausal("submit", "-m", "Add a file for each step")
	bob, otherClone := s.joinWithClone("bob", "a"), s.joinWithClone("bob", "a")
	scriptPath, err := filepath.Abs("../../editors/blender/window_scenario.py")
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 10*testcluster.Timeout)
	defer cancel()
	command := bob.withEnvironment("PYTHONDONTWRITEBYTECODE=1", "LP_NUM_THREADS=1", "TMPDIR="+t.TempDir()).NewCommand(ctx,
		"xvfb-run", "--auto-servernum", "--server-args=-screen 0 320x240x24 -nolisten tcp",
		"blender", "--factory-startup", "-noaudio", "--threads", "1", "--python-use-system-env", "--python-exit-code", "1",
		"--python", scriptPath, "--", otherClone.GetPath("."))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.CombinedOutput()

	require.NoError(t, err, "%s", output)
	s.expectPushed("main", "submit_after_undo.blend", bob.ReadFile("submit_after_undo.blend"))
}

func TestPushedDirectoryIsNeverTakenForARepository(t *testing.T) {
	s := newStudio(t)
	alice := seedBlendFile(s)
	markerPath := filepath.Join(t.TempDir(), "marker")
	touchMarker := "touch " + markerPath + "; false"
	alice.WriteFile("Maps/HEAD", "ref: refs/heads/main\n")
	alice.WriteFile("Maps/objects/keep", "\n")
	alice.WriteFile("Maps/refs/keep", "\n")
	alice.WriteFile("Maps/config", "[core]\nrepositoryformatversion = 0\nbare = false\nworktree = .\nfsmonitor = \""+touchMarker+"\"\n"+
		"[credential]\nhelper =\nhelper = \"!"+touchMarker+"\"\n[remote \"origin\"]\nurl = "+s.GetURL("a")+"\n")
	alice.runCausal("submit", "-m", "Add the files of a repository")
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", blendFile)

	require.NoError(t, bob.runBlender(t.Context(), "save_file"))
	require.NoFileExists(t, markerPath, "after a save in Blender")

	refusal, _ := bob.enter("Maps").TryRun("git", "causal", "status")
	require.NoFileExists(t, markerPath, "after a status")
	require.Contains(t, refusal, "cannot use bare repository")

	_, err := bob.enter("Maps").TryRun("git", "causal", "clone", s.GetURL("a"), t.TempDir())
	require.NoFileExists(t, markerPath, "after a clone")
	require.NoError(t, err)
}

func TestAddOnRunsNoProgramFromTheCurrentDirectory(t *testing.T) {
	s := newStudio(t)
	alice := seedBlendFile(s)
	alice.runCausal("lock", blendFile)
	markerPath := filepath.Join(t.TempDir(), "marker")
	alice.WriteFile("git-causal", "#!/bin/sh\ntouch "+markerPath+"\n")
	require.NoError(t, os.Chmod(alice.GetPath("git-causal"), 0o700))
	searchPath := alice.Run("sh", "-c", "echo $PATH")

	err := alice.withEnvironment("PATH=.:"+searchPath).runBlender(t.Context(), "save_file")

	require.NoFileExists(t, markerPath)
	require.NoError(t, err)
}
