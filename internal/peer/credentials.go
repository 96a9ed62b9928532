package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// Peer certificates are valid at any plausible time, so that neither a wrong
// clock nor a missed renewal can split the cluster. The end is the "no expiry"
// value of RFC 5280.
var (
	validityStart = time.Unix(0, 0)
	validityEnd   = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

var namePattern = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,30}[a-z0-9])?$`)

// ValidateName returns an error unless name can be the name of a replica.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("replica name %.80q must be 1 to 32 lower-case letters, digits or inner hyphens, and start with a letter", name)
	}
	return nil
}

// Authority is a cluster's certificate authority, in PEM form.
type Authority struct {
	Certificate []byte
	Key         []byte
}

// Credentials are what one replica needs to join its peers, in PEM form.
type Credentials struct {
	AuthorityCertificate []byte
	Certificate          []byte
	Key                  []byte
}

// NewAuthority generates the authority of a new cluster.
func NewAuthority() (Authority, error) {
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "causal cluster " + rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	return Authority{Certificate: certificate, Key: key}, err
}

// IssueCredentials generates a key and a certificate for the replica name.
func (a Authority) IssueCredentials(name string) (Credentials, error) {
	if err := ValidateName(name); err != nil {
		return Credentials{}, err
	}
	issuer, err := tls.X509KeyPair(a.Certificate, a.Key)
	if err != nil {
		return Credentials{}, fmt.Errorf("parse the cluster authority: %w", err)
	}
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		DNSNames:    []string{name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &issuer)
	return Credentials{AuthorityCertificate: a.Certificate, Certificate: certificate, Key: key}, err
}

// createCertificate generates a key and signs template with issuer, or with
// the new key if issuer is nil.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore, template.NotAfter = validityStart, validityEnd
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("sign the certificate of %s: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

// identity is the parsed form of Credentials.
type identity struct {
	name        string
	certificate tls.Certificate
	authorities *x509.CertPool
}

func (c Credentials) parse() (*identity, error) {
	certificate, err := tls.X509KeyPair(c.Certificate, c.Key)
	if err != nil {
		return nil, fmt.Errorf("parse the peer certificate and key: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(c.AuthorityCertificate) {
		return nil, errors.New("the cluster authority file holds no PEM certificate")
	}
	name := certificate.Leaf.Subject.CommonName
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: authorities, DNSName: name}); err != nil {
		return nil, fmt.Errorf("verify the peer certificate of %q against the cluster authority: %w", name, err)
	}
	return &identity{name: name, certificate: certificate, authorities: authorities}, nil
}

func (i *identity) newServerConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{i.certificate},
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              i.authorities,
		NextProtos:             protocols,
		SessionTicketsDisabled: true,
	}
}

func (i *identity) newClientConfig(remoteName, protocol string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		RootCAs:      i.authorities,
		ServerName:   remoteName,
		NextProtos:   []string{protocol},
	}
}

func getCertificateName(state *tls.ConnectionState) string {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.CommonName
}
