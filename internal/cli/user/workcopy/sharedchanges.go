package workcopy

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// SharedChangeError is a conflict that Git does not report: commits undo or replace a change that both sides made.
type SharedChangeError struct{ conflict *ConflictError }

// Error lists the paths.
func (e *SharedChangeError) Error() string {
	return e.conflict.Error() + ", where they undo or replace a change that both sides made"
}

// Unwrap returns the *ConflictError.
func (e *SharedChangeError) Unwrap() error { return e.conflict }

// verifySharedChanges returns a *SharedChangeError if copiedTip undoes or replaces a change that both Onto and a copied
// commit made. The copy of that commit lacks the change, so the copy of its revert would remove that of Onto.
func (r rewriter) verifySharedChanges(ctx context.Context, copiedTip oid.ID) error {
	c := r.workingCopy
	for index, id := range r.Commits {
		if index == len(r.Commits)-1 && !r.IsPrefix {
			break // No commit follows that could undo its change.
		}
		shared, err := r.extractSharedChange(ctx, id)
		if err != nil {
			return err
		}
		if shared.IsZero() {
			continue
		}
		if r.IsPrefix {
			differences, err := c.DiffWithParent(ctx, shared)
			if err != nil {
				return err
			}
			return &ConflictError{Paths: []string{differences[0].New.Path}}
		}
		merge, err := c.PickCommit(ctx, copiedTip, shared)
		if err != nil {
			return err
		}
		paths, err := c.ListDifferentPaths(ctx, copiedTip, merge.Tree)
		if err != nil {
			return err
		}
		// An edit of an unmergeable file on top of the shared version continues its chain.
		isUnmergeable, err := c.FindUnmergeableOnDisk(ctx, merge.Conflicts)
		if err != nil {
			return err
		}
		paths = slices.DeleteFunc(append(paths, merge.Conflicts...), func(path string) bool { return isUnmergeable[path] })
		if len(paths) > 0 {
			return &SharedChangeError{&ConflictError{Paths: slices.Compact(slices.Sorted(slices.Values(paths)))}}
		}
	}
	return nil
}

// extractSharedChange returns a temporary commit with the part of the change of
// the commit id that the first parent of its copy already had, or zero if there is none.
func (r rewriter) extractSharedChange(ctx context.Context, id oid.ID) (oid.ID, error) {
	c := r.workingCopy
	original, err := c.ReadCommit(id)
	if err != nil || len(original.Parents) == 0 || r.copies[id] == id || (len(original.Parents) == 1 && r.IsOmitted[id]) {
		return oid.Zero, err
	}
	// The changes that a merge takes from a replaced parent are those of Onto, or are checked at that parent.
	for _, parent := range original.Parents[1:] {
		if copied, err := r.findCopy(ctx, parent); err != nil || copied != parent {
			return oid.Zero, err
		}
	}
	oldParent := original.Parents[0]
	newParent, err := r.findCopy(ctx, oldParent)
	if err != nil {
		return oid.Zero, err
	}
	oldChanges, err := c.Diff(ctx, oldParent, id)
	if err != nil {
		return oid.Zero, err
	}
	if newChanges, err := c.Diff(ctx, newParent, r.copies[id]); err != nil || slices.Equal(oldChanges, newChanges) {
		return oid.Zero, err
	}
	revert, err := c.mergeFromBase(ctx, Merge{Ours: r.copies[id], Theirs: oldParent}, id)
	if err != nil {
		return oid.Zero, err
	}
	// A revert that conflicts shows no shared change of its file.
	unchanged, err := c.LookUpFiles(newParent, revert.Conflicts)
	if err != nil {
		return oid.Zero, err
	}
	baseTree, err := c.ReplaceFiles(ctx, revert.Tree, unchanged)
	if err != nil {
		return oid.Zero, err
	}
	newParentTree, err := c.GetTreeID(newParent)
	if err != nil || baseTree == newParentTree {
		return oid.Zero, err
	}
	base, err := c.createChild(ctx, newParent, baseTree)
	if err != nil {
		return oid.Zero, err
	}
	return c.createChild(ctx, base, newParentTree)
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
	return c.MergeCommits(ctx, sides[0], sides[1])
}

// createChild stores a temporary commit.
func (c *Copy) createChild(ctx context.Context, parent, tree oid.ID) (oid.ID, error) {
	template, err := c.ReadCommit(parent)
	if err != nil {
		return oid.Zero, err
	}
	return c.copyUnsigned(ctx, template, tree, parent)
}
