package e2e_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

// generateCertificate returns a self-signed certificate for 127.0.0.1 and its key, in PEM form.
func generateCertificate(t *testing.T, commonName string) (certificate, key string) {
	t.Helper()
	return generateCertificateUntil(t, commonName, time.Now().Add(time.Hour))
}

func generateCertificateUntil(t *testing.T, commonName string, expiry time.Time) (certificate, key string) {
	t.Helper()
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: expiry, IsCA: true, BasicConstraintsValid: true,
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

func TestStockClientsUseTLSAndTheCertificateReloads(t *testing.T) {
	t.Parallel()
	firstCertificate, firstKey := generateCertificate(t, "first")
	secondCertificate, secondKey := generateCertificate(t, "second")
	files := testcluster.NewShell(t)
	files.WriteFile("tls.crt", firstCertificate)
	files.WriteFile("tls.key", firstKey)
	files.WriteFile("trusted.crt", firstCertificate+secondCertificate)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM([]byte(firstCertificate + secondCertificate))

	cluster := testcluster.Start(t, testcluster.Options{
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone()}},
		EditConfig: func(settings *config.Config) {
			settings.HTTP.CertificateFile, settings.HTTP.KeyFile = files.GetPath("tls.crt"), files.GetPath("tls.key")
		},
	})
	cluster.ShellEnvironment = []string{"GIT_SSL_CAINFO=" + files.GetPath("trusted.crt")}
	w := startWorkload(t, cluster, "a")
	w.requireIntact("b")
	admin := newAdminShell(t, cluster, "a")
	admin.Environment = append(admin.Environment, "SSL_CERT_FILE="+files.GetPath("trusted.crt"))
	admin.Run("env", "-u", "GIT_SSL_CAINFO", "causald", "import", cluster.NewRepository().Name, w.alice.Directory)

	replica := cluster.GetReplica("b")
	getServedName := func() string {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(replica.URL, "https://"), trust)
		require.NoError(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	files.WriteFile("tls.crt", secondCertificate)
	testcluster.WaitUntil(t, "the replica has seen the mismatched pair", func() bool {
		return strings.Contains(replica.ReadLog(), "keeping the previous TLS certificate")
	})
	if name := getServedName(); name != "first" {
		t.Errorf("with a mismatched pair on disk, the replica serves %q", name)
	}
	files.WriteFile("tls.key", secondKey)
	testcluster.WaitUntil(t, "the replica serves the new certificate", func() bool { return getServedName() == "second" })
	w.requireIntact("b")
}
