package signin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"time"

	"causal.example/causal/internal/server/accounts"
)

const defaultTokenLifetimeDays = 30

// Config is the section [oidc] of a replica's configuration.
type Config struct {
	Issuer       string `toml:"issuer"`
	ClientID     string `toml:"client_id"`
	ClientSecret string `toml:"client_secret,omitempty"`
	// ServerURL is the base URL at which browsers reach this server. It defaults to http.public_url.
	ServerURL string `toml:"server_url,omitempty"`
	// Scopes are requested in addition to "openid". The default is "profile".
	Scopes            []string `toml:"scopes,omitempty"`
	UserNameClaim     string   `toml:"user_name_claim,omitempty"`
	GroupsClaim       string   `toml:"groups_claim,omitempty"`
	TokenLifetimeDays uint16   `toml:"token_lifetime_days,omitempty"`
	// Groups maps values of GroupsClaim to this server's groups. Other values have no effect.
	Groups map[string]string `toml:"groups,omitempty"`
}

// Validate returns an error that names every invalid setting. publicURL is the default of ServerURL.
func (c *Config) Validate(publicURL string) error {
	problems := []error{validateURL("oidc.issuer", c.Issuer), validateURL("oidc.server_url", cmp.Or(c.ServerURL, publicURL))}
	if c.ClientID == "" {
		problems = append(problems, errors.New("oidc.client_id is empty"))
	}
	if c.TokenLifetimeDays > accounts.MaxOwnTokenDays {
		problems = append(problems, fmt.Errorf("oidc.token_lifetime_days is %d, expected at most %d", c.TokenLifetimeDays, accounts.MaxOwnTokenDays))
	}
	for _, claimValue := range slices.Sorted(maps.Keys(c.Groups)) {
		if _, err := accounts.ParseAccountName("Group", c.Groups[claimValue]); err != nil {
			problems = append(problems, fmt.Errorf("oidc.groups.%q: %w", claimValue, err))
		}
	}
	return errors.Join(problems...)
}

func (c *Config) getTokenLifetime() time.Duration {
	return time.Duration(cmp.Or(c.TokenLifetimeDays, defaultTokenLifetimeDays)) * 24 * time.Hour
}

func validateURL(key, text string) error {
	parsed, err := url.Parse(text)
	if err == nil && parsed.Host != "" && parsed.RawQuery == "" && parsed.Fragment == "" {
		isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
		if parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopback {
			return nil
		}
	}
	return fmt.Errorf("%s is %.300q, expected an https URL without a query, or an http URL on loopback", key, text)
}
