package rescue

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/rescue"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/oid"
)

const (
	squashSubject         = "Keep the changes that were not rescued"
	pushedVersionsSubject = "Keep the pushed versions of the rescued files"
)

// rescuePlanner finds what a rescue must set aside. It rebuilds the branch, asks the server's push check,
// sets aside what that refuses, and repeats. Each round sets aside more, so the rounds end.
type rescuePlanner struct {
	rescuer *rescuer
	scope   string
	// tip is the branch's tip on the server, or zero.
	tip oid.ID
	// isSelected limits which edits are set aside only because another user holds their lock.
	isSelected pathspec.Matcher
	dropped    rescue.DropSet
	// isSquashed reports that the branch becomes one commit, because pushed commits bring in what is refused.
	isSquashed bool
	// carries are those of HEAD.
	carries localcarry.LocalCarries
}

// rebuiltBranch is the result of one round.
type rebuiltBranch struct {
	mergeplan.Repair
	// source is the commit that was rebuilt: HEAD, or its copy without the carried files that no edit needs.
	source oid.ID
	// carry is Tip if that is a new carry of those files, and otherwise zero.
	carry oid.ID
	// integrated is repair.tip on top of the server's tip, or zero if the user must merge the two.
	integrated oid.ID
	// refusedPaths are the files that keep the result from landing.
	refusedPaths []string
	// hasDiscard reports a merge that needs the user's choice.
	hasDiscard bool
}

func (r *rescuer) newRescuePlanner(
	ctx context.Context, branch api.Branch, isSelected pathspec.Matcher,
) (_ *rescuePlanner, err error) {
	p := &rescuePlanner{rescuer: r, scope: branch.Scope, isSelected: isSelected}
	if branch.Name == r.repo.Branch {
		p.tip, err = branches.FetchBranch(ctx, r.repo, r.server, branch)
		if err != nil {
			return nil, err
		}
	}
	if p.carries, err = localcarry.ReadCarries(ctx, r.repo, r.server, r.store, branch, r.repo.Head); err != nil {
		return nil, err
	}
	differences, err := r.repo.Trees.Diff(r.repo.SharedBase, r.repo.Head)
	if err != nil {
		return nil, err
	}
	preview, err := positions.PreviewPush(ctx, r.repo, r.server, p.scope, r.repo.SharedBase, r.repo.Head)
	p.dropped = rescue.NewDropSet(differences, preview.Groups)
	return p, err
}

// planRescue returns the rebuilt branch and the files to set aside, among which every move is whole.
// uncommitted has the selected uncommitted changes, and gains the other ends of their moves.
func (p *rescuePlanner) planRescue(ctx context.Context, uncommitted changeset.LocalFiles) (rebuiltBranch, changeset.LocalFiles, error) {
	repo, changed := p.rescuer.repo, changeset.LocalFiles{}
	if err := changed.AddUncommitted(ctx, repo); err != nil {
		return rebuiltBranch{}, nil, err
	}
	// The groups of p.dropped lack a move that a merge brought in, and one whose ends are not in one commit.
	moves, err := snapshot.ListNetMoves(ctx, repo, repo.SharedBase, repo.Head, changed.ListPaths())
	if err != nil {
		return rebuiltBranch{}, nil, err
	}
	for {
		rebuilt, err := p.rebuildUntilAccepted(ctx)
		if err != nil {
			return rebuilt, nil, err
		}
		rescued, err := p.rescuer.listRescuedFiles(ctx, p.dropped.Files, rebuilt, uncommitted)
		if err != nil {
			return rebuilt, nil, err
		}
		ends, err := p.listSeparatedEnds(ctx, moves, rebuilt.Tip, rescued)
		if err != nil {
			return rebuilt, nil, err
		}
		var committedEnds []string
		for _, path := range ends {
			if changed.HasPath(path) {
				uncommitted.Add(path)
			}
			if !changed.HasPath(path) || p.dropped.IsCreatedOrDeleted[path] {
				committedEnds = append(committedEnds, path)
			}
		}
		if len(ends) == 0 || (!p.dropped.AddPaths(committedEnds) && !slices.ContainsFunc(ends, changed.HasPath)) {
			return rebuilt, rescued, nil
		}
	}
}

