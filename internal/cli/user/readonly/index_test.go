package readonly

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitcli"
)

// buildIndex returns the index that Git writes for paths, whose blob ids repeat digit.
func buildIndex(t testing.TB, version int, digitsByPath map[string]string) []byte {
	git := gitcli.Runner{Directory: t.TempDir()}.WithEnvironment("GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull)
	require.NoError(t, git.Run(t.Context(), "init"))
	var entries []string
	for path, digit := range digitsByPath {
		entries = append(entries, "100644 "+strings.Repeat(digit, 40)+"\t"+path)
	}
	require.NoError(t, git.WithInput(gitcli.JoinFields(entries)).Run(t.Context(), "update-index", "-z", "--index-info"))
	require.NoError(t, git.Run(t.Context(), "update-index", fmt.Sprintf("--index-version=%d", version), "--skip-worktree", "omitted"))
	content, err := os.ReadFile(filepath.Join(git.Directory, ".git", "index"))
	require.NoError(t, err)
	return content
}

func TestOnlyChangedAndIncludedFilesAreListed(t *testing.T) {
	// In version 4, the entry after this one removes more bytes than one byte can count.
	long := "a/" + strings.Repeat("é", 100)
	for _, version := range []int{3, 4} {
		previous := buildIndex(t, 3, map[string]string{
			long: "1", "a/ü": "1", "b/.gitattributes": "1", "b/same": "1", "deleted": "1", "included": "1", "omitted": "1", "same": "1",
		})
		current := buildIndex(t, version, map[string]string{
			long: "1", "a/ü": "2", "added": "1", "b/same": "1", "included": "1", "omitted": "2", "same": "1",
		})
		changes, err := compareIndexes(previous, current, map[string]bool{"included": true})
		require.NoError(t, err)
		var paths []string
		for _, entry := range changes.entries {
			paths = append(paths, entry.Path)
		}
		require.Equal(t, []string{"a/ü", "added", "included", "b/same"}, paths)
		require.Equal(t, strings.Repeat("2", 40), changes.entries[0].ID.String())
		for length := range len(current) / 2 {
			_, err := compareIndexes(current[:length], current[:length], nil)
			require.ErrorIs(t, err, errInvalidIndex)
		}
	}
}
