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
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo/ancestry"
	"causal.example/causal/internal/cli/user/gitrepo/attributes"
	"causal.example/causal/internal/cli/user/gitrepo/commits"
	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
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

	// GitDirectory is the Git directory of this worktree alone.
	GitDirectory string
	// Prefix is the starting directory relative to Root: empty or ending in "/".
	Prefix string
	// FetchBlobs, if set, replaces "git fetch" for the absent blobs of a partial clone.
	FetchBlobs func(ids []oid.ID) error
	// Observations has the working files that were hashed or written.
	Observations worktree.Observations
	// DownloadLFS, if set, stores the LFS objects that are the keys of bases. Each value is an earlier version, or zero.
	DownloadLFS func(ctx context.Context, bases map[lfspointer.Pointer]lfspointer.Pointer) error
	// PurgedLFS maps each lfspointer.Pointer that the server has refused as purged to that error.
	PurgedLFS sync.Map
	// ReportPlaceholder, if set, tells the user why the file at path has no content.
	ReportPlaceholder func(path string, cause error)
	// ReportHookFailure, if set, tells the user that the hook name has failed after a complete update.
	ReportHookFailure func(name string, cause error)
	// StartProgress, if set, shows how much of totalSize bytes was written to counter, until finish is called.
	StartProgress func(label string, totalSize int64) (counter io.Writer, finish func())
	// ListHeldPaths, if set, returns the paths of the working copy's locks, as far as the clone knows.
	ListHeldPaths func() ([]string, error)
	// RequestedPaths are those of a lock request in progress, which a checkout creates writable.
	RequestedPaths []string
	// Drafts caches, by commit, what package snapshot derives from it.
	Drafts sync.Map

	Objects  *objectdb.DB
	Refs     *refdb.Store
	Trees    *trees.Store
	Ancestry *ancestry.Graph
	Index    *gitindex.File
}

// Open returns the working copy that contains directory. It runs Git twice: for the directories and for the configuration.
func Open(ctx context.Context, directory string) (*Repository, error) {
	git := RestrictDiscovery(gitcli.Runner{Directory: directory})
	repo := &Repository{}
	var configRead errgroup.Group
	configRead.Go(func() (err error) { repo.Config, err = git.ReadConfig(ctx); return err })
	objectDirectory, indexPath, err := repo.locate(ctx, git)
	if err := cmp.Or(err, configRead.Wait()); err != nil {
		return nil, err
	}
	repo.Git = NewRunner(repo.Root)
	repo.Objects = objectdb.Open(objectDirectory, repo.newLazyFetch(ctx))
	repo.Refs = refdb.New(repo.Git, repo.GitDirectory, repo.CommonDirectory, repo.Config.Get("extensions.refstorage") == "reftable")
	repo.Trees, repo.Ancestry = trees.New(repo.Objects), ancestry.New(repo.Objects, repo.CommonDirectory)
	repo.Index = gitindex.NewFile(indexPath)
	head, err := repo.Refs.ReadHead(ctx)
	repo.Branch, repo.Head = head.Branch, head.Commit
	repo.Remote = repo.selectRemote()
	return repo, err
}

// locate finds the directories.
func (repo *Repository) locate(ctx context.Context, git gitcli.Runner) (objectDirectory, indexPath string, err error) {
	const pathCount = 6
	output, err := git.Read(ctx, "rev-parse", "--path-format=absolute",
		"--show-toplevel", "--git-dir", "--git-common-dir", "--show-prefix", "--git-path", "objects", "--git-path", "index")
	lines := strings.Split(output, "\n")
	if err != nil || len(lines) < pathCount {
		return "", "", fmt.Errorf("%w: %w", ErrNoWorkingCopy, err)
	}
	repo.Root, repo.GitDirectory, repo.CommonDirectory, repo.Prefix = filepath.Clean(lines[0]), lines[1], lines[2], lines[3]
	return lines[4], lines[5], nil
}

