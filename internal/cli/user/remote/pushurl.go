package remote

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitcli"
)

// otherServerKey lists the base URLs of push URLs that RecordOtherServers could not prove to be names of the cluster.
const otherServerKey = "causal.otherserver"

func formatPushURLKey(remoteName string) string { return "remote." + remoteName + ".pushurl" }

// parseRepositoryURL returns gitURL, and its base URL, if it is an HTTP URL that ends in r's repository. Otherwise it returns nil.
func (r *Remote) parseRepositoryURL(gitURL string) (parsed *url.URL, baseURL string) {
	parsed, err := url.Parse(gitURL)
	if err != nil || !isHTTP(parsed) {
		return nil, ""
	}
	basePath, repository := splitRepositoryPath(parsed.Path)
	if repository != r.Repository {
		return nil, ""
	}
	return parsed, (&url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: basePath}).String()
}

// HasPushURL reports whether Git may push to another URL than that of the remote named remoteName.
func (r *Remote) HasPushURL(remoteName string) bool {
	return len(r.config.GetAll("remote."+remoteName+".url")) > 1 || r.config.Get(formatPushURLKey(remoteName)) != "" ||
		r.hasPushRewrite(r.configuredURL)
}

func (r *Remote) hasPushRewrite(gitURL string) bool {
	return slices.ContainsFunc(r.config, func(setting gitcli.Setting) bool {
		return strings.HasSuffix(setting.Key, ".pushinsteadof") && strings.HasPrefix(gitURL, setting.Value)
	})
}

// exemptFromPushRewrites maps lfsURL to itself if a url.BASE.pushInsteadOf rule matches it.
// git-lfs applies those rules even to a configured endpoint, and the longest match wins.
func (r *Remote) exemptFromPushRewrites(ctx context.Context, lfsURL string) error {
	key := "url." + lfsURL + ".pushinsteadof"
	if !r.hasPushRewrite(lfsURL) || r.config.Get(key) == lfsURL {
		return nil
	}
	return r.git.WriteConfig(ctx, key, lfsURL)
}

// FindUnsupportedPushURL returns a push URL of the remote named remoteName that RunTransport cannot serve, or "".
func (r *Remote) FindUnsupportedPushURL(remoteName string) string {
	pushURLs := r.config.GetAll(formatPushURLKey(remoteName))
	if len(pushURLs) < 2 {
		return "" // A single value that is no URL is a common way to disable pushes.
	}
	for _, pushURL := range pushURLs {
		if parsed, err := url.Parse(pushURL); err != nil || !isHTTP(parsed) {
			return pushURL
		}
	}
	return ""
}

// needsLFSPushURL reports a push URL that may be another name of the cluster. git-lfs would send its lock requests
// there, without the credential helper. A push to another repository needs its LFS objects in that one.
func (r *Remote) needsLFSPushURL(remoteName string) bool {
	pushURLs := r.config.GetAll(formatPushURLKey(remoteName))
	return r.HasPushURL(remoteName) && (len(pushURLs) == 0 || slices.ContainsFunc(pushURLs, func(pushURL string) bool {
		parsed, _ := r.parseRepositoryURL(pushURL)
		return parsed != nil
	}))
}

// listPushBaseURLs returns the base URL of each push URL after any rewrite, or "" for one that does not name r's repository.
func (r *Remote) listPushBaseURLs(ctx context.Context, remoteName string) []string {
	output, _ := r.git.Read(ctx, "remote", "get-url", "--push", "--all", "--", remoteName) // A failure yields one "".
	baseURLs := strings.Split(output, "\n")
	for index, pushURL := range baseURLs {
		_, baseURLs[index] = r.parseRepositoryURL(pushURL)
	}
	return baseURLs
}

// pushesOnlyToOtherServers reports whether otherServerKey lists every push URL of the remote named remoteName.
func (r *Remote) pushesOnlyToOtherServers(ctx context.Context, remoteName string) bool {
	otherURLs := r.config.GetAll(otherServerKey)
	return len(otherURLs) > 0 && !slices.ContainsFunc(r.listPushBaseURLs(ctx, remoteName), func(baseURL string) bool {
		return !slices.Contains(otherURLs, baseURL)
	})
}

