package locks

import (
	"context"
	"iter"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

// LockListing is the result of a LockFilter. It is valid during the call that supplies it.
type LockListing struct {
	// Scope is the selected scope, or empty for all.
	Scope string
	// Sequence is that of the state that was listed.
	Sequence uint64
	// Files yields the held files by scope and key, and may be used repeatedly.
	Files iter.Seq[*state.VersionedFile]
	// MayOmitLocks is set if Files can lack locks of the caller that other users are shown.
	MayOmitLocks bool

	current *evaluation.Session
}

// ListWaiters returns the queues of files, which are from Files, that have users other than the holder.
func (l LockListing) ListWaiters(files []*state.VersionedFile) []api.WaitQueue {
	var queues []api.WaitQueue
	now := time.Now()
	for _, file := range files {
		var users []string
		for _, waiter := range listLiveWaiters(l.current, file.FileID, now) {
			if waiter.User != file.Lock.Holder {
				users = append(users, waiter.User)
			}
		}
		if len(users) > 0 {
			lock := file.RenderLock(file.Scope)
			queues = append(queues, api.WaitQueue{LockID: lock.ID, Path: lock.Path, Users: users})
		}
	}
	return queues
}

// ListLocks calls read with the locks that match filter.
func (s *Service) ListLocks(ctx context.Context, request evaluation.Request, filter api.LockFilter, read func(LockListing) error) (isStale bool, err error) {
	var key filekey.Key
	if filter.Path != "" {
		path, err := input.CleanPath(filter.Path)
		if err != nil {
			return false, err
		}
		key = filekey.FromPath(path)
	}
	_, isStale, err = withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(current *evaluation.Session) (struct{}, error) {
		if filter.Scope == "" && filter.Branch != "" {
			filter.Scope = scopes.GetNameScope(current, filter.Branch)
		}
		listing := LockListing{Scope: filter.Scope, Sequence: current.View.GetSequence(), Files: current.FilterLocks(filter, key)}
		listing.current, listing.MayOmitLocks = current, s.Withdrawals.HasWithdrawableLock(current)
		if listing.MayOmitLocks {
			listing.Files = s.Withdrawals.OmitWithdrawableLocks(current, listing.Files)
		}
		return struct{}{}, read(listing)
	})
	return isStale, err
}

// replacementRetention ends the reports of a replacement, which each new clone would otherwise repeat.
const replacementRetention = 30 * 24 * time.Hour

// ListReplacements returns the recent replacements of the caller's edits, oldest first.
func (l LockListing) ListReplacements() []api.Replacement {
	recorded, _ := l.current.Keys.Replacements(l.current.Request.Caller.Name).Get(l.current.Reader)
	return slices.DeleteFunc(slices.Clone(recorded), func(replacement api.Replacement) bool {
		return time.Since(replacement.Time) > replacementRetention
	})
}
