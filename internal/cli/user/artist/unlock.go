package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
)

// UnlockOptions are the arguments of Unlock.
type UnlockOptions struct {
	// Paths select locks. If it is empty, all of the user's locks in the scope are selected.
	Paths []string
	// Force releases in spite of unpushed edits, and lets an admin release
	// another user's lock on a file that Paths names.
	Force  bool
	Reason string
}

// UnlockResult is the result of Unlock.
type UnlockResult struct {
	Released []api.Lock `json:"released"`
	// Queued are the locks that will be released at the next contact.
	Queued []api.Lock `json:"queued"`
	Freshness
}

// Unlock releases locks in the current branch's scope, or queues that offline.
func (s *Session) Unlock(ctx context.Context, options UnlockOptions) (UnlockResult, error) {
	result := UnlockResult{Released: []api.Lock{}, Queued: []api.Lock{}}
	scope, held, err := s.listOwnLocks(ctx, &result.Freshness)
	if err != nil {
		return result, err
	}
	selectors, err := s.parseSelectors(options.Paths)
	if err != nil {
		return result, err
	}
	matcher := newFilter(selectors)
	var locks []api.Lock
	for _, key := range slices.Sorted(maps.Keys(held)) {
		if matcher.Match(held[key].Path) {
			locks = append(locks, held[key])
		}
	}
	foreign, err := s.findForeignLocks(ctx, scope, selectors, held, result.IsOffline, options.Force)
	if err == nil && !options.Force {
		err = s.refuseUnpushedEdits(ctx, locks)
	}
	if err != nil {
		return result, err
	}
	if len(foreign) > 0 {
		reply, err := s.server.Release(ctx, api.ReleaseRequest{LockIDs: foreign, Force: true, Reason: options.Reason})
		if err != nil {
			return result, err
		}
		result.Released = append(result.Released, reply.Released...)
	}
	if result.IsOffline {
		result.Queued = append(result.Queued, locks...)
		_, err := s.queueReleases(locks)
		return result, err
	}
	released, err := s.releaseOwnLocks(ctx, locks)
	result.Released = append(result.Released, released...)
	if isOffline(err) {
		result.Queued, result.IsOffline, err = locks, true, nil
	}
	return result, err
}

// listOwnLocks returns the user's locks in the current branch's scope, from the
// server or else from the ledger.
func (s *Session) listOwnLocks(ctx context.Context, freshness *Freshness) (scope string, locks map[filekey.Key]api.Lock, err error) {
	if _, err = s.connect(ctx); err == nil {
		scope, err = s.refreshBranchView(ctx, s.refreshViewQuickly)
	}
	if err != nil && !isOffline(err) {
		return "", nil, err
	}
	wasOffline := err != nil
	ledger, err := s.store.ReadLedger()
	if err == nil && scope == "" {
		scope, err = s.guessScope(ctx, ledger)
	}
	if err != nil {
		return "", nil, err
	}
	locks = map[filekey.Key]api.Lock{}
	for _, lock := range slices.Concat(slices.Collect(maps.Values(ledger.Releasing)), slices.Collect(maps.Values(ledger.Held))) {
		if lock.Scope == scope && s.isOwnLock(&lock) {
			locks[filekey.FromPath(lock.Path)] = lock
		}
	}
	checkpoint, err := s.store.ReadCheckpoint(scope)
	*freshness = newFreshness(checkpoint.UpdatedAt, wasOffline)
	return scope, locks, err
}

// findForeignLocks returns the ids of other users' locks on the files that
// selectors name. Without isForced, such a lock is a refusal.
func (s *Session) findForeignLocks(ctx context.Context, scope string, selectors []workcopy.Selector, held map[filekey.Key]api.Lock, wasOffline, isForced bool) ([]string, error) {
	var lockIDs []string
	for _, selector := range selectors {
		if _, isOwn := held[filekey.FromPath(selector.Path)]; isOwn || !selector.IsSingleFile() {
			continue
		}
		name := explain.FormatName(selector.Path)
		if wasOffline {
			return nil, refuse(api.CodeUnavailable, "You are offline, and this clone knows of no lock of yours on "+name+".",
				"Once you are connected:  git causal unlock "+explain.QuotePaths(selector.Path))
		}
		locks, _, err := s.server.ListLocks(ctx, client.LockFilter{Scope: scope, Path: selector.Path})
		switch {
		case err != nil:
			return nil, err
		case len(locks) == 0:
			s.notifyInfo(name + " is not locked.")
		case isForced:
			lockIDs = append(lockIDs, locks[0].ID)
		default:
			refusal := refuse(api.CodeHeld, name+" is locked by "+locks[0].Owner.Name+", not by you.",
				"An admin can release it:  git causal unlock --force "+explain.QuotePaths(selector.Path))
			refusal.Path, refusal.Lock = selector.Path, &locks[0]
			return nil, refusal
		}
	}
	return lockIDs, nil
}

// releaseOwnLocks queues the releases before it sends them, so that the next
// command repeats those that a failure or an interrupt leaves in doubt.
func (s *Session) releaseOwnLocks(ctx context.Context, locks []api.Lock) ([]api.Lock, error) {
	queued, err := s.queueReleases(locks)
	if err != nil {
		return nil, err
	}
	released, err := s.sendReleases(ctx, queued)
	slices.SortFunc(released, compareLocks)
	return released, s.recordOffline(err)
}

func (s *Session) queueReleases(locks []api.Lock) (map[string]api.Lock, error) {
	queued := make(map[string]api.Lock, len(locks))
	return queued, s.store.UpdateLedger(func(ledger *lockview.Ledger) {
		for _, lock := range locks {
			queued[lock.ID], ledger.Releasing[lock.ID] = lock, lock
			delete(ledger.Held, lock.ID)
		}
	})
}

func compareLocks(left, right api.Lock) int { return cmp.Compare(left.Path, right.Path) }
