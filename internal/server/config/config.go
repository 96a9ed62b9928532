// Package config reads and writes a replica's TOML configuration.
//
// The defaults are safe: both listeners bind to loopback, and tokens cross no
// other interface in plain text unless the file says so. An unknown key is an
// error, so that a misspelled setting cannot silently keep its default.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/url"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/signin"
	"causal.example/causal/internal/storage/blobstore"
)

// Default values.
const (
	DefaultHTTPPort = 7400
	DefaultPeerPort = 7410
	// DefaultUploadQuota admits the largest LFS object.
	DefaultUploadQuota     = blobstore.MaxObjectSize
	DefaultScrubPeriodDays = 30
)

// Config is the configuration of one replica.
type Config struct {
	Name             string   `toml:"name" comment:"The replica's name, as in its peer certificate."`
	DataDirectory    string   `toml:"data_dir" comment:"Relative paths start at this file's directory."`
	RuntimeDirectory string   `toml:"runtime_dir,omitempty" comment:"Holds the log's write count. It must outlast the process, and be outside the volume of data_dir."`
	MemoryLimit      ByteSize `toml:"memory_limit,omitempty" comment:"Soft limit of the process. It also sizes the caches."`
	UploadQuota      ByteSize `toml:"upload_quota" comment:"LFS uploads per user that no pushed commit refers to. Admins have no quota."`
	CacheSize        ByteSize `toml:"cache_size,omitempty" comment:"Capacity of a cache replica's LFS directory. Any other replica refuses it."`
	ScrubPeriodDays  uint16   `toml:"scrub_period_days" comment:"A scrub reads fast enough to hash every LFS object within this time."`

	Log  Log  `toml:"log"`
	HTTP HTTP `toml:"http"`
	Peer Peer `toml:"peer"`
	// S3, if set, holds the LFS objects in place of the data directory.
	S3 *blobstore.S3Config `toml:"s3,omitempty"`
	// OIDC, if set, lets users sign in at an identity provider.
	OIDC *signin.Config `toml:"oidc,omitempty"`
}

// Log configures the log on standard error.
type Log struct {
	Level  slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR."`
	Format string     `toml:"format" comment:"text or json."`
}

// HTTP configures the listener for clients.
type HTTP struct {
	Listen          string `toml:"listen"`
	PublicURL       string `toml:"public_url" comment:"The URL that clients use for this replica. Clones learn it for failover."`
	CertificateFile string `toml:"certificate_file" comment:"With key_file, enables TLS. Both are reloaded when they change."`
	KeyFile         string `toml:"key_file"`
	AllowPlainHTTP  bool   `toml:"allow_plain_http" comment:"Allows a listener off loopback without TLS, for use behind a TLS proxy."`
}

// Peer configures the listener for other replicas.
type Peer struct {
	Listen           string            `toml:"listen"`
	IsTCPOnly        bool              `toml:"tcp_only,omitempty" comment:"Use no UDP between replicas."`
	AuthorityFile    string            `toml:"authority_file"`
	CertificateFile  string            `toml:"certificate_file"`
	KeyFile          string            `toml:"key_file"`
	Seeds            map[string]string `toml:"seeds" comment:"Replicas to contact when the data directory is empty or may be old."`
	AddressOverrides map[string]string `toml:"address_overrides,omitempty" comment:"Addresses to dial in place of those in the member table."`
}

// ByteSize is a number of bytes, written as "2GiB" or "512 MB".
type ByteSize uint64

// MarshalText implements encoding.TextMarshaler, rounding down to whole MiB.
func (s ByteSize) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%dMiB", s>>20), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	byteCount, err := humanize.ParseBytes(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a size such as \"2GiB\"", text)
	}
	*s = ByteSize(byteCount)
	return nil
}

// String implements pflag.Value.
func (s ByteSize) String() string { return humanize.IBytes(uint64(s)) }

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error { return s.UnmarshalText([]byte(text)) }

// Type implements pflag.Value.
func (s ByteSize) Type() string { return "size" }

// NewDefault returns the settings that apply where a file has none.
func NewDefault() *Config {
	return &Config{
		DataDirectory:   "data",
		UploadQuota:     DefaultUploadQuota,
		ScrubPeriodDays: DefaultScrubPeriodDays,
		Log:             Log{Level: slog.LevelInfo, Format: "text"},
		HTTP:            HTTP{Listen: fmt.Sprintf("127.0.0.1:%d", DefaultHTTPPort)},
		Peer: Peer{
			Listen:          fmt.Sprintf("127.0.0.1:%d", DefaultPeerPort),
			AuthorityFile:   "authority.crt",
			CertificateFile: "peer.crt",
			KeyFile:         "peer.key",
		},
	}
}

