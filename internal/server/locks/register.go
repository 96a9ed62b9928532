package locks

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/state"
)

// RegisterBranch sets the scope of the caller's unpushed branch, so that it can take locks.
func (s *Service) RegisterBranch(ctx context.Context, request evaluation.Request, body api.RegisterBranchRequest) (api.Branch, error) {
	if err := refname.Validate(refname.GetBranchRef(body.Name)); err != nil {
		return api.Branch{}, err
	}
	substitute, isFound := s.Objects.Git.FindSubstitute(request.Repository)
	if !isFound {
		branch, err := evaluateRegistration(request, body, func(evaluate func(*evaluation.Session) error) error {
			return s.Evaluator.Update(ctx, request, state.RoleWrite, evaluate)
		})
		if substitute, isFound = s.Objects.Git.FindSubstitute(request.Repository); !isFound || !diskspace.IsFull(err) {
			return branch, err
		}
	}
	evaluation, err := s.updateThroughPeer(ctx, substitute, remoteLockRequest{Request: request, Registration: &body})
	return evaluation.Branch, err
}

func evaluateRegistration(request evaluation.Request, body api.RegisterBranchRequest, runUpdate evaluation.UpdateFunc) (api.Branch, error) {
	refName := refname.GetBranchRef(body.Name)
	return evaluation.RunUpdateOnce(request, body, runUpdate, func(current *evaluation.Session) (api.Branch, error) {
		if branch, exists := current.Keys.Branch(refName).Get(current.Txn); !exists || !branch.Base.IsZero() {
			if err := scopes.RegisterBranch(current, refName, body); err != nil {
				return api.Branch{}, err
			}
		}
		return scopes.ReadBranch(current, refName)
	})
}
