package rewrite

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// hideUnrelatedSidecars returns the commits that Git should merge in place of ours and theirs, and the files to add to its result.
//
// The sidecars of two assets can differ in the GUID alone, so Git takes a deleted one and any new one for a rename. That
// matters only if the other side has changed the deleted one too. Git then sees no new sidecar without the GUID of such a file.
func hideUnrelatedSidecars(ctx context.Context, repo *gitrepo.Repository, ours, theirs oid.ID) (sides [2]oid.ID, hidden []trees.File, _ error) {
	originals := [2]oid.ID{ours, theirs}
	sides = originals
	bases, err := repo.Ancestry.FindMergeBases(ours, theirs)
	if err != nil || len(bases) == 0 || slices.Contains(originals[:], bases[0]) {
		return sides, nil, err
	}
	for index, side := range originals {
		unrelated, err := listUnrelatedSidecars(ctx, repo, bases, side, originals[1-index])
		if err != nil {
			return sides, nil, err
		}
		if len(unrelated) == 0 {
			continue
		}
		if sides[index], err = commitRemoval(repo, side, unrelated); err != nil {
			return sides, nil, err
		}
		hidden = append(hidden, unrelated...)
	}
	return sides, hidden, nil
}

// listUnrelatedSidecars returns the sidecars to hide in side. The merge of each is its version there.
func listUnrelatedSidecars(ctx context.Context, repo *gitrepo.Repository, bases []oid.ID, side, other oid.ID) ([]trees.File, error) {
	sources, created, err := listRenameCandidates(repo, bases, side, other)
	if err != nil || len(sources) == 0 || len(created) == 0 {
		return nil, err
	}
	if err := lfsfiles.PrefetchFiles(ctx, repo, slices.Concat(sources, created)); err != nil {
		return nil, err
	}
	isSourceGUID := map[string]bool{}
	for _, source := range sources {
		isSourceGUID[snapshot.ReadGUID(ctx, repo, source)] = true
	}
	var unrelated []trees.File
	for _, file := range created {
		guid := snapshot.ReadGUID(ctx, repo, file)
		if isSourceGUID[guid] {
			continue
		}
		isFree, err := isPathFree(repo, file.Path, append([]oid.ID{other}, bases...))
		if err != nil {
			return nil, err
		}
		if isFree {
			unrelated = append(unrelated, file)
		}
	}
	return unrelated, ctx.Err()
}

// listRenameCandidates returns the base's versions of the sidecars that side has deleted and other has changed, and those that side has created.
func listRenameCandidates(repo *gitrepo.Repository, bases []oid.ID, side, other oid.ID) (sources, created []trees.File, _ error) {
	otherRoot, err := repo.Trees.GetRoot(other)
	if err != nil {
		return nil, nil, err
	}
	for _, base := range bases {
		differences, err := repo.Trees.Diff(base, side)
		if err != nil {
			return nil, nil, err
		}
		for _, difference := range differences {
			switch {
			case !plans.CanHaveGUID(difference.New.Path):
			case difference.Old.IsAbsent() && base == bases[0]:
				created = append(created, difference.New)
			case difference.New.IsAbsent():
				version, err := repo.Trees.LookUpExact(otherRoot, difference.Old.Path)
				if err != nil {
					return nil, nil, err
				}
				if version.ID != difference.Old.ID {
					sources = append(sources, difference.Old)
				}
			}
		}
	}
	return sources, created, nil
}

// isPathFree reports that none of commits has an entry at filePath, or a file in place of a directory above it.
func isPathFree(repo *gitrepo.Repository, filePath string, commits []oid.ID) (bool, error) {
	for _, commit := range commits {
		root, err := repo.Trees.GetRoot(commit)
		if err != nil {
			return false, err
		}
		for current := filePath; current != ""; current = gitrepo.GetParent(current) {
			entry, err := repo.Trees.LookUpExact(root, current)
			if err != nil {
				return false, err
			}
			if entry.IsAbsent() {
				continue
			}
			if current == filePath || entry.Mode != object.ModeTree {
				return false, nil
			}
			break
		}
	}
	return true, nil
}

// commitRemoval returns a child of parent that lacks files. It has the same merge bases as parent.
func commitRemoval(repo *gitrepo.Repository, parent oid.ID, files []trees.File) (oid.ID, error) {
	commit, err := repo.Objects.ReadCommit(parent)
	if err != nil {
		return oid.Zero, err
	}
	removals := make([]trees.File, len(files))
	for index, file := range files {
		removals[index].Path = file.Path
	}
	tree, err := repo.Trees.Edit(commit.Tree, removals)
	if err != nil {
		return oid.Zero, err
	}
	return repo.GetCommitWriter().CopyUnsigned(commit, tree, parent)
}
