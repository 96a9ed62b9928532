// Package unlock is "git causal unlock".
package unlock

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/selection"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
)

// unlocker releases locks.
type unlocker struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	checker    *filestate.Checker
	reconciler *lockledger.Reconciler
	manager    *privatebranch.Manager
}

func newUnlocker(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *unlocker {
	return &unlocker{
		repo: repo, server: server, store: store, reporter: reporter,
		checker:    filestate.NewChecker(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		manager:    privatebranch.NewManager(repo, server, store, reporter),
	}
}

// Options are the arguments of Unlock.
type Options struct {
	// Paths select locks. If it is empty, all of the user's locks in the scope are selected.
	Paths []string
	// Force releases in spite of unpushed edits. Within Paths it also releases the
	// locks of the user's other working copies, and lets an admin release another
	// user's lock on a named file, which needs a Reason.
	Force  bool
	Reason string
}

// Result is the result of Unlock.
type Result struct {
	Released []api.Lock `json:"released"`
	// Queued are the locks that will be released at the next contact.
	Queued []api.Lock `json:"queued"`
	// OtherScopeLocks are selected, and stay.
	OtherScopeLocks lockset.OtherScopeLocks `json:"other_scope_locks"`
	filestate.Freshness
}

// Unlock releases locks in the current branch's scope, or queues that offline.
func (u *unlocker) Unlock(ctx context.Context, options Options) (Result, error) {
	result := Result{Released: []api.Lock{}, Queued: []api.Lock{}}
	scope, held, err := u.listOwnLocks(ctx, &result.Freshness)
	if err != nil {
		return result, err
	}
	selectors, err := selection.ParseUniqueSelectors(u.repo, options.Paths)
	if err != nil {
		return result, err
	}
	if result.OtherScopeLocks, err = lockset.ListOtherScopeLocks(u.repo, u.server, u.store, scope, options.Paths); err != nil {
		return result, err
	}
	if !result.IsOffline {
		err = cancelLockRequests(ctx, u.server, u.store, scope, selectors, held)
		result.IsOffline = connection.IsOffline(err)
		if err != nil && !result.IsOffline {
			return result, err
		}
	}
	locks, err := u.selectLocksToRelease(held, selectors, options.Force)
	if err != nil {
		return result, err
	}
	foreign, err := findForeignLocks(ctx, u.server, u.reporter, scope, selectors, held, result.IsOffline, options.Force)
	if err != nil {
		return result, err
	}
	if err := u.manager.RecommitResetCarry(ctx); err != nil {
		return result, err
	}
	edits, err := u.checker.FindLockedEdits(ctx, locks)
	if err != nil {
		return result, err
	}
	if len(edits) > 0 && !options.Force {
		paths := sliceutil.MapSlice(locks, lockset.GetLockPath)
		force := advice.NewRemedy("Or release the locks anyway", advice.Run("git causal unlock --force", sliceutil.MapSlice(paths, u.repo.GetRelativePath)...))
		return result, cmp.Or(guard.RefuseUnchosenPaths(ctx, u.repo, paths, force), filestate.RefuseLockedEdits(u.repo, locks, edits))
	}
	if len(foreign) > 0 {
		reply, err := u.server.Release(ctx, api.ReleaseRequest{LockIDs: foreign, Force: true, Reason: options.Reason})
		if err != nil {
			return result, err
		}
		result.Released = append(result.Released, reply.Released...)
	}
	if err := u.reconciler.QueueReleases(ctx, locks, edits, result.IsOffline); err != nil {
		return result, err
	}
	if result.IsOffline {
		result.Queued = append(result.Queued, locks...)
		return result, u.manager.DropUnusedCarries(ctx, scope, locks)
	}
	released, err := u.reconciler.SendReleases(ctx, locks)
	result.Released = append(result.Released, released...)
	if connection.IsOffline(err) {
		result.Queued, result.IsOffline, err = locks, true, nil
	}
	if err != nil {
		return result, err
	}
	return result, u.manager.DropUnusedCarries(ctx, scope, locks)
}

// cancelLockRequests stops the user's earlier lock requests for the selected files that are not
// in held, and adds the locks that they have taken meanwhile. For the others, the release stops them.
func cancelLockRequests(
	ctx context.Context, server *connection.Connection, store *localstate.Store, scope string, selectors []pathspec.Selector, held map[filekey.Key]api.Lock,
) error {
	request := api.CancelRequest{Scope: scope}
	isAll := len(selectors) == 0
	for _, selector := range selectors {
		isAll = isAll || !selector.IsSingleFile()
		if _, isHeld := lockset.FindCoveringLock(held, selector.Path); !isHeld {
			request.Paths = slices.Compact(append(request.Paths, selector.Path, filekey.GetGroupPath(selector.Path)))
		}
	}
	if isAll {
		request.Paths = nil
	} else if len(request.Paths) == 0 {
		return nil
	}
	reply, err := server.CancelLockRequests(ctx, request)
	if err != nil {
		return lockledger.RecordOffline(store, err)
	}
	for _, lock := range reply.Locks {
		held[filekey.FromPath(lock.Path)] = lock
	}
	return store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.SeenVersion = reply.Version })
}

