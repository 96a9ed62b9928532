package workcopy

import (
	"context"
	"errors"
	"io"
	"strings"

	"causal.example/causal/internal/gitcli"
	"causal.example/causal/internal/oid"
)

// Clone downloads a repository's commits and trees, without file contents and
// without a checkout. progress may be nil.
func Clone(ctx context.Context, git gitcli.Runner, url, destination, branch string, progress io.Writer) error {
	c := &Copy{Git: git, Progress: progress}
	arguments := []string{"clone", c.getProgressOption(), "--filter=blob:none", "--no-checkout", "--origin=origin"}
	if branch != "" {
		arguments = append(arguments, "--branch="+branch)
	}
	return c.withProgress().Run(ctx, append(arguments, "--", url, destination)...)
}

// SetSparseDirectories limits the working tree and the index to directories and
// the files above them.
func (c *Copy) SetSparseDirectories(ctx context.Context, directories []string) error {
	var input strings.Builder
	for _, directory := range directories {
		input.WriteString(quoteLine(directory))
	}
	return c.Git.WithInput(input.String()).Run(ctx, "sparse-checkout", "set", "--cone", "--sparse-index", "--skip-checks", "--stdin")
}

// CheckOutHead fills the working tree of a new clone.
func (c *Copy) CheckOutHead(ctx context.Context) error {
	return c.withProgress().Run(ctx, "checkout", c.getProgressOption())
}

// ListTopDirectories returns the directories at the root of HEAD.
func (c *Copy) ListTopDirectories(ctx context.Context) ([]string, error) {
	output, err := c.Git.Read(ctx, "ls-tree", "-d", "-z", "--name-only", "HEAD")
	return gitcli.SplitFields(output), err
}

// HasAtMostFiles reports whether commit has no more than maxCount files.
func (c *Copy) HasAtMostFiles(commit oid.ID, maxCount int) (bool, error) {
	errTooMany := errors.New("too many files")
	count := 0
	err := c.WalkFiles(commit, "", func(File) error {
		if count++; count > maxCount {
			return errTooMany
		}
		return nil
	})
	if errors.Is(err, errTooMany) {
		return false, nil
	}
	return err == nil, err
}
