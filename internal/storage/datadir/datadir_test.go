package datadir_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/datadir"
)

func TestDirectoryHasOneHolderAtATime(t *testing.T) {
	root := t.TempDir()
	first, err := datadir.Open(root)
	require.NoError(t, err)
	if _, err := datadir.Open(root); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("second Open = %v, expected an in-use error", err)
	}
	first.Close()
	second, err := datadir.Open(root)
	if err != nil {
		t.Fatalf("Open after Close: %v", err)
	}
	second.Close()
}

func TestNewerFormatIsRefused(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "FORMAT"), []byte("2\n"), 0o600))
	if _, err := datadir.Open(root); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("Open = %v, expected a version error", err)
	}
}

func TestSetAsideKeepingEarlierDeletesNoCopy(t *testing.T) {
	directory, err := datadir.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	expectedNames := []string{"git.1", "git.2", "git"}
	for _, name := range expectedNames {
		require.NoError(t, os.MkdirAll(filepath.Join(directory.GetPath(datadir.PartGit), name), 0o700))
		_, err := directory.SetAsideKeepingEarlier(datadir.PartGit)
		require.NoError(t, err)
	}
	for _, name := range expectedNames {
		require.DirExists(t, filepath.Join(directory.GetPath(datadir.PartCorrupt), name, name))
	}
}
