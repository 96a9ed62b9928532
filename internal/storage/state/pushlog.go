package state

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// PushRecord is the stored form of api.PushLogEntry.
type PushRecord struct {
	Time   time.Time    `cbor:"1,keyasint"`
	User   string       `cbor:"2,keyasint"`
	Kind   api.PushKind `cbor:"3,keyasint"`
	Ref    string       `cbor:"4,keyasint"`
	Before oid.ID       `cbor:"5,keyasint"`
	After  oid.ID       `cbor:"6,keyasint"`
}

// LogPosition is the sequence number of the command that appended a record, and the index of that operation in it.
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

func (r RepositoryKeys) getPushLogPrefix() string { return joinKey(tablePushLog, string(r), "entry") }

// Push names one record of the push log.
func (r RepositoryKeys) Push(position LogPosition) Key[PushRecord] {
	return Key[PushRecord]{r.getPushLogPrefix() + encodeNumber(position.Sequence) + encodeNumber(position.Index)}
}

// LastExpiredPush names the position of the newest record that the push log has lost to its retention.
func (r RepositoryKeys) LastExpiredPush() Key[LogPosition] {
	return Key[LogPosition]{joinKey(tablePushLog, string(r), "expired")}
}

// AppendPush adds record to a repository's push log when t commits. It adds nothing to the read set.
func (t *Txn) AppendPush(keys RepositoryKeys, record PushRecord) {
	t.appends = append(t.appends, operation{kind: operationAppend, key: keys.getPushLogPrefix(), value: t.encode(record)})
}

// ForgetPushes undoes each AppendPush of t.
func (t *Txn) ForgetPushes() {
	t.appends = slices.DeleteFunc(t.appends, func(appended operation) bool { return appended.key[0] == tablePushLog })
}

// ScanPushes yields the records of a repository's push log above after, oldest first.
func (v *View) ScanPushes(keys RepositoryKeys, after LogPosition) iter.Seq2[LogPosition, PushRecord] {
	return func(yield func(LogPosition, PushRecord) bool) {
		for key, found := range v.scan(keys.Push(after).raw+"\x00", getPrefixEnd(keys.getPushLogPrefix())) {
			if record, ok := decodeItem[PushRecord](v, key, found); !ok || !yield(parseLogPosition(key), record) {
				return
			}
		}
	}
}

// FindPushBeforeNewest returns the position of the record that exactly count records follow, or zero if there is none.
func (v *View) FindPushBeforeNewest(keys RepositoryKeys, count int) LogPosition {
	expired, _ := keys.LastExpiredPush().Get(v) // The bound spares the scan the tombstones below it.
	for key := range v.scanBackward(keys.Push(expired).raw, getPrefixEnd(keys.getPushLogPrefix())) {
		if count--; count < 0 {
			return parseLogPosition(key)
		}
	}
	return LogPosition{}
}
