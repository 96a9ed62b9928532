package scenario

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/processtrace"
)

const userConfigFormat = `[user]
	name = %[1]s
	email = %[1]s@studio.example
[filter "lfs"]
	clean = git-lfs clean -- %%f
	smudge = git-lfs smudge -- %%f
	process = git-lfs filter-process
	required = true
[gc]
	auto = 0
[causal]
	related = without
`

// memoryProgram is GNU time. The peak memory that Linux reports for a direct child includes the driver's.
const memoryProgram = "time"

// workingCopy is the clone of a user whom no workload uses, isolated from the machine's Git configuration.
type workingCopy struct {
	user        *protocol.User
	gitURL      string
	directory   string
	environment []string
	// tracePath, if set, receives the processtrace of each command.
	tracePath string
	// memoryPath, if set, receives the peak memory of each command.
	memoryPath string
	// replicaURL, if set, is the only replica that the clone may use.
	replicaURL string
}

// newWorkingCopy creates a user and a home. The caller clones into directory.
func (s *session) newWorkingCopy(
	ctx context.Context, scratchDirectory, programDirectory string, office int,
) (*workingCopy, error) {
	name := s.newName("client")
	token, err := s.CreateWriter(ctx, name)
	if err != nil {
		return nil, err
	}
	home := filepath.Join(scratchDirectory, name)
	clone := &workingCopy{
		user: protocol.NewUser(name, token), gitURL: s.Offices[office].Endpoint.GetGitURL(),
		directory: filepath.Join(home, "game"),
		environment: []string{
			"HOME=" + home, "PATH=" + programDirectory + string(os.PathListSeparator) + os.Getenv("PATH"),
			"GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0",
			"GORACE=atexit_sleep_ms=0", // A race-enabled git-causal would sleep for 1 s at exit.
		},
	}
	if err := os.MkdirAll(clone.directory, 0o700); err != nil {
		return nil, err
	}
	return clone, os.WriteFile(filepath.Join(home, ".gitconfig"), fmt.Appendf(nil, userConfigFormat, name), 0o600)
}

// cloneDirectories runs "git causal clone".
func (w *workingCopy) cloneDirectories(ctx context.Context, branch string, directories ...string) error {
	arguments := []string{"causal", "clone", w.gitURL, ".", "--branch", branch, "--user", w.user.Name, "--token-stdin"}
	for _, directory := range directories {
		arguments = append(arguments, "--dir", directory)
	}
	if w.replicaURL != "" {
		arguments = append(arguments, "--replica", w.replicaURL)
	}
	return w.pipeGit(ctx, strings.NewReader(w.user.Token), nil, arguments...)
}

// pipeGit runs git with the given standard input and output. The error has its standard error.
func (w *workingCopy) pipeGit(ctx context.Context, input io.Reader, output io.Writer, arguments ...string) error {
	var diagnostics bytes.Buffer
	commandLine := append([]string{"git"}, arguments...)
	if w.tracePath != "" {
		commandLine = processtrace.WrapCommand(w.tracePath, commandLine...)
	}
	if w.memoryPath != "" {
		commandLine = append([]string{memoryProgram, "--format=%M", "--output=" + w.memoryPath}, commandLine...)
	}
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	command.Dir, command.Env, command.Stdin, command.Stdout, command.Stderr = w.directory, w.environment, input, output, &diagnostics
	if err := command.Run(); err != nil {
		return fmt.Errorf("git %s: %w: %s", strings.Join(arguments, " "), err, &diagnostics)
	}
	return nil
}

// readPeakMemory returns the resident bytes of the last command's largest process, or 0 without memoryPath.
func (w *workingCopy) readPeakMemory() (int64, error) {
	if w.memoryPath == "" {
		return 0, nil
	}
	content, err := os.ReadFile(w.memoryPath)
	if err != nil {
		return 0, err
	}
	kibibytes, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
	return kibibytes << 10, err
}

// runGit runs git once for each list of arguments, and stops at the first failure.
func (w *workingCopy) runGit(ctx context.Context, commands ...[]string) error {
	for _, arguments := range commands {
		if err := w.pipeGit(ctx, nil, nil, arguments...); err != nil {
			return err
		}
	}
	return nil
}

func (w *workingCopy) readGit(ctx context.Context, arguments ...string) (string, error) {
	var output strings.Builder
	err := w.pipeGit(ctx, nil, &output, arguments...)
	return strings.TrimSpace(output.String()), err
}

// expectRefusal runs a lock command that must fail and name missingRevision.
func (w *workingCopy) expectRefusal(ctx context.Context, missingRevision string, arguments ...string) error {
	output, err := w.readGit(ctx, arguments...)
	if err == nil {
		return fmt.Errorf("git %s succeeded without revision %s", strings.Join(arguments, " "), missingRevision)
	}
	if !strings.Contains(output+err.Error(), missingRevision) {
		return fmt.Errorf("the refusal does not name revision %s: %w", missingRevision, err)
	}
	return nil
}

// writeFile replaces the content of a file, which its lock has made writable.
func (w *workingCopy) writeFile(path string, content io.Reader) error {
	file, err := os.Create(filepath.Join(w.directory, path))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

// checkFile returns an error unless the file's content has the SHA-256 expectedOID.
func (w *workingCopy) checkFile(path, expectedOID string) error {
	file, err := os.Open(filepath.Join(w.directory, path))
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != expectedOID {
		return fmt.Errorf("%s has the content %s; expected the latest edit, %s", path, actual, expectedOID)
	}
	return nil
}
