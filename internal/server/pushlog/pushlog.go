// Package pushlog records each committed ref update, and serves the records in commit order.
//
// Invariants:
//
//  1. The command that moves a ref appends its record, so the log has exactly the committed updates.
//  2. An append reads nothing, so it makes no two commands conflict.
//  3. A record's position is assigned when its command is applied. It is equal at every replica, and
//     no record appears below one that a reader has seen. So a cursor stays valid across a failover.
//  4. Retention deletes only a prefix, and records its end, so a reader learns of every gap.
package pushlog

import (
	"context"
	"fmt"
	"math"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// Sizes of a page, in entries.
const (
	DefaultPageSize = 100
	MaxPageSize     = 1000
)

// Append records commands in the command of current. It omits private branches, which only their author may see.
func Append(current *evaluation.Session, kind api.PushKind, commands ...gitproto.Command) {
	now := time.Now()
	for _, command := range commands {
		if !refname.IsPrivate(command.Ref) {
			current.Keys.PushLog().Append(current.Txn, state.PushRecord{
				Time: now, User: current.Request.Caller.Name, Kind: kind, Ref: command.Ref, Before: command.Old, After: command.New,
			})
		}
	}
}

// Query selects a page.
type Query struct {
	// Cursor is empty for the oldest retained entry.
	Cursor string
	// Limit is at least 1.
	Limit int
	// IsNewest selects the last Limit entries.
	IsNewest bool
}

// List is ReadPage for a reader of the repository.
func List(ctx context.Context, evaluator *evaluation.Evaluator, request evaluation.Request, query Query) (page api.PushLog, isStale bool, err error) {
	return evaluation.Query(ctx, evaluator, request, func(current *evaluation.Session) (api.PushLog, error) {
		return ReadPage(current.View, current.Keys, query)
	})
}

// ReadPage returns the entries of view that query selects.
func ReadPage(view *state.View, keys state.RepositoryKeys, query Query) (page api.PushLog, err error) {
	var position state.LogPosition
	expired, _ := keys.PushLog().LastExpired().Get(view)
	switch {
	case query.IsNewest && query.Cursor != "":
		return page, api.Refusef(api.CodeInvalid, "A request for the newest entries takes no cursor.")
	case query.IsNewest:
		position = keys.PushLog().FindBeforeNewest(view, query.Limit)
	case query.Cursor != "":
		if position, page.IsRewound, err = resolveCursor(view, query.Cursor); err != nil {
			return page, err
		}
		page.HasGap = position.Compare(expired) < 0
	}
	if position.Compare(expired) < 0 {
		position = expired
	}
	page.Entries, page.NextCursor = []api.PushLogEntry{}, formatCursor(view.GetEpoch(), position)
	for position, record := range keys.PushLog().Scan(view, position) {
		if page.HasMore = len(page.Entries) == query.Limit; page.HasMore {
			break
		}
		page.NextCursor = formatCursor(view.GetEpoch(), position)
		page.Entries = append(page.Entries, api.PushLogEntry{
			Cursor: page.NextCursor, Time: record.Time.UTC(), User: record.User, Kind: record.Kind,
			Ref: api.EncodePath(record.Ref), Before: record.Before.String(), After: record.After.String(),
		})
	}
	return page, nil
}

const cursorFormat = "%d-%d-%d"

func formatCursor(epoch uint64, position state.LogPosition) string {
	return fmt.Sprintf(cursorFormat, epoch, position.Sequence, position.Index)
}

// resolveCursor returns the position in view that cursor names. A restore reuses the sequence numbers of the commands that it
// has lost, so a cursor of an earlier epoch goes back to the last command that both epochs have.
func resolveCursor(view *state.View, cursor string) (position state.LogPosition, isRewound bool, _ error) {
	var epoch uint64
	if _, err := fmt.Sscanf(cursor, cursorFormat, &epoch, &position.Sequence, &position.Index); err != nil || formatCursor(epoch, position) != cursor {
		return position, false, api.Refusef(api.CodeInvalid, "Cursor %.100q is not from the push log.", cursor)
	}
	if epoch == view.GetEpoch() {
		return position, false, nil
	}
	// The state does not descend from an epoch without a record, and cannot tell where that one forked.
	ended, _ := state.EndedEpochKey(epoch).Get(view)
	if position.Sequence > ended.LastSequence {
		position = state.LogPosition{Sequence: ended.LastSequence, Index: math.MaxUint64}
	}
	return position, true, nil
}
