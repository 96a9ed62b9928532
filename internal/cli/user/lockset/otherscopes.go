package lockset

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
)

// OtherScopeLocks are the user's locks outside the current branch's scope, by scope and path.
type OtherScopeLocks []api.Lock

// ListOtherScopeLocks returns the locks as of the last contact whose paths arguments select.
func ListOtherScopeLocks(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, scope string, arguments []string) (OtherScopeLocks, error) {
	ledger, ledgerError := store.ReadLedger()
	filter, err := pathspec.ParseFilter(repo, arguments)
	locks := OtherScopeLocks{}
	for _, lock := range ledger.Held {
		if err == nil && lock.Scope != scope && IsUsersLock(server, &lock) && SelectsLock(repo, filter, lock.Path) {
			locks = append(locks, lock)
		}
	}
	slices.SortFunc(locks, func(left, right api.Lock) int {
		return cmp.Or(cmp.Compare(left.Scope, right.Scope), CompareLocks(left, right))
	})
	return locks, cmp.Or(ledgerError, err)
}

// Describe returns the lines that tell the user of the locks.
func (o OtherScopeLocks) Describe() []string {
	if len(o) == 0 {
		return nil
	}
	lines := []string{"You also hold locks in other scopes. To release them, switch to their branches."}
	for _, lock := range o[:min(len(o), connection.MaxListedLocks)] {
		lines = append(lines, fmt.Sprintf("  %s, on branch %s in scope %s",
			explain.FormatName(lock.Path), explain.FormatName(lock.Branch), explain.FormatName(lock.Scope)))
	}
	if len(o) > connection.MaxListedLocks {
		lines = append(lines, fmt.Sprintf("  and %d more", len(o)-connection.MaxListedLocks))
	}
	return lines
}
