package clonesetup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// overrideForeignLFSURLs keeps git-lfs from locking and uploading on another
// server, which the .lfsconfig of an imported repository may still name.
func overrideForeignLFSURLs(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter) error {
	lfsURLs, err := lfsfiles.ListLFSURLs(ctx, repo)
	lfsURLs = append(lfsURLs, server.Remote.ListForeignLFSURLs(repo.Remote)...)
	overridesInAdvance := server.Remote.HasUnscopedCredentials() || (server.Remote.HasUnscopedHeader() && !server.Remote.HasSecondRemote())
	if err != nil || (len(lfsURLs) == 0 && !overridesInAdvance) {
		return err
	}
	// Even a replica's URL must be overridden, or git-lfs would not follow a failover.
	isForeign := slices.ContainsFunc(lfsURLs, func(lfsURL string) bool { return !server.Remote.IsOwnLFSURL(lfsURL) })
	if isForeign && server.Remote.CanOverrideLFSURL() {
		notice.NotifyInfo(reporter, "Git LFS was configured for another server, as in .lfsconfig. This clone now overrides that.")
	}
	warnAboutSecondRemote(server.Remote, repo.Remote, isForeign, reporter)
	return server.Remote.OverrideLFSURL(ctx, server.Remote.ReplicaURLs[0])
}

// warnAboutSecondRemote says what a second remote means for a clone that needs an override. isForeign reports the URL of another LFS server.
func warnAboutSecondRemote(origin *remote.Remote, remoteName string, isForeign bool, reporter notice.Reporter) {
	switch {
	case origin.HasSecondRemote() && origin.CanOverrideLFSURL():
		notice.NotifyInfo(reporter,
			"Git LFS would send your token to any host, so this clone sets lfs.url, and a push to any remote uploads its LFS objects to "+remoteName+".",
			advice.NewRemedy("To upload them to another remote", advice.Run("git -c lfs.pushurl=LFS_URL lfs push --all REMOTE")))
	case origin.HasSecondRemote() && isForeign:
		notice.NotifyInfo(reporter,
			"Git LFS is configured for another server, as in .lfsconfig, so stock Git locks and uploads there. An override would also redirect this clone's second remote.",
			advice.NewRemedy("Remove that URL from .lfsconfig on each branch, or remove the second remote and run", advice.Run("git causal setup")))
	}
}

// overrideLaterLFSURLs is overrideForeignLFSURLs for an .lfsconfig that has arrived since
// setup, in the working tree or in the ancestors of fetchedTips that no remote-tracking ref has yet.
func overrideLaterLFSURLs(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, fetchedTips ...oid.ID) error {
	config, remoteKey := repo.Config, "remote."+repo.Remote
	if config.Get(remote.ReplicaKey) == "" {
		return nil
	}
	if remote.HasLFSURLOverride(config) {
		return maintainLFSOverride(ctx, repo)
	}
	lfsURLs, err := lfsfiles.ListNewLFSURLs(ctx, repo, fetchedTips)
	if err != nil || len(lfsURLs) == 0 {
		return err
	}
	origin, err := remote.New(ctx, repo.Git, config, config.Get(remoteKey+".url"))
	if err != nil {
		return err
	}
	if len(fetchedTips) > 0 && len(slices.DeleteFunc(lfsURLs, origin.IsOwnLFSURL)) == 0 {
		return nil // A replica's URL only prevents failover, so the index hook overrides it after a checkout.
	}
	// Without an override, the index hook would repeat the warning at every command.
	warnAboutSecondRemote(origin, repo.Remote, len(fetchedTips) > 0, reporter)
	if !origin.CanOverrideLFSURL() {
		return nil
	}
	return errors.Join(installUploadCheck(repo), origin.OverrideLFSURL(ctx, origin.GetLFSReplicaURL(repo.Remote)))
}

func maintainLFSOverride(ctx context.Context, repo *gitrepo.Repository) error {
	origin, err := remote.New(ctx, repo.Git, repo.Config, repo.Config.Get("remote."+repo.Remote+".url"))
	if err == nil {
		_ = origin.ReplaceFormerLFSURLs(ctx, repo.Remote) // The next command repeats a write that fails.
	}
	// An earlier release wrote no check, and another version of git-lfs rewrites the hook.
	if gittransfer.HasUploadCheck(repo) {
		return nil
	}
	return installUploadCheck(repo)
}

func installUploadCheck(repo *gitrepo.Repository) error {
	program, err := FindProgram()
	if err != nil {
		return err
	}
	return gittransfer.InstallUploadCheck(repo, program)
}

// updateUploadCheck reads the configuration again, because setup may have just overridden the URL.
func updateUploadCheck(ctx context.Context, repo *gitrepo.Repository) error {
	config, err := repo.Git.ReadConfig(ctx)
	if err != nil || (!remote.HasLFSURLOverride(config) && !gittransfer.HasUploadCheck(repo)) {
		return err
	}
	return installUploadCheck(repo)
}

// CheckUploadTarget refuses a stock push to another server if git-lfs uploads its objects to the replicas instead.
// remoteName and pushURL are the arguments of the pre-push hook.
func CheckUploadTarget(ctx context.Context, remoteName, pushURL string) error {
	var git gitcli.Runner
	config, err := git.ReadConfig(ctx)
	if err != nil || !remote.IsUploadMisdirected(ctx, git, config, remoteName, pushURL) {
		return err
	}
	return advice.Refuse(refusal.CodeUsage, "Nothing was pushed: this clone sets lfs.pushurl, so that server would get no LFS objects.",
		advice.NewRemedy("Repeat the push, with your arguments after", advice.Script{{"git", "-c", "lfs.pushurl=" + remote.DeriveLFSURL(pushURL), "push"}}))
}

// OverrideFetchedLFSURLs runs overrideLaterLFSURLs between a stock fetch and the checkout of a pull.
func OverrideFetchedLFSURLs(ctx context.Context, fetchedTips map[string]oid.ID, reporter notice.Reporter) {
	repo, err := gitrepo.Open(ctx, "")
	if err != nil {
		return // A bare repository has no checkout.
	}
	// The fetch has succeeded, and the index hook repeats the check.
	_ = overrideLaterLFSURLs(ctx, repo, reporter, slices.Collect(maps.Values(fetchedTips))...)
}
