// Package guard refuses a command that would commit, publish or overwrite something that the user did not
// choose.
package guard

import (
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/notice"
)

// Guard runs the checks that need the server.
type Guard struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	checker *filestate.Checker
}

// NewGuard does no I/O.
func NewGuard(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Guard {
	return &Guard{
		repo: repo, server: server, store: store, reporter: reporter,
		checker: filestate.NewChecker(repo, server, store, reporter),
	}
}
