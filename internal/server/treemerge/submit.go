package treemerge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// MergeSubmit returns a new commit with the parents tip and submitted, at the cost of what submitted has changed. counts is of the
// commits that tip lacks. Any of its paths that tip has changed is an overlap, also one that those commits change and restore.
func (m Merger) MergeSubmit(ctx context.Context, tip, submitted oid.ID, counts ChangeCounts) (oid.ID, error) {
	commit, err := m.newSubmitMerge(tip, submitted)
	if err != nil {
		return oid.Zero, err
	}
	merge, err := m.MergeParents(ctx, commit)
	if err != nil {
		return oid.Zero, err
	}
	for _, path := range slices.Sorted(maps.Keys(counts)) {
		current, currentError := findFile(m.Source, tip, path)
		original, originalError := findFile(m.Source, merge.Base, path)
		if err := cmp.Or(currentError, originalError); err != nil {
			return oid.Zero, err
		}
		if current != original {
			return oid.Zero, &OverlapError{Path: path}
		}
	}
	return merge.Result, m.CheckDirectoryMoves(ctx, merge)
}

// MergeLargeSubmit is MergeSubmit at the cost of what tip has changed, however much submitted has. They need a single merge base.
func (m Merger) MergeLargeSubmit(ctx context.Context, tip, submitted oid.ID, counts ChangeCounts) (oid.ID, error) {
	commit, commitError := m.newSubmitMerge(tip, submitted)
	bases, err := m.Workspace.FindMergeBases(tip, submitted)
	if err := cmp.Or(commitError, err); err != nil || len(bases) != 1 {
		return oid.Zero, cmp.Or(err, ErrNoMergeBase)
	}
	err = m.Source.DiffCommits(ctx, bases[0], tip, func(change gitstore.Change) error {
		if counts[change.Path] > 0 {
			return &OverlapError{Path: change.Path}
		}
		return nil
	})
	if err != nil {
		return oid.Zero, err
	}
	result, err := m.applyDiff(ctx, &commit, submitted, bases[0], tip)
	if err != nil {
		return oid.Zero, err
	}
	return result, m.CheckDirectoryMoves(ctx, CompletedMerge{Base: bases[0], Tip: submitted, Other: tip, Result: result})
}

// newSubmitMerge returns a merge without a tree. It has the author, committer and subject
// of submitted, so that "git log --first-parent" lists the submits. Equal arguments give equal commits.
func (m Merger) newSubmitMerge(tip, submitted oid.ID) (object.Commit, error) {
	original, err := m.Source.ReadCommit(submitted)
	if err != nil {
		return object.Commit{}, err
	}
	merge := *original
	merge.Parents, merge.Message = []oid.ID{tip, submitted}, original.GetSubject()+"\n"
	return merge, nil
}
