package ui

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/gitcli"
)

func TestCheckOfASaveIsRepeatedIfTheIndexChangesDuringIt(t *testing.T) {
	for changeCount := range maxStatusAttempts + 1 {
		directory := t.TempDir()
		git := gitcli.Runner{Directory: directory}.WithEnvironment("GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull)
		stageFile := func(name string) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o666))
			require.NoError(t, git.Run(t.Context(), "add", name))
		}
		require.NoError(t, git.Run(t.Context(), "init"))
		stageFile("first")
		clone := &workspace.Workspace{Repo: &gitrepo.Repository{Index: gitindex.NewFile(filepath.Join(directory, ".git", "index"))}}

		checkCount := 0
		getClone := func() *workspace.Workspace { return clone }
		reports, savedPaths, needsStatus := checkSavesAtOneIndex(getClone, func(*workspace.Workspace) ([]fileReport, []string, bool) {
			path := fmt.Sprint("check-", checkCount)
			if checkCount++; checkCount <= changeCount {
				stageFile(path)
			}
			return []fileReport{newUncommittedReport(path, firstVersion)}, []string{path}, false
		})

		require.Equal(t, changeCount == maxStatusAttempts, needsStatus)
		if changeCount == maxStatusAttempts {
			require.Empty(t, reports)
			require.Empty(t, savedPaths)
		} else {
			expectedPath := fmt.Sprint("check-", changeCount)
			require.Equal(t, []fileReport{newUncommittedReport(expectedPath, firstVersion)}, reports)
			require.Equal(t, []string{expectedPath}, savedPaths)
		}
	}
}
