// Package rewrite builds merges and copies of unpushed commits in the object database, without the index or
// the working tree.
package rewrite

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Rewriting describes a copy of unpushed history. Equal inputs give equal commits.
type Rewriting struct {
	// Commits are the commits to copy, parents first. If it is nil, they are all unpushed ancestors of the tip.
	Commits []oid.ID
	// Onto, if set, replaces each other commit that it contains.
	Onto oid.ID
	// Replacements maps further commits to theirs.
	Replacements map[oid.ID]oid.ID
	// IsOmitted has the commits to leave out. The copy of its first parent replaces each.
	IsOmitted map[oid.ID]bool
	// DroppedPaths lose the changes that the commits make themselves. A merge still combines its parents' versions.
	DroppedPaths []string
	// Messages replaces the messages of commits, and keeps those commits even if they lose all changes.
	Messages map[oid.ID]string
	// Note, if set, is appended to each message, and is the only change: every copy keeps its tree.
	Note string
	// Resolve decides each commit whose new parents have other versions of its files, and each repeated merge.
	Resolve Resolver
	// RepairsMerges also repeats the merges whose parents stay.
	RepairsMerges bool
	// KeepsMergeResults limits the repetition of a merge to DroppedPaths and the files that depend on them.
	// Other files keep their committed versions.
	KeepsMergeResults bool
}

// rewriter is the state of one Rewrite.
type rewriter struct {
	Rewriting
	repo   *gitrepo.Repository
	copies map[oid.ID]oid.ID
}

// Rewrite returns the copy of tip, and moves no ref. A commit that loses all of its changes is left out.
func Rewrite(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, rewriting Rewriting) (_ oid.ID, err error) {
	r := rewriter{Rewriting: rewriting, repo: repo, copies: map[oid.ID]oid.ID{}}
	maps.Copy(r.copies, r.Replacements)
	if r.Commits == nil {
		r.Commits, err = history.ListUnpushed(ctx, repo, tip)
		if err != nil {
			return oid.Zero, err
		}
	}
	for _, id := range r.Commits {
		if r.copies[id], err = r.copyCommit(ctx, id); err != nil {
			return oid.Zero, err
		}
	}
	return r.findCopy(tip)
}

func (r rewriter) findCopy(commit oid.ID) (oid.ID, error) {
	if copied, isCopied := r.copies[commit]; isCopied || r.Onto.IsZero() {
		return cmp.Or(copied, commit), nil
	}
	isContained, err := r.repo.Ancestry.IsAncestor(commit, r.Onto)
	if isContained {
		return r.Onto, nil
	}
	return commit, err
}

func (r rewriter) copyCommit(ctx context.Context, id oid.ID) (oid.ID, error) {
	original, err := r.repo.Objects.ReadCommit(id)
	if err != nil {
		return oid.Zero, err
	}
	copied := *original
	copied.Message = cmp.Or(r.Messages[id], original.Message) + r.Note
	copied.Parents = make([]oid.ID, len(original.Parents))
	for index, parent := range original.Parents {
		copied.Parents[index], err = r.findCopy(parent)
		if err != nil {
			return oid.Zero, err
		}
	}
	var equivalent oid.ID
	switch {
	case r.Note != "":
	case r.IsOmitted[id]:
		return copied.Parents[0], nil
	case len(copied.Parents) == 2:
		equivalent, err = r.repeatMerge(ctx, original, &copied)
	default:
		equivalent, err = r.repeatChanges(ctx, id, original, &copied)
	}
	if err != nil || !equivalent.IsZero() {
		return equivalent, err
	}
	hasSameParents := slices.Equal(copied.Parents, original.Parents)
	if hasSameParents && copied.Tree == original.Tree && copied.Message == original.Message {
		return id, nil
	}
	return r.repo.GetCommitWriter().Copy(ctx, &copied, copied.Tree, copied.Parents...)
}

// repeatChanges sets the tree of copied so that it changes its first parent as original does.
// It returns that parent if no change is left. A commit that never had one is kept for its trailers.
func (r rewriter) repeatChanges(ctx context.Context, id oid.ID, original, copied *object.Commit) (oid.ID, error) {
	repo, oldParent, newParent := r.repo, gitrepo.GetFirst(original.Parents), gitrepo.GetFirst(copied.Parents)
	unchanged, err := repo.Trees.LookUpFiles(oldParent, r.DroppedPaths)
	if err != nil {
		return oid.Zero, err
	}
	copied.Tree, err = repo.Trees.ReplaceFiles(original.Tree, unchanged)
	if err == nil && oldParent != newParent {
		copied.Tree, err = r.rebaseTree(ctx, id, copied.Tree, oldParent, newParent)
	}
	if err != nil || len(copied.Parents) != 1 || r.Messages[id] != "" {
		return oid.Zero, err
	}
	oldParentTree, err := repo.Trees.GetRoot(oldParent)
	if err != nil || original.Tree == oldParentTree {
		return oid.Zero, err
	}
	return findCommitWithTree(repo, copied.Tree, newParent)
}

