package artist

import (
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/worktree"
)

// readLFSLocks returns the paths, by id, of the user's locks in the cache of git-lfs.
func (s *Session) readLFSLocks() map[string]string {
	return worktree.ReadLFSLocks(lfsfiles.GetLFSStore(s.repo).Directory, s.credentials.GetAccountName())
}

// adoptLFSLocks makes ledger.Held the authority on lfsLocks, which were read before the server listed the user's locks.
func adoptLFSLocks(ledger *localstate.Ledger, lfsLocks map[string]string) {
	ledger.AdoptedLFSLocks = map[string]bool{}
	for lockID := range lfsLocks {
		ledger.AdoptedLFSLocks[lockID] = true
	}
}

// readHeldLocks returns the path, by id, of each lock that the working copy holds in its branch's scope, as far as the clone knows.
func (s *Session) readHeldLocks() (map[string]string, error) {
	ledger, err := s.store.ReadLedger()
	paths, scope := map[string]string{}, ledger.Scopes[s.repo.Branch]
	lfsLocks := s.readLFSLocks()
	for lockID, path := range lfsLocks {
		if !ledger.AdoptedLFSLocks[lockID] {
			paths[lockID] = path
		}
	}
	for lockID, lock := range ledger.Held {
		isReleasedByLFS := ledger.AdoptedLFSLocks[lockID] && lfsLocks[lockID] == ""
		if !isReleasedByLFS && !lock.WorkingCopy.IsOtherThan(s.remote.WorkingCopy) && (scope == "" || lock.Scope == scope) {
			paths[lockID] = lock.Path
		}
	}
	return paths, err
}
