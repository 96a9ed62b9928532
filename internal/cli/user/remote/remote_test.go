package remote_test

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/gitcli"
)

// openRemote returns the remote at serverURL for a user whose Git configuration is
// in home and has the one setting.
func openRemote(t *testing.T, home, serverURL string, setting gitcli.Setting) *remote.Remote {
	t.Setenv("GIT_SSL_CAINFO", "")
	t.Setenv("GIT_SSL_NO_VERIFY", "")
	git := gitcli.Runner{Directory: home}.WithEnvironment("HOME="+home, "GIT_CONFIG_NOSYSTEM=1").WithSetting(setting.Key, setting.Value)
	origin, err := remote.New(t.Context(), git, gitcli.Config{setting}, serverURL+"/game.git")
	require.NoError(t, err)
	return origin
}

func TestTLSSettingsAreReadAsGitReadsThem(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	defer server.Close()
	home := t.TempDir()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(filepath.Join(home, "studio.crt"), certificate, 0o600))

	for setting, expectsTrust := range map[gitcli.Setting]bool{
		{Key: "http.sslcainfo", Value: "~/studio.crt"}: true,
		{Key: "http.sslverify", Value: "No"}:           true,
		{Key: "http.sslverify", Value: "yes"}:          false,
	} {
		client, err := openRemote(t, home, server.URL, setting).NewClient(t.Context(), remote.Credentials{})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		require.Equal(t, expectsTrust, err == nil, "with %v the error is %v", setting, err)
	}
}

func TestCredentialVariablesMayEndInACarriageReturn(t *testing.T) {
	t.Setenv(remote.UserVariable, "alice\r")
	t.Setenv(remote.TokenVariable, "secret\r")
	origin := openRemote(t, t.TempDir(), "https://git.example", gitcli.Setting{Key: remote.UserKey, Value: "bob"})

	credentials, err := origin.FindCredentials(t.Context(), remote.Credentials{}, false)

	require.NoError(t, err)
	require.Equal(t, remote.Credentials{User: "alice", Token: "secret"}, credentials)
}
