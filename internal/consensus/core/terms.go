package core

import (
	"slices"
	"sort"

	"causal.example/causal/internal/consensus/wire"
)

// maxTermCount limits the terms of compacted entries that a replica remembers.
const maxTermCount = 256

// termHistory holds the first known index of each term of a log, in order. It outlives compaction. A
// value is never modified, so log records may share it.
type termHistory []*wire.TermStart

// newTermHistory returns the history up to base.
func newTermHistory(base *wire.LogBase) termHistory {
	return termHistory(base.TermStarts).addEntry(entryID{term: base.Term, index: base.Index})
}

// countUpTo returns the number of terms that start at or before index.
func (h termHistory) countUpTo(index uint64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].Index > index })
}

// getTerm returns the term at index, which is at most the log's last index, or 0 if it is forgotten.
func (h termHistory) getTerm(index uint64) uint64 {
	if count := h.countUpTo(index); count > 0 {
		return h[count-1].Term
	}
	return 0
}

// addEntry returns the history of the log after id has replaced or extended its end.
func (h termHistory) addEntry(id entryID) termHistory {
	kept := h[:h.countUpTo(id.index-1)]
	if len(kept) > 0 && kept[len(kept)-1].Term == id.term {
		return kept
	}
	return append(slices.Clip(kept), &wire.TermStart{Term: id.term, Index: id.index})
}

// getLatestUpTo returns the last maxTermCount terms that start at or before index.
func (h termHistory) getLatestUpTo(index uint64) termHistory {
	count := h.countUpTo(index)
	return h[max(count-maxTermCount, 0):count]
}
