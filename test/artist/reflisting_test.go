package artist_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The pre-push hook of git-lfs runs "git ls-remote", which lists every branch.
func TestListingRefsStartsNoPrefetch(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	// Without this record, a prefetch examines every followed branch and writes it again.
	recordPath := alice.GetPath(".git/causal-prefetched")
	require.NoError(t, os.Remove(recordPath))
	alice.RunGit("ls-remote", "--heads")
	require.NoFileExists(t, recordPath)
	alice.RunGit("fetch")
	require.FileExists(t, recordPath)
}
