package artist_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// readGitTrace runs script, and returns the trace of all its Git processes.
func (a artist) readGitTrace(script string) string {
	tracePath := filepath.Join(a.t.TempDir(), "trace")
	a.Run("env", "GIT_TRACE="+tracePath, "sh", "-c", script)
	trace, err := os.ReadFile(tracePath)
	require.NoError(a.t, err)
	return string(trace)
}

// The pre-push hook of git-lfs runs "git ls-remote", which lists every branch.
func TestListingRefsStartsNoPrefetch(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	const prefetchCommand = "git for-each-ref '--format=%(objectname)' refs/heads/"
	require.Contains(t, alice.readGitTrace("git fetch"), prefetchCommand)
	require.NotContains(t, alice.readGitTrace("git ls-remote --heads"), prefetchCommand)
}
