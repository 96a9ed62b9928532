package worktree

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2/maybe"
)

const (
	// HookName is the hook that runs HookSubcommand.
	HookName = "post-index-change"
	// HookSubcommand examines the new index.
	HookSubcommand = "record-index"
	// MergeHookSubcommand examines a merge before Git commits it.
	MergeHookSubcommand = "check-merge"
	// SkipVariable turns the hook off if it is set. A program that sets it examines the index itself.
	SkipVariable = "GIT_CAUSAL_SKIP_HOOKS"

	hookHeader      = "#!/bin/sh\n# Written by \"git causal setup\", to detect an edit that was saved over a placeholder.\n"
	mergeHookHeader = "#!/bin/sh\n# Written by \"git causal setup\", to stop a merge that drops a revert.\n"
)

// InstallHook makes Git run program, a shell word, after it has written the index. It leaves the
// user's own hook in directory alone, and returns false if that does not run HookSubcommand.
func InstallHook(directory, program string) (isInstalled bool, err error) {
	return writeHook(filepath.Join(directory, HookName), hookHeader, program, HookSubcommand, "true")
}

// InstallMergeHook is InstallHook for MergeHookSubcommand. Only a refusal, whose exit code is 6, stops the merge.
func InstallMergeHook(directory, program string) (isInstalled bool, err error) {
	return writeHook(filepath.Join(directory, "pre-merge-commit"), mergeHookHeader, program, MergeHookSubcommand, "test $? != 6")
}

// writeHook installs a hook that runs subcommand, and failureCommand if that fails.
func writeHook(hookPath, header, program, subcommand, failureCommand string) (isInstalled bool, err error) {
	if err := os.MkdirAll(filepath.Dir(hookPath), 0o777); err != nil {
		return false, err
	}
	content, err := readOptionalFile(hookPath)
	if err != nil {
		return false, err
	}
	body, hasHeader := strings.CutPrefix(string(content), header)
	isOwnHook := hasHeader && !strings.Contains(strings.TrimSpace(body), "\n")
	// The file behind a link may be versioned, or shared with other clones.
	if _, linkError := os.Readlink(hookPath); linkError == nil || (len(content) > 0 && !isOwnHook) {
		return strings.Contains(body, subcommand), nil
	}
	script := header + `test -n "$` + SkipVariable + `" || ` + program + " " + subcommand + " </dev/null || " + failureCommand + "\n"
	return true, maybe.WriteFile(hookPath, []byte(script), 0o777)
}
