package evaluation

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// EndLock writes the release of a file that is held. Every release goes through it.
func (s *Session) EndLock(id state.FileID, held state.File) {
	s.WriteRecord(id, held.BuildReleaseMarker())
	id.LastRelease(held.Lock.Holder).Put(s.Txn, s.NewLastRelease())
	s.Txn.LogLockChange(id, &held, api.LockActionRelease, s.Request.Caller.Name)
}

// NewLastRelease describes a release that this request makes now.
func (s *Session) NewLastRelease() state.LastRelease {
	return state.LastRelease{
		UnixMicroseconds: time.Now().UnixMicro(), Replica: s.GetStatus().Name,
		SenderID: s.Request.Sender.ID, SenderMicroseconds: s.Request.Sender.UnixMicroseconds,
	}
}

// RequireFile adds a file to the read set, and returns its record, which is zero if it has none.
func (s *Session) RequireFile(id state.FileID) state.File {
	file, exists := id.Record().Get(s.Txn)
	// The trunk can change such a file as a mergeable one, which writes no record.
	if !exists || file.Lock == nil && file.Head.IsBase() {
		s.Keys.TrunkChange(id.Scope, id.Key).Require(s.Txn)
	}
	return file
}

// WriteFileUpdate stores new or voided links, and keeps the file's lock.
func (s *Session) WriteFileUpdate(update chain.FileUpdate) {
	id := s.GetFileID(update.File)
	file := s.RequireFile(id)
	if file.LinkCount == 1 {
		s.writeLink(id, file.Head)
	}
	for _, link := range update.Links {
		s.writeLink(id, state.Link{Link: link, Path: update.Record.Path})
	}
	file.Path, file.LinkCount, file.HasMoves = update.Record.Path, update.Record.LinkCount, update.Record.HasMoves
	file.Head = state.Link{Link: update.Record.Head, Path: update.Record.Path}
	s.WriteRecord(id, file)
}

// StartChain makes the base link of check, which is not stored yet, the head of file.
func (s *Session) StartChain(file *state.File, check chain.LockCheck) {
	id := s.GetFileID(check.File)
	base := state.Link{Link: check.Record.Head, Path: check.Record.Path}
	if file.LinkCount == 1 {
		s.writeLink(id, file.Head)
	}
	if file.LinkCount > 0 {
		s.writeLink(id, base)
	}
	file.Head, file.LinkCount = base, check.Record.LinkCount
}

// writeLink needs no read set of its own: the file's record guards its links.
func (s *Session) writeLink(id state.FileID, link state.Link) {
	id.Link(link.Index).Put(s.Txn, link)
	byContent := id.LinksWithContent(link.Content)
	if indexes, _ := byContent.Get(s.Reader); !slices.Contains(indexes, link.Index) {
		byContent.Put(s.Txn, append(slices.Clip(indexes), link.Index))
	}
	if link.IsRepeated {
		s.Keys.Reuse(id.Scope, link.Revision, id.Key).Put(s.Txn, id.Key)
	}
}

// RequireScope adds a scope's record, or its absence, and its retract epoch to the read set.
func (s *Session) RequireScope(name string) state.Scope {
	s.Keys.RetractEpoch(name).Require(s.Txn)
	scope, _ := s.Keys.Scope(name).Get(s.Txn)
	return scope
}

// FilterLocks yields the held files that match filter and, unless it is empty, key. It adds nothing to the read set.
func (s *Session) FilterLocks(filter api.LockFilter, key filekey.Key) iter.Seq[*state.VersionedFile] {
	prefix := filekey.FromPath(strings.TrimLeft(filter.Prefix, `/\`))
	// The path of a sidecar also selects the lock of its owner, which is a prefix of it.
	groupKey := filekey.GetGroupKey(key)
	isSelected := func(file *state.VersionedFile) bool {
		return (filter.Scope == "" || file.Scope == filter.Scope) && (key == "" || file.Key == key || file.Key == groupKey) &&
			(filter.Owner == "" || file.Lock.Holder == filter.Owner) && strings.HasPrefix(string(file.Key), string(prefix))
	}
	return func(yield func(*state.VersionedFile) bool) {
		if filter.ID != "" {
			if file := s.View.FindLock(s.Request.Repository, filter.ID); file != nil && isSelected(file) {
				yield(file)
			}
			return
		}
		// A scan within one scope starts at the prefix.
		for scope := range s.Keys.Scopes().Scan(s.View) {
			if filter.Scope != "" && scope.Name != filter.Scope {
				continue
			}
			for file := range s.View.ScanLocks(s.Request.Repository, scope.Name, cmp.Or(groupKey, prefix)) {
				if isSelected(file) && !yield(file) {
					return
				}
			}
		}
	}
}

// ReportLocks makes the existing locks that a lock request returns safe from withdrawal.
func (s *Session) ReportLocks(locks ...api.Lock) {
	for _, lock := range locks {
		id := state.FileID{Repository: s.Request.Repository, Scope: lock.Scope, Key: filekey.FromPath(lock.Path)}
		id.LastReport(s.Request.Caller.Name).Put(s.Txn, state.Marker{})
	}
}
