package remote_test

import (
	"crypto/tls"
	"crypto/x509"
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

func TestClientCertificateIsReadAsGitReadsIt(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	home := t.TempDir()
	encodedKey, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	key := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	for name, content := range map[string]string{"user.crt": certificate, "user.key": key, "both.pem": certificate + key} {
		require.NoError(t, os.WriteFile(filepath.Join(home, name), []byte(content), 0o600))
	}
	requestStatus := func(serverURL, key, value, certificateVariable, keyVariable string) error {
		origin := openRemote(t, home, serverURL, gitcli.Setting{Key: key, Value: value})
		t.Setenv("GIT_SSL_CAINFO", filepath.Join(home, "user.crt"))
		t.Setenv("GIT_SSL_CERT", certificateVariable)
		t.Setenv("GIT_SSL_KEY", keyVariable)
		client, err := origin.NewClient(t.Context(), remote.Credentials{})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		return err
	}
	serverWithoutClientAuth := httptest.NewTLSServer(server.Config.Handler)
	defer serverWithoutClientAuth.Close()

	require.NoError(t, requestStatus(server.URL, "http."+server.URL+".sslcert", "~/both.pem", "", ""))
	require.NoError(t, requestStatus(server.URL, "http.sslcert", "~/user.crt", "", filepath.Join(home, "user.key")))
	require.NoError(t, requestStatus(server.URL, "http.sslkey", "~/user.key", filepath.Join(home, "user.crt"), ""))
	require.ErrorContains(t, requestStatus(server.URL, "http.sslcert", "~/absent.pem", "", ""), "http.sslCert")
	require.NoError(t, requestStatus(serverWithoutClientAuth.URL, "http.sslcert", "~/absent.pem", "", ""))
}

func TestCredentialVariablesMayEndInACarriageReturn(t *testing.T) {
	t.Setenv(remote.UserVariable, "alice\r")
	t.Setenv(remote.TokenVariable, "secret\r")
	origin := openRemote(t, t.TempDir(), "https://git.example", gitcli.Setting{Key: remote.UserKey, Value: "bob"})

	credentials, err := origin.FindCredentials(t.Context(), remote.Credentials{}, false)

	require.NoError(t, err)
	require.Equal(t, remote.Credentials{User: "alice", Token: "secret"}, credentials)
}
