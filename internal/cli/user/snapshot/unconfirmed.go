package snapshot

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// ListUnconfirmedChanges returns those of changes that a killed applyWrite has installed, as its record shows, and the
// unstaged deletes. Stock Git keeps no record of an interrupted checkout, which removes files before it writes any.
func ListUnconfirmedChanges(ctx context.Context, repo *gitrepo.Repository, changes []Change) ([]Change, error) {
	changes = slices.DeleteFunc(slices.Clone(changes), func(change Change) bool { return change.isUnmerged || change.IsFlagged })
	isWritten, err := findUnfinishedWrites(ctx, repo, changes)
	return slices.DeleteFunc(changes, func(change Change) bool { return !change.IsMissing && !isWritten[change.Path] }), err
}

// findUnfinishedWrites returns the paths of changes that have an unfinished write's version. If none has, it forgets those writes.
func findUnfinishedWrites(ctx context.Context, repo *gitrepo.Repository, changes []Change) (map[string]bool, error) {
	isWritten := map[string]bool{}
	if trees, err := ReadUnfinishedWrites(repo); len(trees) == 0 {
		return isWritten, err
	}
	writeLock := NewWriteLock(repo)
	if _, err := writeLock.TryLockContext(ctx, LockRetryInterval); err != nil {
		return nil, err
	}
	defer writeLock.Close()
	trees, err := ReadUnfinishedWrites(repo)
	if err != nil {
		return nil, err
	}
	isLocal := repo.Objects.FindPresent(trees)
	trees = slices.DeleteFunc(trees, func(tree oid.ID) bool { return !isLocal[tree] })
	working, err := ReadWorkingFiles(ctx, repo, ListChangedPaths(changes, func(Change) bool { return true }), false)
	if err != nil {
		return nil, err
	}
	for _, file := range working {
		for _, tree := range trees {
			written, err := repo.Trees.LookUpInTree(tree, file.Path)
			if err != nil {
				return nil, err
			}
			if written.ID == file.ID {
				isWritten[file.Path] = true
			}
		}
	}
	if len(isWritten) > 0 {
		return isWritten, nil
	}
	return isWritten, StoreUnfinishedWrites(repo, nil)
}

// StorePathspecs writes paths to a file for the Git options --pathspec-from-file and --pathspec-file-nul, and returns its path.
func StorePathspecs(repo *gitrepo.Repository, paths []string) (string, error) {
	content := ":(top,literal)" + strings.Join(paths, "\x00:(top,literal)") + "\x00"
	directory := filepath.Join(repo.GitDirectory, "causal-pathspecs")
	path := filepath.Join(directory, fmt.Sprintf("%.6x", sha256.Sum256([]byte(content))))
	return filepath.ToSlash(path), errors.Join(atomicfile.CreateDirectory(directory), atomicfile.WriteFile(path, []byte(content), 0o666))
}

// ListRestoreObstacles returns the user's files that "git restore" of changes would destroy:
// one in a directory that a file would replace, and one that a directory would replace.
func ListRestoreObstacles(repo *gitrepo.Repository, changes []Change) ([]string, error) {
	isListed := map[string]bool{}
	for _, change := range changes {
		isListed[change.Path] = true
	}
	var obstacles []string
	for _, change := range changes {
		if parent := repo.GetWorktree().FindNonDirectoryParent(change.Path); parent != "" {
			obstacles = append(obstacles, parent)
		}
		if _, err := repo.GetWorktree().Lstat(change.Path); !worktree.MayExist(err) {
			continue
		}
		root := repo.GetAbsolutePath(change.Path)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				obstacles = append(obstacles, change.Path+filepath.ToSlash(strings.TrimPrefix(path, root)))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	obstacles = slices.DeleteFunc(obstacles, func(path string) bool { return isListed[path] })
	return sliceutil.ListDistinct(obstacles), nil
}
