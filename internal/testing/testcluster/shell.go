package testcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Shell runs commands in a directory, isolated from the machine's Git
// configuration, proxies and terminal.
type Shell struct {
	// Directory is the working directory.
	Directory string
	// Home is the private HOME.
	Home string
	// Environment is complete. A later entry overrides an earlier one.
	Environment []string

	t testing.TB
}

// NewShell returns a shell with an empty working directory and an empty HOME.
// Programs from BuildProgram are on its PATH.
func NewShell(t testing.TB) *Shell {
	home := t.TempDir()
	return &Shell{Directory: t.TempDir(), Home: home, t: t, Environment: []string{
		"PATH=" + getBinDirectory() + string(os.PathListSeparator) + os.Getenv("PATH"),
		"HOME=" + home,
		"TMPDIR=" + os.TempDir(),
		"LC_ALL=C",
		"GIT_CONFIG_NOSYSTEM=1",
		"GIT_TERMINAL_PROMPT=0",
		"GIT_EDITOR=true",
		raceOptions,
	}}
}

// ChangeDirectory returns a copy of s that works in path, relative to s.Directory.
func (s *Shell) ChangeDirectory(path string) *Shell {
	changed := *s
	changed.Directory, changed.Environment = s.GetPath(path), slices.Clone(s.Environment)
	return &changed
}

// GetPath resolves path against s.Directory.
func (s *Shell) GetPath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(s.Directory, path)
}

// NewCommand returns a command for the caller to start. ctx kills it.
func (s *Shell) NewCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	if built, err := exec.LookPath(filepath.Join(getBinDirectory(), program)); err == nil {
		program = built
	}
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Env = s.Directory, s.Environment
	command.WaitDelay = 10 * time.Second
	return command
}

// TryRun returns a command's output, without outer white space, and an error if it failed.
// For a command that prints data (see isDataCommand) that is its standard output alone. For any
// other it is both streams, as a user sees them. The error always has both.
func (s *Shell) TryRun(program string, arguments ...string) (string, error) {
	s.t.Helper()
	output, err := s.captureOutput(program, arguments)
	if isDataCommand(program, arguments) {
		return strings.TrimSpace(output.Stdout), err
	}
	return strings.TrimSpace(output.Combined), err
}

func (s *Shell) captureOutput(program string, arguments []string) (Output, error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), Timeout)
	defer cancel()
	output, err := CaptureOutput(s.NewCommand(ctx, program, arguments...), isDataCommand(program, arguments))
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s", program, strings.Join(arguments, " "), err, output.Combined)
	}
	if ctx.Err() != nil {
		s.t.Fatalf("timed out after %v: %v", Timeout, err)
	}
	return output, err
}

// Run is TryRun for a command that must succeed.
func (s *Shell) Run(program string, arguments ...string) string {
	s.t.Helper()
	output, err := s.TryRun(program, arguments...)
	if err != nil {
		s.t.Fatal(err)
	}
	return output
}

// RunExpectingFailure is TryRun for a command that must fail and print expectedText.
func (s *Shell) RunExpectingFailure(expectedText, program string, arguments ...string) string {
	s.t.Helper()
	captured, err := s.captureOutput(program, arguments)
	output := strings.TrimSpace(captured.Combined)
	if err == nil || !strings.Contains(output, expectedText) {
		s.t.Fatalf("%s %s: expected a failure with %q, got success=%t and:\n%s", program, strings.Join(arguments, " "), expectedText, err == nil, output)
	}
	return output
}

// RunGit runs git, which must succeed.
func (s *Shell) RunGit(arguments ...string) string {
	s.t.Helper()
	return s.Run("git", arguments...)
}

// WriteFile creates or replaces a file, even a read-only one, with its directories.
func (s *Shell) WriteFile(path, content string) {
	s.t.Helper()
	path = s.GetPath(path)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		s.t.Fatal(err)
	}
	os.Remove(path)
	writeFile(s.t, path, content, 0o600)
}

// WriteProgram creates an executable file, or overwrites one.
func WriteProgram(t testing.TB, path, content string) {
	t.Helper()
	writeFile(t, path, content, 0o700)
}

// writeFile holds ForkLock. A process that another test forks would keep the file open until its exec,
// and an execution of the file would meanwhile fail with ETXTBSY.
func writeFile(t testing.TB, path, content string, mode os.FileMode) {
	t.Helper()
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(path, []byte(content), mode); err != nil {
		t.Fatal(err)
	}
}

// ReadFile returns a file's content.
func (s *Shell) ReadFile(path string) string {
	s.t.Helper()
	content, err := os.ReadFile(s.GetPath(path))
	if err != nil {
		s.t.Fatal(err)
	}
	return string(content)
}

// GetRevision returns the full id of a Git revision expression such as HEAD.
func (s *Shell) GetRevision(expression string) string {
	s.t.Helper()
	return s.RunGit("rev-parse", "--verify", expression)
}

// CommitFile writes one file, commits it, and returns the commit's id.
func (s *Shell) CommitFile(path, content string) string {
	s.t.Helper()
	s.WriteFile(path, content)
	s.RunGit("add", "--", path)
	s.RunGit("commit", "--quiet", "--message", "Edit "+path)
	return s.GetRevision("HEAD")
}
