package branches

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
)

// FetchChain reads a file's chain in scope, or in the current branch's if scope is empty.
func FetchChain(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope, path string) (chain api.Chain, isStale bool, err error) {
	if scope == "" {
		branch, _, err := FindBranch(ctx, repo, server)
		if err != nil {
			return chain, false, err
		}
		scope = branch.Scope
	}
	return server.Early.GetChain(ctx, client.ChainQuery{Scope: scope, Path: path})
}
