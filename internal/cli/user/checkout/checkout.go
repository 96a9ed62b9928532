// Package checkout updates the files, the index and HEAD together. An update refuses to overwrite uncommitted
// changes. An interrupted one leaves the branch at its old commit or at its new one, and can be repeated.
package checkout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// treeWrite is a change of the working tree and the index.
type treeWrite struct {
	// tree has the new versions. It is zero if the index has them already.
	tree oid.ID
	// snapshot is from before the caller's check for local changes. A file that was saved since then blocks the write.
	snapshot snapshot.FileStates
	// checkOut runs git on the temporary tree and index, and returns the entries that the working tree must get.
	checkOut func(git gitcli.Runner) ([]gitrepo.File, error)
	// newHead, unless it is zero, becomes the commit of the current branch.
	newHead oid.ID
	// finish, if set, runs before the write counts as finished.
	finish func() error
}

// applyWrite changes all of the files, the index and the branch, or none of them. It returns a *BlockedError if a file is in the way.
func applyWrite(ctx context.Context, repo *gitrepo.Repository, write treeWrite) error {
	writeLock := snapshot.NewWriteLock(repo)
	if _, err := writeLock.TryLockContext(ctx, snapshot.LockRetryInterval); err != nil {
		return err
	}
	defer writeLock.Close()
	directory := filepath.Join(repo.GitDirectory, snapshot.WriteDirectoryName)
	installer := fileInstaller{
		repo: repo, snapshot: write.snapshot,
		source: worktree.Worktree{Root: filepath.Join(directory, "new")}, backupDirectory: directory,
	}
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(installer.source.Root, 0o777)); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	index, err := snapshot.CopyIndex(repo, directory)
	if err != nil {
		return err
	}
	// Git compares a racily clean entry with its file when it writes an index, and the temporary tree has no such file.
	// The setting keeps a file outside the cone from counting as checked out.
	if err := refreshIndex(ctx, index.ConfigureGit(repo.Git).WithSetting("sparse.expectFilesOutsideOfPatterns", "true")); err != nil {
		return err
	}
	git := index.ConfigureGit(gittransfer.WithProgress(repo)).WithEnvironment("GIT_DIR="+repo.GitDirectory, "GIT_WORK_TREE="+installer.source.Root)
	git.Directory = installer.source.Root
	files, err := write.checkOut(git.WithSetting("submodule.recurse", "false"))
	if err != nil {
		return err
	}
	if err := verifyCheckedOut(ctx, repo, installer.source, files); err != nil {
		return err
	}
	if err := installWrite(ctx, repo, write, index, &installer, files); err != nil {
		return err
	}
	if len(installer.installed) == 0 {
		return nil
	}
	// Adding or removing a link changes the ctime, and commands such as "git reset --merge" then take the file for
	// edited. If another program holds the index, the next "git status" refreshes it.
	_ = os.RemoveAll(directory)
	_ = refreshIndex(ctx, repo.Git)
	return nil
}

func refreshIndex(ctx context.Context, git gitcli.Runner) error {
	return git.Run(ctx, "update-index", "-q", "--unmerged", "--ignore-submodules", "--refresh")
}

// verifyCheckedOut checks that source has each of files that is in the cone, and all bytes of each LFS object.
func verifyCheckedOut(ctx context.Context, repo *gitrepo.Repository, source worktree.Worktree, files []gitrepo.File) error {
	cone, err := pathspec.ReadCone(ctx, repo)
	hasCone := err == nil
	if !hasCone && !errors.Is(err, pathspec.ErrSparsePatterns) {
		return err
	}
	var written []gitrepo.File
	sizes := map[string]int64{}
	for _, file := range files {
		if info, err := source.Lstat(file.Path); err == nil {
			written, sizes[file.Path] = append(written, file), info.Size()
		} else if file.Mode.IsBlob() && hasCone && cone.HasFile(file.Path) {
			return fmt.Errorf("git did not write %q: %w", file.Path, err)
		}
	}
	pointerFiles, err := lfsfiles.SelectPointerFiles(ctx, repo, written)
	for _, file := range pointerFiles {
		if size := sizes[file.Path]; !file.AcceptsSize(size) && !snapshot.IsPlaceholderIn(source, file.File) {
			return fmt.Errorf("git wrote %d bytes of %q; expected %d", size, file.Path, file.Pointer.Size)
		}
	}
	return err
}

// installWrite holds Git's locks of the branch and the index, so that no other program commits a part of the write.
func installWrite(ctx context.Context, repo *gitrepo.Repository, write treeWrite, index *snapshot.IndexCopy, installer *fileInstaller, files []gitrepo.File) error {
	finish := write.finish
	if !write.newHead.IsZero() {
		transaction, err := prepareHeadUpdate(ctx, repo, write.newHead)
		if err != nil {
			return err
		}
		defer transaction.close()
		finish = func() error { return transaction.commit(context.WithoutCancel(ctx)) }
	}
	if err := index.LockOriginal(ctx); err != nil {
		return err
	}
	defer index.UnlockOriginal()
	unfinished, err := snapshot.ReadUnfinishedWrites(repo)
	if err != nil {
		return err
	}
	if err := snapshot.StoreUnfinishedWrites(repo, append(unfinished, write.tree)); err != nil {
		return err
	}
	if err = installer.installFiles(files); err == nil {
		err = index.ReplaceOriginal()
	}
	if err != nil {
		if rollbackError := installer.rollBack(); rollbackError != nil {
			return fmt.Errorf("the working tree is partly updated (%s); repeat the command: %w", err.Error(), rollbackError)
		}
		return errors.Join(err, snapshot.StoreUnfinishedWrites(repo, unfinished))
	}
	if finish != nil {
		if err := finish(); err != nil {
			return err
		}
	}
	return snapshot.StoreUnfinishedWrites(repo, slices.DeleteFunc(unfinished, func(tree oid.ID) bool { return tree == write.tree }))
}

// runCheckoutHook runs post-checkout as Git does after it has moved HEAD from oldHead.
func runCheckoutHook(ctx context.Context, repo *gitrepo.Repository, oldHead oid.ID) error {
	return repo.Git.Run(ctx, "hook", "run", "--ignore-missing", "post-checkout", "--", oldHead.String(), repo.Head.String(), "1")
}

// HasUnfinishedWrite reports whether a killed command may have left files of its write.
func HasUnfinishedWrite(repo *gitrepo.Repository) bool {
	trees, _ := snapshot.ReadUnfinishedWrites(repo) // ListUnconfirmedChanges reports an unreadable record.
	return len(trees) > 0
}
