package gitstore

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// A few trees that each list the next one many times expand to billions of paths.
// A walk may visit WalkAllowance entries, plus MaxWalkRatio for each entry of a distinct tree,
// and MaxWalkLength entries in any case.
const (
	WalkAllowance = 1 << 20
	MaxWalkRatio  = 1000
	MaxWalkLength = pack.MaxObjectCount
)

// Change is a file whose ID or mode differs between two trees.
type Change struct {
	Path     string
	Old, New Entry
}

// DiffCommits calls visit for each file that differs between two commits, in tree order.
func (r *Reader) DiffCommits(ctx context.Context, oldCommit, newCommit oid.ID, visit func(Change) error) error {
	oldTree, oldErr := r.GetTree(oldCommit)
	newTree, newErr := r.GetTree(newCommit)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	return r.newDiffer(ctx, visit).diffTrees(oldTree, newTree, nil)
}

// differ compares two trees recursively.
type differ struct {
	reader        *Reader
	ctx           context.Context
	visit         func(Change) error
	distinctTrees idSet
	budget        int64 // entries that may still be visited
	visitedCount  int
}

func (r *Reader) newDiffer(ctx context.Context, visit func(Change) error) *differ {
	return &differ{reader: r, ctx: ctx, visit: visit, distinctTrees: make(idSet), budget: WalkAllowance}
}

// joinPath appends name to directory, which is empty or ends with "/". It may reuse the buffer of directory.
func joinPath(directory, name []byte) ([]byte, error) {
	path := append(directory, name...) //nolint:gocritic // Siblings reuse the buffer.
	if len(path) > filekey.MaxPathLength {
		return nil, newInvalidError("path %.100q is longer than the limit of %d bytes", path, filekey.MaxPathLength)
	}
	return path, nil
}

// diffTrees omits the entries that newID shares with one of the trees otherIDs.
func (d *differ) diffTrees(oldID, newID oid.ID, directory []byte, otherIDs ...oid.ID) (err error) {
	if oldID == newID || slices.Contains(otherIDs, newID) {
		return nil
	}
	var otherChanges map[entryName][]oid.ID
	if len(otherIDs) > 0 {
		if otherChanges, err = d.findCommonChanges(otherIDs, newID); err != nil {
			return err
		}
	}
	oldTree, oldErr := d.reader.readTree(oldID)
	newTree, newErr := d.reader.readTree(newID)
	if err := errors.Join(oldErr, newErr, d.ctx.Err()); err != nil {
		return err
	}
	entryCost := int64(1)
	if isOldDistinct, isNewDistinct := d.distinctTrees.add(oldID), d.distinctTrees.add(newID); isOldDistinct || isNewDistinct {
		entryCost -= MaxWalkRatio
	}
	return object.DiffTreeEntries(oldTree, newTree, func(change object.TreeChange) error {
		entry := change.New
		if entry.Mode == 0 {
			entry = change.Old
		}
		path, err := joinPath(directory, entry.Name)
		if d.budget -= entryCost; err != nil {
			return err
		} else if d.budget < 0 {
			return newInvalidError("at %.100q, repeated subtrees expand to more than %d times their stored entries", path, MaxWalkRatio)
		}
		if err := d.countVisit(); err != nil {
			return err
		}
		if change.Old.Mode == change.New.Mode && change.Old.ID == change.New.ID {
			return nil // Only the encoding of the mode differs.
		}
		var otherEntryIDs []oid.ID
		if len(otherIDs) > 0 {
			if otherEntryIDs = otherChanges[getEntryName(change)]; otherEntryIDs == nil {
				return nil
			}
		}
		if entry.Mode == object.ModeTree {
			return d.diffTrees(change.Old.ID, change.New.ID, append(path, '/'), otherEntryIDs...)
		}
		return d.visit(Change{Path: string(path), Old: newEntry(change.Old), New: newEntry(change.New)})
	})
}

func (d *differ) countVisit() error {
	d.visitedCount++
	if d.visitedCount > MaxWalkLength {
		return newInvalidError("two trees differ in more than %d entries", MaxWalkLength)
	}
	return nil
}
