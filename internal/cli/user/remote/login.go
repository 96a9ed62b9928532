package remote

import (
	"context"
	"net/url"
	"slices"
)

// FindRequiredUser returns the only user name under which Git looks for the remote's token, and the setting that has it.
// Both are empty if Git takes any name.
func (r *Remote) FindRequiredUser(ctx context.Context) (user, source string) {
	if r.urlCredentials.User != "" {
		return r.urlCredentials.User, "the remote's URL"
	}
	if user = r.readCredentialSetting(ctx, "credential.username"); user != "" && !r.HasOwnHelper() {
		return user, "credential.username"
	}
	return "", ""
}

// StoresTokensByPath reports whether a stored token applies only to the remote's repository.
func (r *Remote) StoresTokensByPath(ctx context.Context) bool {
	return r.readCredentialSetting(ctx, "credential.useHttpPath", "--type=bool") == "true"
}

// readCredentialSetting returns the value of key for the remote's URL. Git fails for an unset key, whose value is "".
func (r *Remote) readCredentialSetting(ctx context.Context, key string, options ...string) string {
	value, _ := r.git.Read(ctx, slices.Concat([]string{"config"}, options, []string{"--get-urlmatch", key, r.getOwnGitURL()})...)
	return value
}

// StoreLogin is StoreCredentials for stock Git too: a user without a credential helper for this server gets
// one in the global configuration, which reads GetCredentialFile. A clone of another login switches to this one.
func (r *Remote) StoreLogin(ctx context.Context, credentials Credentials) error {
	if err := r.StoreCredentials(ctx, credentials); err != nil {
		return err
	}
	if !r.hasMatchingHelper(ctx, r.listUserHelpers()) {
		base, _ := url.Parse(r.ReplicaURLs[0]) // New has parsed it.
		// StoreCredentials has failed if there is no file helper.
		if err := r.git.Run(ctx, "config", "--global", "--add", formatHelperKey(base.Scheme+"://"+base.Host), getFileHelpers()[0].Value); err != nil {
			return err
		}
	}
	if r.HasOwnHelper() && r.config.Get(UserKey) != credentials.User {
		return r.git.WriteConfig(ctx, UserKey, credentials.User)
	}
	return nil
}
