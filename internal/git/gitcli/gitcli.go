// Package gitcli runs the user's git program with the user's configuration.
//
// A started process is never killed, because Git only keeps a working copy
// consistent if it can finish or clean up. A terminal's interrupt reaches it
// directly, and a canceled context prevents the next process from starting.
package gitcli

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

// Runner starts git processes. Its With methods return modified copies.
type Runner struct {
	// Directory is the working directory, or empty for the current one.
	Directory string

	environment []string
	settings    []Setting
	input       string
	inputStream io.Reader
	output      io.Writer
	progress    io.Writer
}

// WithEnvironment adds NAME=value pairs to the environment.
func (r Runner) WithEnvironment(pairs ...string) Runner {
	r.environment = slices.Concat(r.environment, pairs)
	return r
}

// WithSetting overrides a configuration key. The value travels in the
// environment, so other users cannot read it from the process list.
func (r Runner) WithSetting(key, value string) Runner {
	r.settings = append(slices.Clip(r.settings), Setting{Key: key, Value: value})
	return r
}

// WithHeader sends a header with the requests that the last WithBasicAuthorization covers. Git ignores
// a general http.extraHeader once it has one for the URL.
func (r Runner) WithHeader(name, value string) Runner {
	key := "http.extraHeader"
	for _, setting := range r.settings {
		if strings.HasSuffix(setting.Key, ".extraHeader") {
			key = setting.Key
		}
	}
	return r.WithSetting(key, name+": "+value)
}

// WithBasicAuthorization sends credentials with every HTTP request below url.
func (r Runner) WithBasicAuthorization(url, user, password string) Runner {
	encoded := base64.StdEncoding.EncodeToString([]byte(user + ":" + password))
	return r.WithSetting("http."+url+".extraHeader", "Authorization: Basic "+encoded)
}

// WithInput sets the standard input.
func (r Runner) WithInput(input string) Runner {
	r.input = input
	return r
}

// WithStreams sets the standard input, and the standard output unless that is nil. The runner can then be used once.
func (r Runner) WithStreams(input io.Reader, output io.Writer) Runner {
	r.inputStream, r.output = input, output
	return r
}

// WithProgress copies the progress meters of git and git-lfs to terminal,
// unless it is nil.
func (r Runner) WithProgress(terminal io.Writer) Runner {
	if terminal == nil {
		return r
	}
	r.progress = terminal
	return r.WithEnvironment("GIT_LFS_FORCE_PROGRESS=1")
}

// NewCommand returns an unstarted process without standard streams.
func (r Runner) NewCommand(arguments ...string) *exec.Cmd {
	command := exec.Command("git", arguments...)
	command.Dir = r.Directory
	command.Env = append(command.Environ(), r.environment...)
	settingCount, _ := strconv.Atoi(os.Getenv("GIT_CONFIG_COUNT"))
	for _, setting := range r.settings {
		command.Env = append(command.Env,
			fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", settingCount, setting.Key),
			fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", settingCount, setting.Value))
		settingCount++
	}
	command.Env = append(command.Env, "GIT_CONFIG_COUNT="+strconv.Itoa(settingCount))
	return command
}

// Error is a git process that exited with a nonzero status.
type Error struct {
	Subcommand string
	ExitCode   int
	Output     string
}

// Error returns the subcommand and what it printed.
func (e *Error) Error() string {
	return fmt.Sprintf("git %s failed with exit code %d: %s", e.Subcommand, e.ExitCode, e.Output)
}

// HasExitCode reports whether err is an *Error with exitCode.
func HasExitCode(err error, exitCode int) bool {
	gitError, ok := errors.AsType[*Error](err)
	return ok && gitError.ExitCode == exitCode
}

// Capture runs git and returns both of its outputs, also after a failure.
func (r Runner) Capture(ctx context.Context, arguments ...string) (stdout, stderr string, err error) {
	if err := ctx.Err(); err != nil {
		return "", "", err
	}
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command := r.NewCommand(arguments...)
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	if r.progress != nil {
		command.Stdout = io.MultiWriter(&stdoutBuffer, &progressFilter{terminal: r.progress})
		command.Stderr = io.MultiWriter(&stderrBuffer, &progressFilter{terminal: r.progress})
		defer fmt.Fprint(r.progress, EraseLine)
	}
	if r.output != nil {
		command.Stdout = r.output
	}
	command.Stdin = r.inputStream
	if r.input != "" {
		command.Stdin = strings.NewReader(r.input)
	}
	err = command.Run()
	stdout, stderr = stdoutBuffer.String(), removeProgress(stderrBuffer.String())
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = &Error{Subcommand: arguments[0], ExitCode: exitError.ExitCode(), Output: strings.TrimSpace(stderr)}
	}
	return stdout, stderr, err
}

// Read runs git and returns its standard output without the final newline.
func (r Runner) Read(ctx context.Context, arguments ...string) (string, error) {
	stdout, _, err := r.Capture(ctx, arguments...)
	return strings.TrimSuffix(stdout, "\n"), err
}

// Run runs git and discards its standard output.
func (r Runner) Run(ctx context.Context, arguments ...string) error {
	_, _, err := r.Capture(ctx, arguments...)
	return err
}

// SplitFields splits output whose fields each end with a NUL byte.
func SplitFields(output string) []string {
	if output == "" {
		return nil
	}
	return strings.Split(strings.TrimSuffix(output, "\x00"), "\x00")
}

// JoinFields is the inverse of SplitFields.
func JoinFields(fields []string) string {
	if len(fields) == 0 {
		return ""
	}
	return strings.Join(fields, "\x00") + "\x00"
}
