package treemerge

import (
	"context"
	"errors"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// ListLostReverts returns the paths in which merge, a commit with two parents, has Git's own result and so brings back a
// change that one parent had undone. copiedCommits, oldest first, are the commits of one parent of which only the other has
// copies. It omits a path that needs a user's resolution, and one that is corrected in tip, a descendant of merge.
func (m Merger) ListLostReverts(ctx context.Context, merge, tip oid.ID, copiedCommits []oid.ID) (paths []string, _ error) {
	parents, err := m.Source.GetParents(merge)
	if err != nil {
		return nil, err
	}
	bases, err := m.Workspace.FindMergeBases(parents[0], parents[1])
	if err != nil || len(bases) != 1 {
		return nil, err
	}
	exactBase, err := m.addCopiedChanges(ctx, bases[0], copiedCommits)
	if err != nil {
		return nil, ignoreConflict(err)
	}
	err = m.Workspace.DiffCommits(ctx, bases[0], exactBase, func(copied gitstore.Change) error {
		isLost, err := m.isRevertLost(ctx, copied, [...]oid.ID{parents[0], parents[1], merge, tip})
		if isLost {
			paths = append(paths, copied.Path)
		}
		return ignoreConflict(err)
	})
	return paths, err
}

// isRevertLost decides one path of ListLostReverts. commits are the two parents, the merge and the tip.
func (m Merger) isRevertLost(ctx context.Context, copied gitstore.Change, commits [4]oid.ID) (_ bool, err error) {
	var entries [len(commits)]gitstore.Entry
	for index, commit := range commits {
		if entries[index], err = findFile(m.Source, commit, copied.Path); err != nil {
			return false, err
		}
	}
	ours, theirs, committed, final := entries[0], entries[1], entries[2], entries[3]
	if gitResult, err := m.mergeEntries(ctx, copied.Path, copied.Old, ours, theirs); err != nil || gitResult != committed {
		return false, err
	}
	expected, err := m.mergeEntries(ctx, copied.Path, copied.New, ours, theirs)
	if err != nil {
		return false, err
	}
	corrected, err := m.mergeEntries(ctx, copied.Path, committed, final, expected)
	return err == nil && corrected != final, err
}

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

func ignoreConflict(err error) error {
	if _, isOverlap := errors.AsType[*OverlapError](err); isOverlap || errors.Is(err, gitstore.ErrPathConflict) {
		return nil
	}
	return err
}
