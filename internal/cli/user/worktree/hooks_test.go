package worktree

import (
	"os"
	"path/filepath"
	"testing"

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
