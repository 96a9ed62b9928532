package core

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// entryOverheadBytes approximates the memory that an entry takes in addition to its data.
const entryOverheadBytes = 160

// entryID identifies a log entry.
type entryID struct{ term, index uint64 }

func getEntryID(entry *raftpb.Entry) entryID {
	return entryID{term: entry.GetTerm(), index: entry.GetIndex()}
}

// isBehind reports whether a log that ends at id is less up to date than one that ends at other.
func (id entryID) isBehind(other entryID) bool {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index)) < 0
}

func sumEntryBytes(entries []*raftpb.Entry) int {
	total := 0
	for _, entry := range entries {
		total += entryOverheadBytes + len(entry.Data)
	}
	return total
}

// memoryLog holds the durable entries after baseIndex, and knows which earlier ones are on disk. Raft never
// waits for the disk.
type memoryLog struct {
	*raft.MemoryStorage
	baseIndex uint64
	archive   archive
	// isReadPending is true if Entries has just failed for entries that are being read.
	isReadPending bool
	// last is the last entry, durable or not.
	last    entryID
	applied entryID
	// recoveredCommit is the committed entry that was found on disk.
	recoveredCommit entryID
	// terms covers the durable entries.
	terms termHistory
	// lastTableIndex is at least the index of the last unapplied member table, and at most last.index.
	lastTableIndex uint64
	// endOffsets[i] is the total size of the entries up to baseIndex+i, from any origin.
	endOffsets []int
	// tables holds the table at baseIndex and every one applied since, in order.
	tables []*wire.MemberTable
}

// InitialState returns the configuration as of the applied index, because Raft does not replay the
// membership entries below it.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState, _, err := l.MemoryStorage.InitialState()
	return hardState, buildConfState(l.getTableAt(l.applied.index)), err
}

// FirstIndex returns the index of the first entry, in memory or archived.
func (l *memoryLog) FirstIndex() (uint64, error) { return l.archive.baseIndex + 1, nil }

// Term returns the term of an entry, in memory or archived.
func (l *memoryLog) Term(index uint64) (uint64, error) {
	if l.archive.baseIndex <= index && index < l.baseIndex {
		return l.terms.getTerm(index), nil
	}
	return l.MemoryStorage.Term(index)
}

// Entries reports archived entries that are not cached as compacted, because Raft tolerates no other error. Raft
// then calls Snapshot, which makes it try again later.
func (l *memoryLog) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if firstIndex > l.baseIndex || firstIndex <= l.archive.baseIndex {
		return l.MemoryStorage.Entries(firstIndex, endIndex, maxBytes)
	}
	entries := l.archive.takeEntries(firstIndex, int(min(maxBytes, maxBatchBytes)))
	if entries == nil {
		l.isReadPending = true
		return nil, raft.ErrCompacted
	}
	return entries[:min(uint64(len(entries)), endIndex-firstIndex)], nil
}

// Snapshot returns a lower bound of the snapshot that will be sent. StartSnapshot describes the
// actual one.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	if l.isReadPending {
		l.isReadPending = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return buildSnapshot(l.applied, nil), nil
}

func buildSnapshot(id entryID, table *wire.MemberTable) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &id.index, Term: &id.term, ConfState: buildConfState(table)}}
}

func (l *memoryLog) getTableAt(index uint64) (result *wire.MemberTable) {
	for _, table := range l.tables {
		if table.Index <= index {
			result = table
		}
	}
	return result
}

// resetToBase discards all entries and makes base the applied entry.
func (l *memoryLog) resetToBase(base *wire.LogBase) error {
	l.applied = entryID{term: base.Term, index: base.Index}
	l.terms = newTermHistory(base)
	l.archive.discardUpTo(base.Index)
	l.baseIndex, l.endOffsets, l.tables = base.Index, []int{0}, []*wire.MemberTable{base.Table}
	return l.ApplySnapshot(buildSnapshot(l.applied, base.Table))
}

func (l *memoryLog) appendEntries(entries []*raftpb.Entry) error {
	for index, entry := range entries {
		if entry.GetIndex() > l.baseIndex {
			l.terms = l.terms.addEntry(getEntryID(entry))
			keptCount := entry.GetIndex() - l.baseIndex
			l.endOffsets = append(l.endOffsets[:keptCount], l.endOffsets[keptCount-1]+sumEntryBytes(entries[index:index+1]))
		}
	}
	return l.Append(entries)
}

