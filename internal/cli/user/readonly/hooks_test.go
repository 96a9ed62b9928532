package readonly

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInstallHooksKeepsAppendedLinesAndLinks(t *testing.T) {
	directory := t.TempDir()
	_, err := InstallHooks(directory, "git-causal")
	require.NoError(t, err)
	extendedPath, linkPath := filepath.Join(directory, "post-merge"), filepath.Join(directory, "post-checkout")
	installed, err := os.ReadFile(extendedPath)
	require.NoError(t, err)
	extended := string(installed) + "make assets"
	require.NoError(t, os.WriteFile(extendedPath, []byte(extended), 0o777))
	sharedPath := filepath.Join(t.TempDir(), "hook")
	require.NoError(t, os.WriteFile(sharedPath, []byte("#!/bin/sh\n"), 0o777))
	require.NoError(t, os.Remove(linkPath))
	require.NoError(t, os.Symlink(sharedPath, linkPath))

	isInstalled, err := InstallHooks(directory, "git-causal")
	require.NoError(t, err)
	actual, err := os.ReadFile(extendedPath)
	require.NoError(t, err)
	require.Equal(t, extended, string(actual))
	target, err := os.Readlink(linkPath)
	require.NoError(t, err)
	require.Equal(t, sharedPath, target)
	require.False(t, isInstalled)
}