// listSeparatedEnds returns the paths of moves that would stay changed, while a rescued end returns to its pushed
// version in tip. It omits the paths that are in a whole move at tip.
func (p *rescuePlanner) listSeparatedEnds(
	ctx context.Context, moves snapshot.Moves, tip oid.ID, rescued changeset.LocalFiles,
) ([]string, error) {
	repo, reverted := p.rescuer.repo, changeset.LocalFiles{}
	for _, path := range moves.ListConnected(rescued.HasPath) {
		versions, err := repo.Trees.LookUpVersions(path, repo.SharedBase, tip)
		if err != nil {
			return nil, err
		}
		if rescued.HasPath(path) && positions.HasSameContent(versions[0], versions[1]) {
			reverted.Add(path)
		}
	}
	ends := slices.DeleteFunc(moves.ListConnected(reverted.HasPath), rescued.HasPath)
	if len(ends) == 0 {
		return nil, nil
	}
	keptMoves, err := snapshot.ListNetMoves(ctx, repo, repo.SharedBase, tip, nil)
	return slices.DeleteFunc(ends, pathspec.MatchFiles(slices.Concat(keptMoves...))), err
}

// rebuildUntilAccepted returns a branch that the server accepts once the user holds the free locks.
func (p *rescuePlanner) rebuildUntilAccepted(ctx context.Context) (rebuiltBranch, error) {
	for {
		rebuilt, err := p.rebuildBranch(ctx)
		switch {
		case err != nil || len(rebuilt.refusedPaths) == 0:
			return rebuilt, err
		case p.dropped.AddPaths(rebuilt.refusedPaths):
		case !p.isSquashed:
			p.isSquashed = true
			p.dropped.AddPaths(rebuilt.OmittedConflicts)
		default:
			// The refusal names a file that is unchanged by now, so its cause is among the remaining changes.
			paths, err := p.rescuer.repo.Trees.ListDifferentPaths(p.rescuer.repo.SharedBase, rebuilt.Tip)
			if err != nil || !p.dropped.AddPaths(paths) {
				return rebuilt, err
			}
		}
	}
}

func (p *rescuePlanner) rebuildBranch(ctx context.Context) (rebuilt rebuiltBranch, err error) {
	rebuilt, err = p.removeDroppedChanges(ctx, p.rescuer.repo.Head)
	if err == nil && (p.isSquashed || len(rebuilt.SquashedSources) > 0) {
		rebuilt, err = p.separateCarries(ctx, rebuilt)
	}
	if conflict, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		return rebuiltBranch{refusedPaths: conflict.Paths}, nil
	}
	if err != nil {
		return rebuilt, err
	}
	oldTip, newTip := p.rescuer.repo.SharedBase, rebuilt.Tip
	if !p.tip.IsZero() {
		rebuilt.integrated, err = p.integrateRepair(ctx, rebuilt)
	}
	if conflict, isConflict := errors.AsType[*rewrite.ConflictError](err); isConflict {
		rebuilt.refusedPaths = conflict.StalePaths
	} else if err != nil {
		return rebuilt, err
	}
	if !rebuilt.integrated.IsZero() {
		oldTip, newTip = p.tip, rebuilt.integrated
	}
	if newTip == oldTip {
		return rebuilt, nil
	}
	preview, err := submission.PreviewLanding(ctx, p.rescuer.repo, p.rescuer.server, positions.PositionQuery{Scope: p.scope, Commits: []oid.ID{newTip}}, oldTip, false)
	// A pushed commit still brings in such a file, so only a squash can omit it.
	for _, edit := range preview.Unchosen {
		if path := api.DecodePath(edit.Path); p.dropped.Files.HasPath(path) {
			rebuilt.refusedPaths = append(rebuilt.refusedPaths, path)
		}
	}
	refusedPaths, hasDiscard := rescue.ListRefusedPaths(preview.Refusals, rebuilt.UndecidedPaths, p.isSelected.Match)
	rebuilt.refusedPaths, rebuilt.hasDiscard = append(rebuilt.refusedPaths, refusedPaths...), hasDiscard
	return rebuilt, err
}

// removeDroppedChanges returns source without the changes of the dropped files.
func (p *rescuePlanner) removeDroppedChanges(ctx context.Context, source oid.ID) (rebuilt rebuiltBranch, err error) {
	if rebuilt.source = source; p.isSquashed {
		rebuilt.Tip, err = p.squashBranch(ctx, source)
	} else {
		rebuilt.Repair, err = p.repairBranch(ctx, source, oid.Zero)
	}
	return rebuilt, err
}

func (p *rescuePlanner) repairBranch(ctx context.Context, source, onto oid.ID) (mergeplan.Repair, error) {
	return mergeplan.RepairBranchOnto(ctx, p.rescuer.repo, p.rescuer.server, mergeplan.MergeContext{Scope: p.scope}, p.dropped.Files.ListPaths(), source, onto)
}

