package push

import (
	"cmp"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/access"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
)

// PlanAllowedBranches is PlanBranches, and refuses the commands that a rule of the repository denies.
func (p *Attempt) PlanAllowedBranches(objects *evaluation.History, rules chain.Rules, commands []gitproto.Command) (*chain.Plan, error) {
	check := access.NewPushCheck(objects, rules.Ledger)
	// The stage of a large submit has passed the rules. The merge that follows it has only other users' changes.
	if check == nil || objects.Staged != nil {
		return p.PlanBranches(objects, rules, commands)
	}
	if err := objects.EnsureObjects(ListNewTips(commands)...); err != nil {
		return nil, RefuseMissingObject(err)
	}
	for _, command := range commands {
		if refname.IsBranch(command.Ref) {
			if err := CheckBranchTip(objects, command); err != nil {
				return nil, err
			}
		}
		if err := check.CheckCommand(command, cmp.Or(p.ClientTips[command.Ref], command.New)); err != nil {
			return nil, err
		}
	}
	plan, err := p.PlanBranches(objects, rules, commands)
	if err != nil {
		return plan, err
	}
	return plan, check.CheckPlan(plan)
}

func (p *Attempt) getKind() api.PushKind {
	switch {
	case p.IsServerMade:
		return api.PushKindReplay
	case p.Options.IsImport:
		return api.PushKindImport
	case p.ClientTips != nil:
		return api.PushKindSubmit
	default:
		return api.PushKindPush
	}
}
