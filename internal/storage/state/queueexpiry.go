package state

import (
	"context"
	"slices"
)

// queueDeletionBatchSize bounds each command of DropQueues.
const queueDeletionBatchSize = 1000

// DropQueues deletes each wait queue that no command after the one with the number sequence has
// written. Every poll of a waiter rewrites the queue, so an old one has only lapsed entries.
func (d *Database) DropQueues(ctx context.Context, sequence uint64) error {
	var keys []Key[Queue]
	err := d.Read(func(view *View) error {
		for key, queue := range view.scan(joinKey(tableQueue), joinKey(tableQueue+1)) {
			if queue.version <= sequence {
				keys = append(keys, Key[Queue]{key})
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
				if version := key.GetVersion(txn); version != 0 && version <= sequence {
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
