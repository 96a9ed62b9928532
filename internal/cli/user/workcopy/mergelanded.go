package workcopy

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Git merges net diffs from the merge base. If both sides have a change that the base lacks,
// and one side has undone it, Git's result has the change again. These functions correct that
// result for mergeable files. The server's plan decides the others by their chains.

// CommitFilter reports whether a commit is the user's work for the branch that is being merged. A
// cherry-pick between two published branches is not, so its revert stays on its own branch, as in Git.
type CommitFilter func(oid.ID) (bool, error)

// MatchAllCommits is the CommitFilter for a merge of a branch with its own pushed commits.
func MatchAllCommits(oid.ID) (bool, error) { return true, nil }

// MergeLandedWork is MergeCommits for sides of which theirs may have a part of the work that isOwn selects.
func (c *Copy) MergeLandedWork(ctx context.Context, ours, theirs oid.ID, isOwn CommitFilter) (Merge, error) {
	merge, err := c.MergeCommits(ctx, ours, theirs)
	if err != nil || merge.Base.IsZero() {
		return merge, err
	}
	exact, err := c.mergeOverCopies(ctx, merge, isOwn)
	if err != nil {
		return merge, err
	}
	if merge.copiesBase = exact.copiesBase; !merge.copiesBase.IsZero() {
		paths, err := c.ListDifferentPaths(ctx, merge.Tree, exact.Tree)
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
	err = c.mergeRepeatedChanges(ctx, &merge, isOwn)
	return merge, err
}

// correctCommittedMerge is MergeLandedWork for a merge that Git has made. It
// corrects the results that the user did not change, as far as that adds no conflict.
func (c *Copy) correctCommittedMerge(ctx context.Context, merge *Merge, isOwn CommitFilter) error {
	exact, err := c.mergeOverCopies(ctx, *merge, isOwn)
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
// as copies. It returns the zero Merge if there are none.
func (c *Copy) mergeOverCopies(ctx context.Context, merge Merge, isOwn CommitFilter) (Merge, error) {
	if merge.Base.IsZero() {
		return Merge{}, nil
	}
	pairs, err := c.findCopies(ctx, merge.Ours, merge.Theirs)
	if err != nil {
		return Merge{}, err
	}
	base := merge.Base
	for _, pair := range slices.DeleteFunc(pairs, func(pair commitPair) bool { return !pair.hasSameCommitter }) {
		isLeftOwn, leftError := isOwn(pair.left)
		isRightOwn, rightError := isOwn(pair.right)
		if err := cmp.Or(leftError, rightError); err != nil {
			return Merge{}, err
		}
		if !isLeftOwn && !isRightOwn {
			continue
		}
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
	exact.copiesBase = base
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

// fileChange is one commit's change of one file.
type fileChange struct {
	Difference
	commit oid.ID
}

// mergeRepeatedChanges merges one commit at a time each file that both sides changed and
// several commits of merge.Ours did, because merge.Theirs may have an intermediate version.
func (c *Copy) mergeRepeatedChanges(ctx context.Context, merge *Merge, isOwn CommitFilter) error {
	changesByPath, err := c.listFileChanges(ctx, merge.Ours, merge.Theirs)
	if err != nil {
		return err
	}
	var files, sharedFiles []File
	var paths []string
	for path, changes := range changesByPath {
		if len(changes) < 2 {
			continue
		}
		file, isMerged, err := c.applyFileChanges(ctx, *merge, changes)
		if err != nil {
			return err
		}
		if !isMerged {
			shared, err := c.findSharedVersion(ctx, *merge, changes, isOwn)
			if err != nil {
				return err
			}
			if !shared.IsAbsent() {
				sharedFiles = append(sharedFiles, shared)
			}
			continue
		}
		current, err := c.LookUpInTree(merge.Tree, path)
		if err != nil {
			return err
		}
		if current == file && !slices.Contains(merge.Conflicts, path) {
			continue
		}
		isOwnChange, err := isOwn(changes[len(changes)-1].commit)
		if err != nil {
			return err
		}
		if isOwnChange {
			files, paths = append(files, file), append(paths, path)
		}
	}
	tree, err := c.ReplaceFiles(ctx, merge.Tree, files)
	if err != nil {
		return err
	}
	if err := c.takeResults(ctx, merge, Merge{Tree: tree}, paths); err != nil || len(sharedFiles) == 0 {
		return err
	}
	return c.addHiddenConflicts(ctx, merge, sharedFiles)
}

// findSharedVersion returns the newest intermediate version of changes that merge.Theirs
// has had and changed further. It is absent if there is none, or if the file conflicts anyway.
func (c *Copy) findSharedVersion(ctx context.Context, merge Merge, changes []fileChange, isOwn CommitFilter) (File, error) {
	last := changes[len(changes)-1]
	versions, err := c.LookUpVersions(last.New.Path, cmp.Or(merge.copiesBase, merge.Base), merge.Theirs)
	if err != nil || versions[0] == versions[1] || slices.Contains(merge.Conflicts, last.New.Path) {
		return File{}, err
	}
	if isOwnChange, err := isOwn(last.commit); err != nil || !isOwnChange {
		return File{}, err
	}
	for _, change := range slices.Backward(changes) {
		hadContent, err := c.HadContent(ctx, merge.Base, merge.Theirs, change.New.Path, change.New.ID)
		if err != nil || (hadContent && change.New == last.New) {
			return File{}, err
		}
		if hadContent {
			return change.New, nil
		}
	}
	return File{}, nil
}

// addHiddenConflicts adds to merge the conflicts that it has in sharedFiles with those as their base versions.
func (c *Copy) addHiddenConflicts(ctx context.Context, merge *Merge, sharedFiles []File) error {
	base := cmp.Or(merge.copiesBase, merge.Base)
	tree, err := c.GetTreeID(base)
	if err == nil {
		tree, err = c.ReplaceFiles(ctx, tree, sharedFiles)
	}
	if err == nil {
		base, err = c.createChild(ctx, base, tree)
	}
	if err != nil {
		return err
	}
	exact, err := c.mergeFromBase(ctx, *merge, base)
	if err != nil {
		return err
	}
	return c.takeResults(ctx, merge, exact, slices.DeleteFunc(slices.Clone(exact.Conflicts), MatchFiles(merge.Conflicts)))
}

// listFileChanges returns by path, oldest first, the changes of the commits other than merges that tip has and excludedTip lacks.
func (c *Copy) listFileChanges(ctx context.Context, tip, excludedTip oid.ID) (map[string][]fileChange, error) {
	commits, err := c.Git.Read(ctx, "rev-list", "--topo-order", "--reverse", "--no-merges", tip.String(), "^"+excludedTip.String())
	if err != nil || !strings.Contains(commits, "\n") {
		return nil, err
	}
	output, err := c.Git.WithInput(commits+"\n").Read(ctx, "diff-tree", "--stdin", "--no-renames", "--no-abbrev", "-r", "-z")
	if err != nil {
		return nil, err
	}
	changes := map[string][]fileChange{}
	var commit oid.ID
	// A commit's id precedes its changes, each of which has two fields.
	for fields := gitcli.SplitFields(output); len(fields) > 1; fields = fields[1:] {
		if !strings.HasPrefix(fields[0], ":") {
			if commit, err = oid.Parse(fields[0]); err != nil {
				return nil, err
			}
			continue
		}
		differences, err := parseRawDiff(gitcli.JoinFields(fields[:2]))
		if err != nil {
			return nil, err
		}
		fields = fields[1:]
		changes[fields[0]] = append(changes[fields[0]], fileChange{differences[0], commit})
	}
	return changes, nil
}

// applyFileChanges applies to the file of merge.Theirs those of changes that lead from the base's version to that of
// merge.Ours. isMerged is false if they conflict, are no such sequence, or merge.Theirs has the base's version.
func (c *Copy) applyFileChanges(ctx context.Context, merge Merge, changes []fileChange) (_ File, isMerged bool, _ error) {
	versions, err := c.LookUpVersions(changes[0].New.Path, cmp.Or(merge.copiesBase, merge.Base), merge.Ours, merge.Theirs)
	if err != nil {
		return File{}, false, err
	}
	base, ours, result := versions[0], versions[1], versions[2]
	start := len(changes)
	for index, next := len(changes)-1, ours; index >= 0 && changes[index].New == next; index-- {
		if next = changes[index].Old; next == base {
			start = index
		}
	}
	if changes = changes[start:]; result == base || len(changes) < 2 {
		return File{}, false, nil
	}
	if slices.ContainsFunc(changes, func(change fileChange) bool { return change.New == result }) {
		return ours, true, nil
	}
	for _, change := range changes {
		if change.Old.Mode != change.New.Mode {
			return File{}, false, nil
		}
		if result, isMerged, err = c.MergeFile(ctx, change.Old.ID, result, change.New); !isMerged {
			return File{}, false, err
		}
	}
	return result, true, nil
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