// newLazyFetch returns what fetches absent objects from the first promisor remote, or nil if the clone is not partial.
func (repo *Repository) newLazyFetch(ctx context.Context) objectdb.FetchFunc {
	promisor := repo.Config.Get("extensions.partialclone")
	for _, setting := range repo.Config {
		name, isRemote := strings.CutPrefix(setting.Key, "remote.")
		if name, isPromisor := strings.CutSuffix(name, ".promisor"); isRemote && isPromisor && gitcli.IsTrue(setting.Value) {
			promisor = cmp.Or(promisor, name)
		}
	}
	if promisor == "" {
		return nil
	}
	return func(objectType object.Type, ids []oid.ID) error {
		if repo.FetchBlobs != nil && promisor == repo.Remote && objectType == object.TypeBlob {
			return repo.FetchBlobs(ids)
		}
		// Without negotiation the server cannot take a blob for present because a commit is.
		return repo.Git.WithSetting("fetch.negotiationAlgorithm", "noop").WithInput(FormatIDLines(ids)).Run(ctx, "fetch",
			"--no-tags", "--no-write-fetch-head", "--no-recurse-submodules", "--no-auto-maintenance", "--filter=blob:none", "--stdin", "--", promisor)
	}
}

// GetCommitWriter returns what stores commits by the current user.
func (repo *Repository) GetCommitWriter() commits.Writer {
	return commits.Writer{Git: repo.Git, Config: repo.Config, Objects: repo.Objects}
}

// NewAttributeResolver evaluates the attributes names as Git does when it stores a working file.
func (repo *Repository) NewAttributeResolver(names ...string) (*gitattr.Resolver, error) {
	root, err := repo.Trees.GetRoot(repo.Head)
	if err != nil {
		return nil, err
	}
	readStaged := func(path string) ([]byte, error) {
		// Most directories have no attributes file, and HEAD shows that without a read of the whole index.
		if committed, err := repo.Trees.LookUpExact(root, path); err != nil || committed.IsAbsent() {
			return nil, err
		}
		index, err := repo.Index.Read()
		if err != nil {
			return nil, err
		}
		staged, err := index.LookUp(path, repo.Objects.ReadTree)
		if err != nil || !staged.Mode.IsRegular() {
			return nil, err
		}
		return repo.Objects.ReadBlob(staged.ID)
	}
	return attributes.NewResolver(repo.Config, repo.Root, repo.CommonDirectory, attributes.ReadFromDisk(repo.Root, readStaged), names...)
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
// if there is none.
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
	return oid.ParseAll(output)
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
// Like a push, the server and package objectdb, it ignores replacement refs.
// It syncs refs, loose objects and the index, which by default a power loss can leave empty.
func NewRunner(directory string) gitcli.Runner {
	git := gitcli.Runner{Directory: directory}.WithSetting(LongPathsKey, "true").WithSetting("core.useReplaceRefs", "false")
	return git.WithSetting("core.fsync", "all")
}

// GetWorktree returns the directories that package worktree needs.
func (repo *Repository) GetWorktree() worktree.Worktree {
	return worktree.Worktree{Root: repo.Root, GitDirectory: repo.GitDirectory}
}

// IgnoreAbsence returns err unless it reports an absent file.
func IgnoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// LookUpAttributes returns the states of the attributes names for each of paths, as NewAttributeResolver evaluates them.
func (repo *Repository) LookUpAttributes(ctx context.Context, paths []string, names ...string) (map[string][]gitattr.State, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	resolver, err := repo.NewAttributeResolver(names...)
	if err != nil {
		return nil, err
	}
	statesByPath := make(map[string][]gitattr.State, len(paths))
	for _, path := range paths {
		if statesByPath[path], err = resolver.Lookup(path); err != nil {
			return nil, err
		}
	}
	return statesByPath, ctx.Err()
}
