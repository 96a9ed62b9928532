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
	"causal.example/causal/internal/sets"
)

// UnconfirmedChange is a change that the user may not have made.
type UnconfirmedChange struct {
	Change
	// IsWritten reports a version that a checkout has installed, as opposed to an unstaged delete.
	IsWritten bool
}

// ListUnconfirmedChanges returns those of changes that a killed applyWrite has installed, as its record shows, those
// of findInterruptedSwitch, and the unstaged deletes. It omits the paths that isNamed accepts, and adds submodules.
func ListUnconfirmedChanges(ctx context.Context, repo *gitrepo.Repository, changes []Change, isNamed func(path string) bool) ([]UnconfirmedChange, error) {
	changes = slices.DeleteFunc(slices.Clone(changes), func(change Change) bool { return change.isUnmerged || change.IsFlagged })
	isWritten, err := findUnfinishedWrites(ctx, repo)
	if err != nil {
		return nil, err
	}
	isSwitched, err := findInterruptedSwitch(ctx, repo, changes, isNamed)
	if err != nil {
		return nil, err
	}
	if len(isWritten) > 0 {
		submodules, err := listStagedSubmodules(repo)
		if err != nil {
			return nil, err
		}
		changes = append(changes, submodules...)
	}
	var unconfirmed []UnconfirmedChange
	for _, change := range changes {
		isInstalled := isWritten[change.Path] || isSwitched[change.Path]
		if (isInstalled || change.IsUnstagedDelete) && !isNamed(change.Path) {
			unconfirmed = append(unconfirmed, UnconfirmedChange{change, isInstalled})
		}
	}
	return unconfirmed, nil
}

// listStagedSubmodules returns the staged changes of submodules, which ListChanges omits.
func listStagedSubmodules(repo *gitrepo.Repository) (changes []Change, _ error) {
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	differences, err := DiffIndex(repo, index)
	for _, difference := range differences {
		if !difference.Committed.Mode.IsBlob() && !difference.Staged.Mode.IsBlob() {
			changes = append(changes, Change{Path: difference.Staged.Path, IsStaged: true})
		}
	}
	return changes, err
}

// findUnfinishedWrites returns the changed paths that have an unfinished write's version. If none has, it forgets those writes.
// It scans under the lock of the writes, because the caller's scan can be older than the record.
func findUnfinishedWrites(ctx context.Context, repo *gitrepo.Repository) (map[string]bool, error) {
	if trees, err := ReadUnfinishedWrites(repo); len(trees) == 0 {
		return nil, err
	}
	writeLock := NewWriteLock(repo)
	if _, err := writeLock.TryLockContext(ctx, LockRetryInterval); err != nil {
		return nil, err
	}
	defer writeLock.Close()
	trees, err := ReadUnfinishedWrites(repo)
	if err != nil || len(trees) == 0 {
		return nil, err
	}
	isLocal := repo.Objects.FindPresent(trees)
	trees = slices.DeleteFunc(trees, func(tree oid.ID) bool { return !isLocal[tree] })
	isWritten, err := findWrittenVersions(ctx, repo, trees)
	if err != nil || len(isWritten) > 0 {
		return isWritten, err
	}
	// The scan compares with repo.Head, so it proves nothing once HEAD has moved.
	if head, err := repo.Refs.ReadHead(ctx); err != nil || head.Commit != repo.Head {
		return nil, err
	}
	return nil, StoreUnfinishedWrites(repo, nil)
}

// findWrittenVersions returns the changed paths whose working or staged version is that of one of trees.
func findWrittenVersions(ctx context.Context, repo *gitrepo.Repository, trees []oid.ID) (map[string]bool, error) {
	changes, err := ListChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	submodules, err := listStagedSubmodules(repo)
	if err != nil {
		return nil, err
	}
	changes = slices.DeleteFunc(append(changes, submodules...), func(change Change) bool { return change.isUnmerged || change.IsFlagged })
	files, err := ExamineFiles(ctx, repo, ListChangedPaths(changes, func(Change) bool { return true }), false)
	if err != nil {
		return nil, err
	}
	isWritten := map[string]bool{}
	for position, file := range files {
		for _, tree := range trees {
			written, err := repo.Trees.LookUpInTree(tree, file.Path)
			if err != nil {
				return nil, err
			}
			// Outside the sparse checkout, and for a submodule, only the index has the version.
			isStaged := file.IsAbsent() && !changes[position].IsUnstaged && file.staged.ID == written.ID
			if isStaged || file.hasContentOf(repo, written.ID) {
				isWritten[file.Path] = true
			}
		}
	}
	return isWritten, nil
}

// StorePathspecs writes paths to a file for the Git options --pathspec-from-file and --pathspec-file-nul, and returns its path.
func StorePathspecs(repo *gitrepo.Repository, paths []string) (string, error) {
	content := ":(top,literal)" + strings.Join(paths, "\x00:(top,literal)") + "\x00"
	directory := filepath.Join(repo.GitDirectory, "causal-pathspecs")
	path := filepath.Join(directory, fmt.Sprintf("%.6x", sha256.Sum256([]byte(content))))
	return filepath.ToSlash(path), errors.Join(atomicfile.CreateDirectory(directory), atomicfile.WriteFile(path, []byte(content), 0o666))
}

// ListRestoreObstacles returns the user's files that "git restore" of paths would destroy:
// one in a directory that a file would replace, and one that a directory would replace.
func ListRestoreObstacles(repo *gitrepo.Repository, paths []string) ([]string, error) {
	isListed := sets.FromSlice(paths)
	var obstacles []string
	for _, restoredPath := range paths {
		if parent := repo.GetWorktree().FindNonDirectoryParent(restoredPath); parent != "" {
			obstacles = append(obstacles, parent)
		}
		if _, err := repo.GetWorktree().Lstat(restoredPath); !worktree.MayExist(err) {
			continue
		}
		root := repo.GetAbsolutePath(restoredPath)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				obstacles = append(obstacles, restoredPath+filepath.ToSlash(strings.TrimPrefix(path, root)))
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