// rebaseTree applies the change from oldParent to tree, made by the commit id, to newParent. It needs no Resolver
// if the parents differ only in other files, unless newParent has pushed work, which may undo an edit of those files.
func (r rewriter) rebaseTree(ctx context.Context, id, tree, oldParent, newParent oid.ID) (oid.ID, error) {
	repo := r.repo
	if r.Onto.IsZero() {
		inherited, isDisjoint, err := listInheritedFiles(repo, tree, oldParent, newParent)
		if err != nil {
			return oid.Zero, err
		}
		if isDisjoint {
			return repo.Trees.ReplaceFiles(tree, inherited)
		}
	}
	original, err := repo.Objects.ReadCommit(id)
	if err != nil {
		return oid.Zero, err
	}
	if tree != original.Tree || len(original.Parents) > 1 {
		id, err = repo.GetCommitWriter().CopyUnsigned(original, tree, oldParent)
		if err != nil {
			return oid.Zero, err
		}
	}
	merge, err := PickCommit(ctx, repo, newParent, id)
	if err != nil {
		return oid.Zero, err
	}
	resolution, err := r.Resolve(merge)
	return resolution.Tree, err
}

// listInheritedFiles returns the files that newParent changes, and whether tree has oldParent's version of each.
func listInheritedFiles(
	repo *gitrepo.Repository, tree, oldParent, newParent oid.ID,
) (files []trees.File, isDisjoint bool, err error) {
	differences, err := repo.Trees.Diff(oldParent, newParent)
	if err != nil {
		return nil, false, err
	}
	for _, difference := range differences {
		current, err := repo.Trees.LookUpInTree(tree, difference.Old.Path)
		if err != nil || current != difference.Old {
			return nil, false, err
		}
		files = append(files, difference.New)
	}
	return files, true, nil
}

// repeatMerge sets the tree and message of copied to those of a new merge of its parents, with the user's
// resolutions from original. It returns a parent that makes the merge unnecessary, if there is one.
func (r rewriter) repeatMerge(ctx context.Context, original, copied *object.Commit) (oid.ID, error) {
	repo, hasSameParents := r.repo, slices.Equal(original.Parents, copied.Parents)
	if hasSameParents && !r.RepairsMerges {
		return oid.Zero, nil
	}
	merge, err := repeatResolutions(ctx, repo, original, copied.Parents, pathspec.MatchFiles(r.DroppedPaths))
	if err != nil {
		return oid.Zero, err
	}
	resolution, err := r.Resolve(merge)
	if r.KeepsMergeResults {
		resolution, err = r.limitResolution(ctx, original, resolution, err)
	}
	copied.Tree, copied.Message = resolution.Tree, gitrepo.AddCarryTrailers(copied.Message, resolution.CarriedRevisions)
	switch {
	case err != nil:
	case resolution.IsSquash || (!hasSameParents && merge.Base == merge.Theirs):
		copied.Parents = copied.Parents[:1]
		return findCommitWithTree(repo, copied.Tree, merge.Ours)
	case !hasSameParents && merge.Base == merge.Ours && !gitrepo.HasCarryTrailer(copied.Message):
		return findCommitWithTree(repo, copied.Tree, merge.Theirs)
	}
	return oid.Zero, err
}

// limitResolution returns the tree of the merge original with the files of resolution that its new parents decide:
// DroppedPaths, and those that the old parents resolve differently, such as their sidecars and the other paths of
// their moves. It ignores conflicts outside DroppedPaths.
func (r rewriter) limitResolution(
	ctx context.Context, original *object.Commit, resolution Resolution, err error,
) (Resolution, error) {
	repo, isDropped := r.repo, pathspec.MatchFiles(r.DroppedPaths)
	conflicts, otherError := splitConflictError(err)
	if otherError != nil || slices.ContainsFunc(conflicts, isDropped) {
		return resolution, err
	}
	oldMerge, err := repeatResolutions(ctx, repo, original, original.Parents, pathspec.MatchFiles(nil))
	if err != nil {
		return resolution, err
	}
	oldResolution, err := r.Resolve(oldMerge)
	oldConflicts, err := splitConflictError(err)
	if err != nil {
		return resolution, err
	}
	paths, err := repo.Trees.ListDifferentPaths(oldResolution.Tree, resolution.Tree)
	if err != nil {
		return resolution, err
	}
	paths = slices.DeleteFunc(paths, pathspec.MatchFiles(slices.Concat(conflicts, oldConflicts, r.DroppedPaths)))
	paths = append(paths, r.DroppedPaths...)
	files := make([]trees.File, len(paths))
	for index, path := range paths {
		if files[index], err = repo.Trees.LookUpInTree(resolution.Tree, path); err != nil {
			return resolution, err
		}
	}
	tree, err := repo.Trees.ReplaceFiles(original.Tree, files)
	return Resolution{Tree: tree}, err
}

