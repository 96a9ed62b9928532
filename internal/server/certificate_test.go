package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateExpiresWithItsIssuerAndWaitsForItsStart(t *testing.T) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	now, path := time.Now(), filepath.Join(t.TempDir(), "chain.pem")
	getTime := func(hourCount int) time.Time { return now.Add(time.Duration(hourCount) * time.Hour) }
	// Each element of validities has the start and the end of one certificate, in hours from now.
	writeChain := func(validities ...[2]int) {
		content := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
		for _, hours := range validities {
			template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: getTime(hours[0]), NotAfter: getTime(hours[1])}
			encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
			require.NoError(t, err)
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	writeChain([2]int{-2, 2}, [2]int{-2, 3})
	source, err := openCertificateSource(path, path)
	require.NoError(t, err)
	require.False(t, source.isExpired())

	writeChain([2]int{1, 5})
	_, err = source.reload()
	require.ErrorContains(t, err, "is not valid before")

	writeChain([2]int{-2, 2}, [2]int{-2, -1})
	_, err = source.reload()
	require.NoError(t, err)
	require.True(t, source.isExpired())
}
