package remote

import (
	"context"
	"slices"
)

// lfsURLKeys outrank every other source of Git LFS's URL, .lfsconfig included.
// They apply to all remotes, so a clone stores them only if it has such a source.
var lfsURLKeys = []string{"lfs.url", "lfs.pushurl"}

// IsOwnLFSURL reports whether lfsURL is the repository's endpoint at one of the replicas.
func (r *Remote) IsOwnLFSURL(lfsURL string) bool {
	return slices.ContainsFunc(r.ReplicaURLs, func(replicaURL string) bool { return r.GetLFSURL(replicaURL) == lfsURL })
}

// OverrideLFSURL points stock git-lfs at a replica, whatever URL .lfsconfig gives.
func (r *Remote) OverrideLFSURL(ctx context.Context, replicaURL string) error {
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
