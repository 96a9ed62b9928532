package snapshot

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/attributes"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// indexLockTimeout outlasts the refresh of the index by an editor's "git status".
const indexLockTimeout = 10 * time.Second

// NewEntry returns the entry of file without stat data.
func NewEntry(file trees.File) gitindex.Entry {
	return gitindex.Entry{Path: file.Path, Mode: file.Mode, ID: file.ID}
}

// GetFile returns the version that entry stages, which is absent for a conflict.
func GetFile(entry gitindex.Entry) trees.File {
	if entry.Stage != 0 {
		return trees.File{Path: entry.Path}
	}
	return trees.File{Path: entry.Path, Mode: entry.Mode, ID: entry.ID}
}

// ReadIndex returns the index as Git sees it: in a sparse checkout, a file that is on disk has its own entry, without the bit skip-worktree.
func ReadIndex(repo *gitrepo.Repository) (*gitindex.Index, error) {
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	return revealPresentFiles(repo, index)
}

func revealPresentFiles(repo *gitrepo.Repository, index *gitindex.Index) (_ *gitindex.Index, err error) {
	if !IsSparse(repo) || repo.Config.IsTrue("sparse.expectfilesoutsideofpatterns") {
		return index, nil
	}
	for {
		var mutex sync.Mutex
		var present []gitindex.Entry
		var pathsInDirectories []string
		repo.GetWorktree().LstatEntries(index.Entries, func(entry *gitindex.Entry) bool { return entry.SkipWorktree },
			func(entry *gitindex.Entry, _ fs.FileInfo, statError error) {
				if !worktree.MayExist(statError) {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case statError != nil:
					err = newStatError(entry.Path, statError)
				case entry.Mode == object.ModeTree:
					pathsInDirectories = append(pathsInDirectories, entry.Path+".")
				default:
					present = append(present, *entry)
					present[len(present)-1].SkipWorktree = false
				}
			})
		if err == nil && len(present) > 0 {
			index, err = index.Replace(present, repo.Objects.ReadTree)
		}
		if err != nil || len(pathsInDirectories) == 0 {
			return index, err
		}
		if index, err = index.Expand(pathsInDirectories, repo.Objects.ReadTree); err != nil {
			return nil, err
		}
	}
}

func newStatError(path string, cause error) error {
	return fmt.Errorf("cannot tell whether %q has changed (%w); make it accessible and repeat the command", path, cause)
}

// DiffIndex returns the differences from HEAD to index.
func DiffIndex(repo *gitrepo.Repository, index *gitindex.Index) ([]gitindex.Difference, error) {
	root, err := repo.Trees.GetRoot(repo.Head)
	if err != nil {
		return nil, err
	}
	return index.DiffTree(root, repo.Objects.ReadTree)
}

// IndexUpdate holds the lock of the index. No process starts under that lock, so that a kill rarely leaves it.
type IndexUpdate struct {
	// Index was read under the lock.
	Index *gitindex.Index

	repo *gitrepo.Repository
	lock *gitindex.Lock
	// cone is nil unless the checkout has one.
	cone pathspec.Cone
}

// BeginIndexUpdate locks the index. The caller must release the result.
func BeginIndexUpdate(ctx context.Context, repo *gitrepo.Repository) (*IndexUpdate, error) {
	index, err := ReadIndex(repo)
	if err != nil {
		return nil, err
	}
	// Commit zeroes the size of each racy entry that was not read. That would make Git hash a large file, and erase the evidence of a placeholder.
	if _, err := compareEntries(ctx, repo, index, index.Entries, func(entry *gitindex.Entry) bool { return index.IsRacy(*entry) }, true); err != nil {
		return nil, err
	}
	// A mode change gives a placeholder a new ctime, for which the first pass omits it.
	mayBePlaceholder := func(entry *gitindex.Entry) bool {
		if !index.IsRacy(*entry) || entry.Stat.Size > lfspointer.MaxSize {
			return false
		}
		info, err := repo.GetWorktree().Lstat(entry.Path)
		return err == nil && !isSavedSince(entry, info, nil) && !entry.Stat.Matches(gitindex.NewStat(info))
	}
	if _, err := compareEntries(ctx, repo, index, index.Entries, mayBePlaceholder, false); err != nil {
		return nil, err
	}
	return lockIndex(ctx, repo, indexLockTimeout)
}

func lockIndex(ctx context.Context, repo *gitrepo.Repository, timeout time.Duration) (*IndexUpdate, error) {
	cone, _ := pathspec.ReadCone(repo) // Without a cone, no directory is collapsed.
	lock, err := repo.Index.Lock(ctx, timeout)
	if err != nil {
		return nil, err
	}
	index, err := revealPresentFiles(repo, lock.Index)
	if err != nil {
		lock.Release()
		return nil, err
	}
	return &IndexUpdate{index, repo, lock, cone}, nil
}

// Release leaves the index unchanged, unless Commit has succeeded.
func (u *IndexUpdate) Release() { u.lock.Release() }

