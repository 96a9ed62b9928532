package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

func (e *Evaluation) addMembership(membership chain.Membership) {
	e.PutStanding(membership)
	e.plan.Memberships = append(e.plan.Memberships, membership)
}

// update is the change of one branch in an existing scope.
type update struct {
	*Evaluation
	branch *chain.BranchPlan
	scope  chain.Scope
	// previousTip is the old tip of a fast-forward, or else oid.Zero.
	previousTip oid.ID
}

// CheckUpdate checks the commits that were not accepted before, and then the
// new tip. previousTip is the old tip of a fast-forward, or else oid.Zero.
func (e *Evaluation) CheckUpdate(branch *chain.BranchPlan, scope chain.Scope, previousTip oid.ID) error {
	e.ClearOrigins()
	u := update{e, branch, scope, previousTip}
	incoming, err := e.ListCommits(branch.NewTip, func(commit oid.ID) (bool, error) {
		if commit == previousTip {
			return true, nil
		}
		return e.IsInScope(commit, scope)
	})
	if err != nil {
		return err
	}
	newCommits, err := u.assignStandings(incoming)
	if err != nil {
		return err
	}
	tipStep, err := u.buildTipStep(len(newCommits) < len(incoming))
	if err != nil {
		return err
	}
	if err := u.checkCommits(newCommits, tipStep); err != nil {
		return err
	}
	for _, commit := range newCommits {
		e.NewCommits.Add(commit)
	}
	return u.addMemberships(incoming)
}

// assignStandings fills IncomingStandings, and returns those of incoming that no scope has accepted.
func (u update) assignStandings(incoming []oid.ID) (newCommits []oid.ID, err error) {
	u.IncomingStandings = make(map[oid.ID]chain.Standing, len(incoming))
	commits := make([]chain.Commit, len(incoming))
	isOnFirstParentLine := make([]bool, len(incoming))
	nextOnLine := u.branch.NewTip
	for index, id := range slices.Backward(incoming) {
		if commits[index], err = u.History.ReadCommit(id); err != nil {
			return nil, err
		}
		if isOnFirstParentLine[index] = id == nextOnLine; id == nextOnLine && len(commits[index].Parents) > 0 {
			nextOnLine = commits[index].Parents[0]
		}
	}
	for index, id := range incoming {
		isAccepted, err := u.IsAccepted(id)
		if err != nil {
			return nil, err
		}
		parents, err := u.listStandings(commits[index].Parents)
		if err != nil {
			return nil, err
		}
		isRelated := slices.ContainsFunc(parents, func(parent chain.Standing) bool { return parent != chain.StandingUnrelated })
		switch {
		case !isRelated && !isOnFirstParentLine[index]:
			u.IncomingStandings[id] = chain.StandingUnrelated
		case isAccepted || len(parents) > 0 && parents[0] != chain.StandingChecked:
			u.IncomingStandings[id] = chain.StandingUnchecked
		default:
			u.IncomingStandings[id] = chain.StandingChecked
		}
		if !isAccepted {
			newCommits = append(newCommits, id)
		}
	}
	return newCommits, nil
}

// listStandings returns the standings of commits, each of which is incoming or in the scope.
func (u update) listStandings(commits []oid.ID) (_ []chain.Standing, err error) {
	standings := make([]chain.Standing, len(commits))
	for index, commit := range commits {
		standing, isIncoming := u.IncomingStandings[commit]
		if !isIncoming && commit != u.previousTip {
			if standing, _, err = u.GetStanding(commit, u.scope); err != nil {
				return nil, err
			}
		}
		standings[index] = standing
	}
	return standings, nil
}

// buildTipStep returns the step from the old tip to the new one. For a new or
// forced branch, the old tip is the nearest first-parent ancestor that was checked in
// the scope, and the rule applies only if the update involves unchecked commits.
func (u update) buildTipStep(hasForeignCommits bool) (*step, error) {
	tipStep := &step{
		branch: u.branch, scope: u.scope, commit: u.branch.NewTip, parents: []oid.ID{u.previousTip},
		spansUpdate: true, isMerge: true, appliesRule: hasForeignCommits || !u.previousTip.IsZero(),
	}
	if !u.previousTip.IsZero() {
		return tipStep, nil
	}
	base, err := u.FindFirstParentAncestor(u.branch.NewTip, func(commit oid.ID) (bool, error) {
		if _, isIncoming := u.IncomingStandings[commit]; isIncoming {
			return false, nil
		}
		standing, _, err := u.GetStanding(commit, u.scope)
		tipStep.appliesRule = tipStep.appliesRule || standing != chain.StandingChecked
		return standing == chain.StandingChecked, err
	})
	tipStep.parents[0] = base
	return tipStep, err
}

// checkCommits checks each of commits and then tipStep.
func (u update) checkCommits(commits []oid.ID, tipStep *step) error {
	for _, id := range commits {
		if u.IncomingStandings[id] == chain.StandingUnrelated {
			continue
		}
		commit, err := u.History.ReadCommit(id)
		if err != nil {
			return err
		}
		current := &step{
			branch: u.branch, scope: u.scope, commit: id, parents: commit.Parents,
			appliesRule: true, isMerge: len(commit.Parents) > 1, isNewCommit: true,
		}
		if len(current.parents) == 0 {
			current.parents = []oid.ID{oid.Zero}
		}
		if err := u.describeParents(current); err != nil {
			return err
		}
		// A new tip whose first parent is the old tip checks all that tipStep would.
		current.spansUpdate = id == tipStep.commit && current.parents[0] == tipStep.parents[0]
		if err := u.applyTrailers(current, commit.CarriedRevisions); err != nil {
			return err
		}
		if err := u.checkStep(current); err != nil || current.spansUpdate {
			return err
		}
	}
	return u.checkStep(tipStep)
}

// describeParents sets mergesUnrelated and uncheckedParents of current, which is a new commit.
func (u update) describeParents(current *step) error {
	if !current.isMerge {
		return nil
	}
	standings, err := u.listStandings(current.parents)
	if err != nil {
		return err
	}
	current.mergesUnrelated = slices.Contains(standings[1:], chain.StandingUnrelated)
	for index, standing := range standings {
		if standing == chain.StandingUnchecked {
			current.uncheckedParents = append(current.uncheckedParents, current.parents[index])
		}
	}
	return nil
}

// addMemberships records incoming in the scope, and the new tip as checked.
func (u update) addMemberships(incoming []oid.ID) error {
	if err := u.markBypassedCommits(incoming); err != nil {
		return err
	}
	tip := u.branch.NewTip
	for _, commit := range incoming {
		if commit != tip {
			u.addMembership(chain.Membership{Commit: commit, Scope: u.scope.Name, Standing: u.IncomingStandings[commit]})
		}
	}
	if len(incoming) == 0 {
		if standing, _, err := u.GetStanding(tip, u.scope); err != nil || standing == chain.StandingChecked {
			return err
		}
	}
	u.addMembership(chain.Membership{Commit: tip, Scope: u.scope.Name, Standing: chain.StandingChecked})
	return nil
}