// Validate returns an error that names every invalid setting.
func (c *Config) Validate() error {
	problems := []error{
		wrapSettingError("name", peer.ValidateName(c.Name)),
		wrapSettingError("peer.listen", ValidateHostPort(c.Peer.Listen)),
		validateAddresses("peer.seeds", c.Peer.Seeds),
		validateAddresses("peer.address_overrides", c.Peer.AddressOverrides),
		c.HTTP.validate(),
	}
	if c.OIDC != nil {
		problems = append(problems, c.OIDC.Validate(c.HTTP.PublicURL))
	}
	if c.DataDirectory == "" {
		problems = append(problems, errors.New("data_dir is empty"))
	}
	if c.MemoryLimit != 0 && c.MemoryLimit < MinMemoryLimit {
		problems = append(problems, fmt.Errorf("memory_limit of %d bytes is below the minimum of %dMiB", c.MemoryLimit, MinMemoryLimit>>20))
	}
	if c.UploadQuota < 1<<20 || c.UploadQuota > math.MaxInt64 {
		problems = append(problems, fmt.Errorf("upload_quota of %d bytes is not between 1MiB and 8EiB", c.UploadQuota))
	}
	if c.CacheSize != 0 && (c.CacheSize < 1<<20 || c.CacheSize > math.MaxInt64) {
		problems = append(problems, fmt.Errorf("cache_size of %d bytes is not between 1MiB and 8EiB", c.CacheSize))
	}
	if c.CacheSize != 0 && c.S3 != nil {
		problems = append(problems, errors.New("cache_size and [s3] exclude each other: a cache replica deletes objects, so its store is a private directory"))
	}
	if c.ScrubPeriodDays == 0 {
		problems = append(problems, errors.New("scrub_period_days is 0, expected at least 1"))
	}
	if c.Log.Format != "text" && c.Log.Format != "json" {
		problems = append(problems, fmt.Errorf("log.format %q is neither text nor json", c.Log.Format))
	}
	return errors.Join(problems...)
}

// IsTLSEnabled reports whether clients connect with TLS.
func (h HTTP) IsTLSEnabled() bool { return h.CertificateFile != "" }

func (h HTTP) validate() error {
	if err := ValidateHostPort(h.Listen); err != nil {
		return wrapSettingError("http.listen", err)
	}
	if parsed, err := url.Parse(h.PublicURL); h.PublicURL != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("http.public_url %.300q is not an http or https URL", h.PublicURL)
	}
	if (h.CertificateFile == "") != (h.KeyFile == "") {
		return errors.New("http.certificate_file and http.key_file must be set together")
	}
	host, _, _ := net.SplitHostPort(h.Listen)
	if isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback(); !isLoopback && !h.IsTLSEnabled() && !h.AllowPlainHTTP {
		return fmt.Errorf("http.listen %q is not a loopback address, so tokens would cross the network in plain text: "+
			"set http.certificate_file and http.key_file, or http.allow_plain_http = true behind a TLS proxy", h.Listen)
	}
	return nil
}

// ValidateHostPort returns an error unless address has the form HOST:PORT.
func ValidateHostPort(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil || port == "" {
		return fmt.Errorf("address %.300q is not HOST:PORT", address)
	}
	return nil
}

func validateAddresses(table string, addresses map[string]string) error {
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		problems = append(problems,
			wrapSettingError(table, peer.ValidateName(name)),
			wrapSettingError(table+"."+name, ValidateHostPort(addresses[name])))
	}
	return errors.Join(problems...)
}

func wrapSettingError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", key, err)
}

// GetSeeds returns Seeds in name order.
func (p Peer) GetSeeds() []peer.Address {
	var seeds []peer.Address
	for _, name := range slices.Sorted(maps.Keys(p.Seeds)) {
		seeds = append(seeds, peer.Address{Name: name, HostPort: p.Seeds[name]})
	}
	return seeds
}

// ReadCredentials reads the three files that identify the replica.
func (p Peer) ReadCredentials() (peer.Credentials, error) {
	authority, authorityErr := os.ReadFile(p.AuthorityFile)
	certificate, certificateErr := os.ReadFile(p.CertificateFile)
	key, keyErr := os.ReadFile(p.KeyFile)
	if err := errors.Join(authorityErr, certificateErr, keyErr); err != nil {
		return peer.Credentials{}, fmt.Errorf("read the peer credentials: %w", err)
	}
	return peer.Credentials{AuthorityCertificate: authority, Certificate: certificate, Key: key}, nil
}
