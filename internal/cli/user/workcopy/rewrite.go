package workcopy

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// CreateCommit stores a commit by the current user, without moving any ref.
func (c *Copy) CreateCommit(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	arguments := []string{"commit-tree", tree.String()}
	for _, parent := range parents {
		arguments = append(arguments, "-p", parent.String())
	}
	return readID(ctx, c.Git.WithInput(message), arguments...)
}

// CopyCommit stores a commit with the author and message of original.
func (c *Copy) CopyCommit(ctx context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	copied := *original
	copied.Tree, copied.Parents = tree, parents
	ids, err := c.writeObjects(ctx, object.TypeCommit, copied.Encode())
	if err != nil {
		return oid.Zero, err
	}
	return ids[0], nil
}

// RemoveEdits returns a copy of tip in which no unpushed commit changes paths.
// Commits that changed nothing else are dropped. Merges take their first
// parent's content.
func (c *Copy) RemoveEdits(ctx context.Context, tip oid.ID, paths []string) (oid.ID, error) {
	commits, err := c.ListUnpushed(ctx, tip)
	if err != nil {
		return oid.Zero, err
	}
	return c.rewrite(ctx, tip, commits, rewriting{copies: map[oid.ID]oid.ID{}, paths: paths, dropsChanges: true})
}

// AnnotateUnpushed returns a copy of tip in which each unpushed commit's message
// ends with note, so that the two histories share no unpushed commit.
func (c *Copy) AnnotateUnpushed(ctx context.Context, tip oid.ID, note string) (oid.ID, error) {
	commits, err := c.ListUnpushed(ctx, tip)
	if err != nil {
		return oid.Zero, err
	}
	return c.rewrite(ctx, tip, commits, rewriting{copies: map[oid.ID]oid.ID{}, messageSuffix: "\n" + note + "\n"})
}

// ReplaceCommit returns a copy of tip that has replacement in place of its
// ancestor original. Each descendant inherits the differences between the two,
// except in the files that it changes itself.
func (c *Copy) ReplaceCommit(ctx context.Context, tip, original, replacement oid.ID) (oid.ID, error) {
	commits, err := c.listCommits(ctx, "--ancestry-path", original.String()+".."+tip.String())
	if err != nil {
		return oid.Zero, err
	}
	differences, err := c.Diff(ctx, original, replacement)
	if err != nil {
		return oid.Zero, err
	}
	paths := make([]string, len(differences))
	for index, difference := range differences {
		paths[index] = difference.New.Path
	}
	return c.rewrite(ctx, tip, commits, rewriting{copies: map[oid.ID]oid.ID{original: replacement}, paths: paths})
}

// rewriting describes how to copy a series of commits.
type rewriting struct {
	// copies maps each commit to its replacement so far.
	copies map[oid.ID]oid.ID
	// paths are the files that a copy takes from its new first parent, unless
	// the commit changes them itself.
	paths []string
	// dropsChanges takes them from that parent in any case.
	dropsChanges  bool
	messageSuffix string
}

// rewrite copies commits, which are listed parents first, and returns the copy of tip.
func (c *Copy) rewrite(ctx context.Context, tip oid.ID, commits []oid.ID, plan rewriting) (oid.ID, error) {
	for _, id := range commits {
		var err error
		if plan.copies[id], err = c.rewriteCommit(ctx, id, plan); err != nil {
			return oid.Zero, err
		}
	}
	return cmp.Or(plan.copies[tip], tip), nil
}

func (c *Copy) rewriteCommit(ctx context.Context, id oid.ID, plan rewriting) (oid.ID, error) {
	original, err := c.ReadCommit(id)
	if err != nil {
		return oid.Zero, err
	}
	var parents []oid.ID
	for _, parent := range original.Parents {
		if copied := cmp.Or(plan.copies[parent], parent); !slices.Contains(parents, copied) {
			parents = append(parents, copied)
		}
	}
	var inherited []File
	for _, path := range plan.paths {
		versions, err := c.LookUpVersions(path, id, getFirst(original.Parents), getFirst(parents))
		if err != nil {
			return oid.Zero, err
		}
		if plan.dropsChanges || versions[0].ID == versions[1].ID {
			inherited = append(inherited, versions[2])
		}
	}
	tree, err := c.ReplaceFiles(ctx, original.Tree, inherited)
	if err != nil || (tree == original.Tree && slices.Equal(parents, original.Parents) && plan.messageSuffix == "") {
		return id, err
	}
	annotated := *original
	annotated.Message += plan.messageSuffix
	return c.copyUnlessEmptied(ctx, &annotated, tree, parents)
}

func getFirst(ids []oid.ID) oid.ID {
	if len(ids) == 0 {
		return oid.Zero
	}
	return ids[0]
}

// LookUpVersions returns the file at path in each of commits.
func (c *Copy) LookUpVersions(path string, commits ...oid.ID) ([]File, error) {
	versions := make([]File, len(commits))
	for index, commit := range commits {
		var err error
		if versions[index], err = c.LookUpFile(commit, path); err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// copyUnlessEmptied returns the only parent in place of a copy that has lost
// all of its changes. A commit that never had any is kept for its trailers.
func (c *Copy) copyUnlessEmptied(ctx context.Context, original *object.Commit, tree oid.ID, parents []oid.ID) (oid.ID, error) {
	if len(parents) == 1 {
		newParentTree, newError := c.GetTreeID(parents[0])
		oldParentTree, oldError := c.GetTreeID(getFirst(original.Parents))
		if err := cmp.Or(newError, oldError); err != nil {
			return oid.Zero, err
		}
		if tree == newParentTree && original.Tree != oldParentTree {
			return parents[0], nil
		}
	}
	return c.CopyCommit(ctx, original, tree, parents...)
}
