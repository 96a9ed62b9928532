package lfsfiles_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/testing/gittest"
)

// A clone runs setup before its first checkout, so its memory grows with the repository, even if it is sparse.
// A fix lists nothing while there is no index.
func TestKnownIssueEveryFileOfACloneWithoutAnIndexIsListedAsStaged(t *testing.T) {
	const fileCount = 20
	clone := gittest.Init(t)
	for index := range fileCount {
		clone.WriteFile(fmt.Sprintf("Source/%d.txt", index), "text\n")
	}
	clone.CommitAll()
	require.NoError(t, os.Remove(clone.GetPath(".git/index")))
	repo, err := gitrepo.Open(t.Context(), clone.GetPath(""))
	require.NoError(t, err)

	staged, err := lfsfiles.ListStagedFiles(t.Context(), repo, repo.GitDirectory)

	require.NoError(t, err)
	require.Len(t, staged, fileCount, "if this is fixed, make it a regression test and remove the known issue")
}
