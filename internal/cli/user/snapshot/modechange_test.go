//go:build unix

package snapshot

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/testing/gittest"
)

// The edit falls between a refresh and its hook. The test writes the refreshed entry itself, so that it does not depend on timing.
func TestHookRevealsAnEditBetweenARefreshAndTheEndOfTheModeChangesSecond(t *testing.T) {
	for _, indexName := range []string{"index", "index.lock"} {
		t.Run(indexName, func(t *testing.T) {
			t.Parallel()
			clone, oldTime := gittest.Init(t), time.Now().Add(-time.Hour)
			writeOldFile := func(path, content string) {
				clone.WriteFile(path, content)
				require.NoError(t, os.Chtimes(clone.GetPath(path), time.Time{}, oldTime))
			}
			writeOldFile("edited.psd", "v0")
			writeOldFile("unedited.psd", "v0")
			clone.CommitAll()
			writeOldFile("edited.psd", "v1")
			repo, err := gitrepo.Open(t.Context(), clone.GetPath(""))
			require.NoError(t, err)
			index, err := repo.Index.Read()
			require.NoError(t, err)
			entries := []gitindex.Entry{index.Find("edited.psd"), index.Find("unedited.psd")}
			info, err := os.Lstat(clone.GetPath("edited.psd"))
			require.NoError(t, err)
			entries[0].Stat = gitindex.NewStat(info)
			entries[0].Stat.Changed.Nanoseconds = entries[0].Stat.Changed.Nanoseconds%999_999_999 + 1
			refreshed, err := index.Replace(entries, repo.Objects.ReadTree)
			require.NoError(t, err)
			indexPath := filepath.Join(repo.GitDirectory, indexName)
			require.NoError(t, refreshed.WriteCopy(indexPath))
			record := modeChangeRecord{CtimeSeconds: map[string]uint32{}, Deadline: worktree.GetEndOfCtimeSecond(info)}
			for _, entry := range entries {
				record.CtimeSeconds[entry.Path] = entry.Stat.Changed.Seconds
			}
			require.NoError(t, record.store(repo))

			require.NoError(t, settleModeChanges(t.Context(), repo))

			require.NoError(t, os.Rename(indexPath, filepath.Join(repo.GitDirectory, "index")))
			require.Equal(t, "edited.psd", clone.Run("diff-files", "--name-only"))
			require.NoError(t, settleModeChanges(t.Context(), repo))
			records, err := os.ReadDir(filepath.Join(repo.GitDirectory, modeChangeDirectoryName))
			require.NoError(t, err)
			require.Empty(t, records)
		})
	}
}
