package evaluation

import (
	"context"
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// CanCommit reports whether a background task's command can commit now, without completing a pending recovery.
func (s *Evaluator) CanCommit() bool {
	status := s.GetStatus()
	return status.HasQuorum && status.IsCaughtUp && !status.IsRecoveryPending
}

// NewSession returns a read-only Session on view that has no role yet.
func (s *Evaluator) NewSession(ctx context.Context, request Request, view *state.View) *Session {
	return &Session{
		replicaData: &s.replicaData, Context: ctx, Request: request, Keys: request.GetKeys(), View: view, Reader: view,
	}
}

// NewWriteSession returns a session without a role whose writes go to txn.
func (s *Evaluator) NewWriteSession(ctx context.Context, request Request, txn *state.Txn) *Session {
	current := s.NewSession(ctx, request, txn.GetView())
	current.Txn, current.Reader = txn, txn.Untracked()
	return current
}

// BeginWrite returns an authorized session whose writes go to txn.
func (s *Evaluator) BeginWrite(ctx context.Context, request Request, txn *state.Txn, required state.Role) (current *Session, err error) {
	if err := request.requireSubmitFence(txn); err != nil {
		return nil, err
	}
	current = s.NewWriteSession(ctx, request, txn)
	current.Role, err = CheckRole(txn, request, required)
	return current, err
}

// Update evaluates and commits a write by a caller who has the required role.
func (s *Evaluator) Update(ctx context.Context, request Request, required state.Role, evaluate func(*Session) error) error {
	attempt := func(txn *state.Txn) error {
		current, err := s.BeginWrite(ctx, request, txn, required)
		if err != nil {
			return err
		}
		return budget.Compute(ctx, func() error { return evaluate(current) })
	}
	return ConvertError(s.SupplyNeeds(ctx, &request, func() error {
		_, err := s.Database.Update(ctx, attempt)
		return err
	}))
}

// Query answers a reader from the current state, or from the local state if
// there is no majority.
func Query[Reply any](ctx context.Context, s *Evaluator, request Request, read func(*Session) (Reply, error)) (reply Reply, isStale bool, err error) {
	return QueryView(ctx, s, request, s.Database.ReadAvailable, read)
}

// QueryView is Query on the view that readView supplies.
func QueryView[Reply any](
	ctx context.Context, s *Evaluator, request Request,
	readView func(context.Context, func(*state.View) error) (isStale bool, err error), read func(*Session) (Reply, error),
) (reply Reply, isStale bool, err error) {
	attempt := func(view *state.View) (err error) {
		current := s.NewSession(ctx, request, view)
		if current.Role, err = CheckRole(view, request, state.RoleRead); err != nil {
			return err
		}
		return budget.Compute(ctx, func() (err error) {
			reply, err = read(current)
			return err
		})
	}
	err = s.SupplyNeeds(ctx, &request, func() (err error) {
		isStale, err = readView(ctx, attempt)
		return err
	})
	return reply, isStale, ConvertError(err)
}

// ConvertError turns the errors of lower layers that a caller can act on into refusals.
func ConvertError(err error) error {
	switch {
	case err == nil || api.GetCode(err) != "":
		return err
	case errors.Is(err, gitstore.ErrInvalid):
		return api.Refusef(api.CodeInvalid, "%v", err)
	case errors.Is(err, peerset.ErrQuorumLost):
		return state.RefuseWithoutQuorum(err)
	case errors.Is(err, peerset.ErrUnavailable):
		// The replica may have a majority. The code makes a forwarded submit run at its sender, or become provisional.
		return api.Refusef(api.CodeNoQuorum, "This office's replica cannot reach a majority of the replicas, or one that has "+
			"the request's objects (%v). Nothing was changed.\nRepeat the request when they answer.", err)
	case errors.Is(err, gitstore.ErrMissingObject):
		return api.Refusef(api.CodeUnavailable, "This replica cannot answer until a peer supplies data: %v. Nothing was changed.", err)
	}
	return err
}

// RewriteMarkers commits a new version of each of markers, so that the commands which read an older one conflict.
func (s *Evaluator) RewriteMarkers(ctx context.Context, markers ...state.Key[state.Marker]) error {
	_, err := s.Database.Update(ctx, func(txn *state.Txn) error {
		for _, marker := range markers {
			marker.Put(txn, state.Marker{})
		}
		return nil
	})
	return err
}