// moveToArchive removes the applied entries up to index from memory.
func (l *memoryLog) moveToArchive(index uint64) error {
	span := archiveSpan{lastIndex: index, byteCount: l.getByteCount() - l.getByteCountAfter(index)}
	l.archive.spans = append(l.archive.spans, span)
	l.endOffsets = l.endOffsets[index-l.baseIndex:]
	l.baseIndex, l.tables = index, l.tables[slices.Index(l.tables, l.getTableAt(index)):]
	return l.Compact(index)
}

// getCommitted returns a recent entry that is committed and durable.
func (l *memoryLog) getCommitted() entryID {
	if l.recoveredCommit.index > l.applied.index {
		return l.recoveredCommit
	}
	return l.applied
}

// describeBase describes the applied entry at index as the base of a log.
func (l *memoryLog) describeBase(index uint64) *wire.LogBase {
	terms := l.terms.getLatestUpTo(index)
	return &wire.LogBase{Index: index, Term: terms.getTerm(index), Table: l.getTableAt(index), TermStarts: terms}
}

// getByteCount returns the size of the entries in memory.
func (l *memoryLog) getByteCount() int { return l.getByteCountAfter(l.baseIndex) }

// getByteCountAfter returns the size of the entries after index, which is at most the durable index.
func (l *memoryLog) getByteCountAfter(index uint64) int {
	if index < l.baseIndex {
		return l.archive.getByteCountAfter(index) + l.getByteCount()
	}
	return l.endOffsets[len(l.endOffsets)-1] - l.endOffsets[index-l.baseIndex]
}

// findIndexBefore returns the highest index such that the entries from it on
// exceed byteCount, or 0 if all of them together do not.
func (l *memoryLog) findIndexBefore(byteCount int) uint64 {
	count, _ := slices.BinarySearch(l.endOffsets, l.endOffsets[len(l.endOffsets)-1]-byteCount)
	if count == 0 {
		return 0
	}
	return l.baseIndex + uint64(count)
}

// trackEntries accounts for entries that replace or extend the end of Raft's log.
func (l *memoryLog) trackEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		l.last, l.lastTableIndex = getEntryID(entry), min(l.lastTableIndex, entry.GetIndex()-1)
		if entry.GetType() == raftpb.EntryConfChange {
			l.lastTableIndex = entry.GetIndex()
		}
	}
}

func (l *memoryLog) getDurableIndex() uint64 {
	// MemoryStorage.LastIndex never fails.
	index, _ := l.LastIndex()
	return index
}

func (l *memoryLog) hasDurableEntry(id entryID) bool {
	term, err := l.Term(id.index)
	return err == nil && term == id.term
}

// restoreLog loads the recovered log and derives the member table at the applied index.
func (c *Core) restoreLog(recovered Recovered, state *wire.ReplicaState) error {
	c.log = &memoryLog{MemoryStorage: raft.NewMemoryStorage(), endOffsets: []int{0}}
	if recovered.Base == nil {
		return nil
	}
	if err := errors.Join(c.log.resetToBase(recovered.Base), c.log.appendEntries(recovered.Entries)); err != nil {
		return err
	}
	// An entry whose term is forgotten cannot precede an append.
	c.log.archive.spans = []archiveSpan{{lastIndex: recovered.Base.Index, byteCount: recovered.ArchivedBytes}}
	c.log.archive.discardUpTo(max(recovered.Base.Index-recovered.ArchivedCount, c.log.terms[0].Index))
	c.log.last = c.log.applied
	c.log.trackEntries(recovered.Entries)
	for _, entry := range recovered.Entries[:recovered.AppliedIndex-recovered.Base.Index] {
		c.log.applied = getEntryID(entry)
		if entry.GetType() == raftpb.EntryConfChange {
			table, err := decodeTableEntry(entry)
			if err != nil {
				return err
			}
			c.log.tables = append(c.log.tables, table)
		}
	}
	c.table = c.log.getTableAt(c.log.applied.index)
	// The commit index is stored lazily, so the state machine can be ahead of it.
	commit := max(state.Commit, recovered.AppliedIndex)
	c.writer = writerState{term: state.Term, vote: state.Vote, commit: commit, durableState: state}
	c.log.recoveredCommit = entryID{term: c.log.terms.getTerm(commit), index: commit}
	c.membership.isPromoted = c.isActive()
	return c.log.SetHardState(&raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: &commit})
}
