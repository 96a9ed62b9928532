package artist

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
)

// UnlockOptions are the arguments of Unlock.
type UnlockOptions struct {
	// Paths select locks. If it is empty, all of the user's locks in the scope are selected.
	Paths []string
	// Force releases in spite of unpushed edits. Within Paths it also releases the
	// locks of the user's other working copies, and lets an admin release another
	// user's lock on a named file, which needs a Reason.
	Force  bool
	Reason string
}

// UnlockResult is the result of Unlock.
type UnlockResult struct {
	Released []api.Lock `json:"released"`
	// Queued are the locks that will be released at the next contact.
	Queued []api.Lock `json:"queued"`
	// OtherScopeLocks are selected, and stay.
	OtherScopeLocks OtherScopeLocks `json:"other_scope_locks"`
	Freshness
}

// Unlock releases locks in the current branch's scope, or queues that offline.
func (s *Session) Unlock(ctx context.Context, options UnlockOptions) (UnlockResult, error) {
	result := UnlockResult{Released: []api.Lock{}, Queued: []api.Lock{}}
	scope, held, err := s.listOwnLocks(ctx, &result.Freshness)
	if err != nil {
		return result, err
	}
	selectors, err := s.parseUniqueSelectors(options.Paths)
	if err != nil {
		return result, err
	}
	if result.OtherScopeLocks, err = s.listOtherScopeLocks(scope, options.Paths); err != nil {
		return result, err
	}
	if !result.IsOffline {
		err = s.cancelLockRequests(ctx, scope, selectors, held)
		result.IsOffline = isOffline(err)
		if err != nil && !result.IsOffline {
			return result, err
		}
	}
	locks, err := s.selectLocksToRelease(held, selectors, options.Force)
	if err != nil {
		return result, err
	}
	foreign, err := s.findForeignLocks(ctx, scope, selectors, held, result.IsOffline, options.Force)
	if err != nil {
		return result, err
	}
	if err := s.recommitResetCarry(ctx); err != nil {
		return result, err
	}
	edits, err := s.findLockedEdits(ctx, locks)
	if err != nil {
		return result, err
	}
	if len(edits) > 0 && !options.Force {
		paths := mapSlice(locks, getLockPath)
		force := "Or release the locks anyway:  git causal unlock --force " + explain.QuotePaths(mapSlice(paths, s.repo.GetRelativePath)...)
		return result, cmp.Or(s.refuseUnchosenPaths(ctx, paths, force), s.refuseLockedEdits(locks, edits))
	}
	if len(foreign) > 0 {
		reply, err := s.server.Release(ctx, api.ReleaseRequest{LockIDs: foreign, Force: true, Reason: options.Reason})
		if err != nil {
			return result, err
		}
		result.Released = append(result.Released, reply.Released...)
	}
	if err := s.queueReleases(ctx, locks, edits, result.IsOffline); err != nil {
		return result, err
	}
	if result.IsOffline {
		result.Queued = append(result.Queued, locks...)
		return result, s.dropUnusedCarries(ctx, scope, locks)
	}
	released, err := s.sendReleases(ctx, locks)
	result.Released = append(result.Released, released...)
	if isOffline(err) {
		result.Queued, result.IsOffline, err = locks, true, nil
	}
	if err != nil {
		return result, err
	}
	return result, s.dropUnusedCarries(ctx, scope, locks)
}

// cancelLockRequests stops the user's earlier lock requests for the selected files that are not
// in held, and adds the locks that they have taken meanwhile. For the others, the release stops them.
func (s *Session) cancelLockRequests(
	ctx context.Context, scope string, selectors []pathspec.Selector, held map[filekey.Key]api.Lock,
) error {
	request := api.CancelRequest{Scope: scope}
	isAll := len(selectors) == 0
	for _, selector := range selectors {
		isAll = isAll || !selector.IsSingleFile()
		if _, isHeld := findCoveringLock(held, selector.Path); !isHeld {
			request.Paths = slices.Compact(append(request.Paths, selector.Path, filekey.GetGroupPath(selector.Path)))
		}
	}
	if isAll {
		request.Paths = nil
	} else if len(request.Paths) == 0 {
		return nil
	}
	reply, err := s.server.CancelLockRequests(ctx, request)
	if err != nil {
		return s.recordOffline(err)
	}
	for _, lock := range reply.Locks {
		held[filekey.FromPath(lock.Path)] = lock
	}
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.SeenVersion = reply.Version })
}

// selectLocksToRelease returns those of held that selectors match. The locks of
// another working copy, whose edits cannot be seen from here, need both a path and isForced.
func (s *Session) selectLocksToRelease(
	held map[filekey.Key]api.Lock, selectors []pathspec.Selector, isForced bool,
) ([]api.Lock, error) {
	var refusals []*api.Refusal
	for _, selector := range selectors {
		if lock, _ := findCoveringLock(held, selector.Path); s.isHeldElsewhere(&lock) && !isForced {
			refusals = append(refusals, explain.RefuseReleaseElsewhere(&lock))
		}
	}
	if len(refusals) > 0 {
		return nil, explain.CombineFiles(refusals, "Nothing was unlocked.")
	}
	matcher := newFilter(selectors)
	var locks, kept []api.Lock
	for _, key := range slices.Sorted(maps.Keys(held)) {
		switch lock := held[key]; {
		case !s.selectsLock(matcher, lock.Path):
		case s.isHeldElsewhere(&lock) && (!isForced || len(selectors) == 0):
			kept = append(kept, lock)
		default:
			locks = append(locks, lock)
		}
	}
	if len(kept) > 0 {
		s.notifyInfo(fmt.Sprintf("Locks that were kept, because they belong to another working copy: %d", len(kept)),
			"  "+explain.FormatName(kept[0].Path)+" is locked in "+explain.DescribeWorkingCopy(kept[0].WorkingCopy),
			"See them all:  git causal status")
	}
	return locks, nil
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
	for _, lock := range slices.AppendSeq(listQueuedLocks(ledger), maps.Values(ledger.Held)) {
		if lock.Scope == scope && s.isUsersLock(&lock) {
			locks[filekey.FromPath(lock.Path)] = lock
		}
	}
	checkpoint, err := s.store.ReadCheckpoint(scope)
	*freshness = newFreshness(checkpoint.UpdatedAt, wasOffline)
	return scope, locks, err
}

// findForeignLocks returns the ids of other users' locks on the files that
// selectors name. Without isForced, such a lock is a refusal.
func (s *Session) findForeignLocks(ctx context.Context, scope string, selectors []pathspec.Selector, held map[filekey.Key]api.Lock, wasOffline, isForced bool) ([]string, error) {
	// A directory that was moved or deleted is no longer known to be one.
	isOwn := map[filekey.Key]bool{}
	for key := range held {
		for ; key != "." && !isOwn[key]; key = filekey.Key(path.Dir(string(key))) {
			isOwn[key] = true
		}
	}
	var lockIDs []string
	for _, selector := range selectors {
		if _, isHeld := findCoveringLock(held, selector.Path); isHeld || isOwn[filekey.FromPath(selector.Path)] || !selector.IsSingleFile() {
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
				"An admin can release it:  git causal unlock --force --reason TEXT "+explain.QuotePaths(selector.Path))
			refusal.Path, refusal.Lock = selector.Path, &locks[0]
			return nil, refusal
		}
	}
	return lockIDs, nil
}

func compareLocks(left, right api.Lock) int { return cmp.Compare(left.Path, right.Path) }
