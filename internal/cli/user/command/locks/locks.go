// Package locks is "git causal locks".
package locks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/timing"
)

// lister lists and watches locks.
type lister struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	checker    *filestate.Checker
	reconciler *lockledger.Reconciler
}

func newLister(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *lister {
	return &lister{
		repo: repo, server: server, store: store, reporter: reporter,
		checker:    filestate.NewChecker(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
	}
}

// watchIdleTimeout ends a watch that has missed several of the server's keep-alives.
const watchIdleTimeout = 6 * time.Second

// Options select the locks that ListLocks and WatchLocks show.
type Options struct {
	Paths []string
	// Scope defaults to that of the current branch.
	Scope    string
	OnlyMine bool
}

// ListLocks refreshes the view if it can, and returns its live locks.
func (l *lister) ListLocks(ctx context.Context, options Options) (lockledger.LocksResult, error) {
	matcher, err := pathspec.ParseFilter(l.repo, options.Paths)
	if err != nil {
		return lockledger.LocksResult{}, err
	}
	own, scope, err := l.reconciler.ConnectAndRefresh(ctx, lockledger.ViewRefresh{
		Scope: options.Scope, AcceptsStale: true,
		Run: func(ctx context.Context, scope string) error {
			return lockledger.RefreshView(ctx, l.server, l.store, scope)
		},
	})
	if err != nil && !connection.IsOffline(err) {
		return lockledger.LocksResult{}, err
	}
	wasOffline := err != nil
	view, err := l.checker.ReadLocalView(ctx, scope)
	if !wasOffline {
		view.Locks = listRecordedLocks(view)
	}
	result := lockledger.LocksResult{Scope: view.Scope, Freshness: filestate.NewFreshness(view.UpdatedAt, wasOffline), Locks: []api.Lock{}, Cursor: view.Cursor}
	for _, lock := range view.Locks {
		if lockset.SelectsLock(l.repo, matcher, lock.Path) && (!options.OnlyMine || lockset.IsUsersLock(l.server, &lock)) {
			result.Locks = append(result.Locks, lock)
		}
	}
	slices.SortFunc(result.Locks, lockset.CompareLocks)
	result.Waiters = own.Waiters.SelectLocks(result.Locks)
	return result, err
}

// listRecordedLocks returns the locks at the view's cursor. The ledger, which may be older, only adds details.
func listRecordedLocks(v filestate.LocalView) map[filekey.Key]api.Lock {
	locks := map[filekey.Key]api.Lock{}
	for key, record := range v.Records {
		if record.State != api.StateHeld {
			continue
		}
		if locks[key] = v.Locks[key]; locks[key].ID != record.LockID {
			locks[key] = filestate.ConvertRecord(record)
		}
	}
	return locks
}

// WatchLocks reports the view and its changes until ctx ends. It may call report concurrently.
func (l *lister) WatchLocks(ctx context.Context, options Options, report func(lockledger.WatchEvent) error) error {
	wasOffline := false
	for {
		view, err := l.ListLocks(ctx, options)
		if err == nil && (!view.IsOffline || !wasOffline) {
			err = report(lockledger.WatchEvent{View: &view})
		}
		if wasOffline = view.IsOffline; err == nil && !view.IsOffline {
			err = l.followFeed(ctx, view, options, report)
		}
		if ctx.Err() == nil && err != nil && !connection.IsOffline(err) {
			return err
		}
		if !timing.Sleep(ctx, locking.ReconnectDelay) {
			return nil
		}
		if err := l.followHead(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// followHead reads HEAD and the base revision again, because the user keeps working during a watch.
func (l *lister) followHead(ctx context.Context) error {
	isCurrent, err := l.repo.IsHeadCurrent(ctx)
	if err != nil {
		return err
	}
	if isCurrent {
		l.repo.BaseRevision, err = history.FindBaseRevision(ctx, l.repo)
		return err
	}
	clone, err := workspace.OpenAs(ctx, l.repo.GetAbsolutePath(l.repo.Prefix), l.server.Credentials, l.reporter)
	if err != nil {
		return err
	}
	*l = *newLister(clone.Repo, clone.Server, clone.Store, clone.Reporter)
	return nil
}

// followFeed returns when the stream ends or the view must be listed again.
func (l *lister) followFeed(ctx context.Context, view lockledger.LocksResult, options Options, report func(lockledger.WatchEvent) error) error {
	matcher, err := pathspec.ParseFilter(l.repo, options.Paths)
	if err != nil {
		return err
	}
	isSelected := func(lockPath string) bool { return lockset.SelectsLock(l.repo, matcher, lockPath) }
	cursor := view.Cursor
	stream, err := l.server.Watch(ctx, client.FeedQuery{Scope: view.Scope, Cursor: cursor})
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.IdleTimeout = watchIdleTimeout
	isShown, isOwn := map[filekey.Key]bool{}, map[filekey.Key]bool{}
	for _, lock := range view.Locks {
		isShown[filekey.FromPath(lock.Path)] = true
		if lockset.IsUsersLock(l.server, &lock) {
			isOwn[filekey.FromPath(lock.Path)] = true
		}
	}
	var holdsLock atomic.Bool
	holdsLock.Store(len(isOwn) > 0)
	var polling sync.WaitGroup
	defer polling.Wait()
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	// If report fails there, it also fails for the next record.
	polling.Go(func() { _ = lockledger.WatchWaiters(pollContext, l.server, view, isSelected, holdsLock.Load, report) })
	for {
		changes, err := stream.ReadEvent()
		if err != nil || changes.Reset {
			return err
		}
		if err := storeEvent(ctx, l.server, l.store, view.Scope, cursor, changes); err != nil {
			return err
		}
		cursor = changes.Cursor
		records := slices.DeleteFunc(changes.Records, func(record api.Record) bool {
			key := filekey.FromPath(record.Path)
			wasShown := isShown[key]
			delete(isShown, key)
			delete(isOwn, key)
			if record.State == api.StateHeld && record.Owner == l.server.Credentials.GetAccountName() {
				isOwn[key] = true
			}
			if record.State == api.StateHeld && (!options.OnlyMine || record.Owner == l.server.Credentials.GetAccountName()) && isSelected(record.Path) {
				isShown[key] = true
			}
			// Coalescing can hide the grant before a release, which is still news.
			return !wasShown && !isShown[key] && (options.OnlyMine || !isSelected(record.Path))
		})
		holdsLock.Store(len(isOwn) > 0)
		if len(records) > 0 {
			if err := report(lockledger.WatchEvent{Records: records}); err != nil {
				return err
			}
		}
	}
}

func storeEvent(ctx context.Context, server *connection.Connection, store *localstate.Store, scope, fromCursor string, changes api.Changes) error {
	var currentAt time.Time
	if !changes.HasMore {
		currentAt = time.Now()
	}
	err := store.ApplyChanges(scope, fromCursor, changes, currentAt)
	if errors.Is(err, localstate.ErrCursorMoved) {
		return lockledger.RefreshView(ctx, server, store, scope)
	}
	return cmp.Or(err, store.CompactView(scope))
}
