package state

import (
	"context"
	"slices"
)

// queueDeletionBatchSize bounds each command of DropQueues.
const queueDeletionBatchSize = 1000

// DropQueues deletes each lease that no command after the one with the number sequence has written,
// and each such wait queue that has no newer lease.
func (d *Database) DropQueues(ctx context.Context, sequence uint64) error {
	err := dropOldRecords(ctx, d, tableQueue, sequence, func(reader Reader, queue Queue) bool {
		return slices.ContainsFunc(queue.Waiters, func(waiter Waiter) bool {
			return QueueLeaseKey(waiter.LeaseID).GetVersion(reader) > sequence
		})
	})
	if err != nil {
		return err
	}
	return dropOldRecords(ctx, d, tableQueueLease, sequence, func(Reader, QueueLease) bool { return false })
}

// dropOldRecords deletes the records of table with a version up to sequence, except those that isKept selects.
func dropOldRecords[T any](ctx context.Context, d *Database, table byte, sequence uint64, isKept func(Reader, T) bool) error {
	isDropped := func(reader Reader, key Key[T]) bool {
		record, exists := key.Get(reader)
		return exists && key.GetVersion(reader) <= sequence && !isKept(reader, record)
	}
	var keys []Key[T]
	err := d.Read(func(view *View) error {
		for key := range view.scan(joinKey(table), joinKey(table+1)) {
			if isDropped(view, Key[T]{key}) {
				keys = append(keys, Key[T]{key})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, queueDeletionBatchSize) {
		_, err := d.Update(ctx, func(txn *Txn) error {
			for _, key := range batch {
				if isDropped(txn, key) {
					key.Delete(txn)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
