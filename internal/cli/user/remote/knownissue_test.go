//go:build unix

package remote_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/gitcli"
)

// A fix erases the old entry and stores the new token again.
func TestKnownIssueTokenIsNotReplacedInAHelperThatKeepsItsEntry(t *testing.T) {
	const helper = `!entry="$HOME/entry"; run() { case "$1" in get) cat "$entry";; store) test -e "$entry" || cat >"$entry";; erase) rm "$entry";; esac; }; run`
	server, home := httptest.NewServer(http.NotFoundHandler()), t.TempDir()
	defer server.Close()
	t.Setenv("XDG_CONFIG_HOME", home)
	origin := openRemote(t, home, server.URL, gitcli.Setting{Key: "credential.helper", Value: helper})
	expired, renewed := remote.Credentials{User: "alice", Token: "expired"}, remote.Credentials{User: "alice", Token: "renewed"}
	require.NoError(t, origin.StoreLogin(t.Context(), expired))

	err := origin.StoreLogin(t.Context(), renewed)

	require.ErrorIs(t, err, remote.ErrNotStored, "if this is fixed, make it a regression test and remove the known issue")
	require.NoError(t, origin.EraseCredentials(t.Context(), expired))
	require.NoError(t, origin.StoreLogin(t.Context(), renewed))
}
