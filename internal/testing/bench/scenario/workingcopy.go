package scenario

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

const userConfigFormat = `[user]
	name = %[1]s
	email = %[1]s@studio.example
[credential]
	helper = store
[filter "lfs"]
	clean = git-lfs clean -- %%f
	smudge = git-lfs smudge -- %%f
	process = git-lfs filter-process
	required = true
[gc]
	auto = 0
`

// workingCopy is a user's clone on a branch of their own, isolated from the machine's Git configuration.
type workingCopy struct {
	user        *protocol.User
	gitURL      string
	branch      string
	directory   string
	environment []string
}

// newWorkingCopy creates the user's home and branch. The caller clones into directory.
func (s *session) newWorkingCopy(scratchDirectory, programDirectory string, office int, user *protocol.User) (*workingCopy, error) {
	home := filepath.Join(scratchDirectory, user.Name)
	clone := &workingCopy{
		user: user, gitURL: s.Offices[office].Endpoint.GetGitURL(),
		branch: s.newName("artist"), directory: filepath.Join(home, "game"),
		environment: []string{
			"HOME=" + home, "PATH=" + programDirectory + string(os.PathListSeparator) + os.Getenv("PATH"),
			"GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0",
		},
	}
	credential, err := url.Parse(s.Offices[office].URL)
	if err != nil {
		return nil, err
	}
	credential.User = url.UserPassword(user.Name, user.Token)
	if err := os.MkdirAll(clone.directory, 0o700); err != nil {
		return nil, err
	}
	for name, content := range map[string]string{".gitconfig": fmt.Sprintf(userConfigFormat, user.Name), ".git-credentials": credential.String() + "\n"} {
		if err := os.WriteFile(filepath.Join(home, name), []byte(content), 0o600); err != nil {
			return nil, err
		}
	}
	return clone, s.CreateBranch(office, user, clone.branch, s.GetMain().GetTip().ID, new(repogen.Pack).Encode())
}

// pipeGit runs git with the given standard input and output. The error has its standard error.
func (w *workingCopy) pipeGit(ctx context.Context, input io.Reader, output io.Writer, arguments ...string) error {
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, "git", arguments...)
	command.Dir, command.Env, command.Stdin, command.Stdout, command.Stderr = w.directory, w.environment, input, output, &diagnostics
	if err := command.Run(); err != nil {
		return fmt.Errorf("git %s: %w: %s", strings.Join(arguments, " "), err, &diagnostics)
	}
	return nil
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

// writeFile replaces a file, which git-lfs may have made read-only.
func (w *workingCopy) writeFile(path string, content []byte) error {
	fullPath := filepath.Join(w.directory, path)
	if err := os.Remove(fullPath); err != nil {
		return err
	}
	return os.WriteFile(fullPath, content, 0o666)
}
