package access

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// CheckLock returns nil if the rules let the caller lock path on branch, or wait for that lock.
func CheckLock(current *evaluation.Session, branch, path string) *api.Refusal {
	return checkPath(current, policy.ActionLock, branch, path)
}

// CheckRetract refuses updates if one voids a link that the rules would not let the caller push to the link's branch.
func CheckRetract(current *evaluation.Session, updates []chain.FileUpdate) error {
	for _, update := range updates {
		for _, link := range update.Links {
			if refusal := checkPath(current, policy.ActionRetract, link.Branch, update.Record.Path); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// FindRetractRefusal is CheckRetract of one link on the local state. It takes no read barrier, so a page can call it for each row.
func (s *Service) FindRetractRefusal(ctx context.Context, request evaluation.Request, link api.Link) (refusal *api.Refusal, err error) {
	err = s.Evaluator.Database.Read(func(view *state.View) error {
		refusal = checkPath(s.Evaluator.NewSession(ctx, request, view), policy.ActionRetract, link.Branch, link.Path)
		return nil
	})
	return refusal, err
}

func checkPath(current *evaluation.Session, action api.RefAction, branch, path string) *api.Refusal {
	rules := current.GetPolicy()
	if rules == nil {
		return nil
	}
	request := policy.Request{User: getCaller(current), Action: action, Ref: refname.GetBranchRef(branch), Path: path}
	if denial := rules.Decide(request); denial != nil {
		return rules.Explain(denial, request, oid.Zero)
	}
	return nil
}

func getCaller(current *evaluation.Session) policy.User {
	user, _ := state.UserKey(current.Request.Caller.Name).Get(current.View)
	return convertUser(user)
}

func convertUser(user state.User) policy.User {
	return policy.User{Name: user.Name, Groups: user.Groups}
}
