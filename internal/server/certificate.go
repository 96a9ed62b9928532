package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/timing"
)

// certificateReloadInterval is how soon a renewed certificate takes effect.
const certificateReloadInterval = 2 * time.Second

// certificateSource serves the newest valid pair of a certificate file and a key file.
type certificateSource struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[tls.Certificate]
}

func openCertificateSource(certificateFile, keyFile string) (*certificateSource, error) {
	source := &certificateSource{certificateFile: certificateFile, keyFile: keyFile}
	_, err := source.reload()
	return source, err
}

// reload keeps the current certificate if the files are invalid, as they are
// between the replacement of one and of the other.
func (s *certificateSource) reload() (isChanged bool, err error) {
	loaded, err := tls.LoadX509KeyPair(s.certificateFile, s.keyFile)
	if err != nil {
		return false, fmt.Errorf("load http.certificate_file %s and http.key_file %s: %w", s.certificateFile, s.keyFile, err)
	}
	if start := loaded.Leaf.NotBefore; time.Now().Before(start) && s.current.Load() != nil && !s.isExpired() {
		return false, fmt.Errorf("http.certificate_file %s is not valid before %s", s.certificateFile, start.Format(time.RFC3339))
	}
	previous := s.current.Swap(&loaded)
	return previous == nil || !slices.EqualFunc(previous.Certificate, loaded.Certificate, slices.Equal), nil
}

// getExpiry covers the leaf and its issuer. A later certificate may be a cross-signed root, which clients replace by their own.
func (s *certificateSource) getExpiry() time.Time {
	current := s.current.Load()
	if len(current.Certificate) > 1 {
		issuer, err := x509.ParseCertificate(current.Certificate[1])
		if err == nil && issuer.NotAfter.Before(current.Leaf.NotAfter) {
			return issuer.NotAfter
		}
	}
	return current.Leaf.NotAfter
}

func (s *certificateSource) isExpired() bool { return time.Now().After(s.getExpiry()) }

// runReloadLoop reloads until ctx ends, and logs each change of outcome.
func (s *certificateSource) runReloadLoop(ctx context.Context, logger *slog.Logger) {
	var wasFailing, wasExpired bool
	for timing.Sleep(ctx, certificateReloadInterval) {
		isChanged, err := s.reload()
		switch {
		case isChanged:
			logger.Info("TLS certificate reloaded", "not_after", s.getExpiry())
		case err != nil && !wasFailing:
			logger.Warn("keeping the previous TLS certificate", "error", err)
		}
		isExpired := s.isExpired()
		if isExpired && (isChanged || !wasExpired) {
			logger.Error("the TLS certificate has expired, so clients refuse this replica", "path", s.certificateFile, "not_after", s.getExpiry())
		}
		wasFailing, wasExpired = err != nil, isExpired
	}
}

func (s *certificateSource) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.current.Load(), nil },
	}
}
