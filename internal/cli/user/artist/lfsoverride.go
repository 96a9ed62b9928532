package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// overrideForeignLFSURLs keeps git-lfs from locking and uploading on another
// server, which the .lfsconfig of an imported repository may still name.
func (s *Session) overrideForeignLFSURLs(ctx context.Context) error {
	lfsURLs, err := s.workingCopy.ListLFSURLs(ctx)
	lfsURLs = append(lfsURLs, s.remote.ListForeignLFSURLs(s.workingCopy.Remote)...)
	if err != nil || (len(lfsURLs) == 0 && !s.remote.HasUnscopedCredentials()) {
		return err
	}
	// Even a replica's URL must be overridden, or git-lfs would not follow a failover.
	if slices.ContainsFunc(lfsURLs, func(lfsURL string) bool { return !s.remote.IsOwnLFSURL(lfsURL) }) {
		s.notifyInfo("Git LFS was configured for another server, as in .lfsconfig. This clone now overrides that.")
	}
	return s.remote.OverrideLFSURL(ctx, s.remote.ReplicaURLs[0])
}

// overrideLaterLFSURLs is overrideForeignLFSURLs for an .lfsconfig that has arrived since
// setup, in the working tree or in the ancestors of fetchedTips that no remote-tracking ref has yet.
func overrideLaterLFSURLs(ctx context.Context, workingCopy *workcopy.Copy, fetchedTips ...oid.ID) error {
	config, remoteKey := workingCopy.Config, "remote."+workingCopy.Remote
	if config.Get(remote.ReplicaKey) == "" || remote.HasLFSURLOverride(config) {
		return nil
	}
	if lfsURLs, err := workingCopy.ListNewLFSURLs(ctx, fetchedTips); err != nil || len(lfsURLs) == 0 {
		return err
	}
	origin, err := remote.New(ctx, workingCopy.Git, config, config.Get(remoteKey+".url"))
	if err != nil {
		return err
	}
	return origin.OverrideLFSURL(ctx, origin.GetLFSReplicaURL(workingCopy.Remote))
}

// overrideFetchedLFSURLs runs overrideLaterLFSURLs between a stock fetch and the checkout of a pull.
func overrideFetchedLFSURLs(ctx context.Context, fetchedTips map[string]oid.ID) {
	workingCopy, err := workcopy.Open(ctx, "")
	if err != nil {
		return // A bare repository has no checkout.
	}
	defer workingCopy.Close()
	// The fetch has succeeded, and the index hook repeats the check.
	_ = overrideLaterLFSURLs(ctx, workingCopy, slices.Collect(maps.Values(fetchedTips))...)
}
