package feed

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/storage/state"
)

const (
	// A page of the change index ends at the first multiple of pageAlignment
	// after minPageSize records. So readers with different cursors soon ask for
	// the same pages.
	pageAlignment = 1024
	minPageSize   = 512

	// replyRecordCount is the number of records after which a reply takes no further page.
	replyRecordCount = 50_000

	// replyTimeout is the time after which a reply waits for no further page. Its reader keeps what it has, and asks again.
	replyTimeout = time.Second

	// minPrefetchedCommandCount is a backlog of many pages, so that building the last one twice costs little.
	minPrefetchedCommandCount = 8 * pageAlignment

	// maxPrefixScanLength is the number of records under a prefix above which
	// the change index is read instead.
	maxPrefixScanLength = 50_000
)

var errReplyIsDue = errors.New("the reply has reached replyTimeout")

type pageKey struct {
	filter
	start cursor
}

// Changes is a reply whose records are already encoded.
type Changes struct {
	// Envelope has an empty list of records.
	Envelope api.Changes
	// Records has the list's elements, in runs to be joined with commas.
	Records []*Message
}

// GetChanges returns the records that changed after the query's cursor. Without
// a majority it answers from local state, unless the client has seen newer state.
func (f *Feed) GetChanges(ctx context.Context, query Query) (changes Changes, isStale bool, err error) {
	selection, start, err := query.parse()
	if err != nil {
		return changes, false, err
	}
	var prefetch sync.WaitGroup
	defer prefetch.Wait()
	if local := f.getStateCursor(); selection.prefix == "" && start.leadsTo(local) &&
		local.sequence-start.sequence >= minPrefetchedCommandCount {
		// This fills the page cache during the barrier, which after a failover lasts for the whole election.
		prefetch.Go(func() {
			// The second call of collectPages reports any error.
			_ = panics.Catch(func() error { _, err := f.collectPages(ctx, selection, start, local); return err })
		})
	}
	isStale = f.database.ReadBarrier(ctx) != nil
	current, err := f.checkFilter(selection)
	if err != nil {
		return changes, isStale, err
	}
	if isStale && start.isAfter(current) {
		return changes, false, api.Refusef(api.CodeNoQuorum,
			"This office's replica is at %s, behind cursor %s, and cannot reach a majority of the replicas.", current, start)
	}
	changes, err = f.collectPages(ctx, selection, start, current)
	return changes, isStale, err
}

// collectPages joins pages, so that a reader catches up in few round trips.
func (f *Feed) collectPages(ctx context.Context, selection filter, position, current cursor) (changes Changes, err error) {
	changes.Envelope = api.Changes{Records: []api.Record{}, Cursor: position.String(), HasMore: true}
	timeoutContext, cancel := context.WithTimeoutCause(ctx, replyTimeout, errReplyIsDue)
	defer cancel()
	for recordCount := 0; changes.Envelope.HasMore && recordCount < replyRecordCount; {
		if position.epoch != current.epoch || recordCount == 0 && position.isAfter(current) {
			position = cursor{}
		}
		pageContext := timeoutContext
		if position == (cursor{}) {
			pageContext = ctx // There is no cursor to return.
		}
		found, err := f.readPage(pageContext, pageKey{selection, position}, current, formElements)
		if errors.Is(err, errReplyIsDue) {
			break
		}
		if err != nil {
			return Changes{}, err
		}
		messages, err := found.getMessages(formElements)
		if err != nil {
			return Changes{}, err
		}
		if found.isReset {
			changes.Records = nil
		}
		changes.Records, recordCount, position = append(changes.Records, messages...), recordCount+len(found.files), found.end
		changes.Envelope.Cursor, changes.Envelope.Reset, changes.Envelope.HasMore = position.String(), found.isReset, found.hasMore
	}
	return changes, nil
}

// checkFilter returns the state's cursor, or a refusal if the scope does not exist.
func (f *Feed) checkFilter(selection filter) (current cursor, err error) {
	err = f.database.Read(func(view *state.View) error {
		current = getCursor(view)
		return selection.checkScope(view)
	})
	return current, err
}

func (f *Feed) runInScanSlot(ctx context.Context, start cursor, scan func() error) error {
	sequence := start.sequence
	if start == (cursor{}) {
		sequence = math.MaxUint64 // The live locks are one page, after which their reader is current.
	}
	if err := f.scanSlots.acquireSlot(ctx, sequence); err != nil {
		return err
	}
	defer f.scanSlots.releaseSlot()
	return scan()
}

func buildPage(view *state.View, selection filter, start cursor) *page {
	found := &page{end: getCursor(view)}
	if !start.leadsTo(found.end) {
		found.isReset = true
		found.files = slices.SortedFunc(view.ScanLocks(selection.repository, selection.scope, selection.prefix), compareVersions)
		return found
	}
	if selection.prefix != "" {
		// The number of commands since start estimates the cost of the change index.
		visitLimit := min(found.end.sequence-start.sequence, maxPrefixScanLength)
		if files, ok := view.ListChangedFiles(selection.repository, selection.scope, selection.prefix, start.sequence, visitLimit); ok {
			slices.SortFunc(files, compareVersions)
			found.files = files
			return found
		}
	}
	found.collectChanges(view.ScanChanges(selection.repository, start.sequence, selection.matchesFile))
	return found
}

// collectChanges never stops between files of one version, because a cursor
// cannot point there.
func (p *page) collectChanges(changes iter.Seq[*state.VersionedFile]) {
	for file := range changes {
		if count := len(p.files); count >= minPageSize {
			lastVersion, boundary := p.files[count-1].Version, (file.Version-1)/pageAlignment*pageAlignment
			if boundary >= lastVersion {
				p.end.sequence, p.hasMore = boundary, true
				return
			}
			if count >= eventSize && file.Version > lastVersion {
				p.end.sequence, p.hasMore = file.Version-1, true
				return
			}
		}
		p.files = append(p.files, file)
	}
}
