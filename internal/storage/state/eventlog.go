package state

import (
	"cmp"
	"context"
	"iter"
)

// LogPosition is the sequence number of the command that appended a record, and the index of that operation in it.
// It orders the records of all event logs.
type LogPosition struct {
	Sequence uint64 `cbor:"1,keyasint"`
	Index    uint64 `cbor:"2,keyasint"`
}

// Compare orders positions by commit order.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Sequence, other.Sequence), cmp.Compare(p.Index, other.Index))
}

func parseLogPosition(key string) LogPosition {
	return LogPosition{Sequence: decodeNumber(key[len(key)-2*numberSize:]), Index: decodeNumber(key[len(key)-numberSize:])}
}

// EventLog is one repository's records of type T, in commit order. It loses only a prefix, whose end it records.
type EventLog[T any] struct {
	table      byte
	repository string
}

func (l EventLog[T]) getPrefix() string { return joinKey(l.table, l.repository, "entry") }

func (l EventLog[T]) getKey(position LogPosition) Key[T] {
	return Key[T]{l.getPrefix() + encodeNumber(position.Sequence) + encodeNumber(position.Index)}
}

// LastExpired names the position of the newest record that Expire has deleted.
func (l EventLog[T]) LastExpired() Key[LogPosition] {
	return Key[LogPosition]{joinKey(l.table, l.repository, "expired")}
}

// Append adds record when txn commits. It adds nothing to the read set.
func (l EventLog[T]) Append(txn *Txn, record T) {
	txn.appends = append(txn.appends, operation{kind: operationAppend, key: l.getPrefix(), value: txn.encode(record)})
}

// Scan yields the records above after, oldest first.
func (l EventLog[T]) Scan(view *View, after LogPosition) iter.Seq2[LogPosition, T] {
	return func(yield func(LogPosition, T) bool) {
		expired, _ := l.LastExpired().Get(view) // The bound spares the scan the tombstones below it.
		for key, found := range view.scan(max(l.getKey(after).raw, l.getKey(expired).raw)+"\x00", getPrefixEnd(l.getPrefix())) {
			if record, ok := decodeItem[T](view, key, found); !ok || !yield(parseLogPosition(key), record) {
				return
			}
		}
	}
}

// ScanBackward yields the records of the commands up to lastSequence, newest first.
func (l EventLog[T]) ScanBackward(view *View, lastSequence uint64) iter.Seq[T] {
	return func(yield func(T) bool) {
		expired, _ := l.LastExpired().Get(view)
		if expired.Sequence > lastSequence {
			return
		}
		for key, found := range view.scanBackward(l.getKey(expired).raw, l.getKey(LogPosition{Sequence: lastSequence + 1}).raw) {
			if record, ok := decodeItem[T](view, key, found); !ok || !yield(record) {
				return
			}
		}
	}
}

// FindBeforeNewest returns the position of the record that exactly count records follow, or zero if there is none.
func (l EventLog[T]) FindBeforeNewest(view *View, count int) LogPosition {
	expired, _ := l.LastExpired().Get(view)
	for key := range view.scanBackward(l.getKey(expired).raw, getPrefixEnd(l.getPrefix())) {
		if count--; count < 0 {
			return parseLogPosition(key)
		}
	}
	return LogPosition{}
}

// expiryBatchSize bounds each command of Expire. With a round trip of 200 ms, it still deletes 10,000 records a second.
const expiryBatchSize = 2000

// Expire deletes the oldest records, until one is among the last keptCount and does not satisfy isExpired.
// Its commands read no key that Append writes.
func (l EventLog[T]) Expire(ctx context.Context, database *Database, keptCount int, isExpired func(LogPosition, T) bool) error {
	var lastExcess LogPosition
	var hasMore bool
	isDeleted := func(position LogPosition, record T) bool {
		return position.Compare(lastExcess) <= 0 || isExpired(position, record)
	}
	err := database.Read(func(view *View) error {
		lastExcess = l.FindBeforeNewest(view, keptCount)
		for position, record := range l.Scan(view, LogPosition{}) {
			hasMore = isDeleted(position, record)
			break
		}
		return nil
	})
	for err == nil && hasMore {
		_, err = database.Update(ctx, func(txn *Txn) error {
			expired, _ := l.LastExpired().Get(txn)
			deletedCount := 0
			for position, record := range l.Scan(txn.GetView(), expired) {
				if deletedCount == expiryBatchSize || !isDeleted(position, record) {
					break
				}
				l.getKey(position).Delete(txn)
				expired = position
				deletedCount++
			}
			if hasMore = deletedCount == expiryBatchSize; deletedCount > 0 {
				l.LastExpired().Put(txn, expired)
			}
			return nil
		})
	}
	return err
}
