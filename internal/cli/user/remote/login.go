package remote

import (
	"context"
	"net/url"
)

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
