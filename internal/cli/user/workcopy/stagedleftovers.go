package workcopy

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// listStagedLeftovers returns the paths of changes that a checkout may have staged before it was interrupted, without moving HEAD.
// Every file in which its target differs from HEAD is then staged. A user can stage the same files, so that is not sufficient:
// the index must also cache a tree of the target, or have several files of a ref's tip and another change that has invalidated the cache.
func (c *Copy) listStagedLeftovers(ctx context.Context, changes []Change) ([]string, error) {
	if c.Head.IsZero() || !slices.ContainsFunc(changes, func(change Change) bool { return change.IsStaged }) || c.hasUncommittedOperation() {
		return nil, nil
	}
	comparison, err := c.newStagedComparison(ctx)
	if err != nil {
		return nil, err
	}
	var leftovers []File
	isCompared := map[oid.ID]bool{}
	for _, walkOption := range []string{onlyTipsOption, fmt.Sprint("--max-count=", maxComparedCommits)} {
		trees, err := c.listRefTrees(ctx, walkOption)
		if err != nil {
			return nil, err
		}
		for _, tree := range trees {
			if isCompared[tree] {
				continue
			}
			isCompared[tree] = true
			var match stagedMatch
			isCovered, err := comparison.compareEntries(File{Mode: object.ModeTree, ID: trees[0]}, File{Mode: object.ModeTree, ID: tree}, &match)
			if err != nil {
				return nil, err
			}
			mayBeInvalidated := walkOption == onlyTipsOption && len(match.files) > 1 && len(match.files) < len(comparison.staged)
			if isCovered && (match.hasCachedTree || mayBeInvalidated) {
				leftovers = append(leftovers, match.files...)
			}
		}
	}
	leftovers, err = comparison.removeResetFiles(ctx, leftovers)
	// A later save is the user's own, and the advice for a leftover would discard it.
	isSaved := MatchFiles(listChangedPaths(changes, func(change Change) bool { return change.isUnstaged && c.IsOnDisk(change.Path) }))
	return slices.DeleteFunc(listFilePaths(leftovers), isSaved), err
}

// hasUncommittedOperation reports an operation that stages files on purpose, including "git cherry-pick --no-commit".
func (c *Copy) hasUncommittedOperation() bool {
	_, err := os.Stat(filepath.Join(c.gitDirectory, "MERGE_MSG"))
	return err == nil || c.GetAbortableOperation() != ""
}

// removeResetFiles removes from files those that "git reset --soft" has left staged, if a reset has made the last move of HEAD.
func (s stagedComparison) removeResetFiles(ctx context.Context, files []File) ([]File, error) {
	c := s.workingCopy
	if len(files) == 0 {
		return nil, nil
	}
	subject, err := c.Git.Read(ctx, "log", "--walk-reflogs", "--max-count=1", "--no-show-signature", "--format=%gs", "HEAD", "--")
	if err != nil || (subject != "" && !strings.HasPrefix(subject, "reset:")) {
		return files, err
	}
	previousHead, err := c.ResolveCommit(ctx, "ORIG_HEAD")
	if err != nil || previousHead.IsZero() {
		return files, err
	}
	headTree, headError := c.GetTreeID(c.Head)
	previousTree, previousError := c.GetTreeID(previousHead)
	if err := cmp.Or(headError, previousError); err != nil {
		return nil, err
	}
	var match stagedMatch
	isCovered, err := s.compareEntries(File{Mode: object.ModeTree, ID: headTree}, File{Mode: object.ModeTree, ID: previousTree}, &match)
	isReset := indexByPath(match.files)
	return slices.DeleteFunc(files, func(file File) bool { return isCovered && isReset[file.Path] == file }), err
}

// stagedComparison compares the staged changes with the differences between HEAD and other trees.
type stagedComparison struct {
	workingCopy *Copy
	staged      map[string]File
	// isChanged has the paths of staged and their ancestors.
	isChanged map[string]bool
	isCached  map[oid.ID]bool
}

// stagedMatch is what the staged changes have of one tree.
type stagedMatch struct {
	files         []File
	hasCachedTree bool
}

func (c *Copy) newStagedComparison(ctx context.Context) (stagedComparison, error) {
	staged, err := c.listStagedFiles(ctx, c.gitDirectory)
	if err != nil {
		return stagedComparison{}, err
	}
	isCached, err := c.GetWorktree().ReadCachedTrees()
	return stagedComparison{c, indexByPath(staged), collectAncestors(listFilePaths(staged)), isCached}, err
}

// compareEntries reports whether each file that differs between committed and target, two entries
// at target.Path, has a staged change. It adds those that are staged as in target to match.
func (s stagedComparison) compareEntries(committed, target File, match *stagedMatch) (isCovered bool, _ error) {
	if (committed.ID == target.ID && committed.Mode == target.Mode) || committed.Mode == object.ModeGitlink || target.Mode == object.ModeGitlink {
		return true, nil
	}
	if !s.isChanged[target.Path] {
		return false, nil
	}
	if committed.Mode.IsBlob() || target.Mode.IsBlob() {
		staged, isStaged := s.staged[target.Path]
		if !isStaged {
			return false, nil
		}
		if staged.ID == target.ID || (staged.IsAbsent() && target.Mode == object.ModeTree) {
			match.files = append(match.files, staged)
		}
	}
	match.hasCachedTree = match.hasCachedTree || s.isCached[target.ID]
	children := map[string][2]File{}
	for side, directory := range []File{committed, target} {
		if directory.Mode != object.ModeTree {
			continue
		}
		err := s.workingCopy.visitChildren(directory, func(child File) error {
			pair := children[child.Path]
			pair[side], pair[1-side].Path = child, child.Path
			children[child.Path] = pair
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	for _, pair := range children {
		if isCovered, err := s.compareEntries(pair[0], pair[1], match); !isCovered {
			return false, err
		}
	}
	return true, nil
}
