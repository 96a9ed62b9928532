package treemerge

import (
	"cmp"
	"context"
	"errors"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// LostRevert is a file in which a merge brings back a change that one parent had undone.
type LostRevert struct {
	Path string
	// OriginalPath is the path in the undone change. It differs from Path if a parent has moved the file.
	OriginalPath string
	// IsConflict reports that the other parent built on that change, so only a user can correct the merge.
	IsConflict bool
}

// ListLostReverts returns the files in which merge, a commit with two parents, has Git's own result and so brings back a
// change that one parent had undone. copiedCommits, oldest first, are the commits of one parent of which only the other has
// copies. It omits a file that is corrected in tip, a descendant of merge.
func (m Merger) ListLostReverts(ctx context.Context, merge, tip oid.ID, copiedCommits []oid.ID) (reverts []LostRevert, _ error) {
	parents, err := m.Source.GetParents(merge)
	if err != nil {
		return nil, err
	}
	bases, err := m.Workspace.FindMergeBases(parents[0], parents[1])
	// Git merges several bases into one. findLostRevert ignores a base that does not give Git's result for the file.
	for _, base := range bases {
		baseReverts, err := m.listLostRevertsFromBase(ctx, base, [...]oid.ID{parents[0], parents[1], merge, tip}, copiedCommits)
		if err != nil {
			return nil, err
		}
		reverts = append(reverts, baseReverts...)
	}
	return reverts, err
}

// listLostRevertsFromBase is ListLostReverts for one merge base. commits are the two parents, the merge and the tip.
func (m Merger) listLostRevertsFromBase(ctx context.Context, base oid.ID, commits [4]oid.ID, copiedCommits []oid.ID) (reverts []LostRevert, _ error) {
	parents, merge := commits[:2], commits[2]
	exactBase, err := m.addCopiedChanges(ctx, base, copiedCommits)
	if err != nil {
		return nil, ignoreConflict(err)
	}
	destinations, err := m.findExactMoves(ctx, exactBase, merge)
	if err != nil {
		return nil, err
	}
	err = m.Workspace.DiffCommits(ctx, base, exactBase, func(copied gitstore.Change) error {
		path, err := m.resolveMovedPath(parents, copied.Path, destinations[copied.Path])
		if err != nil {
			return err
		}
		revert, err := m.findLostRevert(ctx, copied, path, commits)
		if revert != nil {
			reverts = append(reverts, *revert)
		}
		return ignoreConflict(err)
	})
	return reverts, err
}

// findExactMoves maps each path that commit deletes from base to a path that it creates with the same content.
func (m Merger) findExactMoves(ctx context.Context, base, commit oid.ID) (map[string]string, error) {
	deletedEntries, createdPaths := map[string]gitstore.Entry{}, map[gitstore.Entry]string{}
	err := m.Workspace.DiffCommits(ctx, base, commit, func(change gitstore.Change) error {
		switch (gitstore.Entry{}) {
		case change.New:
			deletedEntries[change.Path] = change.Old
		case change.Old:
			createdPaths[change.New] = change.Path
		}
		return nil
	})
	destinations := map[string]string{}
	for path, entry := range deletedEntries {
		if destination, exists := createdPaths[entry]; exists {
			destinations[path] = destination
		}
	}
	return destinations, err
}

// resolveMovedPath returns destination if one of parents has it and lacks source, and otherwise source. destination may be "".
func (m Merger) resolveMovedPath(parents []oid.ID, source, destination string) (string, error) {
	if destination == "" {
		return source, nil
	}
	for _, parent := range parents {
		sourceEntry, sourceError := findFile(m.Source, parent, source)
		destinationEntry, destinationError := findFile(m.Source, parent, destination)
		if err := cmp.Or(sourceError, destinationError); err != nil {
			return "", err
		}
		if sourceEntry == (gitstore.Entry{}) && destinationEntry != (gitstore.Entry{}) {
			return destination, nil
		}
	}
	return source, nil
}

// findLostRevert decides one file of ListLostReverts, and may return nil. path is the file's
// path in the merge. commits are the two parents, the merge and the tip.
func (m Merger) findLostRevert(ctx context.Context, copied gitstore.Change, path string, commits [4]oid.ID) (_ *LostRevert, err error) {
	var entries [len(commits)]gitstore.Entry
	for index, commit := range commits {
		if entries[index], err = findFile(m.Source, commit, path); err == nil && entries[index] == (gitstore.Entry{}) {
			entries[index], err = findFile(m.Source, commit, copied.Path)
		}
		if err != nil {
			return nil, err
		}
	}
	ours, theirs, committed, final := entries[0], entries[1], entries[2], entries[3]
	if gitResult, err := m.mergeEntries(ctx, copied.Path, copied.Old, ours, theirs); err != nil || gitResult != committed {
		return nil, err
	}
	expected, err := m.mergeEntries(ctx, copied.Path, copied.New, ours, theirs)
	if _, isOverlap := errors.AsType[*OverlapError](err); isOverlap && final == committed {
		return &LostRevert{Path: path, OriginalPath: copied.Path, IsConflict: true}, nil
	}
	if err != nil {
		return nil, err
	}
	if corrected, err := m.mergeEntries(ctx, copied.Path, committed, final, expected); err != nil || corrected == final {
		return nil, err
	}
	return &LostRevert{Path: path, OriginalPath: copied.Path, IsConflict: path != copied.Path}, nil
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
