// Package deploy_test runs the files in deploy/ with the real programs, against a cluster with TLS.
package deploy_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// deployment is a cluster whose replicas a, b and c stand for london, montreal and seattle.
type deployment struct {
	*testcluster.Cluster
	t *testing.T
	// files has tls.pem, which is a certificate for 127.0.0.1 with its key.
	files      *testcluster.Shell
	httpClient *http.Client
	// address is free for the program under test.
	address string
}

func startDeployment(t *testing.T) *deployment {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	d := &deployment{t: t, files: testcluster.NewShell(t), httpClient: donor.Client(), address: testcluster.ReservePorts(t).GetHTTPAddress(0)}
	d.files.WriteFile("tls.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	pemPath := d.files.GetPath("tls.pem")
	d.Cluster = testcluster.Start(t, testcluster.Options{
		ProxyAllLinks: true, HTTPClient: d.httpClient,
		EditConfig: func(settings *config.Config) { settings.HTTP.CertificateFile, settings.HTTP.KeyFile = pemPath, pemPath },
	})
	d.ShellEnvironment = []string{"GIT_SSL_CAINFO=" + pemPath}
	return d
}

// installFile copies a file of deploy/ with the replicas' addresses, and with replacements, which are pairs of old and new text.
func (d *deployment) installFile(name string, replacements ...string) string {
	content, err := os.ReadFile("../../deploy/" + name)
	require.NoError(d.t, err)
	for index, office := range []string{"london", "montreal", "seattle"} {
		replacements = append(replacements, office+".git.example:7400", strings.TrimPrefix(d.Replicas[index].URL, "https://"))
	}
	d.files.WriteFile(name, strings.NewReplacer(replacements...).Replace(string(content)))
	return d.files.ReadFile(name)
}

// startProgram runs a program until the test ends.
func (d *deployment) startProgram(name string, arguments ...string) {
	ctx, cancel := context.WithCancel(context.Background())
	command := d.files.NewCommand(ctx, testcluster.RequireProgram(d.t, name, "apt-get install "+name), arguments...)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(d.t, command.Start())
	d.t.Cleanup(func() {
		cancel()
		_ = command.Wait() // It reports the signal.
		d.t.Log(output.String())
	})
}
