package hooks

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/clonesetup"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// RunRemoteHelper connects stock Git to the nearest replica that has a majority. It checks
// for missing work before the transfer, and records a push or prefetches file contents after it.
func RunRemoteHelper(ctx context.Context, remoteName, url string, reporter notice.Reporter) error {
	var git gitcli.Runner
	config, err := git.ReadConfig(ctx)
	if err := cmp.Or(err, exportWorktree(config)); err != nil {
		return err
	}
	// Git passes each push URL of the remote too, which may name another server.
	fetchOrigin, fetchError := remote.New(ctx, git, config, config.Get("remote."+remoteName+".url"))
	origin, err := remote.New(ctx, git, config, url)
	if errors.Is(err, remote.ErrInvalidURL) && fetchError == nil {
		err = cmp.Or(clonesetup.RefuseUnsupportedPushURL(fetchOrigin, remoteName), err)
	}
	if errors.Is(err, remote.ErrInvalidURL) {
		return advice.Refuse(
			refusal.CodeUsage,
			"Remote "+remoteName+" is no longer a lock server.",
			advice.NewRemedy("Turn failover off", advice.Run("git config --unset", "remote."+remoteName+".vcs")),
		)
	}
	if err != nil {
		return err
	}
	credentials, err := origin.FindCredentials(ctx, remote.Credentials{}, false)
	if err != nil && !errors.Is(err, remote.ErrNoCredentials) {
		return err
	}
	replicaURL, hasMajority, err := origin.ProbeReplicas(ctx, credentials)
	if err != nil {
		return err
	}
	isSameRepository := fetchError == nil && origin.Repository == fetchOrigin.Repository
	isReplica := isSameRepository && slices.Contains(fetchOrigin.ReplicaURLs, replicaURL)
	if isReplica {
		// Another process may be writing the same choice, and holds the configuration's lock.
		_ = fetchOrigin.RedirectLFS(ctx, remoteName, replicaURL)
	}
	updateOwnHelper(ctx, origin, hasMajority)
	lfscache.UpdatePlaceholderSetting(ctx, git, config, hasMajority, reporter)
	transfer := helperTransfer{remoteName, replicaURL, credentials, reporter, config.Get("remote."+remoteName+".promisor") == "true", hasMajority}
	if hasMajority {
		if err := transfer.checkBefore(ctx, lockledger.IsEpochNew(config, origin.GetEpoch())); err != nil {
			return err
		}
	}
	result, err := origin.RunTransport(ctx, remoteName, replicaURL, func(refspec string) error {
		return guard.RefuseUnmaterializedPush(ctx, config, remoteName, refspec)
	})
	if err == nil && len(result.FetchedTips) > 0 {
		clonesetup.OverrideFetchedLFSURLs(ctx, result.FetchedTips, reporter)
		err = transfer.downloadContents(ctx, result.FetchedTips)
	}
	if isReplica || (isSameRepository && hasMajority) {
		push.RecordStockPush(ctx, remoteName, result.Push, reporter)
	}
	for _, accepted := range result.Push.Accepted {
		if result.Push.IsProvisional() {
			push.ReportRecordFailure(reporter, lostwork.KeepProvisionalPush(ctx, git, accepted.Source, accepted.Ref))
		}
	}
	return err
}

func isInsideGitDirectory() bool {
	return os.Getenv("GIT_IMPLICIT_WORK_TREE") == "0" && os.Getenv("GIT_WORK_TREE") == ""
}

// exportWorktree sets GIT_WORK_TREE if Git has started inside a Git directory, where it would find no working tree.
func exportWorktree(config gitcli.Config) error {
	if !isInsideGitDirectory() || config.Get("core.bare") == "true" {
		return nil
	}
	gitDirectory, err := filepath.Abs(os.Getenv("GIT_DIR"))
	dotGitPath := gitDirectory
	// The Git directory of a linked worktree records the path of its .git file.
	if content, readError := os.ReadFile(filepath.Join(gitDirectory, "gitdir")); readError == nil {
		if dotGitPath = strings.TrimSpace(string(content)); !filepath.IsAbs(dotGitPath) {
			dotGitPath = filepath.Join(gitDirectory, dotGitPath)
		}
	}
	if err != nil || filepath.Base(dotGitPath) != ".git" || config.Get("core.worktree") != "" {
		return err
	}
	return errors.Join(os.Setenv("GIT_DIR", gitDirectory), os.Setenv("GIT_WORK_TREE", filepath.Dir(dotGitPath)))
}