// RecordOtherServers writes otherServerKey, so that RedirectLFS leaves the uploads to those servers alone.
func (r *Remote) RecordOtherServers(ctx context.Context, remoteName string, credentials Credentials) error {
	if !r.HasPushURL(remoteName) {
		return nil
	}
	var otherURLs []string
	for _, baseURL := range r.listPushBaseURLs(ctx, remoteName) {
		if baseURL != "" && !slices.Contains(r.ReplicaURLs, baseURL) && !r.isSameCluster(ctx, baseURL, credentials) {
			otherURLs = append(otherURLs, baseURL)
		}
	}
	if slices.Equal(otherURLs, r.config.GetAll(otherServerKey)) {
		return nil
	}
	r.config = slices.DeleteFunc(slices.Clone(r.config), func(setting gitcli.Setting) bool { return setting.Key == otherServerKey })
	for _, baseURL := range otherURLs {
		r.config = append(r.config, gitcli.Setting{Key: otherServerKey, Value: baseURL})
	}
	return r.git.WriteConfig(ctx, otherServerKey, otherURLs...)
}

// isSameCluster reports whether the server at baseURL lists one of the replicas that r's cluster lists.
// A server that is unreachable or refuses the request proves nothing. credentials are sent only to r.
func (r *Remote) isSameCluster(ctx context.Context, baseURL string, credentials Credentials) bool {
	other, err := New(ctx, r.git, r.config, r.GetGitURL(baseURL))
	if err != nil {
		return false
	}
	otherCredentials, _ := other.FindCredentials(ctx, Credentials{}, false) // Without any, the request fails.
	otherURLs, _ := other.fetchReplicaURLs(ctx, otherCredentials)
	if len(otherURLs) == 0 {
		return false
	}
	ownURLs, _ := r.fetchReplicaURLs(ctx, credentials)
	return slices.ContainsFunc(ownURLs, func(ownURL string) bool { return slices.Contains(otherURLs, ownURL) })
}

func (r *Remote) fetchReplicaURLs(ctx context.Context, credentials Credentials) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	server, err := r.NewClient(ctx, credentials)
	if err != nil {
		return nil, err
	}
	replicas, err := server.ListReplicas(ctx)
	return sliceutil.MapSlice(replicas, func(replica api.Replica) string { return replica.URL }), err
}

// splitPushURL returns pushURL without its credentials, and those, if it names the repository at a replica.
func (r *Remote) splitPushURL(pushURL string) (string, Credentials) {
	parsed, baseURL := r.parseRepositoryURL(pushURL)
	if parsed == nil || parsed.User == nil || !slices.Contains(r.ReplicaURLs, baseURL) {
		return pushURL, Credentials{}
	}
	password, _ := parsed.User.Password()
	return r.GetGitURL(baseURL), newCredentials(parsed.User.Username(), password)
}

// readPushURLCredentials returns the credentials of user, or of any user if that is empty, that a push URL has.
func (r *Remote) readPushURLCredentials(user string) Credentials {
	for _, setting := range r.config {
		if strings.HasPrefix(setting.Key, "remote.") && strings.HasSuffix(setting.Key, ".pushurl") {
			if _, found := r.splitPushURL(setting.Value); found.Token != "" && (user == "" || user == found.User) {
				return found
			}
		}
	}
	return Credentials{}
}

func (r *Remote) removePushURLCredentials(ctx context.Context, remoteName string) error {
	pushURLs := r.config.GetAll(formatPushURLKey(remoteName))
	plainURLs := make([]string, len(pushURLs))
	for index, pushURL := range pushURLs {
		plainURLs[index], _ = r.splitPushURL(pushURL)
	}
	if slices.Equal(plainURLs, pushURLs) {
		return nil
	}
	return r.git.WriteConfig(ctx, formatPushURLKey(remoteName), plainURLs...)
}
