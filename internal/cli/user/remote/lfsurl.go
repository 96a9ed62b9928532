package remote

import (
	"context"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/git-lfs/go-netrc/netrc"

	"causal.example/causal/internal/git/gitcli"
)

// lfsURLKeys outrank every other source of Git LFS's URL, .lfsconfig included.
// They apply to all remotes, so a clone stores them only if it has such a source, or an unscoped header or token.
var lfsURLKeys = []string{"lfs.url", "lfs.pushurl"}

// IsOwnLFSURL reports whether lfsURL is the repository's endpoint at one of the replicas.
func (r *Remote) IsOwnLFSURL(lfsURL string) bool {
	return slices.ContainsFunc(r.ReplicaURLs, func(replicaURL string) bool { return r.GetLFSURL(replicaURL) == lfsURL })
}

// HasSecondRemote reports a clone with more than one remote.
func (r *Remote) HasSecondRemote() bool {
	urlKeys := map[string]bool{}
	for _, setting := range r.config {
		if strings.HasPrefix(setting.Key, "remote.") && strings.HasSuffix(setting.Key, ".url") {
			urlKeys[setting.Key] = true
		}
	}
	return len(urlKeys) > 1
}

// CanOverrideLFSURL reports false if lfsURLKeys would send a second remote's uploads to the replicas, so that
// its server silently got none. That risk is accepted only where any .lfsconfig could otherwise obtain the token.
func (r *Remote) CanOverrideLFSURL() bool { return !r.HasSecondRemote() || r.HasUnscopedCredentials() }

// OverrideLFSURL points stock git-lfs at a replica, whatever URL .lfsconfig gives, if CanOverrideLFSURL.
func (r *Remote) OverrideLFSURL(ctx context.Context, replicaURL string) error {
	if !r.CanOverrideLFSURL() {
		return nil
	}
	for _, key := range lfsURLKeys {
		if r.config.Get(key) == r.GetLFSURL(replicaURL) {
			continue
		}
		if err := r.git.WriteConfig(ctx, key, r.GetLFSURL(replicaURL)); err != nil {
			return err
		}
	}
	return nil
}

// HasLFSURLOverride reports a configuration in which no .lfsconfig can choose Git LFS's URL.
func HasLFSURLOverride(config gitcli.Config) bool {
	return !slices.ContainsFunc(lfsURLKeys, func(key string) bool { return config.Get(key) == "" })
}

// IsUploadMisdirected reports whether lfs.pushurl names a replica, although pushURL names another server or repository.
func IsUploadMisdirected(ctx context.Context, git gitcli.Runner, config gitcli.Config, remoteName, pushURL string) bool {
	if path.Clean(pushURL) == "." {
		return false // The target is this repository, so it needs no upload.
	}
	lfsURL := config.Get("lfs.pushurl")
	receiver, err := New(ctx, git, config, strings.TrimSuffix(lfsURL, "/info/lfs"))
	if err != nil || !slices.Contains(config.GetAll(ReplicaKey), receiver.ReplicaURLs[0]) {
		return false // The user has chosen the endpoint.
	}
	_, baseURL := receiver.parseRepositoryURL(pushURL)
	if slices.Contains(receiver.ReplicaURLs, baseURL) {
		return false
	}
	// As in RedirectLFS, a push URL of the cluster's remote is another name of the cluster, unless setup found otherwise.
	origin, err := New(ctx, git, config, config.Get("remote."+remoteName+".url"))
	return err != nil || !origin.IsOwnLFSURL(lfsURL) || baseURL == "" || slices.Contains(config.GetAll(otherServerKey), baseURL)
}

// DeriveLFSURL returns the value of lfs.url that stands for the repository at gitURL, without HTTP credentials.
func DeriveLFSURL(gitURL string) string {
	parsed, err := url.Parse(strings.TrimSuffix(gitURL, "/"))
	if err != nil || !isHTTP(parsed) {
		return gitURL
	}
	parsed.User = nil
	if path.Ext(parsed.Path) != ".git" {
		return parsed.String() + ".git/info/lfs"
	}
	return parsed.String() + "/info/lfs"
}

// HasUnscopedHeader reports a header that git-lfs would send to any host.
func (r *Remote) HasUnscopedHeader() bool { return r.config.Get("http"+headerSuffix) != "" }

// HasUnscopedCredentials reports an Authorization header or a .netrc entry that git-lfs would send to any host.
func (r *Remote) HasUnscopedCredentials() bool {
	return slices.ContainsFunc(r.config.GetAll("http"+headerSuffix), func(header string) bool {
		_, isAuthorization := cutAuthorization(header)
		return isAuthorization
	}) || slices.ContainsFunc(r.listNetrcEntries(""), func(machine *netrc.Machine) bool {
		return machine.IsDefault() && machine.Login == r.config.Get(UserKey)
	})
}

func formatRemoteLFSKeys(remoteName string) (fetchKey, pushKey string) {
	return "remote." + remoteName + ".lfsurl", "remote." + remoteName + ".lfspushurl"
}

// ListForeignLFSURLs returns the endpoints of other servers that Git's configuration gives for the remote named remoteName.
func (r *Remote) ListForeignLFSURLs(remoteName string) []string {
	fetchKey, pushKey := formatRemoteLFSKeys(remoteName)
	var lfsURLs []string
	for _, key := range append([]string{fetchKey, pushKey}, lfsURLKeys...) {
		lfsURLs = append(lfsURLs, r.config.GetAll(key)...)
	}
	return slices.DeleteFunc(lfsURLs, r.IsOwnLFSURL)
}

