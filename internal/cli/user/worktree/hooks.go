package worktree

import (
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
)

const (
	// HookName is the hook that runs HookSubcommand.
	HookName = "post-index-change"
	// HookSubcommand examines the new index.
	HookSubcommand = "record-index"
	// SkipVariable turns the hook off if it is set. A program that sets it examines the index itself.
	SkipVariable = "GIT_CAUSAL_SKIP_HOOKS"

	hookHeader = "#!/bin/sh\n# Written by \"git causal setup\", to detect an edit that was saved over a placeholder.\n"
	// hookPrefix and hookSuffix enclose the program in the script.
	hookPrefix = hookHeader + `test -n "$` + SkipVariable + `" || `
	hookSuffix = " " + HookSubcommand + " </dev/null || true\n"
)

// InstallHook makes Git run program, a shell word, after it has written the index. It leaves the
// user's own hook in directory alone, and returns false if that does not run HookSubcommand.
func InstallHook(directory, program string) (isInstalled bool, err error) {
	hookPath := filepath.Join(directory, HookName)
	if err := os.MkdirAll(filepath.Dir(hookPath), 0o777); err != nil {
		return false, err
	}
	content, err := readOptionalFile(hookPath)
	if err != nil {
		return false, err
	}
	// The file behind a link may be versioned, or shared with other clones.
	if _, linkError := os.Readlink(hookPath); linkError == nil || (len(content) > 0 && !isOwnHook(string(content))) {
		return strings.Contains(string(content), HookSubcommand), nil
	}
	return true, atomicfile.WriteFile(hookPath, []byte(hookPrefix+program+hookSuffix), 0o777)
}

// HasHook reports whether directory has the executable hook of InstallHook, and it runs this process's program.
// A hook can also name a program that has moved, or another release, whose HookSubcommand does less.
func HasHook(directory string) bool {
	hookPath := filepath.Join(directory, HookName)
	content, _ := os.ReadFile(hookPath)
	info, err := os.Stat(hookPath)
	word, hasPrefix := strings.CutPrefix(string(content), hookPrefix)
	word, hasSuffix := strings.CutSuffix(word, hookSuffix)
	program, programError := os.Executable()
	return err == nil && info.Mode()&0o111 != 0 && hasPrefix && hasSuffix && programError == nil && IsSameFile(wordUnquoter.Replace(word), program)
}

// wordUnquoter reverses shellescape.Quote.
var wordUnquoter = strings.NewReplacer(`'"'"'`, "'", "'", "")

func isOwnHook(content string) bool {
	body, hasHeader := strings.CutPrefix(content, hookHeader)
	return hasHeader && !strings.Contains(strings.TrimSpace(body), "\n")
}

// IsRedundantHook reports whether git-causal need not run the hook at hookPath: it is absent, or is that of InstallHook.
// It also accepts a hook that only runs Git LFS, whose hooks other than pre-push just make lockable files read-only.
// The commands turn that off.
func IsRedundantHook(hookPath string) bool {
	content, err := os.ReadFile(hookPath)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	isLFSHook := len(lines) == 3 && strings.HasPrefix(lines[1], "command -v git-lfs ") && lines[2] == "git lfs "+filepath.Base(hookPath)+` "$@"`
	return !MayExist(err) || isOwnHook(string(content)) || isLFSHook
}
