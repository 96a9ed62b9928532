package gittransfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
)

const (
	// UploadSubcommand is the subcommand that the pre-push hook runs, with the hook's input.
	UploadSubcommand = "upload-objects"
	// UploadCheckSubcommand is the subcommand that InstallUploadCheck adds to the pre-push hook, with the hook's arguments.
	UploadCheckSubcommand = "check-upload-target"

	// lfsHookComparedSize is the number of bytes of a hook that git-lfs compares with its own, ignoring trailing
	// spaces. If they differ, "git lfs install" fails, which editor plugins run at each start.
	lfsHookComparedSize = 1024
	// uploadCheckPrefix and uploadCheckSuffix surround the program, and keep the exit status of a failed upload.
	uploadCheckPrefix = "test $? = 0 && "
	uploadCheckSuffix = " " + UploadCheckSubcommand + " -- \"$@\" || exit\n"

	pushHookHeader = "#!/bin/sh\n# Written by \"git causal setup\". Git LFS reads every directory of the repository to find what to upload.\n"
	// pushHookFormat takes the remote's name and the program. Git LFS serves other remotes, and repeats a failed upload.
	pushHookFormat = pushHookHeader + `updates=$(cat)
test "$1" = %s && test -z "$GIT_LFS_SKIP_PUSH" && echo "$updates" | %s ` + UploadSubcommand + ` && exit 0
echo "$updates" | git lfs pre-push "$@"
`
)

var uploadCheckPattern = regexp.MustCompile("(?m)^ *" + regexp.QuoteMeta(uploadCheckPrefix) + ".*" + regexp.QuoteMeta(uploadCheckSuffix))

func getPushHookPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.CommonDirectory, "hooks", "pre-push")
}

// InstallPushHook replaces the pre-push hook of git-lfs by one that runs program, a shell word. It leaves any other.
func InstallPushHook(repo *gitrepo.Repository, program string) error {
	if _, err := os.Stat(getPushHookPath(repo)); errors.Is(err, fs.ErrNotExist) || hasUserPushHook(repo) {
		return nil
	}
	return atomicfile.WriteFile(getPushHookPath(repo), fmt.Appendf(nil, pushHookFormat, shellescape.Quote(repo.Remote), program), 0o777)
}

// HasUploadCheck reports whether the pre-push hook has the line of InstallUploadCheck.
func HasUploadCheck(repo *gitrepo.Repository) bool {
	content, err := os.ReadFile(getPushHookPath(repo))
	return err == nil && uploadCheckPattern.Match(content)
}

// InstallUploadCheck makes the pre-push hook run UploadCheckSubcommand of program, a shell word. It adds nothing to a user's hook.
func InstallUploadCheck(repo *gitrepo.Repository, program string) error {
	content, err := os.ReadFile(getPushHookPath(repo))
	if err != nil {
		return gitrepo.IgnoreAbsence(err)
	}
	hook, line := string(content), strings.Repeat(" ", lfsHookComparedSize)+uploadCheckPrefix+program+uploadCheckSuffix
	switch {
	case uploadCheckPattern.MatchString(hook):
		hook = uploadCheckPattern.ReplaceAllLiteralString(hook, line)
	case hasUserPushHook(repo):
		return nil
	case strings.HasPrefix(hook, pushHookHeader):
		hook = pushHookHeader + line + strings.TrimPrefix(hook, pushHookHeader)
	default:
		hook = strings.TrimSpace(hook) + "\n" + line
	}
	return atomicfile.WriteFile(getPushHookPath(repo), []byte(hook), 0o777)
}

// hasUserPushHook reports whether "git push" may run a hook that does more than upload LFS objects.
func hasUserPushHook(repo *gitrepo.Repository) bool {
	if repo.Config.Get("core.hookspath") != "" || repo.Config.HasSection("hook") {
		return true
	}
	content, err := os.ReadFile(getPushHookPath(repo))
	content = uploadCheckPattern.ReplaceAll(content, nil)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	isLFSHook := len(lines) == 3 && strings.HasPrefix(lines[1], "command -v git-lfs ") && lines[2] == `git lfs pre-push "$@"`
	isOwnHook := strings.HasPrefix(string(content), pushHookHeader) && len(lines) == strings.Count(pushHookFormat, "\n")
	return !errors.Is(err, fs.ErrNotExist) && !isLFSHook && !isOwnHook
}
