package clonesetup

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/filemode"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
)

// installIndexHook leaves a core.hooksPath alone, which other clones may share.
func installIndexHook(repo *gitrepo.Repository, reporter notice.Reporter) error {
	program, err := FindProgram()
	isInstalled := false
	if err == nil && repo.Config.Get("core.hookspath") == "" {
		isInstalled, err = worktree.InstallHook(filepath.Join(repo.CommonDirectory, "hooks"), program)
	}
	if err != nil {
		return err
	}
	if !isInstalled {
		notice.NotifyInfo(reporter,
			"This clone has its own Git hooks, so an edit that you save over a placeholder and stage with Git may go undetected.",
			"To change that, add this line to "+worktree.HookName+":  git causal "+worktree.HookSubcommand)
	}
	return nil
}

// RunIndexHook serves the hook that setup installs.
func RunIndexHook(ctx context.Context, reporter notice.Reporter) error {
	_ = os.Unsetenv("GIT_INDEX_FILE") // Git also runs the hook for a temporary index, as in a stash.
	repo, err := gitrepo.Open(ctx, "")
	if err != nil {
		return err
	}
	return errors.Join(snapshot.RecordIndex(ctx, repo), overrideLaterLFSURLs(ctx, repo, reporter))
}

// RecordIndex ends a command, during which the hook is off. It also corrects the modes of files.
// A failure does not change its result, and the next command repeats the work.
func RecordIndex(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter) {
	_ = filemode.Correct(ctx, repo)
	// Without a write of the index, Git would not have run the hook either. Reading a large index costs more than the rest of a lock.
	if !repo.GetWorktree().IsSnapshotCurrent() || snapshot.HasUnmaterializedVersions(repo.CommonDirectory) {
		_ = snapshot.RecordIndex(ctx, repo)
	}
	_ = overrideLaterLFSURLs(ctx, repo, reporter)
}
