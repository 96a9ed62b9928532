package snapshot

import (
	"context"
	"fmt"
	"strings"

	"causal.example/causal/internal/git/gitcli"
)

// checkStatFailures returns an error if stderr, from "git status", names a tracked file. When lstat fails for another
// reason than absence, Git prints "PATH: REASON", reports the file as unchanged and exits with 0. A command that
// relied on that would release the lock of an edit, or overwrite it. REASON is localized, so only PATH is matched.
func checkStatFailures(ctx context.Context, git gitcli.Runner, stderr string) error {
	reasonsByPrefix := map[string]string{}
	for line := range strings.Lines(stderr) {
		if index := strings.LastIndex(line, ": "); index > 0 {
			reasonsByPrefix[line[:index]] = strings.TrimSpace(line[index+len(": "):])
		}
	}
	if len(reasonsByPrefix) == 0 {
		return nil
	}
	output, err := git.Read(ctx, "ls-files", "--sparse", "-z")
	for _, path := range gitcli.SplitFields(output) {
		lastLine := path[strings.LastIndexByte(path, '\n')+1:]
		if reason, isNamed := reasonsByPrefix[lastLine]; isNamed {
			return fmt.Errorf("cannot tell whether %q has changed (%s); make it accessible and repeat the command", path, reason)
		}
	}
	return err
}
