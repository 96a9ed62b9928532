// Package workcopy reads and changes a Git working copy through the git program.
// It knows nothing about locks or the server's API.
//
// New history is built in the object database, without the index or the working
// tree. MoveBranch then applies it in one write, which refuses to overwrite
// uncommitted changes. An interrupted operation therefore leaves the branch at
// its old commit or at its new one, and can be repeated.
package workcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ErrNoWorkingCopy reports a directory that is not inside a working copy.
var ErrNoWorkingCopy = errors.New("not inside a Git working copy")

// Copy is a working copy. Its methods may run concurrently, except those that
// change a field.
type Copy struct {
	// Git runs in Root. Callers add the settings that reach the server.
	Git gitcli.Runner
	// Post, if set, reaches the same replica as Git, for transfers that need no git transport.
	Post PostFunc
	// MayRewind, if set, reports whether a fetch may remove commits from the remote-tracking ref of branch.
	MayRewind func(ctx context.Context, branch string) (bool, error)
	// PushURL, if set, replaces the push URLs of Remote, which may name a mirror or lack the credentials.
	PushURL string
	// Root is the absolute path of the working tree.
	Root string
	// CommonDirectory is the Git directory that all worktrees share.
	CommonDirectory string
	Config          gitcli.Config
	// Branch is the current branch, or empty if HEAD is detached.
	Branch string
	// Head is the current commit, or zero before the first one.
	Head oid.ID
	// SharedBase is the newest ancestor of Head on a shared branch, as of the last FindBaseRevision.
	SharedBase oid.ID
	// TrackingTip is the tip of the remote-tracking ref of Branch, or zero, as of the last FindBaseRevision.
	TrackingTip oid.ID
	// Remote is the name of the remote that the server is configured as.
	Remote string
	// Progress receives the progress meters of transfers and checkouts, if set.
	Progress io.Writer

	gitDirectory string
	// prefix is the starting directory relative to Root: empty or ending in "/".
	prefix  string
	objects objectReader
}

// Open returns the working copy that contains directory. The caller must close it.
func Open(ctx context.Context, directory string) (*Copy, error) {
	git := gitcli.Runner{Directory: directory}
	c := &Copy{}
	// Starting a process costs more than any of these queries, so they overlap.
	var queries errgroup.Group
	queries.Go(func() (err error) { c.Config, err = git.ReadConfig(ctx); return err })
	queries.Go(func() (err error) { c.Branch, err = git.Read(ctx, "branch", "--show-current"); return err })
	if err := cmp.Or(c.locate(ctx, git), queries.Wait()); err != nil {
		return nil, err
	}
	c.Git, c.Remote = NewRunner(c.Root), c.selectRemote()
	return c, nil
}

// locate finds the directories and HEAD.
func (c *Copy) locate(ctx context.Context, git gitcli.Runner) error {
	const pathCount = 4
	output, err := git.Read(ctx, "rev-parse", "--path-format=absolute",
		"--show-toplevel", "--git-dir", "--git-common-dir", "--show-prefix", "--verify", "--quiet", "HEAD")
	lines := strings.Split(output, "\n")
	// Exit code 1 means that HEAD is unborn.
	if (err != nil && !gitcli.HasExitCode(err, 1)) || len(lines) < pathCount {
		return fmt.Errorf("%w: %w", ErrNoWorkingCopy, err)
	}
	c.Root, c.gitDirectory, c.CommonDirectory, c.prefix = filepath.Clean(lines[0]), lines[1], lines[2], lines[3]
	if len(lines) == pathCount {
		return nil
	}
	c.Head, err = oid.Parse(lines[pathCount])
	return err
}

// selectRemote prefers the branch's remote, then origin, then the first one.
func (c *Copy) selectRemote() string {
	for _, name := range []string{c.Config.Get("branch." + c.Branch + ".remote"), "origin"} {
		if c.Config.Get("remote."+name+".url") != "" {
			return name
		}
	}
	for _, setting := range c.Config {
		if name, ok := strings.CutPrefix(setting.Key, "remote."); ok && strings.HasSuffix(name, ".url") {
			return strings.TrimSuffix(name, ".url")
		}
	}
	return "origin"
}

// Close ends the process that reads objects.
func (c *Copy) Close() { c.objects.close() }

// GetOperationInProgress returns the Git subcommand that stopped halfway, such
// as "merge", or "" if there is none.
func (c *Copy) GetOperationInProgress() string {
	for _, operation := range []struct{ file, subcommand string }{
		{"rebase-merge", "rebase"}, {"rebase-apply/applying", "am"}, {"rebase-apply", "rebase"}, {"MERGE_HEAD", "merge"},
		{"CHERRY_PICK_HEAD", "cherry-pick"}, {"REVERT_HEAD", "revert"},
	} {
		if _, err := os.Stat(filepath.Join(c.gitDirectory, operation.file)); worktree.MayExist(err) || !c.readReftableRef(operation.file).IsZero() {
			return operation.subcommand
		}
	}
	// "git commit" concludes one step of several. The file is absent outside such a sequence.
	steps, _ := os.ReadFile(filepath.Join(c.gitDirectory, "sequencer", "todo"))
	action, _, _ := strings.Cut(string(steps), " ")
	return map[string]string{"pick": "cherry-pick", "revert": "revert"}[action]
}

// GetGitDirectory returns the Git directory of this worktree alone.
func (c *Copy) GetGitDirectory() string { return c.gitDirectory }

// GetAbsolutePath converts a path in the repository to one on disk.
func (c *Copy) GetAbsolutePath(path string) string {
	return filepath.Join(c.Root, filepath.FromSlash(path))
}

// GetRelativePath converts a path in the repository to one that starts at the
// directory that Open was given.
func (c *Copy) GetRelativePath(path string) string {
	return strings.Repeat("../", strings.Count(c.prefix, "/")) + path
}

// OpenWorktree returns the clone's working tree that is on branch, or nil
// if there is none. The caller must close it.
func (c *Copy) OpenWorktree(ctx context.Context, branch string) (*Copy, error) {
	worktrees, err := c.listWorktrees(ctx)
	for _, listed := range worktrees {
		if branch != "" && listed.branch == branch {
			return Open(ctx, listed.directory)
		}
	}
	return nil, err
}

// readID runs a git command that prints one object id. Exit code 1, which such
// commands use for "none", gives the zero id.
func readID(ctx context.Context, git gitcli.Runner, arguments ...string) (oid.ID, error) {
	output, err := git.Read(ctx, arguments...)
	if gitcli.HasExitCode(err, 1) {
		return oid.Zero, nil
	}
	if err != nil {
		return oid.Zero, err
	}
	return oid.Parse(output)
}

// readIDs runs a git command that prints one object id per line.
func readIDs(ctx context.Context, git gitcli.Runner, arguments ...string) ([]oid.ID, error) {
	output, err := git.Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	return parseIDs(output)
}

// parseIDs decodes object ids that white space separates.
func parseIDs(text string) ([]oid.ID, error) {
	var ids []oid.ID
	for field := range strings.FieldsSeq(text) {
		id, err := oid.Parse(field)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