// updateOwnHelper keeps the credential helper's settings current. The next transfer repeats a write that fails.
func updateOwnHelper(ctx context.Context, origin *remote.Remote, hasMajority bool) {
	if origin.HasOwnHelper() {
		_ = origin.WriteSenderPolicy(ctx)
	} else if program, err := clonesetup.FindProgram(); err == nil && hasMajority {
		// The remote has a new URL since setup, and the reply shows that it is a lock server.
		_ = origin.InstallOwnHelper(ctx, program)
	}
}

// helperTransfer describes one run of the remote helper.
type helperTransfer struct {
	remoteName, replicaURL      string
	credentials                 remote.Credentials
	reporter                    notice.Reporter
	isPartialClone, hasMajority bool
}

// openClone returns nil for a bare repository, which has no checkout and must still fetch, and for any remote but the clone's own.
func (t helperTransfer) openClone(ctx context.Context) *workspace.Workspace {
	clone, err := workspace.OpenAs(ctx, "", t.credentials, t.reporter)
	if err != nil || clone.Repo.Remote != t.remoteName {
		return nil
	}
	clone.Server.UseReplica(t.replicaURL)
	return clone
}

// checkBefore fails only to stop a pull that would drop missing work, or leave a placeholder.
func (t helperTransfer) checkBefore(ctx context.Context, isEpochNew bool) error {
	kept, _ := history.ListKeptRefs(ctx, gitcli.Runner{}) // "git ls-remote" also runs outside a repository.
	action := os.Getenv(lfscache.ActionVariable)
	mayMissWork, mayMissContents := len(kept) > 0 || isEpochNew, t.isPartialClone && action != ""
	if !mayMissWork && !mayMissContents {
		return nil
	}
	clone := t.openClone(ctx)
	if clone != nil && mayMissWork {
		if err := checkMissingWork(ctx, clone, action != ""); err != nil {
			return err
		}
	}
	if clone == nil || !mayMissContents {
		return nil
	}
	return lfscache.RequirePulledContents(ctx, clone.Repo, clone.Server, action, nil)
}

// downloadContents runs when Git has transferred the commits, and may not have updated its refs. It fails only to stop a pull.
func (t helperTransfer) downloadContents(ctx context.Context, fetchedTips map[string]oid.ID) error {
	if !t.isPartialClone {
		return nil
	}
	clone := t.openClone(ctx)
	if clone == nil {
		return nil
	}
	if lfscache.DownloadContents(ctx, clone.Repo, clone.Server, t.reporter, fetchedTips); !t.hasMajority {
		return nil
	}
	return lfscache.RequirePulledContents(ctx, clone.Repo, clone.Server, os.Getenv(lfscache.ActionVariable), fetchedTips)
}

// checkMissingWork reports missing work. It fails only to stop a pull that would drop it.
func checkMissingWork(ctx context.Context, clone *workspace.Workspace, isPull bool) error {
	_, _, _ = clone.Server.ListScopes(ctx) // Without a current reply the epoch is unknown, and nothing is checked.
	detector := lostwork.NewDetector(clone.Repo, clone.Server, clone.Store, clone.Reporter)
	missing, isRewound, _ := detector.FindMissingWork(ctx)
	// "git pull" has chosen the commits to drop before it starts the fetch.
	if len(missing) > 0 && isRewound && isPull {
		return advice.Refuse(refusal.CodeLocalEdits, lostwork.DescribeMissingWork(missing),
			"This pull was stopped, because a rebase would have dropped them. The next one keeps them.")
	}
	detector.NotifyMissingWork(missing)
	return nil
}
