// Package client calls the HTTP API of a cluster: the JSON routes that package
// api describes, the lock feed, and the Git LFS locking and transfer APIs.
//
// An error from a call wraps an *api.Refusal, so api.GetCode classifies it.
// api.CodeOutcomeUnknown means that a write may have taken effect; every other
// code means that it did not. A failure to get any reply is a *TransportError.
//
// A call tries each replica once, starting with the last one that answered, and
// repeats that until Config.RetryTimeout. All attempts of a write carry one
// request id, so it takes effect at most once. With one replica URL and no
// RetryTimeout or OverloadTimeout, a call is exactly one attempt.
//
// Reads also return isStale, which reports that a replica without a majority
// answered from its local state.
package client

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
)

// DialTimeout limits each connection attempt of the default HTTP client.
const DialTimeout = 3 * time.Second

// Config is the configuration of a Client.
type Config struct {
	// ReplicaURLs are base URLs such as "https://git.example:7400", nearest first.
	ReplicaURLs []string
	Repository  string
	User        string
	Token       string
	// WorkingCopy, if set, is the one to which new locks belong.
	WorkingCopy api.WorkingCopy
	// HTTPClient defaults to a client with NewTransport that all Clients share.
	HTTPClient *http.Client
	// RetryTimeout is how long a call keeps retrying after every replica failed.
	RetryTimeout time.Duration
	// OverloadTimeout is how long a call keeps retrying while a replica is overloaded, if that is longer.
	// Under either timeout, the call first waits for the retry time of the replica's refusal.
	OverloadTimeout time.Duration
	// AttemptTimeout limits the wait for one replica's response headers, except
	// in uploads. Zero means no limit.
	AttemptTimeout time.Duration
	// ProbeTimeout, if set, tells a paused replica from a slow request. An attempt
	// that takes half as long probes its replica, and fails over if that does not
	// answer within ProbeTimeout and another replica does. It also makes a read
	// whose reply is stale look for a replica with a majority, for that long.
	ProbeTimeout time.Duration
}

// Client calls one repository as one user. It is safe for concurrent use.
type Client struct {
	config Config
	// preferredIndex is the index in ReplicaURLs of the replica to try first.
	preferredIndex atomic.Int64
	majority       majoritySearch
}

var defaultHTTPClient = &http.Client{Transport: NewTransport()}

// NewTransport returns the default transport, for callers that adjust its TLS
// or proxy settings.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: DialTimeout}).DialContext,
		ForceAttemptHTTP2:   true,
		TLSHandshakeTimeout: DialTimeout,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     30 * time.Second,
	}
}

// New returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.ReplicaURLs) == 0 {
		return nil, errors.New("Config.ReplicaURLs is empty")
	}
	replicaURLs := make([]string, len(config.ReplicaURLs))
	for index, replicaURL := range config.ReplicaURLs {
		parsed, err := url.Parse(replicaURL)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, errors.New("a replica's URL must start with http:// or https://, followed by its host")
		}
		parsed.User = nil
		replicaURLs[index] = strings.TrimRight(parsed.String(), "/")
	}
	config.ReplicaURLs = replicaURLs
	config.HTTPClient = withRedirectPolicy(cmp.Or(config.HTTPClient, defaultHTTPClient))
	return &Client{config: config}, nil
}

// GetUser returns the login that the client authenticates with.
func (c *Client) GetUser() string { return c.config.User }

// GetReplicaURL returns the base URL of the replica that answered last, or of
// the first replica before any call.
func (c *Client) GetReplicaURL() string {
	return c.config.ReplicaURLs[c.preferredIndex.Load()]
}

// PreferReplica makes the next call start at replicaURL, if that is one of Config.ReplicaURLs.
func (c *Client) PreferReplica(replicaURL string) {
	if index := slices.Index(c.config.ReplicaURLs, replicaURL); index >= 0 {
		c.preferredIndex.Store(int64(index))
	}
}

// GetGitURL returns the repository's Git URL at the replica of GetReplicaURL,
// without credentials.
func (c *Client) GetGitURL() string {
	return c.GetReplicaURL() + "/" + url.PathEscape(c.config.Repository) + ".git"
}

// formatAPIPath returns the URL path of a JSON route of the repository.
// queryPairs alternates names and values; empty values are omitted.
func (c *Client) formatAPIPath(route string, queryPairs ...string) string {
	return "/api/v1/repos/" + url.PathEscape(c.config.Repository) + route + formatQuery(queryPairs)
}

// formatLFSPath is like formatAPIPath for a route of the Git LFS API.
func (c *Client) formatLFSPath(route string, queryPairs ...string) string {
	return "/" + url.PathEscape(c.config.Repository) + ".git/info/lfs" + route + formatQuery(queryPairs)
}

func formatQuery(pairs []string) string {
	values := url.Values{}
	for index := 0; index < len(pairs); index += 2 {
		if pairs[index+1] != "" {
			values.Add(pairs[index], pairs[index+1])
		}
	}
	if len(values) == 0 {
		return ""
	}
	return "?" + values.Encode()
}
