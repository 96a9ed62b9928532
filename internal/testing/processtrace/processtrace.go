// Package processtrace lists the programs that a command and its descendants start. It needs strace.
package processtrace

import (
	"os"
	"strings"
)

// Program is the tracer that WrapCommand runs.
const Program = "strace"

// WrapCommand returns the command line that runs command and writes its trace to tracePath.
// It ends when the last descendant does, with the exit code of command.
func WrapCommand(tracePath string, command ...string) []string {
	return append([]string{
		Program, "--follow-forks", "--seccomp-bpf", "--successful-only", "--trace=execve", "--signal=none", "--quiet=all", "--string-limit=100",
		"--output=" + tracePath,
	}, command...)
}

// ReadCommands returns one line for each program in the trace at tracePath, with its arguments.
func ReadCommands(tracePath string) ([]string, error) {
	content, err := os.ReadFile(tracePath)
	var commands []string
	for line := range strings.Lines(string(content)) {
		if _, call, isCall := strings.Cut(line, " execve("); isCall {
			commands = append(commands, strings.TrimSpace(call))
		}
	}
	return commands, err
}
