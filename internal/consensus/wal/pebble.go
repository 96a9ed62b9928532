package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

var (
	stateKey           = []byte("s")
	baseKey            = []byte("b")
	pendingSnapshotKey = []byte("p")
)

func getEntryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

// PebbleLog is the alternative to Log that keeps one Pebble key per entry.
type PebbleLog struct {
	db        *pebble.DB
	lastIndex uint64
}

// OpenPebble is Open for a PebbleLog.
func OpenPebble(options Options) (*PebbleLog, *Contents, error) {
	db, err := pebble.Open(options.Directory, &pebble.Options{FS: options.FS, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4})
	if err != nil {
		return nil, nil, err
	}
	log := &PebbleLog{db: db}
	contents, err := log.readContents()
	if err != nil {
		return nil, nil, errors.Join(err, db.Close())
	}
	log.lastIndex = contents.Base.GetIndex() + uint64(len(contents.Entries))
	return log, contents, nil
}

func (l *PebbleLog) readContents() (*Contents, error) {
	iterator, err := l.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	contents := &Contents{State: &wire.ReplicaState{}}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		record := &wire.LogRecord{}
		err = proto.Unmarshal(iterator.Value(), record)
		contents.State, contents.Base = cmp.Or(record.State, contents.State), cmp.Or(record.Base, contents.Base)
		contents.PendingSnapshot = cmp.Or(record.PendingSnapshot, contents.PendingSnapshot)
		contents.Entries = append(contents.Entries, record.Entries...)
	}
	return contents, errors.Join(err, iterator.Close(), contents.trimToBase())
}

// Append makes record durable.
func (l *PebbleLog) Append(record *wire.LogRecord) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	var err error
	setValue := func(key []byte, value *wire.LogRecord) {
		data, encodeErr := proto.Marshal(value)
		err = errors.Join(err, encodeErr, batch.Set(key, data, nil))
	}
	deleteEntries := func(firstIndex, endIndex uint64) {
		err = errors.Join(err, batch.DeleteRange(getEntryKey(firstIndex), getEntryKey(endIndex), nil))
	}
	if record.State != nil {
		setValue(stateKey, &wire.LogRecord{State: record.State})
	}
	if record.PendingSnapshot != nil {
		setValue(pendingSnapshotKey, &wire.LogRecord{PendingSnapshot: record.PendingSnapshot})
	}
	if record.Base != nil {
		setValue(baseKey, &wire.LogRecord{Base: record.Base})
		deleteEntries(0, record.Base.Index+1)
	}
	if record.IsSnapshot {
		deleteEntries(0, math.MaxUint64)
	}
	for _, entry := range record.Entries {
		if entry.GetIndex() <= l.lastIndex {
			deleteEntries(entry.GetIndex(), math.MaxUint64)
		}
		l.lastIndex = entry.GetIndex()
		setValue(getEntryKey(l.lastIndex), &wire.LogRecord{Entries: []*raftpb.Entry{entry}})
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// Close closes the log.
func (l *PebbleLog) Close() error { return l.db.Close() }