// Commit applies edits as gitindex.Index.Replace does, and releases the lock if it succeeds. tree is the stored tree that
// the new index is most similar to, or zero for that of HEAD. An edit gets the stat data of its file if repo.Observations shows that
// the file still has its content. Otherwise it must have none, or that of the existing entry.
func (u *IndexUpdate) Commit(edits []gitindex.Entry, tree oid.ID) error {
	edits = slices.Clone(edits)
	worktree.RunInParallel(len(edits), func(position int) {
		edit := &edits[position]
		if info, err := u.repo.GetWorktree().Lstat(edit.Path); err == nil && edit.Stage == 0 {
			observed, recorded := u.repo.Observations.Find(edit.Path, info), gitindex.Entry{Stat: gitindex.NewStat(info)}
			if observed.ID == edit.ID && (!observed.IsProvisional || u.Index.IsRacy(recorded)) {
				edit.Stat = recorded.Stat
			}
		}
	})
	index, err := u.Index.Replace(edits, u.repo.Objects.ReadTree)
	if err == nil && tree.IsZero() {
		tree, err = u.repo.Trees.GetRoot(u.repo.Head)
	}
	if err == nil {
		index, err = index.CacheTrees(tree, u.repo.Objects.ReadTree)
	}
	if err != nil {
		return err
	}
	return u.lock.Commit(index.Collapse(func(directory string) bool { return u.cone != nil && !u.cone.HasDirectory(directory) }), u.isVerified)
}

// isVerified reports whether entry cannot hide an edit: its file has its content, or differs in a field that Git always compares.
func (u *IndexUpdate) isVerified(entry gitindex.Entry) bool {
	info, err := u.repo.GetWorktree().Lstat(entry.Path)
	if err != nil {
		return !worktree.MayExist(err)
	}
	stat, observed := gitindex.NewStat(info), u.repo.Observations.Find(entry.Path, info)
	return stat.Size != entry.Stat.Size || stat.Modified.Seconds != entry.Stat.Modified.Seconds || observed.ID == entry.ID && !observed.IsProvisional
}

// UpdateIndex applies edits in one IndexUpdate, and runs the user's hook.
func UpdateIndex(ctx context.Context, repo *gitrepo.Repository, edits []gitindex.Entry, tree oid.ID) error {
	update, err := BeginIndexUpdate(ctx, repo)
	if err != nil {
		return err
	}
	defer update.Release()
	if err := update.Commit(edits, tree); err != nil {
		return err
	}
	RunIndexHook(ctx, repo, false)
	return nil
}

// RunIndexHook follows an IndexUpdate. Like Git, it ignores a failure.
func RunIndexHook(ctx context.Context, repo *gitrepo.Repository, isCheckout bool) {
	_ = RunHook(ctx, repo, worktree.HookName, map[bool]string{false: "0", true: "1"}[isCheckout], "0")
}

// MayHaveHook returns false if the hook name is absent, or can only be one that does nothing here.
func MayHaveHook(repo *gitrepo.Repository, name string) bool {
	return repo.Config.Get("core.hookspath") != "" || repo.Config.HasSection("hook") ||
		!worktree.IsRedundantHook(filepath.Join(repo.CommonDirectory, "hooks", name))
}

// RunHook runs the hook name, if MayHaveHook.
func RunHook(ctx context.Context, repo *gitrepo.Repository, name string, arguments ...string) error {
	if !MayHaveHook(repo, name) {
		return nil
	}
	return repo.Git.Run(ctx, append([]string{"hook", "run", "--ignore-missing", name, "--"}, arguments...)...)
}

// ReadIndexedAttributes returns the attributes files of index.
func ReadIndexedAttributes(repo *gitrepo.Repository, index *gitindex.Index) attributes.ReadFunc {
	return func(path string) ([]byte, error) {
		entry, err := index.LookUp(path, repo.Objects.ReadTree)
		if err != nil || !entry.Mode.IsRegular() {
			return nil, err
		}
		return repo.Objects.ReadBlob(entry.ID)
	}
}

// CreateFilterIndex writes a temporary index at indexPath, with which Git converts files at a cost that depends only on their
// number. It has files, and the files of index that Git and Git LFS read for them. The returned runner uses it, and no hook.
func CreateFilterIndex(repo *gitrepo.Repository, git gitcli.Runner, indexPath string, index *gitindex.Index, files []trees.File) (gitcli.Runner, error) {
	var entries []gitindex.Entry
	for _, path := range append(lfsfiles.ListAttributesPaths(ListFilePaths(files)), object.LFSConfigName) {
		entry, err := index.LookUp(path, repo.Objects.ReadTree)
		if err != nil {
			return git, err
		}
		entries = append(entries, gitindex.Entry{Path: path, Mode: entry.Mode, ID: entry.ID})
	}
	for _, file := range files {
		entries = append(entries, NewEntry(file))
	}
	git = git.WithEnvironment("GIT_INDEX_FILE="+indexPath).WithSetting("core.hooksPath", indexPath+"-hooks")
	// Git 2.39 reads no attributes file outside the cone from an index.
	for _, key := range []string{"core.sparseCheckout", "core.fsmonitor", "core.splitIndex", "core.untrackedCache", "submodule.recurse"} {
		git = git.WithSetting(key, "false")
	}
	return git, gitindex.New(entries).WriteCopy(indexPath)
}
