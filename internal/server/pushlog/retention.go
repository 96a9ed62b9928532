package pushlog

import (
	"context"
	"time"

	"causal.example/causal/internal/storage/state"
)

// The retention of one repository's log. An entry expires at whichever limit it passes first.
const (
	MaxAge        = 365 * 24 * time.Hour
	MaxEntryCount = 2_000_000
)

// Expire deletes the oldest entries of a repository's log, until one is both at or after cutoffTime and among the last keptCount.
func Expire(ctx context.Context, database *state.Database, keys state.RepositoryKeys, cutoffTime time.Time, keptCount int) error {
	return keys.PushLog().Expire(ctx, database, keptCount, func(_ state.LogPosition, record state.PushRecord) bool {
		return record.Time.Before(cutoffTime)
	})
}
