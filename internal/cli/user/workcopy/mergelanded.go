package workcopy

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// Git merges net diffs from the merge base. If both sides have a change that the base lacks,
// and one side has undone it, Git's result has the change again. These functions correct that
// result for mergeable files. The server's plan decides the others by their chains.

// CommitFilter reports whether a commit is the user's work for the branch that is being merged. A
// cherry-pick between two published branches is not, so no merge spreads its revert without a conflict.
type CommitFilter func(oid.ID) (bool, error)

// MatchAllCommits is the CommitFilter for a merge of a branch with its own pushed commits.
func MatchAllCommits(oid.ID) (bool, error) { return true, nil }

// MergeLandedWork is MergeCommits for sides of which theirs may have a part of the work that isOwn selects.
func (c *Copy) MergeLandedWork(ctx context.Context, ours, theirs oid.ID, isOwn CommitFilter) (Merge, error) {
	merge, err := c.MergeCommits(ctx, ours, theirs)
	if err != nil || merge.Base.IsZero() {
		return merge, err
	}
	pairs, err := c.findCopies(ctx, ours, theirs)
	if err != nil {
		return merge, err
	}
	exact, err := c.mergeOverCopies(ctx, merge, pairs, isOwn)
	if err != nil {
		return merge, err
	}
	if merge.copiesBase, merge.copiedCommits = exact.copiesBase, exact.copiedCommits; !merge.copiesBase.IsZero() {
		paths, err := c.ListDifferentPaths(ctx, merge.Tree, exact.Tree)
		if err == nil {
			err = c.addRenamedEditConflicts(ctx, &exact, paths)
		}
		if err != nil {
			return merge, err
		}
		copiedPaths, err := c.ListDifferentPaths(ctx, merge.Base, merge.copiesBase)
		if err != nil {
			return merge, err
		}
		// A conflict that no copy affects differs only in the labels of its markers.
		isCopied, isGitConflict, isConflict := MatchFiles(copiedPaths), MatchFiles(merge.Conflicts), MatchFiles(exact.Conflicts)
		paths = slices.DeleteFunc(slices.Concat(paths, merge.Conflicts, exact.Conflicts), func(path string) bool {
			return isGitConflict(path) && isConflict(path) && !isCopied(path)
		})
		if err := c.takeResults(ctx, &merge, exact, paths); err != nil {
			return merge, err
		}
	}
	err = c.mergeRepeatedChanges(ctx, &merge, ours, pairs, isOwn)
	return merge, err
}

