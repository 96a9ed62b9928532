package artist

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// repair is the unpushed history of the current branch with its merges corrected.
type repair struct {
	tip oid.ID
	// mergePlan has the lists of all merges.
	mergePlan
	// squashedSources are the second parents of the merges that became squashes.
	squashedSources []oid.ID
}

// repairBranch corrects the unpushed merges of HEAD, and leaves out the changes that its commits make to
// droppedPaths. A merge that must edit one of those becomes a squash without it: a merge would
// record the other side's edit as merged. It returns a *workcopy.ConflictError
// for changes that build on a version which it replaces.
func (s *Session) repairBranch(ctx context.Context, shared mergeContext, droppedPaths []string) (repair, error) {
	var result repair
	isDropped := workcopy.MatchFiles(droppedPaths)
	resolve := func(merge workcopy.Merge) (workcopy.Resolution, error) {
		plan, err := s.planMerge(ctx, merge, shared)
		if err != nil || merge.IsCherryPick {
			return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
		}
		editedPaths := mapSlice(plan.locks, func(lock api.PlannedLock) string { return api.DecodePath(lock.Path) })
		conflicts := slices.Concat(plan.undecidedPaths, plan.stalePaths, plan.textConflicts)
		if slices.ContainsFunc(slices.Concat(editedPaths, conflicts), isDropped) {
			result.squashedSources = append(result.squashedSources, merge.Theirs)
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
	replacements, err := s.repairFastForward(ctx, resolve)
	if err != nil {
		return result, err
	}
	result.tip, err = s.workingCopy.Rewrite(ctx, s.workingCopy.Head, workcopy.Rewriting{
		Replacements: replacements, DroppedPaths: droppedPaths, Resolve: resolve, RepairsMerges: true,
	})
	return result, err
}

// repairFastForward treats an unpushed fast-forward to another branch's commit as the merge
// that the server takes it for. It maps that commit to its replacement, if it needs one.
func (s *Session) repairFastForward(ctx context.Context, resolve workcopy.Resolver) (map[oid.ID]oid.ID, error) {
	base := s.workingCopy.SharedBase
	forkPoint, err := s.workingCopy.FindForkPoint(ctx, s.workingCopy.Head)
	if err != nil || forkPoint == base || base.IsZero() || forkPoint.IsZero() {
		return nil, err
	}
	if isForward, err := s.workingCopy.IsAncestor(ctx, base, forkPoint); !isForward {
		return nil, err
	}
	tree, err := s.workingCopy.GetTreeID(forkPoint)
	if err != nil {
		return nil, err
	}
	merge := workcopy.Merge{Base: base, Ours: base, Theirs: forkPoint, Tree: tree, IsCommitted: true}
	resolution, err := resolve(merge)
	if err != nil || (resolution.Tree == tree && !resolution.IsSquash) {
		return nil, err
	}
	replacement, err := s.workingCopy.CommitResolution(ctx, merge, resolution, "Merge "+forkPoint.String()+"\n")
	return map[oid.ID]oid.ID{forkPoint: replacement}, err
}