// splitConflictError returns the paths of err if it is a *ConflictError, and otherwise err.
func splitConflictError(err error) ([]string, error) {
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
		return conflict.Paths, nil
	}
	return nil, err
}

// findCommitWithTree returns commit if it has tree, and otherwise zero.
func findCommitWithTree(repo *gitrepo.Repository, tree, commit oid.ID) (oid.ID, error) {
	actual, err := repo.Trees.GetRoot(commit)
	if err != nil || actual != tree {
		return oid.Zero, err
	}
	return commit, nil
}

// repeatResolutions merges parents, and applies what the committed merge original changed in Git's own result.
func repeatResolutions(
	ctx context.Context, repo *gitrepo.Repository, original *object.Commit, parents []oid.ID, isDropped func(string) bool,
) (Merge, error) {
	old, err := MergeCommits(ctx, repo, original.Parents[0], original.Parents[1])
	if err != nil {
		return Merge{}, err
	}
	merge := old
	if !slices.Equal(parents, original.Parents) {
		merge, err = MergeCommits(ctx, repo, parents[0], parents[1])
		if err != nil {
			return Merge{}, err
		}
	}
	paths, err := repo.Trees.ListDifferentPaths(old.Tree, original.Tree)
	if err != nil {
		return Merge{}, err
	}
	isDroppedBlob, err := findDroppedBlobs(repo, original.Parents, parents, isDropped)
	if err != nil {
		return Merge{}, err
	}
	var files []trees.File
	var appliedPaths, conflicts []string
	for _, path := range sliceutil.ListDistinct(slices.Concat(paths, old.Conflicts)) {
		file, isApplied, err := repeatResolution(ctx, repo, path, original.Tree, old, merge)
		switch {
		case err != nil:
			return Merge{}, err
		case isDropped(path) && !file.IsAbsent():
			// A dropped delete is applied, though not as Resolved, because it may be half of a move.
		case isDroppedBlob[file.ID]:
			// Git followed a rename, and the user resolved path to the dropped edit of the rename's source.
		case isApplied:
			files, appliedPaths = append(files, file), append(appliedPaths, path)
		default:
			conflicts = append(conflicts, path)
		}
	}
	merge.IsCommitted, merge.Resolved = true, slices.DeleteFunc(slices.Clone(appliedPaths), isDropped)
	merge.Conflicts = append(slices.DeleteFunc(slices.Clone(merge.Conflicts), pathspec.MatchFiles(merge.Resolved)), conflicts...)
	merge.Tree, err = repo.Trees.ReplaceFiles(merge.Tree, files)
	if slices.Equal(parents, original.Parents) && !slices.ContainsFunc(paths, isDropped) {
		merge.Tree = original.Tree // This also keeps a change of letter case.
	}
	return merge, err
}

// findDroppedBlobs returns the blobs that oldParents have at dropped paths and that newParents do not have there.
func findDroppedBlobs(
	repo *gitrepo.Repository, oldParents, newParents []oid.ID, isDropped func(string) bool,
) (map[oid.ID]bool, error) {
	isDroppedBlob := map[oid.ID]bool{}
	for index, oldParent := range oldParents {
		if oldParent == newParents[index] {
			continue
		}
		differences, err := repo.Trees.Diff(oldParent, newParents[index])
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			if old := difference.Old; !old.IsAbsent() && isDropped(old.Path) {
				isDroppedBlob[old.ID] = true
			}
		}
	}
	return isDroppedBlob, nil
}

// repeatResolution returns the version of path in merge that corresponds to its version in committedTree,
// the user's result of old. A resolution to one side follows that side.
func repeatResolution(
	ctx context.Context, repo *gitrepo.Repository, path string, committedTree oid.ID, old, merge Merge,
) (_ trees.File, isApplied bool, _ error) {
	sides, err := repo.Trees.LookUpVersions(path, old.Ours, old.Theirs, merge.Ours, merge.Theirs)
	if err != nil {
		return trees.File{}, false, err
	}
	results := make([]trees.File, 3)
	for index, tree := range []oid.ID{committedTree, old.Tree, merge.Tree} {
		results[index], err = repo.Trees.LookUpInTree(tree, path)
		if err != nil {
			return trees.File{}, false, err
		}
	}
	oldSides, newSides, committed := sides[:2], sides[2:], results[0]
	if side := slices.Index(oldSides, committed); side >= 0 {
		return newSides[side], true, nil
	}
	if slices.Equal(oldSides, newSides) {
		return committed, true, nil
	}
	return repo.MergeFile(ctx, results[1].ID, committed, results[2])
}
