package treemerge

import (
	"cmp"
	"context"
	"errors"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// CompletedMerge has the commits of a merge or rebase: Result is Tip plus the changes from Base to Other.
type CompletedMerge struct {
	Base, Tip, Other, Result oid.ID
}

// CheckLaterChanges extends checkNetChanges to the descendants of merge.Other that will be applied to merge.Result.
// listLaterTips returns those in order. It is called only for a path that both sides of merge changed.
func (m Merger) CheckLaterChanges(ctx context.Context, merge CompletedMerge, listLaterTips func() []oid.ID) error {
	return m.Source.DiffCommits(ctx, merge.Base, merge.Other, func(change gitstore.Change) error {
		current, currentError := findFile(m.Workspace.Reader, merge.Tip, change.Path)
		result, resultError := findFile(m.Workspace.Reader, merge.Result, change.Path)
		if err := cmp.Or(currentError, resultError); err != nil || current == change.Old || len(listLaterTips()) == 0 {
			return err
		}
		// If a revert of change restores current, the two sides share no hunk.
		reverted, err := m.mergeEntries(ctx, change.Path, change.New, result, change.Old)
		if !isOverlapError(err) && (err != nil || reverted == current) {
			return err
		}
		return m.checkLaterVersions(ctx, change, current, result, listLaterTips())
	})
}

// checkLaterVersions applies the versions of change.Path in laterTips to result, which is the merge of change into current.
// It returns an *OverlapError if a step differs from the merge of the net change into current.
func (m Merger) checkLaterVersions(ctx context.Context, change gitstore.Change, current, result gitstore.Entry, laterTips []oid.ID) error {
	previous := change.New
	for _, tip := range laterTips {
		next, err := findFile(m.Source, tip, change.Path)
		if err != nil {
			return err
		}
		if next == previous {
			continue
		}
		if result, err = m.mergeEntries(ctx, change.Path, previous, result, next); isOverlapError(err) {
			return nil // This version conflicts, so neither it nor a later one will be applied.
		}
		expected, netError := m.mergeEntries(ctx, change.Path, change.Old, current, next)
		if err := cmp.Or(err, netError); err != nil {
			return err
		}
		if result != expected {
			return &OverlapError{Path: change.Path}
		}
		previous = next
	}
	return nil
}

func isOverlapError(err error) bool {
	_, isOverlap := errors.AsType[*OverlapError](err)
	return isOverlap
}
