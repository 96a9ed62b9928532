package artist

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/oid"
)

// repair is the unpushed history of the current branch with its merges corrected.
type repair struct {
	tip oid.ID
	// mergePlan has the lists of all merges.
	mergePlan
	// squashedSources are the second parents of the merges that became squashes, and squashedBases their bases.
	squashedSources, squashedBases []oid.ID
}

// repairBranch corrects the unpushed merges of HEAD, and leaves out the changes that its commits make to
// droppedPaths. A merge that must edit one of those becomes a squash without it: a merge would
// record the other side's edit as merged. It returns a *rewrite.ConflictError
// for changes that build on a version which it replaces.
func (s *Session) repairBranch(ctx context.Context, shared mergeContext, droppedPaths []string) (repair, error) {
	return s.repairBranchOnto(ctx, shared, droppedPaths, oid.Zero)
}

// repairBranchOnto is repairBranch on top of the pushed commit onto, unless that is zero.
func (s *Session) repairBranchOnto(
	ctx context.Context, shared mergeContext, droppedPaths []string, onto oid.ID,
) (repair, error) {
	var result repair
	isDropped := pathspec.MatchFiles(droppedPaths)
	resolve := func(merge rewrite.Merge) (rewrite.Resolution, error) {
		plan, err := s.planMerge(ctx, merge, shared)
		if err != nil || merge.IsCherryPick {
			return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
		}
		if err := s.checkResolutionsOnto(merge, plan, onto, isDropped); err != nil {
			return rewrite.Resolution{}, err
		}
		editedPaths := mapSlice(plan.locks, func(lock api.PlannedLock) string { return api.DecodePath(lock.Path) })
		conflicts := slices.Concat(plan.undecidedPaths, plan.stalePaths, plan.textConflicts)
		if slices.ContainsFunc(slices.Concat(editedPaths, conflicts), isDropped) {
			result.squashedSources = append(result.squashedSources, merge.Theirs)
			result.squashedBases = append(result.squashedBases, merge.Base)
			squash := mergeContext{scope: shared.scope, isSquash: true}
			squash.omittedPaths = slices.Concat(droppedPaths, conflicts)
			plan, err = s.planMerge(ctx, merge, squash)
			return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
		}
		for index, lock := range plan.locks {
			if lock.IsBehind {
				plan.stalePaths = append(plan.stalePaths, editedPaths[index])
			}
		}
		result.extend(plan)
		plan.undecidedPaths = nil
		return plan.Resolution, plan.getConflictError(merge)
	}
	commits, err := s.listRewritable(ctx, s.repo.Head)
	if err != nil {
		return result, err
	}
	replacements, err := s.repairFastForward(ctx, commits, resolve)
	if err != nil {
		return result, err
	}
	result.tip, err = rewrite.Rewrite(ctx, s.repo, s.repo.Head, rewrite.Rewriting{
		Commits: commits, Onto: onto, Replacements: replacements,
		DroppedPaths: droppedPaths, Resolve: resolve, RepairsMerges: true,
	})
	return result, err
}

// checkResolutionsOnto returns a *rewrite.ConflictError if merge has a text conflict, or if onto has changed a file
// that conflicts or that a resolution replaces. The user resolved the merge without that change.
func (s *Session) checkResolutionsOnto(
	merge rewrite.Merge, plan mergePlan, onto oid.ID, isDropped func(string) bool,
) error {
	if onto.IsZero() {
		return nil
	}
	isConflict, isTextConflict := pathspec.MatchFiles(merge.Conflicts), pathspec.MatchFiles(plan.textConflicts)
	for _, path := range slices.DeleteFunc(slices.Concat(merge.Conflicts, merge.Resolved), isDropped) {
		versions, err := s.repo.LookUpVersions(path, s.repo.SharedBase, onto, merge.Ours)
		if err != nil {
			return err
		}
		resolved, err := s.repo.LookUpInTree(merge.Tree, path)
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
// rewritable is the result of listRewritable for HEAD.
func (s *Session) repairFastForward(
	ctx context.Context, rewritable []oid.ID, resolve rewrite.Resolver,
) (map[oid.ID]oid.ID, error) {
	base, forkPoint := s.repo.SharedBase, s.repo.Head
	for _, id := range slices.Backward(rewritable) {
		if id != forkPoint {
			continue
		}
		commit, err := s.repo.ReadCommit(id)
		if err != nil || len(commit.Parents) == 0 {
			return nil, err
		}
		forkPoint = commit.Parents[0]
	}
	if forkPoint == base || base.IsZero() {
		return nil, nil
	}
	if isForward, err := s.repo.IsAncestor(ctx, base, forkPoint); !isForward {
		return nil, err
	}
	tree, err := s.repo.GetTreeID(forkPoint)
	if err != nil {
		return nil, err
	}
	merge := rewrite.Merge{Base: base, Ours: base, Theirs: forkPoint, Tree: tree, IsCommitted: true}
	resolution, err := resolve(merge)
	if err != nil || (resolution.Tree == tree && !resolution.IsSquash) {
		return nil, err
	}
	replacement, err := rewrite.CommitResolution(ctx, s.repo, merge, resolution, "Merge "+forkPoint.String()+"\n")
	return map[oid.ID]oid.ID{forkPoint: replacement}, err
}
