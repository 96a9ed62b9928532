package workcopy

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// listStagedLeftovers returns the paths of changes that a checkout has staged, if it was interrupted before it moved HEAD.
func (c *Copy) listStagedLeftovers(ctx context.Context, changes []Change) ([]string, error) {
	// A later save is the user's own, and the advice for a leftover would discard it.
	isSaved := MatchFiles(listChangedPaths(changes, func(change Change) bool { return change.isUnstaged && c.IsOnDisk(change.Path) }))
	paths := listChangedPaths(changes, func(change Change) bool { return change.IsStaged && !isSaved(change.Path) })
	if len(paths) == 0 || c.Head.IsZero() || c.hasUncommittedOperation() {
		return nil, nil
	}
	if isCheckout, err := c.isIndexOfAnotherCommit(ctx); !isCheckout {
		return nil, err
	}
	return paths, nil
}

// isIndexOfAnotherCommit reports whether the index caches the root tree of a ref's tip or a recent commit, as after a checkout,
// and no other command explains that. Staging a file invalidates the cache, so equal content is not sufficient. It reads no tree.
func (c *Copy) isIndexOfAnotherCommit(ctx context.Context) (bool, error) {
	indexTree, err := c.GetWorktree().ReadCachedRootTree()
	if err != nil || indexTree.IsZero() {
		return false, err
	}
	// "git stash pop --index" records its result there.
	mergedTree, err := readID(ctx, c.Git, "rev-parse", "--verify", "--quiet", "AUTO_MERGE")
	if err != nil || mergedTree == indexTree {
		return false, err
	}
	resetTrees, err := c.listResetTrees(ctx)
	if err != nil || slices.Contains(resetTrees, indexTree) {
		return false, err
	}
	for _, walkOption := range []string{onlyTipsOption, fmt.Sprint("--max-count=", maxComparedCommits)} {
		if trees, err := c.listRefTrees(ctx, walkOption); err != nil || slices.Contains(trees, indexTree) {
			return err == nil, err
		}
	}
	return false, nil
}

// recordInterruptedCheckout adds the tree that satisfies isIndexOfAnotherCommit to the unfinished
// writes, because the next change of the index erases that evidence. The caller holds the write lock.
func (c *Copy) recordInterruptedCheckout(ctx context.Context) error {
	indexTree, err := c.GetWorktree().ReadCachedRootTree()
	if err != nil || indexTree.IsZero() || c.Head.IsZero() {
		return err
	}
	if headTree, err := c.GetTreeID(c.Head); err != nil || headTree == indexTree || c.hasUncommittedOperation() {
		return err
	}
	if isCheckout, err := c.isIndexOfAnotherCommit(ctx); !isCheckout {
		return err
	}
	unfinished, err := c.readUnfinishedWrites()
	if err != nil || slices.Contains(unfinished, indexTree) {
		return err
	}
	return c.storeUnfinishedWrites(append(unfinished, indexTree))
}

// invalidateCachedRoot keeps the staged changes that a finished checkout of newHead has preserved
// from satisfying isIndexOfAnotherCommit. A failure can only cause a needless question.
func (c *Copy) invalidateCachedRoot(ctx context.Context, newHead oid.ID) {
	if newHead.IsZero() {
		return
	}
	indexTree, _ := c.GetWorktree().ReadCachedRootTree()
	if headTree, err := c.GetTreeID(newHead); err == nil && !indexTree.IsZero() && indexTree != headTree {
		// Removing a path invalidates the directories above it, even if the index lacks it.
		_ = c.Git.Run(ctx, "update-index", "--force-remove", "--", ".causal-absent-"+indexTree.String())
	}
}

// hasUncommittedOperation reports an operation that stages files on purpose, including "git cherry-pick --no-commit".
func (c *Copy) hasUncommittedOperation() bool {
	_, err := os.Stat(filepath.Join(c.gitDirectory, "MERGE_MSG"))
	return err == nil || c.GetAbortableOperation() != ""
}

// listResetTrees returns the trees that "git reset --soft" may have left in the index:
// those that HEAD had before each of its last moves, as far back as resets made these.
func (c *Copy) listResetTrees(ctx context.Context) ([]oid.ID, error) {
	const maxResetCount = 100
	output, err := c.Git.Read(ctx, "log", "--walk-reflogs", fmt.Sprint("--max-count=", maxResetCount),
		"--no-show-signature", "--format=%T %gs", "HEAD", "--")
	if err != nil {
		return nil, err
	}
	if output == "" { // HEAD has no reflog.
		tree, err := readID(ctx, c.Git, "rev-parse", "--verify", "--quiet", "ORIG_HEAD^{tree}")
		return []oid.ID{tree}, err
	}
	var trees []oid.ID
	for line := range strings.Lines(output) {
		treeName, subject, _ := strings.Cut(strings.TrimSpace(line), " ")
		tree, err := oid.Parse(treeName)
		if trees = append(trees, tree); err != nil || !strings.HasPrefix(subject, "reset:") {
			return trees, err
		}
	}
	return trees, nil
}

// ListRestoreObstacles returns the user's files that "git restore" of leftovers would destroy: one at the path of a staged
// delete, which Git may ignore, one in a directory that a file would replace, and one that a directory would replace.
func (c *Copy) ListRestoreObstacles(leftovers []Change) ([]string, error) {
	isLeftover := map[string]bool{}
	for _, leftover := range leftovers {
		isLeftover[leftover.Path] = isLeftover[leftover.Path] || !leftover.isStagedDelete
	}
	var obstacles []string
	for _, leftover := range leftovers {
		if parent := c.GetWorktree().FindNonDirectoryParent(leftover.Path); parent != "" {
			obstacles = append(obstacles, parent)
		}
		if _, err := c.GetWorktree().Lstat(leftover.Path); err != nil {
			continue
		}
		root := c.GetAbsolutePath(leftover.Path)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				obstacles = append(obstacles, leftover.Path+filepath.ToSlash(strings.TrimPrefix(path, root)))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	obstacles = slices.DeleteFunc(obstacles, func(path string) bool { return isLeftover[path] })
	return slices.Compact(slices.Sorted(slices.Values(obstacles))), nil
}
