package workcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Git overwrites files long after it has checked them, leaves them missing or truncated if it stops, and
// can exit with 0 after a failed write. So it never writes the working tree of a finished clone. It writes an empty
// temporary tree and a copy of the index, and applyWrite renames the results into the working copy.

// Entries of the Git directory.
const (
	writeDirectoryName = "causal-write"
	writeLockName      = "causal-write.lock"
	// unfinishedWritesName has one line for each tree whose files a killed command may have partly installed.
	unfinishedWritesName = "causal-write.unfinished"
)

const lockRetryInterval = 20 * time.Millisecond

// treeWrite is a change of the working tree and the index.
type treeWrite struct {
	// tree has the new versions. It is zero if the index has them already.
	tree oid.ID
	// snapshot is from before the caller's check for local changes. A file that was saved since then blocks the write.
	snapshot fileSnapshot
	// checkOut runs git on the temporary tree and index, and returns the entries that the working tree must get.
	checkOut func(git gitcli.Runner) ([]File, error)
	// newHead, unless it is zero, becomes the commit of the current branch.
	newHead oid.ID
	// finish, if set, runs before the write counts as finished.
	finish func() error
}

// applyWrite changes all of the files, the index and the branch, or none of them. It returns a *BlockedError if a file is in the way.
func (c *Copy) applyWrite(ctx context.Context, write treeWrite) error {
	writeLock := c.newWriteLock()
	if _, err := writeLock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return err
	}
	defer writeLock.Close()
	directory := filepath.Join(c.gitDirectory, writeDirectoryName)
	installer := fileInstaller{
		workingCopy: c, snapshot: write.snapshot,
		source: worktree.Worktree{Root: filepath.Join(directory, "new")}, backupDirectory: directory,
	}
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(installer.source.Root, 0o777)); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	index, err := c.copyIndex(directory)
	if err != nil {
		return err
	}
	// Git compares a racily clean entry with its file when it writes an index, and the temporary tree has no such file.
	// The setting keeps a file outside the cone from counting as checked out.
	if err := refreshIndex(ctx, index.configureGit(c.Git).WithSetting("sparse.expectFilesOutsideOfPatterns", "true")); err != nil {
		return err
	}
	git := index.configureGit(c.withProgress()).WithEnvironment("GIT_DIR="+c.gitDirectory, "GIT_WORK_TREE="+installer.source.Root)
	git.Directory = installer.source.Root
	files, err := write.checkOut(git.WithSetting("submodule.recurse", "false"))
	if err != nil {
		return err
	}
	if err := c.verifyCheckedOut(ctx, installer.source, files); err != nil {
		return err
	}
	if err := c.installWrite(ctx, write, index, &installer, files); err != nil {
		return err
	}
	if len(installer.installed) == 0 {
		return nil
	}
	// Adding or removing a link changes the ctime, and commands such as "git reset --merge" then take the file for
	// edited. If another program holds the index, the next "git status" refreshes it.
	_ = os.RemoveAll(directory)
	_ = refreshIndex(ctx, c.Git)
	return nil
}

func refreshIndex(ctx context.Context, git gitcli.Runner) error {
	return git.Run(ctx, "update-index", "-q", "--unmerged", "--ignore-submodules", "--refresh")
}

func (c *Copy) newWriteLock() *flock.Flock {
	return flock.New(filepath.Join(c.gitDirectory, writeLockName), flock.SetPermissions(0o666))
}

// verifyCheckedOut checks that source has each of files that is in the cone, and all bytes of each LFS object.
func (c *Copy) verifyCheckedOut(ctx context.Context, source worktree.Worktree, files []File) error {
	cone, err := c.ReadCone(ctx)
	hasCone := err == nil
	if !hasCone && !errors.Is(err, ErrSparsePatterns) {
		return err
	}
	var written []File
	sizes := map[string]int64{}
	for _, file := range files {
		if info, err := source.Lstat(file.Path); err == nil {
			written, sizes[file.Path] = append(written, file), info.Size()
		} else if file.Mode.IsBlob() && hasCone && cone.HasFile(file.Path) {
			return fmt.Errorf("git did not write %q: %w", file.Path, err)
		}
	}
	pointerFiles, err := c.SelectPointerFiles(ctx, written)
	for _, file := range pointerFiles {
		if size := sizes[file.Path]; !file.acceptsSize(size) && !isPlaceholderIn(source, file.File) {
			return fmt.Errorf("git wrote %d bytes of %q; expected %d", size, file.Path, file.Pointer.Size)
		}
	}
	return err
}

// installWrite holds Git's locks of the branch and the index, so that no other program commits a part of the write.
func (c *Copy) installWrite(ctx context.Context, write treeWrite, index *indexCopy, installer *fileInstaller, files []File) error {
	finish := write.finish
	if !write.newHead.IsZero() {
		transaction, err := c.prepareHeadUpdate(ctx, write.newHead)
		if err != nil {
			return err
		}
		defer transaction.close()
		finish = func() error { return transaction.commit(context.WithoutCancel(ctx)) }
	}
	if err := index.lockOriginal(ctx); err != nil {
		return err
	}
	defer index.unlockOriginal()
	unfinished, err := c.readUnfinishedWrites()
	if err != nil {
		return err
	}
	if err := c.storeUnfinishedWrites(append(unfinished, write.tree)); err != nil {
		return err
	}
	if err = installer.installFiles(files); err == nil {
		err = index.replaceOriginal()
	}
	if err != nil {
		if rollbackError := installer.rollBack(); rollbackError != nil {
			return fmt.Errorf("the working tree is partly updated (%s); repeat the command: %w", err.Error(), rollbackError)
		}
		return errors.Join(err, c.storeUnfinishedWrites(unfinished))
	}
	if finish != nil {
		if err := finish(); err != nil {
			return err
		}
	}
	return c.storeUnfinishedWrites(slices.DeleteFunc(unfinished, func(tree oid.ID) bool { return tree == write.tree }))
}

func (c *Copy) readUnfinishedWrites() ([]oid.ID, error) {
	content, err := os.ReadFile(filepath.Join(c.gitDirectory, unfinishedWritesName))
	if err != nil {
		return nil, ignoreAbsence(err)
	}
	return parseIDs(string(content))
}

func (c *Copy) storeUnfinishedWrites(trees []oid.ID) error {
	path := filepath.Join(c.gitDirectory, unfinishedWritesName)
	if trees = slices.DeleteFunc(slices.Clone(trees), oid.ID.IsZero); len(trees) == 0 {
		return ignoreAbsence(os.Remove(path))
	}
	return atomicfile.WriteFile(path, []byte(formatIDLines(trees)), 0o666)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// runCheckoutHook runs post-checkout as Git does after it has moved HEAD from oldHead.
func (c *Copy) runCheckoutHook(ctx context.Context, oldHead oid.ID) error {
	return c.Git.Run(ctx, "hook", "run", "--ignore-missing", "post-checkout", "--", oldHead.String(), c.Head.String(), "1")
}

// HasUnfinishedWrite reports whether a killed command may have left files of its write.
func (c *Copy) HasUnfinishedWrite() bool {
	trees, _ := c.readUnfinishedWrites() // ListUnconfirmedChanges reports an unreadable record.
	return len(trees) > 0
}
