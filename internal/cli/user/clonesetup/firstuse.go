package clonesetup

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workspace"
)

const (
	// autoSetupKey, if "false", leaves a clone's configuration and hooks alone until the user runs setup.
	autoSetupKey = "causal.autosetup"
	// unfinishedSetupName is a file in the common directory that exists from the start of a first setup until one succeeds.
	// remote.ReplicaKey does not prove that, because the remote helper and the hooks are installed after it.
	unfinishedSetupName = "causal-setup-unfinished"
	setupLockInterval   = 20 * time.Millisecond
)

// OpenWithSetup is Open for a command that the user typed. It first runs setup in a clone that has never had it,
// because only then do stock Git commands there report their base revision and guard unmergeable files.
// If setup fails, the command runs without it, and the next command repeats the attempt.
func OpenWithSetup(ctx context.Context, directory string, reporter notice.Reporter) (*workspace.Workspace, error) {
	clone, err := workspace.Open(ctx, directory, reporter)
	if err != nil || !needsFirstSetup(clone.Repo) {
		return clone, err
	}
	switch err := runFirstSetup(ctx, clone.Repo, clone.Server, clone.Reporter, directory); {
	case err == nil:
	case api.GetCode(err) == api.CodeUnauthenticated || ctx.Err() != nil:
		return nil, err
	case !connection.IsOffline(err):
		notice.NotifyInfo(clone.Reporter, "This clone could not be set up: "+err.Error())
	}
	return workspace.OpenAs(ctx, directory, clone.Server.Credentials, reporter)
}

func needsFirstSetup(repo *gitrepo.Repository) bool {
	_, statError := os.Stat(filepath.Join(repo.CommonDirectory, unfinishedSetupName))
	return repo.Config.Get(autoSetupKey) != "false" && (repo.Config.Get(remote.ReplicaKey) == "" || statError == nil)
}

// runFirstSetup holds a lock, because an editor starts several commands at once, and Git fails a concurrent write of its configuration.
func runFirstSetup(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, directory string) error {
	markerPath := filepath.Join(repo.CommonDirectory, unfinishedSetupName)
	fileLock := atomicfile.NewLock(markerPath + ".lock")
	if _, err := fileLock.TryLockContext(ctx, setupLockInterval); err != nil {
		return err
	}
	defer fileLock.Close()
	current, err := gitrepo.Open(ctx, directory)
	if err != nil {
		return err
	}
	if !needsFirstSetup(current) {
		return nil
	}
	if err := atomicfile.WriteFile(markerPath, nil, 0o666); err != nil {
		return err
	}
	// A token that a script passes in the environment must not reach the disk unasked.
	options := SetupOptions{Credentials: server.Credentials, skipsTokenStorage: os.Getenv(remote.TokenVariable) != "", isFirstUse: true}
	if _, err := Setup(ctx, directory, options, reporter); err != nil {
		return err
	}
	notice.NotifyInfo(reporter, "This clone is now set up for git causal, Git LFS locks and editor plugins.")
	return os.Remove(markerPath)
}
