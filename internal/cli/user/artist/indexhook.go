package artist

import (
	"context"
	"errors"
	"path/filepath"

	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/cli/user/worktree"
)

// installIndexHook leaves a core.hooksPath alone, which other clones may share.
func installIndexHook(ctx context.Context, workingCopy *workcopy.Copy, reporter Reporter) error {
	program, err := findProgram()
	isInstalled := false
	if err == nil && workingCopy.Config.Get("core.hookspath") == "" {
		isInstalled, err = worktree.InstallHook(filepath.Join(workingCopy.CommonDirectory, "hooks"), program)
	}
	if err != nil {
		return err
	}
	if !isInstalled {
		reporter.Notify(Notice{Kind: NoticeInfo, Message: "This clone has its own Git hooks, so an edit that you save over a placeholder " +
			"and stage with Git may go undetected.\nTo change that, add this line to " + worktree.HookName + ":  git causal " + worktree.HookSubcommand})
	}
	if workingCopy.Config.Get("core.splitindex") == "" {
		return nil
	}
	return workingCopy.Git.WriteConfig(ctx, "core.splitindex", "false") // Package worktree reads only the index file itself.
}

// RunIndexHook serves the hook that setup installs.
func RunIndexHook(ctx context.Context, reporter Reporter) error {
	workingCopy, err := workcopy.Open(ctx, "")
	if err != nil {
		return err
	}
	defer workingCopy.Close()
	return errors.Join(workingCopy.RecordIndex(ctx), overrideLaterLFSURLs(ctx, workingCopy, reporter))
}

// RecordIndex ends a command, during which the hook is off. A failure does not change its result, and the next command repeats the work.
func (s *Session) RecordIndex(ctx context.Context) {
	_ = s.workingCopy.RecordIndex(ctx)
	_ = overrideLaterLFSURLs(ctx, s.workingCopy, s.reporter)
}
