// Package reflist holds immutable sets of Git refs in name order.
//
// A List is a sequence of short runs. An update copies only the runs that it
// changes and shares the rest, so whatever a caller derives from a run, such as
// its encoding, stays valid for as long as later lists yield the same slice.
package reflist

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// runSize is the least number of refs in each part of a run that is split. It is split at twice that.
// Longer runs compress better, and cost more to encode again after a change; see journal/client-traffic.md.
const runSize = 128

// Ref is a ref by its full name.
type Ref struct {
	Name string
	ID   oid.ID
	// Peeled is the object that an annotated tag finally names, and otherwise zero.
	Peeled oid.ID
}

// List is a set of refs. The zero value is empty.
type List struct {
	runs [][]Ref // none is empty
}

func compareName(ref Ref, name string) int { return strings.Compare(ref.Name, name) }

// findRun returns the index of the first run that does not end before name.
func (l List) findRun(name string) int {
	return sort.Search(len(l.runs), func(index int) bool { return l.runs[index][len(l.runs[index])-1].Name >= name })
}

// Get returns the ref with a name.
func (l List) Get(name string) (Ref, bool) {
	if runIndex := l.findRun(name); runIndex < len(l.runs) {
		if index, isFound := slices.BinarySearchFunc(l.runs[runIndex], name, compareName); isFound {
			return l.runs[runIndex][index], true
		}
	}
	return Ref{}, false
}

// ListRuns yields the refs whose names start with prefix, in runs that the caller must not change.
func (l List) ListRuns(prefix string) iter.Seq[[]Ref] {
	return func(yield func([]Ref) bool) {
		for offset, run := range l.runs[l.findRun(prefix):] {
			if offset == 0 {
				start, _ := slices.BinarySearchFunc(run, prefix, compareName)
				run = run[start:]
			}
			isLast := !strings.HasPrefix(run[len(run)-1].Name, prefix)
			if isLast {
				run = run[:sort.Search(len(run), func(index int) bool { return !strings.HasPrefix(run[index].Name, prefix) })]
			}
			if len(run) == 0 || !yield(run) || isLast {
				return
			}
		}
	}
}

// ListPrefix yields the refs whose names start with prefix.
func (l List) ListPrefix(prefix string) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for run := range l.ListRuns(prefix) {
			for _, ref := range run {
				if !yield(ref) {
					return
				}
			}
		}
	}
}

// RemovePrefix returns the list without the refs whose names start with prefix. It copies
// no run, so equal lists give results with the same slices.
func (l List) RemovePrefix(prefix string) List {
	var result List
	hasPrefix := func(ref Ref) bool { return strings.HasPrefix(ref.Name, prefix) }
	for run := range l.ListRuns(prefix) {
		index := l.findRun(run[0].Name)
		if result.runs == nil {
			result.runs = append(make([][]Ref, 0, len(l.runs)+1), l.runs[:index]...)
		}
		start := slices.IndexFunc(l.runs[index], hasPrefix)
		for _, part := range [][]Ref{l.runs[index][:start:start], l.runs[index][start+len(run):]} {
			if len(part) > 0 {
				result.runs = append(result.runs, part)
			}
		}
		if next := l.runs[index+1:]; len(next) == 0 || !hasPrefix(next[0][0]) {
			return List{runs: append(result.runs, next...)}
		}
	}
	return l
}

// All yields every ref.
func (l List) All() iter.Seq[Ref] { return l.ListPrefix("") }

// Update returns the list with changes, whose names are distinct. A change with a zero ID deletes.
func (l List) Update(changes ...Ref) List {
	if len(changes) == 0 {
		return l
	}
	changes = slices.SortedFunc(slices.Values(changes), func(left, right Ref) int { return compareName(left, right.Name) })
	updated := List{runs: make([][]Ref, 0, len(l.runs)+1)}
	for len(changes) > 0 {
		var run []Ref
		changeCount := len(changes)
		if len(l.runs) > 0 {
			index := min(l.findRun(changes[0].Name), len(l.runs)-1)
			updated.runs, run, l.runs = append(updated.runs, l.runs[:index]...), l.runs[index], l.runs[index+1:]
		}
		if len(l.runs) > 0 {
			changeCount = sort.Search(len(changes), func(index int) bool { return changes[index].Name > run[len(run)-1].Name })
		}
		updated.appendRun(mergeChanges(run, changes[:changeCount]))
		changes = changes[changeCount:]
	}
	updated.runs = append(updated.runs, l.runs...)
	return updated
}

func mergeChanges(run, changes []Ref) []Ref {
	merged := make([]Ref, 0, len(run)+len(changes))
	for _, change := range changes {
		index, isFound := slices.BinarySearchFunc(run, change.Name, compareName)
		if merged, run = append(merged, run[:index]...), run[index:]; isFound {
			run = run[1:]
		}
		if !change.ID.IsZero() {
			merged = append(merged, change)
		}
	}
	return append(merged, run...)
}

// appendRun splits a long run, and joins a short one to the run before it.
func (l *List) appendRun(run []Ref) {
	if last := len(l.runs) - 1; last >= 0 && len(run) < runSize/4 {
		l.runs, run = l.runs[:last], slices.Concat(l.runs[last], run)
	}
	for ; len(run) >= 2*runSize; run = run[runSize:] {
		// The copy keeps a long-lived run from retaining its neighbors.
		l.runs = append(l.runs, slices.Clone(run[:runSize]))
	}
	if len(run) > 0 {
		l.runs = append(l.runs, run)
	}
}
