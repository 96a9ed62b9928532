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

// deletionBatchSize bounds each command of Expire.
const deletionBatchSize = 1000

// Expire deletes the oldest entries of a repository's log, until one is both at or after cutoffTime and among the last keptCount.
// Its commands read no key that a push writes.
func Expire(ctx context.Context, database *state.Database, keys state.RepositoryKeys, cutoffTime time.Time, keptCount int) error {
	var lastExcess state.LogPosition
	err := database.Read(func(view *state.View) error {
		lastExcess = view.FindPushBeforeNewest(keys, keptCount)
		return nil
	})
	for deletedCount := deletionBatchSize; err == nil && deletedCount == deletionBatchSize; {
		_, err = database.Update(ctx, func(txn *state.Txn) error {
			expired, _ := keys.LastExpiredPush().Get(txn)
			deletedCount = 0
			for position, record := range txn.GetView().ScanPushes(keys, expired) {
				if deletedCount == deletionBatchSize || position.Compare(lastExcess) > 0 && !record.Time.Before(cutoffTime) {
					break
				}
				keys.Push(position).Delete(txn)
				keys.LastExpiredPush().Put(txn, position)
				deletedCount++
			}
			return nil
		})
	}
	return err
}