// integrateRepair returns rebuilt on top of the server's tip. If that tip has merged part of a squashed source, the
// squash is repeated on the tip: without their merge base, an asset that one of them moved would keep both paths.
func (p *rescuePlanner) integrateRepair(ctx context.Context, rebuilt rebuiltBranch) (oid.ID, error) {
	isShared, err := p.hasOtherMergeBase(rebuilt.Repair)
	if err != nil {
		return oid.Zero, err
	}
	if isShared {
		repeated, err := p.repairBranch(ctx, rebuilt.source, p.tip)
		if err == nil && !rebuilt.carry.IsZero() {
			repeated.Tip, err = p.rebaseCarry(ctx, rebuilt.carry, repeated.Tip)
		}
		if err == nil {
			rebuilt.Repair = repeated
		} else if _, isConflict := errors.AsType[*rewrite.ConflictError](err); !isConflict {
			return oid.Zero, err
		}
	}
	return mergeplan.Integrate(ctx, p.rescuer.repo, p.rescuer.server, p.scope, rebuilt.Tip, p.tip)
}

// hasOtherMergeBase reports whether a squash of repaired would have another merge base on the server's tip.
func (p *rescuePlanner) hasOtherMergeBase(repaired mergeplan.Repair) (bool, error) {
	for index, source := range repaired.SquashedSources {
		base, err := p.rescuer.repo.Ancestry.FindMergeBase(p.tip, source)
		if err != nil || base != repaired.SquashedBases[index] {
			return err == nil, err
		}
	}
	return false, nil
}

// restorePushedVersions returns tip with a squash of the changes to the dropped files in the pushed commits that the
// user has rewritten. The rescue removes the copies of those changes, so a forced push of tip would drop them.
func (p *rescuePlanner) restorePushedVersions(ctx context.Context, tip oid.ID) (oid.ID, error) {
	repo := p.rescuer.repo
	rewrittenTip, err := p.findRewrittenTip(ctx, tip)
	if err != nil || rewrittenTip.IsZero() || tip == repo.Head {
		return tip, err
	}
	merge, err := rewrite.MergeCommits(ctx, repo, tip, rewrittenTip)
	if err != nil {
		return tip, err
	}
	changedPaths, err := repo.Trees.ListDifferentPaths(tip, merge.Tree)
	if err != nil {
		return tip, err
	}
	squash := mergeplan.MergeContext{Scope: p.scope, IsSquash: true}
	squash.OmittedPaths = slices.DeleteFunc(append(changedPaths, merge.Conflicts...), p.dropped.Files.HasPath)
	for {
		plan, err := mergeplan.PlanMerge(ctx, p.rescuer.repo, p.rescuer.server, merge, squash)
		if err != nil {
			return tip, err
		}
		// A version that needs a lock or a choice would be refused again.
		editedPaths := plan.ListEditedPaths()
		refusedPaths := slices.Concat(editedPaths, plan.UndecidedPaths, plan.StalePaths, plan.TextConflicts)
		if len(refusedPaths) == 0 {
			merge.Conflicts = nil
			return rewrite.CommitResolution(ctx, repo, merge, plan.Resolution, pushedVersionsSubject+"\n")
		}
		if refusedPaths = slices.DeleteFunc(refusedPaths, pathspec.MatchFiles(squash.OmittedPaths)); len(refusedPaths) == 0 {
			return tip, nil
		}
		squash.OmittedPaths = append(squash.OmittedPaths, refusedPaths...)
	}
}

// findRewrittenTip returns the newest pushed commit that the branch has had and tip lacks, or zero.
// If the rescue has replaced a merge of such commits by a squash, HEAD still has them.
func (p *rescuePlanner) findRewrittenTip(ctx context.Context, tip oid.ID) (oid.ID, error) {
	repo := p.rescuer.repo
	rewritten, err := history.FindDroppedCommits(ctx, repo, p.tip)
	if err != nil || !rewritten.Tip.IsZero() || p.tip.IsZero() {
		return rewritten.Tip, err
	}
	mergedTip, err := repo.Ancestry.FindMergeBase(repo.Head, p.tip)
	if err != nil || mergedTip.IsZero() {
		return oid.Zero, err
	}
	if isKept, err := repo.Ancestry.IsAncestor(mergedTip, tip); err != nil || isKept {
		return oid.Zero, err
	}
	return mergedTip, nil
}

// squashBranch returns one commit on the pushed base with the changes of source that are not dropped, or that base.
func (p *rescuePlanner) squashBranch(ctx context.Context, source oid.ID) (oid.ID, error) {
	repo := p.rescuer.repo
	differences, err := repo.Trees.Diff(repo.SharedBase, source)
	differences = slices.DeleteFunc(differences, func(difference trees.Difference) bool {
		return p.dropped.Files.HasPath(difference.New.Path)
	})
	if err != nil || len(differences) == 0 {
		return repo.SharedBase, err
	}
	return commitEntries(ctx, repo, repo.SharedBase, trees.ListNewFiles(differences), squashSubject)
}
