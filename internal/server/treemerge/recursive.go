package treemerge

import (
	"cmp"
	"context"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// CompletedMerge has the commits of a merge or rebase: Result is Tip plus the changes from Base to Other.
type CompletedMerge struct {
	Base, Tip, Other, Result oid.ID
}

// MergeParents stores commit, which has two parents and no tree, with the three-way merge of those parents.
// Several merge bases are first merged into one, as in Git. m.Source must read m.Workspace.
func (m Merger) MergeParents(ctx context.Context, commit object.Commit) (merge CompletedMerge, err error) {
	merge.Tip, merge.Other = commit.Parents[0], commit.Parents[1]
	bases, err := m.Workspace.FindMergeBases(merge.Tip, merge.Other)
	if err != nil || len(bases) == 0 {
		return merge, cmp.Or(err, ErrNoMergeBase)
	}
	merge.Base = bases[0]
	for _, base := range bases[1:] {
		virtualBase := commit
		virtualBase.Parents = []oid.ID{merge.Base, base}
		merged, err := m.MergeParents(ctx, virtualBase)
		if err != nil {
			return merge, err
		}
		merge.Base = merged.Result
	}
	merge.Result, err = m.applyDiff(ctx, &commit, merge.Tip, merge.Base, merge.Other)
	return merge, err
}

// mergeEntries returns the three-way merge of one file.
func (m Merger) mergeEntries(ctx context.Context, path string, base, ours, theirs gitstore.Entry) (gitstore.Entry, error) {
	switch {
	case theirs == base || theirs == ours:
		return ours, nil
	case ours == base:
		return theirs, nil
	default:
		return m.mergeText(ctx, gitstore.Change{Path: path, Old: base, New: theirs}, ours)
	}
}
