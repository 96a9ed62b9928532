package pushcheck

import (
	"errors"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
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
func EvaluatePush(rules chain.Rules, push chain.Push) (*chain.Plan, error) {
	e := NewEvaluation(rules, push)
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
	var groups [groupCount][]chain.BranchPlan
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
	if len(e.Violations) > 0 {
		return nil, &chain.Refusal{Violations: e.Violations}
	}
	return e.buildPlan(), nil
}

// resolveBranches returns the branches of the push in name order.
func (e *Evaluation) resolveBranches() ([]chain.BranchPlan, error) {
	var branches []chain.BranchPlan
	for _, update := range e.Push.Updates {
		branch, err := e.resolveBranch(update)
		if err != nil {
			return nil, err
		}
		branches = append(branches, branch)
	}
	slices.SortFunc(branches, func(left, right chain.BranchPlan) int { return strings.Compare(left.Branch, right.Branch) })
	return branches, nil
}

// startPush creates DefaultScope if this is the first push of DefaultBranch,
// and returns the other branches in name order.
func (e *Evaluation) startPush() ([]chain.BranchPlan, error) {
	branches, err := e.resolveBranches()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(branches, func(branch chain.BranchPlan) bool { return branch.Branch == chain.DefaultBranch })
	if index < 0 {
		return branches, nil
	}
	if _, exists, err := e.GetScope(chain.DefaultScope); err != nil || exists {
		return branches, err
	}
	err = e.checkBranch(branches[index])
	return slices.Delete(branches, index, index+1), err
}

// listNewTrunkTips returns the tips of those of branches that create a scope at a commit that no scope has.
func (e *Evaluation) listNewTrunkTips(branches []chain.BranchPlan) (tips []oid.ID, _ error) {
	trunks, err := sets.SelectMatches(branches, func(branch chain.BranchPlan) (bool, error) {
		if _, exists, err := e.GetScope(branch.Scope); err != nil || exists || branch.Scope == "" || branch.NewTip.IsZero() {
			return false, err
		}
		isAccepted, err := e.IsAccepted(branch.NewTip)
		return !isAccepted, err
	})
	for _, trunk := range trunks {
		tips = append(tips, trunk.NewTip)
	}
	return tips, err
}

// assignGroup returns the group of branch, and completes its scope unless that is newScopeForkGroup.
func (e *Evaluation) assignGroup(branch *chain.BranchPlan, newTrunkTips []oid.ID, sources map[oid.ID]*chain.BranchPlan) (group branchGroup, err error) {
	if branch.Scope == "" && len(newTrunkTips) > 0 {
		forkPoint, err := e.FindFirstParentAncestor(branch.NewTip, func(commit oid.ID) (bool, error) {
			isAccepted, err := e.IsAccepted(commit)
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
	switch scope, exists, err := e.GetScope(branch.Scope); {
	case !exists:
		return scopeCreatingGroup, err
	case scope.Trunk == branch.Branch:
		return trunkGroup, nil
	default:
		return ordinaryGroup, nil
	}
}

// checkBranch checks one update and adds it to the plan.
func (e *Evaluation) checkBranch(branch chain.BranchPlan) error {
	scope, exists, err := e.GetScope(branch.Scope)
	branch.IsTrunk = exists && scope.Trunk == branch.Branch
	switch {
	case err != nil:
	case branch.NewTip.IsZero():
		err = e.checkDeletion(branch)
	case !exists:
		err = e.createScope(&branch)
	case scope.IsArchived:
		err = chain.NewRefusal(chain.Violation{Cause: chain.CauseArchivedScope, Branch: branch.Branch, Scope: scope.Name})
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
func (e *Evaluation) createScope(branch *chain.BranchPlan) error {
	if branch.Scope == chain.DefaultScope {
		if branch.Branch != chain.DefaultBranch {
			return chain.NewRefusal(chain.Violation{Cause: chain.CauseNoDefaultBranch, Branch: branch.Branch, Scope: chain.DefaultScope})
		}
		e.Attributes, e.plan.ChangesAttributes = chain.NewAttributes(branch.NewTip, nil), true
	}
	branch.IsTrunk = true
	commits, err := e.ListCommits(branch.NewTip, e.IsAccepted)
	if err != nil {
		return err
	}
	forkPoint, err := e.FindFirstParentAncestor(branch.NewTip, e.IsAccepted)
	if err != nil {
		return err
	}
	scope := chain.Scope{Name: branch.Scope, Trunk: branch.Branch, Base: branch.NewTip, TrunkTip: forkPoint}
	if forkPoint.IsZero() {
		err = e.checkUnrelatedTree(branch)
	} else {
		err = e.checkStep(&step{branch: branch, scope: scope, commit: branch.NewTip, parents: []oid.ID{forkPoint}, spansUpdate: true})
	}
	for _, commit := range commits {
		e.NewCommits.Add(commit)
	}
	scope.TrunkTip = branch.NewTip
	e.PutScope(scope)
	e.plan.NewScopes = append(e.plan.NewScopes, scope)
	return err
}

// checkUnrelatedTree checks the tip of a new scope that has no fork point. The
// tree can have millions of files, so nothing is looked up or stored per file.
func (e *Evaluation) checkUnrelatedTree(branch *chain.BranchPlan) error {
	matcher, err := e.LoadAttributes()
	if err != nil {
		return err
	}
	err = e.History.Diff(oid.Zero, branch.NewTip, func(change chain.Change) error {
		isUnmergeable, err := e.IsUnmergeable(matcher.Lookup(filekey.FromPath(change.Path)), change.NewBlob)
		if isUnmergeable {
			e.plan.ChangesUnmergeable = true
			return chain.ErrStopDiff
		}
		return err
	})
	if err != nil && !errors.Is(err, chain.ErrStopDiff) {
		return err
	}
	return e.checkTreeClashes(branch, matcher, nil)
}

// updateTrunk checks a fast-forward from the trunk's last tip, which a deleted
// trunk keeps.
func (e *Evaluation) updateTrunk(branch *chain.BranchPlan, scope chain.Scope) error {
	isFastForward, err := e.History.IsAncestor(scope.TrunkTip, branch.NewTip)
	if err != nil {
		return err
	}
	if !isFastForward {
		return chain.NewRefusal(chain.Violation{Cause: chain.CauseForcedTrunk, Branch: branch.Branch, Scope: scope.Name, Commit: scope.TrunkTip})
	}
	if err := e.CheckUpdate(branch, scope, scope.TrunkTip); err != nil {
		return err
	}
	if err := e.checkLanding(branch, scope); err != nil {
		return err
	}
	scope.TrunkTip = branch.NewTip
	e.PutScope(scope)
	if branch.Branch == chain.DefaultBranch && e.plan.ChangesAttributes {
		return e.checkAttributeChange(branch)
	}
	return nil
}

func (e *Evaluation) updateOrdinaryBranch(branch *chain.BranchPlan, scope chain.Scope) error {
	if branch.OldTip.IsZero() {
		return e.CheckUpdate(branch, scope, oid.Zero)
	}
	isFastForward, err := e.History.IsAncestor(branch.OldTip, branch.NewTip)
	if err != nil {
		return err
	}
	if isFastForward {
		return e.CheckUpdate(branch, scope, branch.OldTip)
	}
	branch.IsForced = true
	return e.CheckUpdate(branch, scope, oid.Zero)
}
