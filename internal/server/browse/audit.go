package browse

import (
	"context"
	"iter"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

const (
	// maxExaminedAuditEntries is the number of entries after which a search returns what it has found, and a cursor.
	maxExaminedAuditEntries = 200_000
	// maxAuditSkipCount exceeds the number of entries that one command can write.
	maxAuditSkipCount = 5 * api.MaxBatchSize
)

// AuditFilter selects audit entries. The zero value selects all.
type AuditFilter struct {
	// Words applies to the path, the ref and the detail together.
	Words Words
	// User is the actor or the affected user.
	User string
	// Action is a part of the action's name.
	Action string
}

func (f AuditFilter) matchEntry(entry api.AuditEntry) bool {
	return (f.User == "" || f.User == entry.Actor || f.User == entry.Subject) && strings.Contains(entry.Action, f.Action) &&
		(len(f.Words) == 0 || f.Words.MatchKey(filekey.FromPath(entry.Path+" "+entry.Ref+" "+entry.Detail)))
}

// AuditCursor is a position in the log, which the zero value starts at its newest entry.
type AuditCursor struct {
	// BeforeSequence, unless it is 0, selects the entries with a lower sequence number.
	BeforeSequence uint64
	// SkipCount omits the first of them, since one command can write thousands of entries under one sequence number.
	SkipCount int
}

// AuditPage has matches, newest first.
type AuditPage struct {
	Entries []api.AuditEntry
	// Next is the first position that was not examined, or nil at the end of the log.
	Next *AuditCursor
}

// SearchAudit returns up to limit matches from cursor on. A cursor past the end selects the oldest entries.
func (s *Service) SearchAudit(
	ctx context.Context, request Request, filter AuditFilter, cursor AuditCursor, limit int,
) (page AuditPage, isStale bool, err error) {
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		if err := request.authorize(view); err != nil {
			return err
		}
		return budget.Compute(ctx, func() error {
			var isPastEnd bool
			skipCount := min(cursor.SkipCount, maxAuditSkipCount)
			page, isPastEnd = filter.selectEntries(view.ScanAudit(request.Repository, cursor.BeforeSequence), skipCount, limit, maxExaminedAuditEntries)
			if isPastEnd {
				page, _ = filter.selectEntries(slices.Values(view.ListOldestAudit(request.Repository, limit)), 0, limit, limit)
			}
			return ctx.Err()
		})
	})
	return page, isStale, err
}

// selectEntries omits skipCount entries, and examines at most maxExaminedCount. isPastEnd reports that it examined none.
func (f AuditFilter) selectEntries(entries iter.Seq[api.AuditEntry], skipCount, limit, maxExaminedCount int) (page AuditPage, isPastEnd bool) {
	var position AuditCursor
	examinedCount := 0
	for entry := range entries {
		if position.SkipCount++; position.BeforeSequence != entry.Sequence+1 {
			position = AuditCursor{BeforeSequence: entry.Sequence + 1}
		}
		if skipCount--; skipCount >= 0 {
			continue
		}
		isMatch := f.matchEntry(entry)
		if isMatch && len(page.Entries) == limit || examinedCount == maxExaminedCount {
			page.Next = &position
			break
		}
		if examinedCount++; isMatch {
			page.Entries = append(page.Entries, entry)
		}
	}
	return page, examinedCount == 0
}
