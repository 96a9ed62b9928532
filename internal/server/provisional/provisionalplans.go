package provisional

import (
	"sync"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// provisionalPlans holds what one repository's durable provisional pushes would add to the state at one
// sequence number. A cut-off replica stays at that number, so the check of the next push covers only its own
// commits. After a restart or a new command, the first push checks its whole history again and refills it.
type provisionalPlans struct {
	sequence uint64

	mutex     sync.Mutex
	branches  map[string]chain.Branch
	standings map[scopedCommit]chain.Standing
	// isAccepted has the commits of standings.
	isAccepted map[oid.ID]bool
}

type scopedCommit struct {
	scope  string
	commit oid.ID
}

// getProvisionalPlans returns the plans that are valid in the session's view.
func (s *Service) getProvisionalPlans(current *evaluation.Session) *provisionalPlans {
	sequence := current.View.GetSequence()
	if stored, ok := s.provisionalPlans.Load(current.Request.Repository); ok && stored.(*provisionalPlans).sequence == sequence {
		return stored.(*provisionalPlans)
	}
	plans := &provisionalPlans{
		sequence: sequence, branches: map[string]chain.Branch{}, standings: map[scopedCommit]chain.Standing{},
		isAccepted: map[oid.ID]bool{},
	}
	s.provisionalPlans.Store(current.Request.Repository, plans)
	return plans
}

// addPlan leaves out a plan that changes the rules, so each later push on top of it checks it again.
func (p *provisionalPlans) addPlan(plan *chain.Plan) {
	if changesRules(plan) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, branch := range plan.Branches {
		p.branches[branch.Branch] = chain.Branch{Scope: branch.Scope, Tip: branch.NewTip}
	}
	for _, membership := range plan.Memberships {
		p.standings[scopedCommit{membership.Scope, membership.Commit}] = membership.Standing
		p.isAccepted[membership.Commit] = true
	}
}

func (p *provisionalPlans) getBranch(name string) (branch chain.Branch, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	branch, exists = p.branches[name]
	return branch, exists
}

func (p *provisionalPlans) getStanding(commit oid.ID, scope string) (standing chain.Standing, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	standing, exists = p.standings[scopedCommit{scope, commit}]
	return standing, exists
}

// provisionalLedger is a ledger as it will be after the replay of plans.
type provisionalLedger struct {
	evaluation.Ledger
	plans *provisionalPlans
}

func (l provisionalLedger) FindAcceptance(commit oid.ID) (isAccepted bool, candidates []chain.Scope, err error) {
	l.plans.mutex.Lock()
	isAccepted = l.plans.isAccepted[commit]
	l.plans.mutex.Unlock()
	if isAccepted {
		return true, nil, nil
	}
	return l.Ledger.FindAcceptance(commit)
}

func (l provisionalLedger) GetBranch(name string) (chain.Branch, bool, error) {
	planned, isPlanned := l.plans.getBranch(name)
	baseTip, hasBaseTip := l.BaseTips[state.BranchPrefix+name]
	if isPlanned && hasBaseTip {
		return chain.Branch{Scope: planned.Scope, Tip: baseTip}, true, nil
	}
	return l.Ledger.GetBranch(name)
}

func (l provisionalLedger) ListBranchTips(scope string) ([]oid.ID, error) {
	tips, err := l.Ledger.ListBranchTips(scope)
	l.plans.mutex.Lock()
	defer l.plans.mutex.Unlock()
	for _, branch := range l.plans.branches {
		if branch.Scope == scope {
			tips = append(tips, branch.Tip)
		}
	}
	return tips, err
}

func (l provisionalLedger) GetStanding(commit oid.ID, scope string) (chain.Standing, bool, error) {
	if standing, isPlanned := l.plans.getStanding(commit, scope); isPlanned {
		return standing, true, nil
	}
	return l.Ledger.GetStanding(commit, scope)
}

func (l provisionalLedger) AllowsShortCheck(scope string, commit oid.ID) (bool, error) {
	if _, isPlanned := l.plans.getStanding(commit, scope); isPlanned {
		return false, nil
	}
	return l.Ledger.AllowsShortCheck(scope, commit)
}
