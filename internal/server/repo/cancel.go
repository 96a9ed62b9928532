package repo

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// CancelLockRequests does to the caller's earlier lock requests what a release does, for files
// that the caller does not hold. It returns the caller's locks in the scope, to which
// those requests can no longer add.
func (s *Service) CancelLockRequests(
	ctx context.Context, request Request, body api.CancelRequest,
) (api.CancelReply, error) {
	var paths []string
	var err error
	if len(body.Paths) > 0 {
		if paths, err = cleanPaths(body.Paths); err != nil {
			return api.CancelReply{}, err
		}
	}
	user := request.Caller.Name
	err = s.update(ctx, request, state.RoleRead, func(current *session) error {
		_, exists := current.keys.Scope(body.Scope).Get(current.reader)
		if !exists && body.Scope != api.DefaultScope { // An empty repository has no scope yet.
			return api.Refusef(api.CodeNotFound, "Scope %.80q does not exist.", body.Scope)
		}
		release := current.newLastRelease()
		current.keys.UserFence(user).Put(current.txn, state.Marker{})
		current.keys.LastListing(user).Put(current.txn, state.Marker{})
		if len(paths) == 0 {
			current.keys.LastCancellation(user, body.Scope).Put(current.txn, release)
		}
		for _, path := range paths {
			id := state.FileID{Repository: request.Repository, Scope: body.Scope, Key: filekey.FromPath(path)}
			id.LastRelease(user).Put(current.txn, release)
		}
		return nil
	})
	if err != nil {
		return api.CancelReply{}, err
	}
	reply := api.CancelReply{Locks: []api.Lock{}}
	err = s.database.Read(func(view *state.View) error {
		reply.Version = view.GetSequence()
		filter := api.LockFilter{Scope: body.Scope, Owner: user}
		for held := range s.newSession(ctx, request, view).filterLocks(filter, "") {
			reply.Locks = append(reply.Locks, *held.RenderLock(held.Scope))
		}
		return nil
	})
	return reply, err
}
