package locks

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/storage/state"
)

// CancelLockRequests does to the caller's earlier lock requests what a release does, for files
// that the caller does not hold. It returns the caller's locks in the scope, to which
// those requests can no longer add.
func (s *Service) CancelLockRequests(
	ctx context.Context, request evaluation.Request, body api.CancelRequest,
) (api.CancelReply, error) {
	var paths []string
	var err error
	if len(body.Paths) > 0 {
		if paths, err = input.CleanPaths(body.Paths); err != nil {
			return api.CancelReply{}, err
		}
	}
	user := request.Caller.Name
	err = s.Evaluator.Update(ctx, request, state.RoleRead, func(current *evaluation.Session) error {
		if err := request.Caller.RefuseReadOnly(current.Reader); err != nil {
			return err
		}
		_, exists := current.Keys.Scope(body.Scope).Get(current.Reader)
		if !exists && body.Scope != api.DefaultScope { // An empty repository has no scope yet.
			return api.Refusef(api.CodeNotFound, "Scope %.80q does not exist.", body.Scope)
		}
		release := current.NewLastRelease()
		current.Keys.UserFence(user).Put(current.Txn, state.Marker{})
		current.Keys.LastListing(user).Put(current.Txn, state.Marker{})
		if len(paths) == 0 {
			current.Keys.LastCancellation(user, body.Scope).Put(current.Txn, release)
		}
		for _, path := range paths {
			id := state.FileID{Repository: request.Repository, Scope: body.Scope, Key: filekey.FromPath(path)}
			id.LastRelease(user).Put(current.Txn, release)
			// A request for a sidecar takes the lock of its owner, unless that is mergeable.
			if owner, isSidecar := evaluation.GetOwnerID(id); isSidecar {
				owner.LastRelease(user).Put(current.Txn, release)
			}
		}
		return nil
	})
	if err != nil {
		return api.CancelReply{}, err
	}
	reply := api.CancelReply{Locks: []api.Lock{}}
	err = s.Database.Read(func(view *state.View) error {
		reply.Version = view.GetSequence()
		filter := api.LockFilter{Scope: body.Scope, Owner: user}
		for held := range s.Evaluator.NewSession(ctx, request, view).FilterLocks(filter, "") {
			reply.Locks = append(reply.Locks, *held.RenderLock(held.Scope))
		}
		return nil
	})
	return reply, err
}
