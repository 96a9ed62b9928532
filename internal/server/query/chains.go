package query

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

// ChainQuery names a file. The scope is Scope, or else that of Branch, or else
// the default scope.
type ChainQuery struct {
	Scope, Branch, Path string
}

// GetChain returns a file's chain, which is empty if it was never edited.
func (s *Service) GetChain(ctx context.Context, request evaluation.Request, file ChainQuery) (reply api.Chain, isStale bool, err error) {
	return withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(current *evaluation.Session) (api.Chain, error) {
		id, err := ResolveFile(current, file)
		if err != nil {
			return api.Chain{}, err
		}
		return s.ReadChain(current, id, file.Path)
	})
}

// ResolveFile returns the id of the file that a ChainQuery names. Its record need not exist.
func ResolveFile(current *evaluation.Session, file ChainQuery) (state.FileID, error) {
	path, err := input.CleanPath(file.Path)
	if err != nil {
		return state.FileID{}, err
	}
	id := state.FileID{Repository: current.Request.Repository, Scope: chain.DefaultScope, Key: filekey.FromPath(path)}
	switch {
	case file.Scope != "" && file.Scope != chain.DefaultScope:
		id.Scope = file.Scope
		_, err = scopes.FindScope(current, file.Scope)
	case file.Scope == "" && file.Branch != "":
		var branch state.Branch
		branch, err = current.FindBranch(refname.GetBranchRef(file.Branch))
		id.Scope = branch.Scope
	}
	return id, err
}

// ReadChain includes the session's own writes.
func (s *Service) ReadChain(current *evaluation.Session, id state.FileID, typedPath string) (api.Chain, error) {
	if err := current.RequireMigration(); err != nil {
		return api.Chain{}, err
	}
	file, exists := id.Record().Get(current.Reader)
	lockID, lockRecord := current.FindLockRecord(id)
	lock := s.Withdrawals.RenderShownLock(current, lockID, lockRecord)
	if !exists {
		return api.Chain{Path: typedPath, Scope: id.Scope, Links: []api.Link{}, Lock: lock}, nil
	}
	reply := api.Chain{Path: file.Path, Scope: id.Scope, Links: []api.Link{}, Base: file.Head.Render(), Lock: lock}
	for link := range id.Links().Scan(current.View) {
		if link.Index == 0 {
			reply.Base = link.Render()
			continue
		}
		link.IsVoid = link.IsVoid || link.Index > file.Head.Index
		move, err := linkreport.RenderMove(current, chain.FileID{Scope: id.Scope, Key: id.Key}, link.Link)
		if err != nil {
			return api.Chain{}, err
		}
		reply.Links = append(reply.Links, *link.Render())
		reply.Links[len(reply.Links)-1].Move = move
	}
	return reply, nil
}
