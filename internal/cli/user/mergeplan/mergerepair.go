package mergeplan

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/oid"
)

// Repair is the unpushed history of the current branch with its merges corrected.
type Repair struct {
	Tip oid.ID
	// MergePlan has the lists of all merges.
	MergePlan
	// SquashedSources are the second parents of the merges that became squashes, and squashedBases their bases.
	SquashedSources, SquashedBases []oid.ID
	// OmittedConflicts are the unmergeable files that those squashes lack because they conflicted in the merges.
	OmittedConflicts []string
}

// RepairBranch corrects the unpushed merges of HEAD, and leaves out the changes that its commits make to
// droppedPaths. A merge that must edit one of those becomes a squash without it: a merge would
// record the other side's edit as merged. It returns a *rewrite.ConflictError
// for changes that build on a version which it replaces.
func RepairBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, shared MergeContext, droppedPaths []string) (Repair, error) {
	return RepairBranchOnto(ctx, repo, server, shared, droppedPaths, repo.Head, oid.Zero)
}

// RepairBranchOnto is RepairBranch for tip, which is HEAD or a copy of it, on top of the pushed commit onto, unless that is zero.
func RepairBranchOnto(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, shared MergeContext, droppedPaths []string, tip, onto oid.ID,
) (Repair, error) {
	var result Repair
	isDropped := pathspec.MatchFiles(droppedPaths)
	resolve := func(merge rewrite.Merge) (rewrite.Resolution, error) {
		plan, err := PlanMerge(ctx, repo, server, merge, shared)
		if err != nil || merge.IsCherryPick {
			return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
		}
		if err := checkResolutionsOnto(repo, merge, plan, onto, isDropped); err != nil {
			return rewrite.Resolution{}, err
		}
		editedPaths := plan.ListEditedPaths()
		// A squash must omit these too. Without the second parent, a push can take one for a new file.
		for index, lock := range plan.Locks {
			if lock.IsBehind {
				plan.StalePaths = append(plan.StalePaths, editedPaths[index])
			}
		}
		conflicts := slices.Concat(plan.UndecidedPaths, plan.StalePaths, plan.TextConflicts)
		if slices.ContainsFunc(slices.Concat(editedPaths, conflicts), isDropped) {
			result.SquashedSources = append(result.SquashedSources, merge.Theirs)
			result.SquashedBases = append(result.SquashedBases, merge.Base)
			result.OmittedConflicts = append(result.OmittedConflicts, slices.Concat(plan.UndecidedPaths, plan.StalePaths)...)
			squash := MergeContext{Scope: shared.Scope, IsSquash: true}
			squash.OmittedPaths = slices.Concat(droppedPaths, conflicts)
			plan, err = PlanMerge(ctx, repo, server, merge, squash)
			return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
		}
		result.Extend(plan)
		plan.UndecidedPaths = nil
		return plan.Resolution, plan.getConflictError(merge)
	}
	commits, err := positions.ListRewritable(ctx, repo, server, tip)
	if err != nil {
		return result, err
	}
	replacements, err := repairFastForward(ctx, repo, tip, commits, resolve)
	if err != nil {
		return result, err
	}
	result.Tip, err = rewrite.Rewrite(ctx, repo, tip, rewrite.Rewriting{
		Commits: commits, Onto: onto, Replacements: replacements,
		DroppedPaths: droppedPaths, Resolve: resolve, RepairsMerges: true,
	})
	return result, err
}

// checkResolutionsOnto returns a *rewrite.ConflictError if merge has a text conflict, or if onto has changed a file
// that conflicts or that a resolution replaces. The user resolved the merge without that change.
func checkResolutionsOnto(repo *gitrepo.Repository,
	merge rewrite.Merge, plan MergePlan, onto oid.ID, isDropped func(string) bool,
) error {
	if onto.IsZero() {
		return nil
	}
	isConflict, isTextConflict := pathspec.MatchFiles(merge.Conflicts), pathspec.MatchFiles(plan.TextConflicts)
	for _, path := range slices.DeleteFunc(slices.Concat(merge.Conflicts, merge.Resolved), isDropped) {
		versions, err := repo.Trees.LookUpVersions(path, repo.SharedBase, onto, merge.Ours)
		if err != nil {
			return err
		}
		resolved, err := repo.Trees.LookUpInTree(merge.Tree, path)
		if err != nil {
			return err
		}
		if isTextConflict(path) || (versions[0] != versions[1] && (isConflict(path) || resolved != versions[2])) {
			return &rewrite.ConflictError{Paths: []string{path}}
		}
	}
	return nil
}

// repairFastForward treats an unpushed fast-forward to another branch's commit as the merge
// that the server takes it for. It maps that commit to its replacement, if it needs one.
// rewritable is the result of ListRewritable for tip.
func repairFastForward(
	ctx context.Context, repo *gitrepo.Repository, tip oid.ID, rewritable []oid.ID, resolve rewrite.Resolver,
) (map[oid.ID]oid.ID, error) {
	base, forkPoint := repo.SharedBase, tip
	for _, id := range slices.Backward(rewritable) {
		if id != forkPoint {
			continue
		}
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil || len(commit.Parents) == 0 {
			return nil, err
		}
		forkPoint = commit.Parents[0]
	}
	if forkPoint == base || base.IsZero() {
		return nil, nil
	}
	if isForward, err := repo.Ancestry.IsAncestor(base, forkPoint); !isForward {
		return nil, err
	}
	tree, err := repo.Trees.GetRoot(forkPoint)
	if err != nil {
		return nil, err
	}
	merge := rewrite.Merge{Base: base, Ours: base, Theirs: forkPoint, Tree: tree, IsCommitted: true}
	resolution, err := resolve(merge)
	if err != nil || (resolution.Tree == tree && !resolution.IsSquash) {
		return nil, err
	}
	replacement, err := rewrite.CommitResolution(ctx, repo, merge, resolution, "Merge "+forkPoint.String()+"\n")
	return map[oid.ID]oid.ID{forkPoint: replacement}, err
}
