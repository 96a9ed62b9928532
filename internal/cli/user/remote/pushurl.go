package remote

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
)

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
