// Package remote finds a clone's server: its replicas, the user's credentials,
// and the HTTP settings that Git uses to reach it.
//
// A token is sent only to the remote's URL and to the replicas in the clone's
// own configuration. It is never written to the clone or to a command line.
package remote

import (
	"context"
	"errors"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitcli"
)

const (
	// ReplicaKey is the configuration key that lists the replicas' base URLs.
	ReplicaKey = "causal.replica"
	// UserKey is the configuration key of the login.
	UserKey = "causal.user"

	// attemptTimeout is the wait for the reply of a replica that answers probes.
	attemptTimeout = 20 * time.Second
	// overloadTimeout is how long a request is repeated while the replicas answer with a retry time.
	overloadTimeout = 2 * time.Minute
	// probeTimeout is the wait for a replica's status or health.
	probeTimeout = 2 * time.Second
)

// ErrInvalidURL reports a remote URL that cannot name a repository on the server.
var ErrInvalidURL = errors.New("expected a URL of the form https://HOST/REPOSITORY.git")

// Remote is a repository on a cluster.
type Remote struct {
	Repository string
	// ReplicaURLs are base URLs in order of preference. The first is the remote's.
	ReplicaURLs []string
	// WorkingCopy is the one that clients name, if there is a clone.
	WorkingCopy api.WorkingCopy
	// ReplicaMicroseconds is the time of the last replica that answered ProbeReplicas, or 0.
	ReplicaMicroseconds atomic.Int64
	// HadFormerLFSURL reports that ReplaceFormerLFSURLs found one, which a running git-lfs still uses.
	HadFormerLFSURL bool

	git    gitcli.Runner
	config gitcli.Config
	// configuredURL is the remote's URL as the configuration spells it.
	configuredURL string
	// spelledURL is configuredURL after any url.BASE.insteadOf rule, and without credentials.
	spelledURL string
	// urlCredentials are the parts of the credentials that the URL has.
	urlCredentials Credentials
	// epoch is the result of GetEpoch.
	epoch atomic.Pointer[string]
	// degradedMarkerPath is empty before TrackDegradation.
	degradedMarkerPath string
}

// New returns the remote at configuredURL. git and config are those of the
// clone, or of the user if there is no clone yet.
func New(ctx context.Context, git gitcli.Runner, config gitcli.Config, configuredURL string) (*Remote, error) {
	effectiveURL := configuredURL
	if config.HasSection("url") && configuredURL != "" {
		var err error
		if effectiveURL, err = git.Read(ctx, "ls-remote", "--get-url", "--", configuredURL); err != nil {
			return nil, err
		}
	}
	parsed, err := url.Parse(effectiveURL)
	if err != nil || !isHTTP(parsed) {
		return nil, ErrInvalidURL
	}
	r := &Remote{git: git, config: config, configuredURL: configuredURL}
	r.spelledURL = (&url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}).String()
	if parsed.Path, r.Repository = splitRepositoryPath(parsed.Path); r.Repository == "" {
		return nil, ErrInvalidURL
	}
	r.urlCredentials.User = parsed.User.Username()
	r.urlCredentials.Token, _ = parsed.User.Password()
	base := url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}
	r.ReplicaURLs = []string{base.String()}
	// A remote that was pointed elsewhere after setup may be another cluster.
	if listed := config.GetAll(ReplicaKey); slices.Contains(listed, r.ReplicaURLs[0]) {
		return r, r.AddReplicas(listed)
	}
	return r, nil
}

// splitRepositoryPath splits the path of a Git URL into that of the base URL and the repository's name.
func splitRepositoryPath(urlPath string) (basePath, repository string) {
	basePath, segment := path.Split(strings.TrimSuffix(path.Clean("/"+urlPath), "/.git"))
	return strings.TrimSuffix(basePath, "/"), api.ParseRepositoryName(segment)
}

func isHTTP(parsed *url.URL) bool {
	return parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}

