package lockset

import (
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/worktree"
)

// ReadLFSLocks returns the paths, by id, of the user's locks in the cache of git-lfs.
func ReadLFSLocks(repo *gitrepo.Repository, server *connection.Connection) map[string]string {
	return worktree.ReadLFSLocks(lfsfiles.GetLFSStore(repo).Directory, server.Credentials.GetAccountName())
}

// AdoptLFSLocks makes ledger.Held the authority on lfsLocks, which were read before the server listed the user's locks.
func AdoptLFSLocks(ledger *localstate.Ledger, lfsLocks map[string]string) {
	ledger.AdoptedLFSLocks = map[string]bool{}
	for lockID := range lfsLocks {
		ledger.AdoptedLFSLocks[lockID] = true
	}
}

// ReadHeldLocks returns the path, by id, of each lock that the working copy holds in its branch's scope, as far as the clone knows.
func ReadHeldLocks(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store) (map[string]string, error) {
	ledger, err := store.ReadLedger()
	paths, scope := map[string]string{}, ledger.Scopes[repo.Branch]
	lfsLocks := ReadLFSLocks(repo, server)
	for lockID, path := range lfsLocks {
		if !ledger.AdoptedLFSLocks[lockID] {
			paths[lockID] = path
		}
	}
	for lockID, lock := range ledger.Held {
		isReleasedByLFS := ledger.AdoptedLFSLocks[lockID] && lfsLocks[lockID] == ""
		if !isReleasedByLFS && !lock.WorkingCopy.IsOtherThan(server.Remote.WorkingCopy) && (scope == "" || lock.Scope == scope) {
			paths[lockID] = lock.Path
		}
	}
	return paths, err
}
