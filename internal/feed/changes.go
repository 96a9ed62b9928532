package feed

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/state"
)

// pageSize is the number of records in one event, and the number after which a
// reply to GetChanges ends with the current command.
const pageSize = 5000

// page is the set of records that takes a client to end.
type page struct {
	// files is in order of version.
	files   []*state.VersionedFile
	end     cursor
	isReset bool
	hasMore bool
}

// GetChanges returns the records that changed after the query's cursor. Without
// a majority it answers from local state, unless the client has seen newer state.
func (f *Feed) GetChanges(ctx context.Context, query Query) (changes api.Changes, isStale bool, err error) {
	selection, start, err := query.parse()
	if err != nil {
		return changes, false, err
	}
	isStale = f.database.ReadBarrier(ctx) != nil
	found, err := f.readPage(ctx, selection, start, isStale)
	if err != nil {
		return changes, false, err
	}
	return found.render(), isStale, nil
}

// readPage returns the page that follows start. Unless isStale, the caller has
// passed a read barrier since it received start.
func (f *Feed) readPage(ctx context.Context, selection filter, start cursor, isStale bool) (found page, err error) {
	err = f.runInScanSlot(ctx, func() error {
		return f.database.Read(func(view *state.View) error {
			found.end = getCursor(view)
			switch {
			case start.isAfter(found.end) && isStale:
				return api.Refusef(api.CodeNoQuorum,
					"This office's replica is at %s, behind cursor %s, and cannot reach a majority of the replicas.", found.end, start)
			case start.isAfter(found.end) || start.epoch != found.end.epoch:
				// The cursor is absent, or from a history that this cluster does not have.
				found.isReset = true
				found.files = slices.SortedFunc(view.ScanLocks(selection.repository, selection.scope, selection.prefix), compareVersions)
			default:
				found.collectChanges(view.ScanChanges(selection.repository, start.sequence, selection.matchesFile))
			}
			return selection.checkScope(view)
		})
	})
	return found, err
}

func (f *Feed) runInScanSlot(ctx context.Context, scan func() error) error {
	if err := f.scanSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.scanSlots.Release(1)
	return scan()
}

// collectChanges never stops between files of one version, because a cursor
// cannot point there.
func (p *page) collectChanges(changes iter.Seq[*state.VersionedFile]) {
	for file := range changes {
		if len(p.files) >= pageSize && file.Version != p.files[len(p.files)-1].Version {
			p.end.sequence, p.hasMore = file.Version-1, true
			return
		}
		p.files = append(p.files, file)
	}
}

// split yields the page as one or more pages of at most pageSize records.
func (p page) split() iter.Seq[page] {
	return func(yield func(page) bool) {
		for len(p.files) > pageSize {
			end := cursor{p.end.epoch, p.files[pageSize].Version - 1}
			if !yield(page{files: p.files[:pageSize], end: end, isReset: p.isReset, hasMore: true}) {
				return
			}
			p.files, p.isReset = p.files[pageSize:], false
		}
		yield(p)
	}
}

func (p page) render() api.Changes {
	records := make([]api.Record, len(p.files))
	for index, file := range p.files {
		records[index] = file.RenderRecord()
	}
	return api.Changes{Records: records, Cursor: p.end.String(), Reset: p.isReset, HasMore: p.hasMore}
}

func compareVersions(left, right *state.VersionedFile) int {
	if left.Version != right.Version {
		return cmp.Compare(left.Version, right.Version)
	}
	return cmp.Compare(left.Key, right.Key)
}