// selectLocksToRelease returns those of held that selectors match. The locks of
// another working copy, whose edits cannot be seen from here, need both a path and isForced.
func (u *unlocker) selectLocksToRelease(
	held map[filekey.Key]api.Lock, selectors []pathspec.Selector, isForced bool,
) ([]api.Lock, error) {
	var refusals []*api.Refusal
	for _, selector := range selectors {
		if lock, _ := lockset.FindCoveringLock(held, selector.Path); lockset.IsHeldElsewhere(u.server, &lock) && !isForced {
			refusals = append(refusals, explain.RefuseReleaseElsewhere(&lock))
		}
	}
	if len(refusals) > 0 {
		return nil, explain.CombineFiles(refusals, "Nothing was unlocked.")
	}
	matcher := selection.NewFilter(selectors)
	var locks, kept []api.Lock
	for _, key := range slices.Sorted(maps.Keys(held)) {
		switch lock := held[key]; {
		case !lockset.SelectsLock(u.repo, matcher, lock.Path):
		case lockset.IsHeldElsewhere(u.server, &lock) && (!isForced || len(selectors) == 0):
			kept = append(kept, lock)
		default:
			locks = append(locks, lock)
		}
	}
	if len(kept) > 0 {
		notice.NotifyInfo(u.reporter, fmt.Sprintf("Locks that were kept, because they belong to another working copy: %d", len(kept)),
			"  "+explain.FormatName(kept[0].Path)+" is locked in "+explain.DescribeWorkingCopy(kept[0].WorkingCopy),
			advice.NewRemedy("See them all", advice.Run("git causal status")))
	}
	return locks, nil
}

// ListOwnLocks returns the user's locks in the current branch's scope, from the
// server or else from the ledger.
func (u *unlocker) listOwnLocks(ctx context.Context, freshness *filestate.Freshness) (scope string, locks map[filekey.Key]api.Lock, err error) {
	if _, err = u.reconciler.Connect(ctx); err == nil {
		scope, err = u.reconciler.RefreshBranchView(ctx, u.reconciler.RefreshViewQuickly)
	}
	if err != nil && !connection.IsOffline(err) {
		return "", nil, err
	}
	wasOffline := err != nil
	ledger, err := u.store.ReadLedger()
	if err == nil && scope == "" {
		scope, err = filestate.GuessScope(ctx, u.repo, ledger)
	}
	if err != nil {
		return "", nil, err
	}
	locks = map[filekey.Key]api.Lock{}
	for _, lock := range slices.AppendSeq(lockledger.ListQueuedLocks(ledger), maps.Values(ledger.Held)) {
		if lock.Scope == scope && lockset.IsUsersLock(u.server, &lock) {
			locks[filekey.FromPath(lock.Path)] = lock
		}
	}
	checkpoint, err := u.store.ReadCheckpoint(scope)
	*freshness = filestate.NewFreshness(checkpoint.UpdatedAt, wasOffline)
	return scope, locks, err
}

// findForeignLocks returns the ids of other users' locks on the files that
// selectors name. Without isForced, such a lock is a refusal.
func findForeignLocks(ctx context.Context, server *connection.Connection, reporter notice.Reporter, scope string, selectors []pathspec.Selector, held map[filekey.Key]api.Lock, wasOffline, isForced bool) ([]string, error) {
	// A directory that was moved or deleted is no longer known to be one.
	isOwn := map[filekey.Key]bool{}
	for key := range held {
		for ; key != "." && !isOwn[key]; key = filekey.Key(path.Dir(string(key))) {
			isOwn[key] = true
		}
	}
	var lockIDs []string
	for _, selector := range selectors {
		if _, isHeld := lockset.FindCoveringLock(held, selector.Path); isHeld || isOwn[filekey.FromPath(selector.Path)] || !selector.IsSingleFile() {
			continue
		}
		name := explain.FormatName(selector.Path)
		if wasOffline {
			return nil, advice.Refuse(api.CodeUnavailable, "You are offline, and this clone knows of no lock of yours on "+name+".",
				advice.NewRemedy("Once you are connected", advice.Run("git causal unlock", selector.Path)))
		}
		locks, _, err := server.ListLocks(ctx, client.LockFilter{Scope: scope, Path: selector.Path})
		switch {
		case err != nil:
			return nil, err
		case len(locks) == 0:
			notice.NotifyInfo(reporter, name+" is not locked.")
		case isForced:
			lockIDs = append(lockIDs, locks[0].ID)
		default:
			refusal := advice.Refuse(api.CodeHeld, name+" is locked by "+locks[0].Owner.Name+", not by you.",
				advice.NewRemedy("An admin can release it", advice.Run("git causal unlock --force --reason TEXT", selector.Path)))
			refusal.Path, refusal.Lock = selector.Path, &locks[0]
			return nil, refusal
		}
	}
	return lockIDs, nil
}
