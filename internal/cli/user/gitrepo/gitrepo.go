// Package gitrepo reads and writes the objects, refs and configuration of a Git repository. It has no policy,
// and knows nothing about locks or the server's API.
package gitrepo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ErrNoWorkingCopy reports a directory that is not inside a working copy.
var ErrNoWorkingCopy = errors.New("not inside a Git working copy")

// Repository is a working copy. Its methods may run concurrently, except those that
// change a field.
type Repository struct {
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
	// BaseRevision is the newest pushed ancestor of Head, or zero. It is that of the private branch, if there is one.
	BaseRevision oid.ID
	// SharedBase is the newest ancestor of Head on a shared branch, as of the last FindBaseRevision.
	SharedBase oid.ID
	// TrackingTip is the tip of the remote-tracking ref of Branch, or zero, as of the last FindBaseRevision.
	TrackingTip oid.ID
	// Remote is the name of the remote that the server is configured as.
	Remote string
	// Progress receives the progress meters of transfers and checkouts, if set.
	Progress io.Writer

	GitDirectory string
	// Prefix is the starting directory relative to Root: empty or ending in "/".
	Prefix  string
	Objects objectReader
}

// Open returns the working copy that contains directory. The caller must close it.
func Open(ctx context.Context, directory string) (*Repository, error) {
	git := gitcli.Runner{Directory: directory}
	repo := &Repository{}
	// Starting a process costs more than any of these queries, so they overlap.
	var queries errgroup.Group
	queries.Go(func() (err error) { repo.Config, err = git.ReadConfig(ctx); return err })
	queries.Go(func() (err error) { repo.Branch, err = git.Read(ctx, "branch", "--show-current"); return err })
	if err := cmp.Or(repo.locate(ctx, git), queries.Wait()); err != nil {
		return nil, err
	}
	repo.Git, repo.Remote = NewRunner(repo.Root), repo.selectRemote()
	return repo, nil
}

// locate finds the directories and HEAD.
func (repo *Repository) locate(ctx context.Context, git gitcli.Runner) error {
	const pathCount = 4
	output, err := git.Read(ctx, "rev-parse", "--path-format=absolute",
		"--show-toplevel", "--git-dir", "--git-common-dir", "--show-prefix", "--verify", "--quiet", "HEAD")
	lines := strings.Split(output, "\n")
	// Exit code 1 means that HEAD is unborn.
	if (err != nil && !gitcli.HasExitCode(err, 1)) || len(lines) < pathCount {
		return fmt.Errorf("%w: %w", ErrNoWorkingCopy, err)
	}
	repo.Root, repo.GitDirectory, repo.CommonDirectory, repo.Prefix = filepath.Clean(lines[0]), lines[1], lines[2], lines[3]
	if len(lines) == pathCount {
		return nil
	}
	repo.Head, err = oid.Parse(lines[pathCount])
	return err
}

// selectRemote prefers the branch's remote, then origin, then the first one.
func (repo *Repository) selectRemote() string {
	for _, name := range []string{repo.Config.Get("branch." + repo.Branch + ".remote"), "origin"} {
		if repo.Config.Get("remote."+name+".url") != "" {
			return name
		}
	}
	for _, setting := range repo.Config {
		if name, ok := strings.CutPrefix(setting.Key, "remote."); ok && strings.HasSuffix(name, ".url") {
			return strings.TrimSuffix(name, ".url")
		}
	}
	return "origin"
}

// Close ends the process that reads objects.
func (repo *Repository) Close() { repo.Objects.close() }

// GetGitDirectory returns the Git directory of this worktree alone.
func (repo *Repository) GetGitDirectory() string { return repo.GitDirectory }

// GetAbsolutePath converts a path in the repository to one on disk.
func (repo *Repository) GetAbsolutePath(path string) string {
	return filepath.Join(repo.Root, filepath.FromSlash(path))
}

// GetRelativePath converts a path in the repository to one that starts at the
// directory that Open was given.
func (repo *Repository) GetRelativePath(path string) string {
	return strings.Repeat("../", strings.Count(repo.Prefix, "/")) + path
}

// OpenWorktree returns the clone's working tree that is on branch, or nil
// if there is none. The caller must close it.
func (repo *Repository) OpenWorktree(ctx context.Context, branch string) (*Repository, error) {
	worktrees, err := repo.listWorktrees(ctx)
	for _, listed := range worktrees {
		if branch != "" && listed.branch == branch {
			return Open(ctx, listed.directory)
		}
	}
	return nil, err
}

// ReadID runs a git command that prints one object id. Exit code 1, which such
// commands use for "none", gives the zero id.
func ReadID(ctx context.Context, git gitcli.Runner, arguments ...string) (oid.ID, error) {
	output, err := git.Read(ctx, arguments...)
	if gitcli.HasExitCode(err, 1) {
		return oid.Zero, nil
	}
	if err != nil {
		return oid.Zero, err
	}
	return oid.Parse(output)
}

// ReadIDs runs a git command that prints one object id per line.
func ReadIDs(ctx context.Context, git gitcli.Runner, arguments ...string) ([]oid.ID, error) {
	output, err := git.Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	return ParseIDs(output)
}

// ParseIDs decodes object ids that white space separates.
func ParseIDs(text string) ([]oid.ID, error) {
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

// IsOnDisk reports whether path is a file or a symbolic link in the working tree, or cannot be examined.
func (repo *Repository) IsOnDisk(path string) bool {
	info, err := repo.GetWorktree().Lstat(path)
	return worktree.MayExist(err) && (err != nil || !info.IsDir())
}

// PostFunc sends body to a service of Git's HTTP protocol, and passes the reply to consume.
type PostFunc func(ctx context.Context, service string, body io.Reader, consume func(io.Reader) error) error

// LongPathsKey is the setting without which Git for Windows cannot access a path of 260 or more characters.
const LongPathsKey = "core.longpaths"

// NewRunner returns a runner for the working tree at directory that can access all of its paths.
func NewRunner(directory string) gitcli.Runner {
	return gitcli.Runner{Directory: directory}.WithSetting(LongPathsKey, "true")
}

// GetWorktree returns the directories that package worktree needs.
func (repo *Repository) GetWorktree() worktree.Worktree {
	return worktree.Worktree{Root: repo.Root, GitDirectory: repo.GitDirectory}
}

func IgnoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
