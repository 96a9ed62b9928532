package chain

import (
	"errors"
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// branchGroup orders the branches of one push. An edit is thus linked on its
// own branch before a squash of it reaches the trunk, and is checked in an
// existing scope before a new scope accepts it unchecked.
type branchGroup int

const (
	ordinaryGroup branchGroup = iota
	trunkGroup
	scopeCreatingGroup
	// newScopeForkGroup has the branches whose scope depends on one that the push creates.
	newScopeForkGroup
	groupCount
)

// EvaluatePush returns the plan of push, or a *Refusal.
func (r Rules) EvaluatePush(push Push) (*Plan, error) {
	e := newEvaluation(r, push)
	branches, err := e.startPush()
	if err != nil {
		return nil, err
	}
	newTrunkTips, err := e.listNewTrunkTips(branches)
	if err != nil {
		return nil, err
	}
	sources, err := e.mapNewCommitsToBranches(branches)
	if err != nil {
		return nil, err
	}
	var groups [groupCount][]BranchPlan
	for _, branch := range branches {
		group, err := e.assignGroup(&branch, newTrunkTips, sources)
		if err != nil {
			return nil, err
		}
		groups[group] = append(groups[group], branch)
	}
	for _, branch := range slices.Concat(groups[:]...) {
		if branch.Scope == "" {
			if branch.Scope, err = e.inheritScope(branch.Branch, branch.NewTip); err != nil {
				return nil, err
			}
		}
		if err := e.checkBranch(branch); err != nil {
			return nil, err
		}
	}
	if len(e.violations) > 0 {
		return nil, &Refusal{Violations: e.violations}
	}
	return e.buildPlan(), nil
}

// resolveBranches returns the branches of the push in name order.
func (e *evaluation) resolveBranches() ([]BranchPlan, error) {
	var branches []BranchPlan
	for _, update := range e.push.Updates {
		branch, err := e.resolveBranch(update)
		if err != nil {
			return nil, err
		}
		branches = append(branches, branch)
	}
	slices.SortFunc(branches, func(left, right BranchPlan) int { return strings.Compare(left.Branch, right.Branch) })
	return branches, nil
}

// startPush creates DefaultScope if this is the first push of DefaultBranch,
// and returns the other branches in name order.
func (e *evaluation) startPush() ([]BranchPlan, error) {
	branches, err := e.resolveBranches()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(branches, func(branch BranchPlan) bool { return branch.Branch == DefaultBranch })
	if index < 0 {
		return branches, nil
	}
	if _, exists, err := e.getScope(DefaultScope); err != nil || exists {
		return branches, err
	}
	err = e.checkBranch(branches[index])
	return slices.Delete(branches, index, index+1), err
}

// listNewTrunkTips returns the tips of those of branches that create a scope at a commit that no scope has.
func (e *evaluation) listNewTrunkTips(branches []BranchPlan) (tips []oid.ID, _ error) {
	trunks, err := selectMatches(branches, func(branch BranchPlan) (bool, error) {
		if _, exists, err := e.getScope(branch.Scope); err != nil || exists || branch.Scope == "" || branch.NewTip.IsZero() {
			return false, err
		}
		isAccepted, err := e.isAccepted(branch.NewTip)
		return !isAccepted, err
	})
	for _, trunk := range trunks {
		tips = append(tips, trunk.NewTip)
	}
	return tips, err
}

// assignGroup returns the group of branch, and completes its scope unless that is newScopeForkGroup.
func (e *evaluation) assignGroup(branch *BranchPlan, newTrunkTips []oid.ID, sources map[oid.ID]*BranchPlan) (group branchGroup, err error) {
	if branch.Scope == "" && len(newTrunkTips) > 0 {
		forkPoint, err := e.findFirstParentAncestor(branch.NewTip, func(commit oid.ID) (bool, error) {
			isAccepted, err := e.isAccepted(commit)
			return isAccepted || slices.Contains(newTrunkTips, commit), err
		})
		if err != nil || slices.Contains(newTrunkTips, forkPoint) {
			return newScopeForkGroup, err
		}
	}
	if branch.Scope == "" {
		if branch.Scope, err = e.inheritScope(branch.Branch, branch.NewTip); err != nil {
			return 0, err
		}
		if err := e.checkSharedCommits(branch, sources); err != nil {
			return 0, err
		}
	}
	switch scope, exists, err := e.getScope(branch.Scope); {
	case !exists:
		return scopeCreatingGroup, err
	case scope.Trunk == branch.Branch:
		return trunkGroup, nil
	default:
		return ordinaryGroup, nil
	}
}

// checkBranch checks one update and adds it to the plan.
func (e *evaluation) checkBranch(branch BranchPlan) error {
	scope, exists, err := e.getScope(branch.Scope)
	branch.IsTrunk = exists && scope.Trunk == branch.Branch
	switch {
	case err != nil:
	case branch.NewTip.IsZero():
		err = e.checkDeletion(branch)
	case !exists:
		err = e.createScope(&branch)
	case scope.IsArchived:
		err = newRefusal(Violation{Cause: CauseArchivedScope, Branch: branch.Branch, Scope: scope.Name})
	case branch.IsTrunk:
		err = e.updateTrunk(&branch, scope)
	default:
		err = e.updateOrdinaryBranch(&branch, scope)
	}
	e.plan.Branches = append(e.plan.Branches, branch)
	return err
}

// createScope accepts the history of a scope's first branch without checking it
// against any chain.
func (e *evaluation) createScope(branch *BranchPlan) error {
	if branch.Scope == DefaultScope {
		if branch.Branch != DefaultBranch {
			return newRefusal(Violation{Cause: CauseNoDefaultBranch, Branch: branch.Branch, Scope: DefaultScope})
		}
		e.Attributes, e.plan.ChangesAttributes = NewAttributes(branch.NewTip, nil), true
	}
	branch.IsTrunk = true
	commits, err := e.listCommits(branch.NewTip, e.isAccepted)
	if err != nil {
		return err
	}
	forkPoint, err := e.findFirstParentAncestor(branch.NewTip, e.isAccepted)
	if err != nil {
		return err
	}
	scope := Scope{Name: branch.Scope, Trunk: branch.Branch, Base: branch.NewTip, TrunkTip: forkPoint}
	if forkPoint.IsZero() {
		err = e.checkUnrelatedTree(branch)
	} else {
		err = e.checkStep(&step{branch: branch, scope: scope, commit: branch.NewTip, parents: []oid.ID{forkPoint}, spansUpdate: true})
	}
	for _, commit := range commits {
		e.newCommits.add(commit)
	}
	scope.TrunkTip = branch.NewTip
	e.putScope(scope)
	e.plan.NewScopes = append(e.plan.NewScopes, scope)
	return err
}

// errStopDiff ends a Diff early.
var errStopDiff = errors.New("diff stopped by its visitor")

// checkUnrelatedTree checks the tip of a new scope that has no fork point. The
// tree can have millions of files, so nothing is looked up or stored per file.
func (e *evaluation) checkUnrelatedTree(branch *BranchPlan) error {
	matcher, err := e.loadAttributes()
	if err != nil {
		return err
	}
	err = e.History.Diff(oid.Zero, branch.NewTip, func(change Change) error {
		isUnmergeable, err := e.isUnmergeable(matcher.Lookup(filekey.FromPath(change.Path)), change.NewBlob)
		if isUnmergeable {
			e.plan.ChangesUnmergeable = true
			return errStopDiff
		}
		return err
	})
	if err != nil && !errors.Is(err, errStopDiff) {
		return err
	}
	return e.checkTreeClashes(branch, matcher, nil)
}

// updateTrunk checks a fast-forward from the trunk's last tip, which a deleted
// trunk keeps.
func (e *evaluation) updateTrunk(branch *BranchPlan, scope Scope) error {
	isFastForward, err := e.History.IsAncestor(scope.TrunkTip, branch.NewTip)
	if err != nil {
		return err
	}
	if !isFastForward {
		return newRefusal(Violation{Cause: CauseForcedTrunk, Branch: branch.Branch, Scope: scope.Name, Commit: scope.TrunkTip})
	}
	if err := e.checkUpdate(branch, scope, scope.TrunkTip); err != nil {
		return err
	}
	if err := e.checkLanding(branch, scope); err != nil {
		return err
	}
	scope.TrunkTip = branch.NewTip
	e.putScope(scope)
	if branch.Branch == DefaultBranch && e.plan.ChangesAttributes {
		return e.checkAttributeChange(branch)
	}
	return nil
}

func (e *evaluation) updateOrdinaryBranch(branch *BranchPlan, scope Scope) error {
	if branch.OldTip.IsZero() {
		return e.checkUpdate(branch, scope, oid.Zero)
	}
	isFastForward, err := e.History.IsAncestor(branch.OldTip, branch.NewTip)
	if err != nil {
		return err
	}
	if isFastForward {
		return e.checkUpdate(branch, scope, branch.OldTip)
	}
	branch.IsForced = true
	return e.checkUpdate(branch, scope, oid.Zero)
}
