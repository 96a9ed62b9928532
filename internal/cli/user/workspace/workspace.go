// Package workspace opens the clone that a command runs in, with its connection to the server.
package workspace

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfstransfer"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// Workspace is a clone that a command has opened. It only owns these four, and other packages take those that they use.
type Workspace struct {
	Repo     *gitrepo.Repository
	Server   *connection.Connection
	Store    *localstate.Store
	Reporter notice.Reporter
}

// Open opens the clone that contains directory.
func Open(ctx context.Context, directory string, reporter notice.Reporter) (*Workspace, error) {
	return OpenAs(ctx, directory, remote.Credentials{}, reporter)
}

// OpenAs is Open with credentials that take precedence over the stored ones.
func OpenAs(ctx context.Context, directory string, given remote.Credentials, reporter notice.Reporter) (*Workspace, error) {
	repo, origin, err := OpenClone(ctx, directory)
	if err != nil {
		return nil, err
	}
	credentials, base, err := FindCredentialsAndBase(ctx, repo, origin, given)
	if err != nil {
		return nil, ExplainMissingCredentials(err)
	}
	// A command calls RecordIndex once, at its end.
	repo.Git = repo.Git.WithEnvironment(worktree.SkipVariable + "=1")
	missingIdentity := ListMissingIdentity(repo.Config, credentials.User)
	repo.Config = append(repo.Config, missingIdentity...)
	for _, setting := range append(missingIdentity, LFSSettings...) {
		repo.Git = repo.Git.WithSetting(setting.Key, setting.Value)
	}
	for _, key := range remote.ListTransferAgentKeys(repo.Config) {
		repo.Git = repo.Git.WithSetting(key, "")
	}
	// These commands undo or resume a failed checkout themselves.
	repo.Git = repo.Git.WithSetting(lfsfiles.PlaceholderKey, "false")
	repo.BaseRevision, repo.Progress = base, reporter.GetTerminal()
	server, err := connection.NewConnection(ctx, repo, origin, credentials)
	if err != nil {
		return nil, err
	}
	clone := &Workspace{Repo: repo, Server: server, Store: localstate.NewStore(repo.CommonDirectory), Reporter: reporter}
	repo.FetchBlobs = func(ids []oid.ID) error { return gittransfer.FetchBlobs(ctx, repo, ids) }
	repo.StartProgress = reporter.StartTransfer
	repo.ReportHookFailure = func(name string, cause error) {
		notice.NotifyInfo(reporter, "The files were updated, but your "+name+" hook failed.", "  "+cause.Error())
	}
	repo.ReportPlaceholder = func(path string, cause error) {
		reporter.Notify(notice.New(notice.KindInfo, path, explain.FormatName(path)+" is a placeholder. "+cause.Error()))
	}
	repo.DownloadLFS = func(ctx context.Context, bases map[lfspointer.Pointer]lfspointer.Pointer) error {
		return lfscache.New(repo, server).GetTransfers().DownloadAll(ctx, lfstransfer.ListRequests(bases))
	}
	repo.ListHeldPaths = func() ([]string, error) {
		held, err := lockset.ReadHeldLocks(repo, server, clone.Store)
		return slices.Collect(maps.Values(held)), err
	}
	repo.MayRewind = func(ctx context.Context, branch string) (bool, error) {
		return mayRewindTrackingRef(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter, branch)
	}
	return clone, nil
}

// FindCredentialsAndBase overlaps the two lookups, since a credential helper and a walk of the history can both be slow.
// It may prompt for the credentials.
func FindCredentialsAndBase(
	ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote, given remote.Credentials,
) (credentials remote.Credentials, base oid.ID, err error) {
	var lookups errgroup.Group
	lookups.Go(func() (err error) { base, err = history.FindBaseRevision(ctx, repo); return err })
	credentials, err = origin.FindCredentials(ctx, given, true)
	err = cmp.Or(lookups.Wait(), err)
	return credentials, base, err
}

// OpenClone opens the repository that contains directory, and its remote. It needs no credentials.
func OpenClone(ctx context.Context, directory string) (*gitrepo.Repository, *remote.Remote, error) {
	repo, err := gitrepo.Open(ctx, directory)
	if errors.Is(err, gitrepo.ErrNoWorkingCopy) {
		return nil, nil, advice.Refuse(refusal.CodeUsage, "Cannot use this directory: "+err.Error(), advice.NewRemedy("Get a working copy", advice.Run("git causal clone URL")))
	}
	if err != nil {
		return nil, nil, err
	}
	if original := repo.FindOriginalWorktree(); original != "" {
		return nil, nil, advice.Refuse(refusal.CodeUsage,
			"This directory is a copy of the worktree "+explain.FormatName(original)+". They share one branch and index, so a commit here can undo work done there.",
			advice.NewRemedy("Work there, or create a worktree and copy only your edited files into it", advice.Run("git worktree add ../NAME")))
	}
	origin, err := remote.New(ctx, repo.Git, repo.Config, repo.Config.Get("remote."+repo.Remote+".url"))
	if errors.Is(err, remote.ErrInvalidURL) {
		err = advice.Refuse(refusal.CodeUsage, "Remote "+repo.Remote+" is not a lock server: "+err.Error()+".",
			advice.NewRemedy("Point it at one", advice.Run("git remote set-url", repo.Remote).With("URL")))
	}
	if err != nil {
		return nil, nil, err
	}
	origin.TrackDegradation(repo.CommonDirectory)
	_ = origin.ReplaceFormerLFSURLs(ctx, repo.Remote) // The next command repeats a write that fails.
	if origin.HasOwnHelper() {
		// Another process may be writing the same policy, and holds the configuration's lock.
		_ = origin.WriteSenderPolicy(ctx)
	}
	identity, err := repo.GetIdentity()
	origin.WorkingCopy = api.WorkingCopy(identity)
	return repo, origin, err
}

// ExplainMissingCredentials turns remote.ErrNoCredentials into a refusal, and returns any other error unchanged.
func ExplainMissingCredentials(err error) error {
	if !errors.Is(err, remote.ErrNoCredentials) {
		return err
	}
	return advice.Refuse(api.CodeUnauthenticated, "No user name and token were found for this server.",
		"In a script, pass --user and --token-stdin to setup or clone, or set "+remote.UserVariable+" and "+remote.TokenVariable+".")
}

// LFSSettings turn off two features of git-lfs. Its lock verification blocks valid carries, and its read-only files
// make rebases fail. The server enforces the locks.
// They also make "git lfs prune" ask the server, since it takes some unpushed commits for pushed.
var LFSSettings = []gitcli.Setting{
	{Key: "lfs.locksverify", Value: "false"},
	{Key: "lfs.setlockablereadonly", Value: "false"},
	{Key: "lfs.pruneverifyremotealways", Value: "true"},
	{Key: "lfs.pruneverifyunreachablealways", Value: "true"},
}

// ListMissingIdentity returns the settings without which Git refuses to commit.
func ListMissingIdentity(config gitcli.Config, user string) []gitcli.Setting {
	defaults := []gitcli.Setting{{Key: "user.name", Value: user}, {Key: "user.email", Value: cmp.Or(os.Getenv("EMAIL"), user+"@users.invalid")}}
	return slices.DeleteFunc(defaults, func(setting gitcli.Setting) bool { return config.Get(setting.Key) != "" })
}
