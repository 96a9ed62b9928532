package readonly

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2/maybe"
)

const (
	// HookSubcommand is the subcommand that the hooks run.
	HookSubcommand = "update-modes"
	// SkipVariable turns the hooks off if it is set. A program that sets it calls Update itself.
	SkipVariable = "GIT_CAUSAL_SKIP_HOOKS"

	hookComment = "# Added by \"git causal setup\", to keep lockable files read-only until they are locked.\n"
	// lfsComparedSize is the number of bytes of a hook that git-lfs compares with its own, ignoring
	// trailing white space. "git lfs install" accepts, and keeps, whatever follows them.
	lfsComparedSize = 1024
)

// hookNames are the hooks that run HookSubcommand. The first sees every command that writes files,
// but before HEAD moves. The others belong to git-lfs, and are extended.
var hookNames = []string{"post-index-change", "post-checkout", "post-merge"}

// InstallHooks makes Git run program, a shell word, after it has written files. It leaves
// the user's own hooks in directory alone, and returns false if there is one.
func InstallHooks(directory, program string) (isInstalled bool, err error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return false, err
	}
	// The exit code of post-checkout becomes that of the checkout.
	addition := hookComment + `test -n "$` + SkipVariable + `" || ` + program + " " + HookSubcommand + " </dev/null || true\n"
	isInstalled = true
	for _, name := range hookNames {
		hookPath := filepath.Join(directory, name)
		content, err := readOptionalFile(hookPath)
		if err != nil {
			return false, err
		}
		original, oldAddition, _ := strings.Cut(string(content), hookComment)
		original = cmp.Or(strings.TrimSpace(original), "#!/bin/sh")
		// The file behind a link may be versioned, or shared with other clones.
		_, linkError := os.Readlink(hookPath)
		hasUserLines := strings.Contains(strings.TrimSpace(oldAddition), "\n")
		if linkError == nil || hasUserLines || (original != "#!/bin/sh" && !isLFSHook(name, original)) {
			isInstalled = isInstalled && strings.Contains(string(content), HookSubcommand)
			continue
		}
		script := fmt.Sprintf("%-*s\n%s", lfsComparedSize, original+"\n", addition)
		if script == string(content) {
			continue
		}
		if err := maybe.WriteFile(hookPath, []byte(script), 0o777); err != nil {
			return false, err
		}
	}
	return isInstalled, nil
}

func isLFSHook(name, script string) bool {
	lines := strings.Split(script, "\n")
	return len(lines) == 3 && strings.HasPrefix(lines[1], "command -v git-lfs ") && lines[2] == "git lfs "+name+` "$@"`
}
