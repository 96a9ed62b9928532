package ui

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
)

// interruptTimeout is how long an interrupted command may take to finish its step.
const interruptTimeout = time.Minute

const jsonFlag = "--json"

// messages are the fields that the JSON of every command can have. Code is empty unless the command has failed.
type messages struct {
	Code     api.Code        `json:"code,omitempty"`
	Message  string          `json:"message,omitempty"`
	Remedies []api.Remedy    `json:"remedies,omitempty"`
	Notices  []notice.Notice `json:"notices,omitempty"`
}

func (m messages) listRemedies() []api.Remedy {
	remedies := slices.Clone(m.Remedies)
	for _, notice := range m.Notices {
		remedies = append(remedies, notice.Remedies...)
	}
	return remedies
}

func isCausalCommand(arguments []string) bool {
	return advice.Script{arguments}.HasCommand("git causal")
}

// newProcess returns the process for arguments, which start with "git". It runs in root, and never waits for input.
func newProcess(ctx context.Context, root string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, "git", arguments[1:]...)
	if program, err := os.Executable(); err == nil && isCausalCommand(arguments) {
		command = exec.CommandContext(ctx, program, slices.Concat([]string{jsonFlag}, output.ShortenArguments(arguments[2:]))...)
	}
	command.Dir, command.WaitDelay = root, interruptTimeout
	command.Env = append(os.Environ(), "GIT_TERMINAL_PROMPT=0", "GIT_EDITOR=true")
	configureInterrupt(command)
	return command
}

// runProcess decodes the JSON of a command into result, which contains reply. The output of any other command becomes reply.Message.
func runProcess(command *exec.Cmd, result any, reply *messages) {
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if command.Args[1] == jsonFlag && json.Unmarshal(stdout.Bytes(), result) == nil {
		if err != nil && reply.Code == "" {
			reply.Code, reply.Message = describePartialResult(stdout.Bytes(), err)
		}
		return
	}
	if reply.Message = strings.TrimSpace(stdout.String() + stderr.String()); err != nil {
		reply.Code, reply.Message = api.CodeInternal, cmp.Or(reply.Message, err.Error())
	}
}

// describePartialResult returns the refusal of a command that printed the result encoded, and ended with exitError.
// A retract does so if it keeps an edit.
func describePartialResult(encoded []byte, exitError error) (api.Code, string) {
	var result struct {
		Kept []api.KeptEdits `json:"kept"`
	}
	if json.Unmarshal(encoded, &result) != nil || len(result.Kept) == 0 || result.Kept[0].Code == "" {
		return api.CodeInternal, exitError.Error()
	}
	var lines []string
	for _, kept := range result.Kept[:min(len(result.Kept), output.MaxListedItems)] {
		lines = append(lines, kept.Message)
	}
	return result.Kept[0].Code, strings.Join(lines, "\n")
}
