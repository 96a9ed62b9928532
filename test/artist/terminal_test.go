package artist_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// git-lfs shows no progress inside a checkout, so on a terminal it must find every object in its cache.
func TestCommandsOnATerminalDownloadBeforeTheCheckout(t *testing.T) {
	studio := newStudio(t)
	script := testcluster.RequireProgram(t, "script", "apt-get install bsdutils")
	runOnTerminal := func(a artist, arguments string) {
		tracePath := t.TempDir() + "/trace"
		a.Run("env", "GIT_TRACE="+tracePath, script, "--quiet", "--return", "--command", "git causal "+arguments, "/dev/null")
		trace := a.Run("cat", tracePath)
		require.Contains(t, trace, "git-causal "+strings.Fields(arguments)[0])
		require.NotContains(t, trace, "objects/batch")
	}
	alice := artist{studio.cluster.NewUserShell("alice"), t}
	runOnTerminal(alice, "clone "+studio.GetURL("a")+" game --dir Maps")
	alice = alice.enter("game")
	alice.expectFile(harbor, "harbor v0")
	omitted := fmt.Sprintf("%x", sha256.Sum256([]byte("crate v0")))
	require.NotContains(t, alice.Run("find", ".git/lfs"), omitted)

	studio.join("bob", "a").edit(harbor, "harbor v1")
	runOnTerminal(alice, "lock --sync "+harbor)
	alice.expectFile(harbor, "harbor v1")
}
