package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"causal.example/causal/internal/storage/durable"
)

// FileName is the conventional name of a configuration file.
const FileName = "causald.toml"

// MaxFileBytes is the size limit of a configuration file.
const MaxFileBytes = 1 << 20

// Load reads and validates the file at path, and makes the paths in it absolute.
func Load(path string) (*Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	defer file.Close()
	config, err := parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, setting := range []*string{
		&config.DataDirectory, &config.RuntimeDirectory, &config.HTTP.CertificateFile, &config.HTTP.KeyFile,
		&config.Peer.AuthorityFile, &config.Peer.CertificateFile, &config.Peer.KeyFile,
	} {
		if *setting != "" && !filepath.IsAbs(*setting) {
			*setting = filepath.Join(baseDirectory, *setting)
		}
	}
	if err := config.checkRuntimeDirectory(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// parse decodes UTF-8, or the encoding that a byte order mark announces.
func parse(input io.Reader) (*Config, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileBytes)
	}
	config := NewDefault()
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(config); err != nil {
		return nil, describeDecodeError(err)
	}
	return config, config.Validate()
}

// describeDecodeError adds line numbers. It quotes no line, since one may hold a secret.
func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var problems []error
		for _, problem := range unknown.Errors {
			line, _ := problem.Position()
			problems = append(problems, fmt.Errorf("line %d: unknown key %q", line, strings.Join(problem.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// Save validates c and atomically and durably writes it to path, readable by its owner only.
func (c *Config) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	return durable.SyncPaths(filepath.Dir(path))
}
