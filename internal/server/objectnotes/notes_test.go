package objectnotes

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteIsRepeated(t *testing.T) {
	t.Parallel()
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	file, err := Load(directory, logger)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(file.Path, 0o700))
	file.Update(func(next *Notes) { next.StoreIDs["a"] = "store" })
	require.Error(t, file.SaveIfPending())

	require.NoError(t, os.Remove(file.Path))
	require.NoError(t, file.SaveIfPending())
	reloaded, err := Load(directory, logger)
	require.NoError(t, err)
	require.Equal(t, "store", reloaded.Get().StoreIDs["a"])
}
