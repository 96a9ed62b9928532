package worktree

import (
	"os"
	"path/filepath"
	"testing"

	"al.essio.dev/pkg/shellescape"
	"github.com/stretchr/testify/require"
)

func TestInstallHookKeepsAppendedLinesAndLinks(t *testing.T) {
	directory := t.TempDir()
	hookPath := filepath.Join(directory, HookName)
	installHook := func(program string, isExpectedToRun bool) string {
		isInstalled, err := InstallHook(directory, program)
		require.NoError(t, err)
		require.Equal(t, isExpectedToRun, isInstalled)
		content, err := os.ReadFile(hookPath)
		require.NoError(t, err)
		return string(content)
	}
	installHook("/old/git-causal", true)
	extended := installHook("/new/git-causal", true) + "make assets"
	require.NotContains(t, extended, "/old/")
	require.NoError(t, os.WriteFile(hookPath, []byte(extended), 0o777))
	require.Equal(t, extended, installHook("git-causal", true))

	sharedPath := filepath.Join(t.TempDir(), "hook")
	require.NoError(t, os.WriteFile(sharedPath, nil, 0o777))
	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, os.Symlink(sharedPath, hookPath))
	require.Empty(t, installHook("git-causal", false))
	target, err := os.Readlink(hookPath)
	require.NoError(t, err)
	require.Equal(t, sharedPath, target)
}

func TestOnlyAHookThatRunsThisProgramCounts(t *testing.T) {
	directory := t.TempDir()
	program, err := os.Executable()
	require.NoError(t, err)
	link, otherRelease := filepath.Join(directory, "Bob's tools"), filepath.Join(directory, "other-release")
	require.NoError(t, os.Symlink(program, link))
	require.NoError(t, os.WriteFile(otherRelease, nil, 0o777))
	for path, expected := range map[string]bool{program: true, link: true, otherRelease: false, filepath.Join(directory, "moved"): false} {
		_, err := InstallHook(directory, shellescape.Quote(path))
		require.NoError(t, err)
		require.Equal(t, expected, HasHook(directory), path)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, HookName), []byte("#!/bin/sh\n# git causal "+HookSubcommand+"\n"), 0o777))
	require.False(t, HasHook(directory))
}
