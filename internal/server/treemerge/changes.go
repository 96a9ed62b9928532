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

// ChangeCounts has, by path, the number of commits that change it. Unlike
// the net diff of those commits, it includes a path that they change and restore.
type ChangeCounts map[string]int

// CountChanges returns the ChangeCounts of commits.
func CountChanges(ctx context.Context, git *gitstore.Reader, commits []oid.ID) (ChangeCounts, error) {
	counts := ChangeCounts{}
	for _, commit := range commits {
		err := git.DiffAllParents(ctx, commit, func(change gitstore.Change) error {
			counts[change.Path]++
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}

// findFile returns the entry of path in commit, or the zero Entry for a directory.
func findFile(git *gitstore.Reader, commit oid.ID, path string) (gitstore.Entry, error) {
	entry, err := git.FindEntry(commit, path)
	if entry.Mode == object.ModeTree {
		return gitstore.Entry{}, err
	}
	return entry, err
}

// checkNetChanges returns an *OverlapError unless result, which is tip with each of commits applied, is also the merge of their
// net diff. They differ if the commits make and undo a change that tip has too, which may be another user's independent edit.
func (m Merger) checkNetChanges(ctx context.Context, tip, result oid.ID, commits []oid.ID) error {
	if !m.MergesText || len(commits) < 2 {
		return nil
	}
	changesByPath := map[string][]gitstore.Change{}
	for _, commit := range commits {
		err := m.Source.DiffAllParents(ctx, commit, func(change gitstore.Change) error {
			changesByPath[change.Path] = append(changesByPath[change.Path], change)
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(changesByPath)) {
		changes := changesByPath[path]
		if len(changes) < 2 {
			continue
		}
		current, currentError := findFile(m.Workspace.Reader, tip, path)
		actual, actualError := findFile(m.Workspace.Reader, result, path)
		if err := cmp.Or(currentError, actualError); err != nil {
			return err
		}
		expected, err := m.mergeEntries(ctx, path, changes[0].Old, current, changes[len(changes)-1].New)
		if err != nil {
			return err
		}
		if actual != expected {
			return &OverlapError{Path: path}
		}
	}
	return nil
}