// ReplaceFormerLFSURLs points git-lfs at r if the clone still names an endpoint that the remote named remoteName
// had before "git remote set-url". WriteSenderPolicy has left a key for each of those.
// It also removes the override of a clone that has gained a second remote.
func (r *Remote) ReplaceFormerLFSURLs(ctx context.Context, remoteName string) error {
	if err := r.removeLFSURLOverride(ctx); err != nil {
		return err
	}
	fetchKey, pushKey := formatRemoteLFSKeys(remoteName)
	for _, key := range append([]string{fetchKey, pushKey}, lfsURLKeys...) {
		lfsURL := r.config.Get(key)
		if slices.Contains(r.listLFSEndpoints(), lfsURL) || r.config.Get(formatPolicyKey(lfsURL)) == "" {
			continue
		}
		// The read fails if the key is not set. A value of the command line is the user's choice.
		if stored, _ := r.git.Read(ctx, "config", "--local", key); stored != lfsURL {
			continue
		}
		r.HadFormerLFSURL = true
		if err := r.git.WriteConfig(ctx, key, r.GetLFSURL(r.ReplicaURLs[0])); err != nil {
			return err
		}
	}
	return nil
}

// removeLFSURLOverride undoes OverrideLFSURL unless CanOverrideLFSURL.
func (r *Remote) removeLFSURLOverride(ctx context.Context) error {
	for _, key := range lfsURLKeys {
		lfsURL := r.config.Get(key)
		if lfsURL == "" || r.config.Get(formatPolicyKey(lfsURL)) == "" || r.CanOverrideLFSURL() {
			continue
		}
		// The read fails if the key is not set. A value of the command line is the user's choice.
		if stored, _ := r.git.Read(ctx, "config", "--local", key); stored != lfsURL {
			continue
		}
		r.HadFormerLFSURL = true
		r.config = slices.DeleteFunc(slices.Clone(r.config), func(setting gitcli.Setting) bool { return setting.Key == key })
		if err := r.git.WriteConfig(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// GetLFSReplicaURL returns the replica that RedirectLFS has stored for the remote named remoteName, or else the first.
func (r *Remote) GetLFSReplicaURL(remoteName string) string {
	fetchKey, _ := formatRemoteLFSKeys(remoteName)
	index := slices.IndexFunc(r.ReplicaURLs, func(replicaURL string) bool { return r.GetLFSURL(replicaURL) == r.config.Get(fetchKey) })
	return r.ReplicaURLs[max(index, 0)]
}

// RedirectLFS points stock git-lfs at a replica. git-lfs has no transport hook,
// so the choice is stored in the clone until the first replica is selected again.
func (r *Remote) RedirectLFS(ctx context.Context, remoteName, replicaURL string) error {
	if err := r.exemptFromPushRewrites(ctx, r.GetLFSURL(replicaURL)); err != nil {
		return err
	}
	if r.IsOwnLFSURL(r.config.Get(lfsURLKeys[0])) {
		return r.OverrideLFSURL(ctx, replicaURL)
	}
	fetchKey, pushKey := formatRemoteLFSKeys(remoteName)
	isNeeded := r.needsLFSPushURL(remoteName) && !r.pushesOnlyToOtherServers(ctx, remoteName)
	if isNeeded || r.IsOwnLFSURL(r.config.Get(pushKey)) {
		if err := r.writeLFSURL(ctx, pushKey, replicaURL, isNeeded); err != nil {
			return err
		}
	}
	if r.config.Get("remote."+remoteName+".vcs") != HelperName {
		return nil
	}
	return r.writeLFSURL(ctx, fetchKey, replicaURL, replicaURL != r.ReplicaURLs[0])
}

// writeLFSURL sets key to the endpoint at a replica if isNeeded, and otherwise removes it.
func (r *Remote) writeLFSURL(ctx context.Context, key, replicaURL string, isNeeded bool) error {
	switch current := r.config.Get(key); {
	case !isNeeded && current != "":
		return r.git.WriteConfig(ctx, key)
	case isNeeded && current != r.GetLFSURL(replicaURL):
		return r.git.WriteConfig(ctx, key, r.GetLFSURL(replicaURL))
	}
	return nil
}

// ListLockVerifyKeys returns the keys that outrank the user's lfs.URL.locksverify settings, if there are any.
func (r *Remote) ListLockVerifyKeys() []string {
	const suffix = ".locksverify"
	if !slices.ContainsFunc(r.config, func(setting gitcli.Setting) bool {
		return strings.HasPrefix(setting.Key, "lfs.http") && strings.HasSuffix(setting.Key, suffix)
	}) {
		return nil
	}
	var keys []string
	for _, lfsURL := range r.listLFSEndpoints() {
		keys = append(keys, "lfs."+lfsURL+suffix)
	}
	return keys
}

// listLFSEndpoints returns every URL under which git-lfs may reach the repository.
func (r *Remote) listLFSEndpoints() []string {
	lfsURLs := []string{r.getSpelledLFSURL()}
	for _, replicaURL := range r.ReplicaURLs {
		lfsURLs = append(lfsURLs, r.GetLFSURL(replicaURL))
	}
	return slices.Compact(lfsURLs)
}
