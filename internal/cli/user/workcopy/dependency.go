package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// DependencyError reports changes to Paths that cannot be copied without Rewriting.MissingCommits.
type DependencyError struct{ Paths []string }

// Error lists the paths.
func (e *DependencyError) Error() string {
	return "commits depend on missing changes to " + strings.Join(e.Paths, ", ")
}

func (c *Copy) findChangedPaths(ctx context.Context, commits []oid.ID) (map[string]bool, error) {
	isChanged := map[string]bool{}
	for _, commit := range commits {
		differences, err := c.DiffWithParent(ctx, commit)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			isChanged[difference.New.Path] = true
		}
	}
	return isChanged, nil
}

// verifyIndependence returns a *DependencyError if the copy of the commit id lacks part of its change.
// A three-way merge drops the revert of a missing change without a conflict.
func (r rewriter) verifyIndependence(ctx context.Context, id oid.ID) error {
	c := r.workingCopy
	original, err := c.ReadCommit(id)
	if err != nil || r.copies[id] == id {
		return err
	}
	var paths []string
	switch {
	case len(original.Parents) == 2:
		paths, err = r.listDependentResolutions(ctx, original.Tree, original.Parents)
	case len(original.Parents) == 1 && !r.IsOmitted[id]:
		paths, err = r.listDependentChanges(ctx, id, original.Parents[0])
	}
	if err != nil || len(paths) == 0 {
		return err
	}
	return &DependencyError{Paths: paths}
}

// listDependentResolutions returns the paths with a missing change at which tree overrides a clean merge of parents.
// At a path with a conflict, the missing change conflicts again when it is applied.
func (r rewriter) listDependentResolutions(ctx context.Context, tree oid.ID, parents []oid.ID) ([]string, error) {
	merge, err := r.workingCopy.MergeCommits(ctx, parents[0], parents[1])
	if err != nil {
		return nil, err
	}
	paths, err := r.workingCopy.ListDifferentPaths(ctx, merge.Tree, tree)
	isConflict := MatchFiles(merge.Conflicts)
	return slices.DeleteFunc(paths, func(path string) bool { return !r.hasMissingChange[path] || isConflict(path) }), err
}

// listDependentChanges returns the paths at which the copy of the commit id, merged with oldParent, differs from id.
func (r rewriter) listDependentChanges(ctx context.Context, id, oldParent oid.ID) (paths []string, _ error) {
	c := r.workingCopy
	newParent, err := r.findCopy(ctx, oldParent)
	if err != nil {
		return nil, err
	}
	differences, err := c.Diff(ctx, oldParent, id)
	if err != nil {
		return nil, err
	}
	mayHaveMove := slices.ContainsFunc(differences, func(difference Difference) bool {
		return difference.New.IsAbsent() && r.hasMissingChange[difference.New.Path]
	})
	for _, difference := range differences {
		path := difference.New.Path
		if mayHaveMove && difference.Old.IsAbsent() {
			r.hasMissingChange[path] = true
		}
		if !r.hasMissingChange[path] {
			continue
		}
		versions, err := c.LookUpVersions(path, oldParent, id, newParent, r.copies[id])
		if err != nil {
			return nil, err
		}
		oldBase, original, newBase, copied := versions[0], versions[1], versions[2], versions[3]
		if oldBase == newBase {
			continue
		}
		merged := oldBase
		if copied != newBase {
			if merged, _, err = c.MergeFile(ctx, newBase.ID, copied, oldBase); err != nil {
				return nil, err
			}
		}
		if merged != original {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
