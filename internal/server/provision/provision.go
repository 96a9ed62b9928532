// Package provision writes the credentials and configuration of a cluster.
//
// A cluster directory holds the certificate authority and one subdirectory per
// replica. A replica's machine needs only its own subdirectory. The authority's
// key is needed only to add a replica.
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/durable"
)

const (
	authorityCertificateName = "authority.crt"
	authorityKeyName         = "authority.key"
)

// Directory is an open cluster directory.
type Directory struct {
	root      string
	authority peer.Authority
}

// Create generates a new authority in root, which must not have one.
func Create(root string) (*Directory, error) {
	keyPath := filepath.Join(root, authorityKeyName)
	if _, err := os.Stat(keyPath); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s already holds a cluster: a cluster is created only once", root), err)
	}
	authority, err := peer.NewAuthority()
	if err != nil {
		return nil, err
	}
	err = writeFiles(root, map[string][]byte{authorityCertificateName: authority.Certificate, authorityKeyName: authority.Key})
	return &Directory{root: root, authority: authority}, err
}

// Open reads the authority in root. The error wraps fs.ErrNotExist if there is none.
func Open(root string) (*Directory, error) {
	certificate, certificateErr := os.ReadFile(filepath.Join(root, authorityCertificateName))
	key, keyErr := os.ReadFile(filepath.Join(root, authorityKeyName))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("read the cluster authority: %w", err)
	}
	return &Directory{root: root, authority: peer.Authority{Certificate: certificate, Key: key}}, nil
}

// GetAuthorityKeyPath returns the path of the authority's private key.
func (d *Directory) GetAuthorityKeyPath() string { return filepath.Join(d.root, authorityKeyName) }

// GetConfigPath returns the path of the configuration file of the replica name.
func (d *Directory) GetConfigPath(name string) string {
	return filepath.Join(d.root, name, config.FileName)
}

// WriteReplica issues credentials for the replica that settings describe and
// writes them with its configuration file, replacing earlier ones. The names of
// the credential files in settings must be relative.
func (d *Directory) WriteReplica(settings *config.Config) error {
	credentials, err := d.authority.IssueCredentials(settings.Name)
	if err != nil {
		return err
	}
	if err := writeFiles(filepath.Join(d.root, settings.Name), map[string][]byte{
		settings.Peer.AuthorityFile:   credentials.AuthorityCertificate,
		settings.Peer.CertificateFile: credentials.Certificate,
		settings.Peer.KeyFile:         credentials.Key,
	}); err != nil {
		return err
	}
	return settings.Save(d.GetConfigPath(settings.Name))
}

func writeFiles(directory string, contents map[string][]byte) error {
	if err := durable.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	for name, content := range contents {
		if err := renameio.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return err
		}
	}
	return durable.SyncPaths(directory)
}
