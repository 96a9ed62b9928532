package durable

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateDirectorySyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "outer", "inner") + "/"
	require.Equal(t, []string{filepath.Join(root, "outer"), root}, listParentsOfMissing(path))
	require.NoError(t, CreateDirectory(path, 0o700))
	require.DirExists(t, path)
	require.Empty(t, listParentsOfMissing(path))
}
