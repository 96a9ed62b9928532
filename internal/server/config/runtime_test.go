package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicasThatShareARuntimeDirectoryHaveSeparateWitnesses(t *testing.T) {
	serviceDirectory := t.TempDir()
	t.Setenv("RUNTIME_DIRECTORY", serviceDirectory+":"+t.TempDir())
	first, err := (&Config{Name: "a", DataDirectory: "/first"}).PrepareWitnessPath()
	require.NoError(t, err)
	second, err := (&Config{Name: "a", DataDirectory: "/second"}).PrepareWitnessPath()
	require.NoError(t, err)
	require.NotEqual(t, first, second)
	require.Equal(t, serviceDirectory, filepath.Dir(first))
}

func TestRuntimeDirectoryMustBeOutsideTheDataDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	for directory, isValid := range map[string]bool{"data": false, "data/run": false, "data-run": true, "": true} {
		require.NoError(t, os.WriteFile(path, []byte("name = 'a'\nruntime_dir = '"+directory+"'\n"), 0o600))
		_, err := Load(path)
		require.Equal(t, isValid, err == nil, "runtime_dir %q: %v", directory, err)
	}
}

func TestDefaultRuntimeDirectoryMustBePrivate(t *testing.T) {
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Chmod(directory, 0o700))
	require.NoError(t, checkPrivateDirectory(directory))
	require.NoError(t, os.Symlink(directory, link))
	require.Error(t, checkPrivateDirectory(link))
	require.NoError(t, os.Chmod(directory, 0o777))
	require.Error(t, checkPrivateDirectory(directory))
}
