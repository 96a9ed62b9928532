package artist

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// repairMerges returns tip with its unpushed merges corrected.
func (s *Session) repairMerges(ctx context.Context, tip oid.ID, shared mergeContext) (oid.ID, mergePlan, error) {
	tip, total, err := s.repairFastForward(ctx, tip, shared)
	// Replacing a merge changes the ids of the later ones, but not their order.
	for index := 0; err == nil; index++ {
		var merges []oid.ID
		if merges, err = s.workingCopy.ListUnpushed(ctx, tip, "--merges"); err != nil || index >= len(merges) {
			break
		}
		var plan mergePlan
		tip, plan, err = s.repairMerge(ctx, tip, merges[index], shared)
		total.extend(plan)
	}
	return tip, total, err
}

func (s *Session) repairMerge(ctx context.Context, tip, merge oid.ID, shared mergeContext) (oid.ID, mergePlan, error) {
	commit, err := s.workingCopy.ReadCommit(merge)
	if err != nil || len(commit.Parents) != 2 {
		return tip, mergePlan{}, err
	}
	if shared.source, err = s.findForeignSource(ctx, shared, commit.Parents[1]); err != nil {
		return tip, mergePlan{}, err
	}
	automatic, err := s.workingCopy.MergeCommits(ctx, commit.Parents[0], commit.Parents[1])
	if err != nil {
		return tip, mergePlan{}, err
	}
	plan, err := s.planMerge(ctx, pendingMerge{Merge: automatic, committedTree: commit.Tree}, shared)
	if err != nil || len(plan.fixes) == 0 {
		return tip, plan, err
	}
	tip, err = s.replaceByMerge(ctx, tip, merge, &plan, commit.Message, commit.Parents...)
	return tip, plan, err
}

// repairFastForward treats an unpushed fast-forward to another branch's commit as
// the merge that the server takes it for.
func (s *Session) repairFastForward(ctx context.Context, tip oid.ID, shared mergeContext) (oid.ID, mergePlan, error) {
	forkPoint, err := s.workingCopy.FindForkPoint(ctx, tip)
	if err != nil || forkPoint == s.base || s.base.IsZero() {
		return tip, mergePlan{}, err
	}
	if isForward, err := s.workingCopy.IsAncestor(ctx, s.base, forkPoint); !isForward {
		return tip, mergePlan{}, err
	}
	tree, err := s.workingCopy.GetTreeID(forkPoint)
	if err != nil {
		return tip, mergePlan{}, err
	}
	if shared.source, err = s.findForeignSource(ctx, shared, forkPoint); err != nil {
		return tip, mergePlan{}, err
	}
	merge := workcopy.Merge{Base: s.base, Ours: s.base, Theirs: forkPoint, Tree: tree}
	plan, err := s.planMerge(ctx, pendingMerge{Merge: merge, committedTree: tree}, shared)
	if err != nil || len(plan.fixes) == 0 {
		return tip, plan, err
	}
	tip, err = s.replaceByMerge(ctx, tip, forkPoint, &plan, "Merge "+forkPoint.String()+"\n", s.base, forkPoint)
	return tip, plan, err
}

// findForeignSource returns a branch of another scope that commit was merged
// from: the one that the user named, or else a trunk. It returns nil for a commit
// of the current scope's trunk, or of none of those branches.
func (s *Session) findForeignSource(ctx context.Context, shared mergeContext, commit oid.ID) (*api.Branch, error) {
	scopes, _, err := s.server.ListScopes(ctx)
	if err != nil {
		return nil, err
	}
	var candidates []api.Branch
	if shared.source != nil {
		candidates = append(candidates, *shared.source)
	}
	for _, scope := range scopes.Scopes {
		trunk := api.Branch{Name: scope.Trunk, Scope: scope.Name}
		if scope.Name == shared.branch.Scope {
			candidates = slices.Insert(candidates, 0, trunk)
		} else if !strings.HasPrefix(scope.Trunk, chain.RescuePrefix) {
			candidates = append(candidates, trunk)
		}
	}
	for _, candidate := range candidates {
		tip, err := s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(candidate.Name))
		if err != nil {
			return nil, err
		}
		switch isContained, err := s.containsRevision(ctx, tip, commit.String()); {
		case err != nil || (isContained && candidate.Scope == shared.branch.Scope):
			return nil, err
		case isContained:
			return &candidate, nil
		}
	}
	return nil, nil
}

// replaceByMerge returns tip with its ancestor original replaced by a merge of
// parents, whose tree is that of original after the plan's fixes.
//
// A later edit of a fixed file started from the wrong version, and would pass for an edit of the
// right one, or for a new file. It becomes a stale path of plan instead, and tip is returned.
func (s *Session) replaceByMerge(
	ctx context.Context, tip, original oid.ID, plan *mergePlan, message string, parents ...oid.ID,
) (oid.ID, error) {
	stalePaths, err := s.listEditsOfFixedFiles(ctx, original, tip, plan.fixes)
	if err != nil || len(stalePaths) > 0 {
		plan.stalePaths = append(plan.stalePaths, stalePaths...)
		return tip, err
	}
	tree, err := s.workingCopy.GetTreeID(original)
	if err == nil {
		tree, err = s.workingCopy.ReplaceFiles(ctx, tree, plan.fixes)
	}
	if err != nil {
		return oid.Zero, err
	}
	replacement, err := s.workingCopy.CreateCommit(ctx, tree, message, parents...)
	if err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.ReplaceCommit(ctx, tip, original, replacement)
}

// listEditsOfFixedFiles returns the paths whose content fixes change in merge, and
// that a commit between merge and tip changes to something else.
func (s *Session) listEditsOfFixedFiles(
	ctx context.Context, merge, tip oid.ID, fixes []workcopy.File,
) ([]string, error) {
	editedPaths, err := s.workingCopy.ListPathsOfLine(ctx, merge, tip)
	if err != nil {
		return nil, err
	}
	isEdited := workcopy.MatchFiles(editedPaths)
	var paths []string
	for _, fix := range fixes {
		if !isEdited(fix.Path) {
			continue
		}
		versions, err := s.workingCopy.LookUpVersions(fix.Path, merge, tip)
		if err != nil {
			return nil, err
		}
		// A delete that equals the fix may be half of a move.
		isCorrected := hasSameContent(versions[1], fix) && !fix.IsAbsent()
		if !hasSameContent(versions[0], fix) && !isCorrected {
			paths = append(paths, fix.Path)
		}
	}
	return paths, nil
}
