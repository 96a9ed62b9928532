// Package unlock is "git causal unlock".
package unlock

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filemode"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/release"
	"causal.example/causal/internal/cli/user/privatebranch"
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

// Unlock releases locks in the current branch's scope, or queues that offline. Usually it takes two round trips.
func (u *unlocker) Unlock(ctx context.Context, options Options) (Result, error) {
	result := Result{Released: []api.Lock{}, Queued: []api.Lock{}}
	selectors, err := pathspec.ParseUniqueSelectors(u.repo, options.Paths)
	if err != nil {
		return result, err
	}
	u.repo.Index.Preload()
	request := release.Request{Selectors: selectors, IsForced: options.Force}
	state, err := u.readSnapshot(ctx, request, options.Paths, &result)
	if err != nil {
		return result, err
	}
	plan, err := release.Decide(request, state)
	if err != nil {
		return result, err
	}
	if message := plan.DescribeKept(); message != nil {
		notice.NotifyInfo(u.reporter, message)
	}
	foreignIDs, err := u.findForeignLocks(ctx, request, state.Scope, plan.UnheldPaths)
	if err != nil {
		return result, err
	}
	edits, err := u.findEdits(ctx, plan.Released, options.Force)
	if err != nil {
		return result, err
	}
	if len(foreignIDs) > 0 {
		reply, err := u.server.Release(ctx, api.ReleaseRequest{LockIDs: foreignIDs, Force: true, Reason: options.Reason})
		if err != nil {
			return result, err
		}
		result.Released = append(result.Released, reply.Released...)
	}
	if err := u.releaseOwnLocks(ctx, plan.Released, edits, &result); err != nil {
		return result, err
	}
	return result, u.manager.DropUnusedCarries(ctx, state.Scope, plan.Released)
}

// readSnapshot reads the user's locks from the server, or else from the ledger. It sets result.Freshness and result.OtherScopeLocks.
func (u *unlocker) readSnapshot(ctx context.Context, request release.Request, arguments []string, result *Result) (release.Snapshot, error) {
	matcher := pathspec.NewFilter(request.Selectors)
	state := release.Snapshot{
		Held: map[filekey.Key]api.Lock{}, WorkingCopy: u.server.Remote.WorkingCopy,
		IsSelected: func(lockPath string) bool { return lockset.SelectsLock(u.repo, matcher, lockPath) },
	}
	var err error
	_, state.Scope, err = u.reconciler.ConnectAndRefresh(ctx, lockledger.ViewRefresh{Run: u.reconciler.RefreshViewQuickly})
	if state.IsOffline = connection.IsOffline(err); err != nil && !state.IsOffline {
		return state, err
	}
	ledger, err := u.store.ReadLedger()
	if err == nil && state.Scope == "" {
		state.Scope, err = filestate.GuessScope(ctx, u.repo, ledger)
	}
	if err != nil {
		return state, err
	}
	for _, lock := range slices.AppendSeq(lockledger.ListQueuedLocks(ledger), maps.Values(ledger.Held)) {
		if lock.Scope == state.Scope && lockset.IsUsersLock(u.server, &lock) {
			state.Held[filekey.FromPath(lock.Path)] = lock
		}
	}
	if cancel, isNeeded := release.BuildCancelRequest(request, state); isNeeded && !state.IsOffline {
		err := u.cancelLockRequests(ctx, cancel, state.Held)
		if state.IsOffline = connection.IsOffline(err); err != nil && !state.IsOffline {
			return state, err
		}
	}
	checkpoint, checkpointError := u.store.ReadCheckpoint(state.Scope)
	result.Freshness = filestate.NewFreshness(checkpoint.UpdatedAt, state.IsOffline)
	result.OtherScopeLocks, err = lockset.ListOtherScopeLocks(u.repo, u.server, u.store, state.Scope, arguments)
	return state, cmp.Or(checkpointError, err)
}

// cancelLockRequests sends request, and adds to held the locks that the canceled requests have taken meanwhile.
func (u *unlocker) cancelLockRequests(ctx context.Context, request api.CancelRequest, held map[filekey.Key]api.Lock) error {
	reply, err := u.server.CancelLockRequests(ctx, request)
	if err != nil {
		return lockledger.RecordOffline(u.store, err)
	}
	for _, lock := range reply.Locks {
		held[filekey.FromPath(lock.Path)] = lock
	}
	return u.store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.SeenVersion = reply.Version })
}

// findForeignLocks returns the ids of the locks of other users on unheldPaths, which request releases by force.
func (u *unlocker) findForeignLocks(ctx context.Context, request release.Request, scope string, unheldPaths []string) (lockIDs []string, _ error) {
	for _, path := range unheldPaths {
		locks, _, err := u.server.ListLocks(ctx, client.LockFilter{Scope: scope, Path: path})
		if err != nil {
			return nil, err
		}
		switch lockID, err := release.DecideUnheld(request, path, locks); {
		case err != nil:
			return nil, err
		case lockID == "":
			notice.NotifyInfo(u.reporter, explain.FormatName(path)+" is not locked.")
		default:
			lockIDs = append(lockIDs, lockID)
		}
	}
	return lockIDs, nil
}

// findEdits returns the unpushed edits of the files of locks. Without isForced, any of them is a refusal.
func (u *unlocker) findEdits(ctx context.Context, locks []api.Lock, isForced bool) (filestate.LockedEdits, error) {
	if err := u.manager.RecommitResetCarry(ctx); err != nil {
		return nil, err
	}
	edits, err := u.checker.FindLockedEdits(ctx, locks)
	if err != nil || len(edits) == 0 || isForced {
		return edits, err
	}
	paths := sliceutil.MapSlice(locks, lockset.GetLockPath)
	force := advice.NewRemedy("Or release the locks anyway", advice.Run("git causal unlock --force", sliceutil.MapSlice(paths, u.repo.GetRelativePath)...))
	return nil, cmp.Or(guard.RefuseUnchosenPaths(ctx, u.repo, paths, force), filestate.RefuseLockedEdits(u.repo, locks, edits))
}

// releaseOwnLocks queues the releases of locks, sends them unless result.IsOffline, and records the outcome in result.
func (u *unlocker) releaseOwnLocks(ctx context.Context, locks []api.Lock, edits filestate.LockedEdits, result *Result) error {
	if err := u.reconciler.QueueReleases(ctx, locks, edits, result.IsOffline); err != nil {
		return err
	}
	if !result.IsOffline {
		finishModes := func(bool) {}
		// Dropping a carry replaces its files, which then need no mode change.
		if u.repo.BaseRevision == u.repo.SharedBase {
			finishModes = filemode.StartEarlyCorrection(ctx, u.repo, nil, u.repo.BaseRevision)
		}
		released, err := u.reconciler.SendReleases(ctx, locks)
		finishModes(true) // A queued release also makes the file read-only.
		result.Released = append(result.Released, released...)
		if result.IsOffline = connection.IsOffline(err); !result.IsOffline {
			return err
		}
	}
	result.Queued = append(result.Queued, locks...)
	return nil
}
