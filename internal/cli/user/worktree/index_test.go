package worktree

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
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

func TestOnlyCheckedOutAndSelectedFilesAreListed(t *testing.T) {
	// In version 4, the entry after this one removes more bytes than one byte can count.
	long := "a/" + strings.Repeat("é", 100)
	for _, version := range []int{3, 4} {
		index := buildIndex(t, version, map[string]string{long: "1", "a/ü": "2", "excluded": "1", "omitted": "1", "same": "1"})
		isSelected := func(file IndexedFile) bool { return file.Path != "excluded" }
		files, err := parseIndexedFiles(index, isSelected)
		require.NoError(t, err)
		require.Equal(t, []string{long, "a/ü", "same"}, slices.Sorted(maps.Keys(files)))
		require.Equal(t, strings.Repeat("2", 40), files["a/ü"].ID.String())
		for length := range len(index) / 2 {
			_, err := parseIndexedFiles(index[:length], isSelected)
			require.ErrorIs(t, err, errInvalidIndex)
		}
	}
}
