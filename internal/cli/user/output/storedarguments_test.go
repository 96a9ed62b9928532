package output

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortenedArgumentsExpandToThemselves(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	arguments := slices.Repeat([]string{"--message=It's \"done\"\n\nReally", "", "Maps/Old Town.umap", "$1 && \\"}, 1000)
	require.Equal(t, arguments[:4], ShortenArguments(arguments[:4]))
	shortened := ShortenArguments(arguments)
	require.Len(t, shortened, 1)
	expanded, err := ExpandArguments(shortened)
	require.NoError(t, err)
	require.Equal(t, arguments, expanded)
}
