package datadir_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/datadir"
)

// getSegmentPath opens and closes a data directory, and returns the path of a file in its log.
func getSegmentPath(t *testing.T, root, logRoot string) string {
	t.Helper()
	directory, err := datadir.Open(root, logRoot)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	return filepath.Join(directory.GetPath(datadir.PartLog), "segment")
}

func createFile(t *testing.T, path string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
}

func TestChangedLogDirectoryIsRefusedUntilThePrintedCommandHasRun(t *testing.T) {
	root := t.TempDir()
	createFile(t, getSegmentPath(t, root, ""))
	for _, logRoot := range []string{filepath.Join(t.TempDir(), "fast disk"), t.TempDir(), "", t.TempDir()} {
		_, firstErr := datadir.Open(root, logRoot)
		require.ErrorContains(t, firstErr, "raft_dir has changed")
		_, err := datadir.Open(root, logRoot)
		require.Equal(t, firstErr.Error(), err.Error())
		_, command, _ := strings.Cut(err.Error(), "\n")
		require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", command).Run())
		segmentPath := getSegmentPath(t, root, logRoot)
		require.FileExists(t, segmentPath)
		require.Equal(t, logRoot == "", strings.HasPrefix(segmentPath, root))
	}
}

func TestInterruptedMoveOfTheLogIsRefused(t *testing.T) {
	root, logRoot := t.TempDir(), t.TempDir()
	createFile(t, getSegmentPath(t, root, logRoot))
	createFile(t, filepath.Join(root, string(datadir.PartLog), "segment"))
	for _, setting := range []string{logRoot, ""} {
		_, err := datadir.Open(root, setting)
		require.ErrorContains(t, err, "both")
	}
}

func TestLogBelongsToOneDataDirectory(t *testing.T) {
	root, logRoot := filepath.Join(t.TempDir(), "data"), t.TempDir()
	segmentPath := getSegmentPath(t, root, logRoot)
	createFile(t, segmentPath)
	require.NoFileExists(t, getSegmentPath(t, t.TempDir(), logRoot), "another data directory")

	require.NoError(t, os.Rename(root, root+".moved"))
	require.NoFileExists(t, getSegmentPath(t, root, logRoot), "an empty data directory")
	require.Equal(t, segmentPath, getSegmentPath(t, root+".moved", logRoot))
	require.NoError(t, os.Symlink(logRoot, root+".link"))
	require.FileExists(t, getSegmentPath(t, root+".moved", root+".link"))

	require.NoError(t, os.CopyFS(root+".copy", os.DirFS(root+".moved")))
	original, err := datadir.Open(root+".moved", logRoot)
	require.NoError(t, err)
	defer original.Close()
	_, err = datadir.Open(root+".copy", logRoot)
	require.ErrorContains(t, err, "in use")
}
