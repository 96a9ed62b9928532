package gitstore

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ObjectSet holds objects that a receiver has, each with all that it reaches. The zero value is empty.
type ObjectSet struct{ ids idSet }

// CollectIntroduced returns the commits, trees and blobs that commits introduce. commits are parents first.
func (r *Reader) CollectIntroduced(ctx context.Context, commits []oid.ID) (ObjectSet, error) {
	walk := r.newIntroductionWalk(ctx, func(introducedObject) error { return nil })
	err := walk.walkObjects(commits, nil)
	return ObjectSet{walk.seen}, err
}

var errFartherParent = errors.New("the parent differs in more entries than another")

// moveNearestFirst returns parentTrees, starting with the one that differs least from content. A merge
// of the trunk is then a delta on the trunk's tree, which omits all that the trunk changed.
// A later parent wins a tie: it is the merged one, and tends to be newer.
func (w *introductionWalk) moveNearestFirst(content delta.Rope, parentTrees []oid.ID) ([]oid.ID, error) {
	if len(parentTrees) == 1 {
		return parentTrees, nil
	}
	nearestIndex, nearestCount := 0, content.Len()+1
	for index, parentTree := range slices.Backward(parentTrees) {
		parent, err := w.reader.readTree(parentTree)
		if err != nil {
			return parentTrees, err
		}
		changeCount := 0
		err = object.DiffTreeEntries(parent, content, func(object.TreeChange) error {
			if changeCount++; changeCount >= nearestCount {
				return errFartherParent
			}
			return nil
		})
		switch {
		case err == nil:
			nearestIndex, nearestCount = index, changeCount
		case !errors.Is(err, errFartherParent):
			return parentTrees, newCorruptionError(parentTree, err)
		}
	}
	ordered := slices.Clone(parentTrees)
	ordered[0], ordered[nearestIndex] = ordered[nearestIndex], ordered[0]
	return ordered, nil
}
