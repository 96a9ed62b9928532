package workcopy

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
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

// IsCheckoutUnfinished reports a clone whose first checkout has not ended. Git
// writes the index last, and until then takes every file for deleted.
func (c *Copy) IsCheckoutUnfinished() bool {
	_, err := os.Stat(filepath.Join(c.gitDirectory, "index"))
	return !c.Head.IsZero() && errors.Is(err, fs.ErrNotExist)
}

// CheckOutHead fills the working tree of a clone whose checkout is unfinished. It
// returns a *BlockedError if a file that an earlier attempt left has other content.
func (c *Copy) CheckOutHead(ctx context.Context) error {
	output, err := c.Git.Read(ctx, "ls-files", "--others", "-z")
	if err != nil {
		return err
	}
	paths := slices.DeleteFunc(gitcli.SplitFields(output), func(path string) bool {
		info, err := os.Lstat(c.GetAbsolutePath(path))
		return err == nil && (!info.Mode().IsRegular() || info.Size() == 0)
	})
	contents, err := c.HashFiles(ctx, paths)
	if err != nil {
		return err
	}
	var blockedPaths []string
	for index, path := range paths {
		committed, err := c.LookUpFile(c.Head, path)
		if err != nil {
			return err
		}
		if committed.Mode != 0 && committed.ID != contents[index] {
			blockedPaths = append(blockedPaths, path)
		}
	}
	if len(blockedPaths) > 0 {
		return &BlockedError{Paths: blockedPaths}
	}
	return c.withProgress().Run(ctx, "checkout", "--force", c.getProgressOption())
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
