package artist

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/lockview"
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
	if _, err = s.connect(ctx); err == nil || errors.Is(err, errStale) {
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
	result := LocksResult{Scope: view.scope, Freshness: newFreshness(view.UpdatedAt, wasOffline), Locks: []api.Lock{}, cursor: view.Cursor}
	for _, lock := range view.locks {
		if matcher.Match(lock.Path) && (!options.OnlyMine || s.isUsersLock(&lock)) {
			result.Locks = append(result.Locks, lock)
		}
	}
	slices.SortFunc(result.Locks, compareLocks)
	return result, err
}

// WatchEvent is one update from WatchLocks. Exactly one field is set.
type WatchEvent struct {
	// View replaces everything before it. It is sent at the start, and whenever
	// the connection is lost or regained.
	View *LocksResult `json:"view,omitempty"`
	// Records are the grants and releases since the previous event.
	Records []api.Record `json:"records,omitempty"`
}

// WatchLocks reports the view and its changes until ctx ends.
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
	cursor := view.cursor
	stream, err := s.server.Watch(ctx, client.FeedQuery{Scope: view.Scope, Cursor: cursor})
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.IdleTimeout = watchIdleTimeout
	isShown := map[filekey.Key]bool{}
	for _, lock := range view.Locks {
		isShown[filekey.FromPath(lock.Path)] = true
	}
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
			if record.State == api.StateHeld && (!options.OnlyMine || record.Owner == s.credentials.GetAccountName()) && matcher.Match(record.Path) {
				isShown[key] = true
			}
			// Coalescing can hide the grant before a release, which is still news.
			return !wasShown && !isShown[key] && (options.OnlyMine || !matcher.Match(record.Path))
		})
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
	if errors.Is(err, lockview.ErrCursorMoved) {
		return s.refreshView(ctx, scope)
	}
	return cmp.Or(err, s.store.CompactView(scope))
}
