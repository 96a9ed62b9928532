package testcluster

import (
	"os/exec"
	"slices"
	"strings"
)

// Output is what a command printed.
type Output struct {
	// Stdout is empty unless the streams were separated.
	Stdout string
	// Combined has both streams. If they were separated, standard error comes last.
	Combined string
}

// CaptureOutput runs command. With separatesStreams it loses the order between the two streams.
func CaptureOutput(command *exec.Cmd, separatesStreams bool) (Output, error) {
	if !separatesStreams {
		combined, err := command.CombinedOutput()
		return Output{Combined: string(combined)}, err
	}
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	return Output{Stdout: string(stdout), Combined: string(stdout) + stderr.String()}, err
}

// gitDataCommands are the subcommands of git whose standard output tests parse or compare.
var gitDataCommands = []string{
	"branch", "cat-file", "check-attr", "commit-tree", "config", "count-objects", "diff", "diff-files", "diff-tree",
	"for-each-ref", "hash-object", "log", "ls-files", "ls-remote", "ls-tree", "merge-base", "mktree", "reflog",
	"rev-list", "rev-parse", "show", "show-ref", "status", "symbolic-ref", "tag", "write-tree",
}

// isDataCommand reports whether a command's standard output is data. Its standard error must then stay
// apart, because git, git-lfs and the server write progress and notices there that depend on timing.
func isDataCommand(program string, arguments []string) bool {
	if slices.Contains(arguments, "--json") {
		return true
	}
	for len(arguments) > 2 && slices.Contains([]string{"-c", "-C", "--git-dir"}, arguments[0]) {
		arguments = arguments[2:]
	}
	return program == "git" && len(arguments) > 0 && slices.Contains(gitDataCommands, arguments[0])
}
