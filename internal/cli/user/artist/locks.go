package artist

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
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/timing"
)

// watchIdleTimeout ends a watch that has missed several of the server's keep-alives.
const watchIdleTimeout = 6 * time.Second

// LocksOptions select the locks that ListLocks and WatchLocks show.
type LocksOptions struct {
	Paths []string
	// Scope defaults to that of the current branch.
	Scope    string
	OnlyMine bool
}

// LocksResult is the result of ListLocks.
type LocksResult struct {
	Scope string `json:"scope"`
	Freshness
	Locks []api.Lock `json:"locks"`
	// Waiters are the queues of the user's own locks in Locks.
	Waiters Waiters `json:"waiters"`

	cursor string
}

// ListLocks refreshes the view if it can, and returns its live locks.
func (s *Session) ListLocks(ctx context.Context, options LocksOptions) (LocksResult, error) {
	matcher, err := s.parseFilter(options.Paths)
	if err != nil {
		return LocksResult{}, err
	}
	scope := options.Scope
	// A replica without a majority still has newer records than the view.
	own, err := s.connect(ctx)
	if err == nil || errors.Is(err, errStale) {
		if scope == "" {
			scope, err = s.refreshBranchView(ctx, s.refreshView)
		} else {
			err = s.refreshView(ctx, scope)
		}
	}
	if err != nil && !isOffline(err) {
		return LocksResult{}, err
	}
	wasOffline := err != nil
	view, err := s.readLocalView(ctx, scope)
	if !wasOffline {
		view.locks = view.listRecordedLocks()
	}
	result := LocksResult{Scope: view.scope, Freshness: newFreshness(view.UpdatedAt, wasOffline), Locks: []api.Lock{}, cursor: view.Cursor}
	for _, lock := range view.locks {
		if s.selectsLock(matcher, lock.Path) && (!options.OnlyMine || s.isUsersLock(&lock)) {
			result.Locks = append(result.Locks, lock)
		}
	}
	slices.SortFunc(result.Locks, compareLocks)
	result.Waiters = own.waiters.selectLocks(result.Locks)
	return result, err
}

// listRecordedLocks returns the locks at the view's cursor. The ledger, which may be older, only adds details.
func (v localView) listRecordedLocks() map[filekey.Key]api.Lock {
	locks := map[filekey.Key]api.Lock{}
	for key, record := range v.Records {
		if record.State != api.StateHeld {
			continue
		}
		if locks[key] = v.locks[key]; locks[key].ID != record.LockID {
			locks[key] = convertRecord(record)
		}
	}
	return locks
}

// WatchEvent is one update from WatchLocks. Exactly one field is set.
type WatchEvent struct {
	// View replaces everything before it. It is sent at the start, and whenever
	// the connection is lost or regained.
	View *LocksResult `json:"view,omitempty"`
	// Records are the grants and releases since the previous event.
	Records []api.Record `json:"records,omitempty"`
	// Waiters replaces those of the view. It is empty, and not nil, when the last waiter has left.
	Waiters Waiters `json:"waiters,omitzero"`
}

// WatchLocks reports the view and its changes until ctx ends. It may call report concurrently.
func (s *Session) WatchLocks(ctx context.Context, options LocksOptions, report func(WatchEvent) error) error {
	wasOffline := false
	for {
		view, err := s.ListLocks(ctx, options)
		if err == nil && (!view.IsOffline || !wasOffline) {
			err = report(WatchEvent{View: &view})
		}
		if wasOffline = view.IsOffline; err == nil && !view.IsOffline {
			err = s.followFeed(ctx, view, options, report)
		}
		if ctx.Err() == nil && err != nil && !isOffline(err) {
			return err
		}
		if !timing.Sleep(ctx, reconnectDelay) {
			return nil
		}
	}
}

// followFeed returns when the stream ends or the view must be listed again.
func (s *Session) followFeed(ctx context.Context, view LocksResult, options LocksOptions, report func(WatchEvent) error) error {
	matcher, err := s.parseFilter(options.Paths)
	if err != nil {
		return err
	}
	isSelected := func(lockPath string) bool { return s.selectsLock(matcher, lockPath) }
	cursor := view.cursor
	stream, err := s.server.Watch(ctx, client.FeedQuery{Scope: view.Scope, Cursor: cursor})
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.IdleTimeout = watchIdleTimeout
	isShown, isOwn := map[filekey.Key]bool{}, map[filekey.Key]bool{}
	for _, lock := range view.Locks {
		isShown[filekey.FromPath(lock.Path)] = true
		if s.isUsersLock(&lock) {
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
	polling.Go(func() { _ = s.watchWaiters(pollContext, view, isSelected, holdsLock.Load, report) })
	for {
		changes, err := stream.ReadEvent()
		if err != nil || changes.Reset {
			return err
		}
		if err := s.storeEvent(ctx, view.Scope, cursor, changes); err != nil {
			return err
		}
		cursor = changes.Cursor
		records := slices.DeleteFunc(changes.Records, func(record api.Record) bool {
			key := filekey.FromPath(record.Path)
			wasShown := isShown[key]
			delete(isShown, key)
			delete(isOwn, key)
			if record.State == api.StateHeld && record.Owner == s.credentials.GetAccountName() {
				isOwn[key] = true
			}
			if record.State == api.StateHeld && (!options.OnlyMine || record.Owner == s.credentials.GetAccountName()) && isSelected(record.Path) {
				isShown[key] = true
			}
			// Coalescing can hide the grant before a release, which is still news.
			return !wasShown && !isShown[key] && (options.OnlyMine || !isSelected(record.Path))
		})
		holdsLock.Store(len(isOwn) > 0)
		if len(records) > 0 {
			if err := report(WatchEvent{Records: records}); err != nil {
				return err
			}
		}
	}
}

func (s *Session) storeEvent(ctx context.Context, scope, fromCursor string, changes api.Changes) error {
	var currentAt time.Time
	if !changes.HasMore {
		currentAt = time.Now()
	}
	err := s.store.ApplyChanges(scope, fromCursor, changes, currentAt)
	if errors.Is(err, localstate.ErrCursorMoved) {
		return s.refreshView(ctx, scope)
	}
	return cmp.Or(err, s.store.CompactView(scope))
}