// AddReplicas appends the replicas that are new. It accepts base URLs and the
// repository's Git URLs.
func (r *Remote) AddReplicas(replicaURLs []string) error {
	for _, replicaURL := range replicaURLs {
		parsed, err := url.Parse(strings.TrimRight(replicaURL, "/"))
		if err != nil || !isHTTP(parsed) {
			return ErrInvalidURL
		}
		// A proxy's base path can end in the repository's name too, and then the remote's own base path does.
		basePath, repository := splitRepositoryPath(parsed.Path)
		if repository == r.Repository && !strings.HasSuffix(r.ReplicaURLs[0], parsed.Path) {
			parsed.Path = basePath
		}
		parsed.User = nil
		if !slices.Contains(r.ReplicaURLs, parsed.String()) {
			r.ReplicaURLs = append(r.ReplicaURLs, parsed.String())
		}
	}
	return nil
}

// GetGitURL returns the repository's URL at a replica, without credentials.
func (r *Remote) GetGitURL(replicaURL string) string {
	return replicaURL + "/" + url.PathEscape(r.Repository) + ".git"
}

func (r *Remote) getOwnGitURL() string { return r.GetGitURL(r.ReplicaURLs[0]) }

// GetLFSURL returns the repository's Git LFS endpoint at a replica.
func (r *Remote) GetLFSURL(replicaURL string) string { return r.GetGitURL(replicaURL) + "/info/lfs" }

// NewClient returns a client that fails over between the replicas.
func (r *Remote) NewClient(ctx context.Context, credentials Credentials) (*client.Client, error) {
	httpClient, err := r.newHTTPClient(ctx)
	if err != nil {
		return nil, err
	}
	server, err := client.New(client.Config{
		ReplicaURLs: r.ReplicaURLs, Repository: r.Repository, User: credentials.User, Token: credentials.Token,
		HTTPClient: httpClient, AttemptTimeout: attemptTimeout, ProbeTimeout: probeTimeout, WorkingCopy: r.WorkingCopy,
		OverloadTimeout: overloadTimeout,
	})
	if err == nil {
		server.PreferReplica(r.ReplicaURLs[r.getFirstReplicaIndex(ctx, httpClient)])
	}
	return server, err
}

// ConfigureGit returns a runner whose git and git-lfs processes reach the remote
// named remoteName at one replica, already authenticated.
func (r *Remote) ConfigureGit(git gitcli.Runner, remoteName, replicaURL string, credentials Credentials) gitcli.Runner {
	git = git.WithBasicAuthorization(replicaURL+"/", credentials.User, credentials.Token).WithHeader(api.OwnCredentialsHeader, "true")
	git = git.WithHeader(api.RemediesHeader, "true")
	// Git has no timeout by default. A replica that works sends keepalives above this limit in bytes per second.
	git = git.WithSetting("http.lowSpeedLimit", "1").WithSetting("http.lowSpeedTime", "60")
	if r.config.Get("remote."+remoteName+".vcs") == HelperName {
		git = git.WithSetting("remote."+remoteName+".vcs", "http")
	}
	for _, key := range lfsURLKeys {
		git = git.WithSetting(key, r.GetLFSURL(replicaURL))
	}
	if replicaURL != r.ReplicaURLs[0] {
		git = git.WithSetting("url."+r.GetGitURL(replicaURL)+".insteadOf", r.configuredURL)
	}
	return git
}

// RemoveURLCredentials takes any user name and token out of the URLs of the remote named remoteName.
// git-lfs would use them, and never ask the credential helper for the base revision.
func (r *Remote) RemoveURLCredentials(ctx context.Context, remoteName string) error {
	if err := r.removePushURLCredentials(ctx, remoteName); err != nil || r.urlCredentials == (Credentials{}) {
		return err
	}
	if r.config.HasSection("url") {
		// A url.BASE.insteadOf rule can add credentials. The longest match wins, and ConfigureGit's is longer still.
		prefix := strings.TrimSuffix(r.getOwnGitURL(), "git")
		if err := r.git.WriteConfig(ctx, "url."+prefix+".insteadOf", prefix); err != nil {
			return err
		}
	}
	return r.git.WriteConfig(ctx, "remote."+remoteName+".url", r.getOwnGitURL())
}
