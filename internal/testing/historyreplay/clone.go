package historyreplay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
)

// clone is one user's working copy, with a HOME of its own.
type clone struct {
	git gitcli.Runner
}

// createClone clones repositoryURL, which has the user's credentials, below directory.
func createClone(ctx context.Context, directory, programDirectory string, repositoryURL *url.URL) (*clone, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	git := gitcli.Runner{Directory: directory}.WithEnvironment(
		"HOME="+directory, "XDG_CONFIG_HOME=", "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "GIT_EDITOR=true",
		"LC_ALL=C", "PATH="+programDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	home := &clone{git: git}
	err := home.runCommands(ctx, [][]string{
		{"lfs", "install", "--skip-repo"},
		{"config", "--global", "init.defaultBranch", api.DefaultBranch},
		{"config", "--global", "gc.auto", "0"},
		{"config", "--global", "maintenance.auto", "false"},
		{"clone", repositoryURL.String(), "work"},
	})
	if err != nil {
		return nil, err
	}
	git.Directory = filepath.Join(directory, "work")
	return &clone{git: git}, git.Run(ctx, "causal", "setup")
}

// runCommands runs git with each list of arguments, up to the first failure.
func (c *clone) runCommands(ctx context.Context, commands [][]string) error {
	for _, arguments := range commands {
		if err := c.git.Run(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}

// tryCommand returns a refusal if git exits with a nonzero status. Without --json, the refusal has only a message.
func (c *clone) tryCommand(ctx context.Context, arguments ...string) (*api.Refusal, error) {
	stdout, stderr, err := c.git.Capture(ctx, arguments...)
	if _, hasExited := errors.AsType[*gitcli.Error](err); !hasExited {
		return nil, err
	}
	var refusal api.Refusal
	if json.Unmarshal([]byte(stdout), &refusal) != nil {
		refusal.Message = stdout + stderr
	}
	return &refusal, nil
}

// writeChanges edits the working copy as an editor does, without Git.
func (c *clone) writeChanges(changes tree) error {
	root, err := os.OpenRoot(c.git.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	// All removals come first, because a file may replace a directory or the reverse.
	for path := range changes {
		if _, err := root.Lstat(path); err != nil {
			continue
		}
		if err := root.RemoveAll(path); err != nil {
			return err
		}
	}
	for path, version := range changes {
		if version == nil {
			continue
		}
		if err := root.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := root.WriteFile(path, version.content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// stageDeletes confirms the missing files. A submit asks about any other, which an interrupted checkout may have removed.
func (c *clone) stageDeletes(ctx context.Context) error {
	paths, err := c.git.Read(ctx, "diff-files", "--name-only", "--diff-filter=D", "-z")
	if err != nil || paths == "" {
		return err
	}
	return c.git.WithInput(paths).Run(ctx, "update-index", "--force-remove", "-z", "--stdin")
}

func (c *clone) hasFile(path string) bool {
	_, err := os.Lstat(filepath.Join(c.git.Directory, path))
	return err == nil
}

// readBlobIDs maps each path at revision to its blob id.
func (c *clone) readBlobIDs(ctx context.Context, revision string) (map[string]string, error) {
	output, err := c.git.Read(ctx, "ls-tree", "-r", "-z", revision)
	if err != nil {
		return nil, fmt.Errorf("read the tree of %s: %w", revision, err)
	}
	blobIDs := map[string]string{}
	for _, entry := range gitcli.SplitFields(output) {
		header, path, _ := strings.Cut(entry, "\t")
		blobIDs[path] = header[strings.LastIndexByte(header, ' ')+1:]
	}
	return blobIDs, nil
}