// ListDroppedReverts returns the paths at which the index has Git's merge of theirs, and a merge commit by commit differs or conflicts.
func (c *Copy) ListDroppedReverts(ctx context.Context, theirs oid.ID) (paths []string, _ error) {
	exact, err := c.MergeLandedWork(ctx, c.Head, theirs, MatchAllCommits)
	if err == nil {
		err = c.AddIncomingRevertConflicts(ctx, &exact)
	}
	if err != nil || len(exact.Corrected) == 0 {
		return nil, err
	}
	plain, mergeError := c.MergeCommits(ctx, c.Head, theirs)
	staged, readError := c.readStagedFiles(ctx, exact.Corrected)
	if err := cmp.Or(mergeError, readError); err != nil {
		return nil, err
	}
	isGitConflict, isConflict := MatchFiles(plain.Conflicts), MatchFiles(exact.Conflicts)
	for index, path := range exact.Corrected {
		gitResult, gitError := c.LookUpInTree(plain.Tree, path)
		expected, expectedError := c.LookUpInTree(exact.Tree, path)
		if err := cmp.Or(gitError, expectedError); err != nil {
			return nil, err
		}
		isDifferent := !isGitConflict(path) && staged[index].ID == gitResult.ID && (expected.ID != gitResult.ID || isConflict(path))
		if isDifferent && !c.IsBinaryBlob(gitResult) && !c.IsBinaryBlob(expected) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// correctCommittedMerge is MergeLandedWork for a merge that Git has made. It
// corrects the results that the user did not change, as far as that adds no conflict.
func (c *Copy) correctCommittedMerge(ctx context.Context, merge *Merge, isOwn CommitFilter) error {
	if merge.Base.IsZero() {
		return nil
	}
	pairs, err := c.findCopies(ctx, merge.Ours, merge.Theirs)
	if err != nil {
		return err
	}
	exact, err := c.mergeOverCopies(ctx, *merge, pairs, isOwn)
	if err != nil || exact.copiesBase.IsZero() {
		return err
	}
	paths, err := c.ListDifferentPaths(ctx, merge.Tree, exact.Tree)
	if err != nil {
		return err
	}
	return c.takeResults(ctx, merge, exact, slices.DeleteFunc(paths, MatchFiles(slices.Concat(merge.Resolved, merge.Conflicts, exact.Conflicts))))
}

// mergeOverCopies repeats merge from a base that includes the commits which both sides have
// as copies. It returns the zero Merge if there are none. pairs is the result of findCopies for its sides.
func (c *Copy) mergeOverCopies(ctx context.Context, merge Merge, pairs []commitPair, isOwn CommitFilter) (Merge, error) {
	base := merge.Base
	for _, pair := range pairs {
		if !pair.hasSameCommitter {
			continue
		}
		isLeftOwn, leftError := isOwn(pair.left)
		isRightOwn, rightError := isOwn(pair.right)
		if err := cmp.Or(leftError, rightError); err != nil {
			return Merge{}, err
		}
		if !isLeftOwn && !isRightOwn {
			continue
		}
		merge.copiedCommits = append(merge.copiedCommits, pair.left, pair.right)
		// As in Git's own virtual bases, conflict markers make the merge conflict unless the sides agree.
		picked, err := c.PickCommit(ctx, base, pair.left)
		if err == nil {
			base, err = c.createChild(ctx, base, picked.Tree)
		}
		if err != nil {
			return Merge{}, err
		}
	}
	if base == merge.Base {
		return Merge{}, nil
	}
	return c.mergeFromBase(ctx, merge, base)
}

// mergeFromBase repeats merge with another merge base.
func (c *Copy) mergeFromBase(ctx context.Context, merge Merge, base oid.ID) (Merge, error) {
	sides := []oid.ID{merge.Ours, merge.Theirs}
	for index, side := range sides {
		tree, err := c.GetTreeID(side)
		if err == nil {
			sides[index], err = c.createChild(ctx, base, tree)
		}
		if err != nil {
			return Merge{}, err
		}
	}
	exact, err := c.MergeCommits(ctx, sides[0], sides[1])
	exact.copiesBase, exact.copiedCommits = base, merge.copiedCommits
	return exact, err
}

// createChild stores a temporary commit.
func (c *Copy) createChild(ctx context.Context, parent, tree oid.ID) (oid.ID, error) {
	template, err := c.ReadCommit(parent)
	if err != nil {
		return oid.Zero, err
	}
	return c.CopyCommit(ctx, template, tree, parent)
}

// takeResults replaces the results and conflicts of merge with those of source in the mergeable files among paths.
func (c *Copy) takeResults(ctx context.Context, merge *Merge, source Merge, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	isUnmergeable, err := c.FindUnmergeable(ctx, paths)
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(paths))), func(path string) bool { return isUnmergeable[path] })
	files := make([]File, len(paths))
	for index, path := range paths {
		if files[index], err = c.LookUpInTree(source.Tree, path); err != nil {
			return err
		}
	}
	isTaken := MatchFiles(paths)
	merge.Conflicts = append(slices.DeleteFunc(slices.Clone(merge.Conflicts), isTaken),
		slices.DeleteFunc(slices.Clone(source.Conflicts), func(path string) bool { return !isTaken(path) })...)
	merge.Corrected = append(slices.DeleteFunc(merge.Corrected, isTaken), paths...)
	merge.Tree, err = c.ReplaceFiles(ctx, merge.Tree, files)
	return err
}

// FindSharedChange returns a mergeable file in which the pushed side of merge, a step
// of Integrate, already has some of the local side's change, or "" if there is none.
func (c *Copy) FindSharedChange(ctx context.Context, merge Merge) (string, error) {
	local, pushed := merge.Ours, merge.Theirs
	if merge.IsCherryPick {
		local, pushed = pushed, local
	}
	differences, err := c.Diff(ctx, cmp.Or(merge.copiesBase, merge.Base), local)
	if err != nil {
		return "", err
	}
	for _, difference := range differences {
		path := difference.New.Path
		pushedFile, pushedError := c.LookUpFile(pushed, path)
		result, resultError := c.LookUpInTree(merge.Tree, path)
		if err := cmp.Or(pushedError, resultError); err != nil {
			return "", err
		}
		if pushedFile.ID == difference.Old.ID {
			continue
		}
		// Without a shared change, undoing the local one in the result gives the pushed version.
		undone, isMerged, err := c.MergeFile(ctx, difference.New.ID, result, difference.Old)
		if err != nil {
			return "", err
		}
		if isMerged && undone.ID == pushedFile.ID {
			continue
		}
		if isUnmergeable, err := c.FindUnmergeable(ctx, []string{path}); err != nil || !isUnmergeable[path] {
			return path, err
		}
	}
	return "", nil
}
