package repo

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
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

	current *session
}

// ListWaiters returns the queues of files, which are from Files, that have users other than the holder.
func (l LockListing) ListWaiters(files []*state.VersionedFile) []api.WaitQueue {
	var queues []api.WaitQueue
	now := time.Now()
	for _, file := range files {
		var users []string
		for _, waiter := range l.current.listLiveWaiters(file.FileID, now) {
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
func (s *Service) ListLocks(ctx context.Context, request Request, filter api.LockFilter, read func(LockListing) error) (isStale bool, err error) {
	var key filekey.Key
	if filter.Path != "" {
		path, err := cleanPath(filter.Path)
		if err != nil {
			return false, err
		}
		key = filekey.FromPath(path)
	}
	_, isStale, err = queryLocks(ctx, s, request, func(current *session) (struct{}, error) {
		if filter.Scope == "" && filter.Branch != "" {
			filter.Scope = current.getNameScope(filter.Branch)
		}
		listing := LockListing{Scope: filter.Scope, Sequence: current.view.GetSequence(), Files: current.filterLocks(filter, key)}
		listing.current, listing.MayOmitLocks = current, current.hasWithdrawableLock()
		if listing.MayOmitLocks {
			listing.Files = current.omitWithdrawableLocks(listing.Files)
		}
		return struct{}{}, read(listing)
	})
	return isStale, err
}

func (s *session) omitWithdrawableLocks(files iter.Seq[*state.VersionedFile]) iter.Seq[*state.VersionedFile] {
	return slices.Values(slices.DeleteFunc(slices.Collect(files), func(file *state.VersionedFile) bool {
		return s.isWithdrawable(file.FileID, file.Lock)
	}))
}

func (s *session) filterLocks(filter api.LockFilter, key filekey.Key) iter.Seq[*state.VersionedFile] {
	prefix := filekey.FromPath(strings.TrimLeft(filter.Prefix, `/\`))
	// The path of a sidecar also selects the lock of its owner, which is a prefix of it.
	groupKey := filekey.GetGroupKey(key)
	isSelected := func(file *state.VersionedFile) bool {
		return (filter.Scope == "" || file.Scope == filter.Scope) && (key == "" || file.Key == key || file.Key == groupKey) &&
			(filter.Owner == "" || file.Lock.Holder == filter.Owner) && strings.HasPrefix(string(file.Key), string(prefix))
	}
	return func(yield func(*state.VersionedFile) bool) {
		if filter.ID != "" {
			if file := s.view.FindLock(s.request.Repository, filter.ID); file != nil && isSelected(file) {
				yield(file)
			}
			return
		}
		// A scan within one scope starts at the prefix.
		for scope := range s.keys.Scopes().Scan(s.view) {
			if filter.Scope != "" && scope.Name != filter.Scope {
				continue
			}
			for file := range s.view.ScanLocks(s.request.Repository, scope.Name, cmp.Or(groupKey, prefix)) {
				if isSelected(file) && !yield(file) {
					return
				}
			}
		}
	}
}

// ListAudit returns up to limit entries below beforeSequence (0 for the newest),
// and more if that is needed to complete the entries of one command.
func (s *Service) ListAudit(ctx context.Context, request Request, beforeSequence uint64, limit int) (log api.AuditLog, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.AuditLog, error) {
		entries := []api.AuditEntry{}
		for entry := range current.view.ScanAudit(request.Repository, beforeSequence) {
			if len(entries) >= max(limit, 1) && entry.Sequence != entries[len(entries)-1].Sequence {
				break
			}
			entries = append(entries, entry)
		}
		return api.AuditLog{Entries: entries}, nil
	})
}
