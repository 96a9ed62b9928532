package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// versionSize is the length of the version that precedes each stored value.
const versionSize = 8

// revision is the whole state after some command. It is immutable, and shared
// by reference counting.
type revision struct {
	meta     meta
	snapshot *pebble.Snapshot
	memory   memoryIndex
	refCount atomic.Int64
	onClose  func()
}

func (r *revision) tryAcquire() bool {
	for {
		count := r.refCount.Load()
		if count == 0 {
			return false
		}
		if r.refCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (r *revision) release() {
	if r.refCount.Add(-1) == 0 {
		_ = r.snapshot.Close() // Closing a snapshot cannot fail.
		r.onClose()
	}
}

// View reads the state as of one sequence number. A storage error makes reads
// find nothing, and is returned by the call that supplied the View. A View may
// be used by several goroutines until that call returns.
type View struct {
	revision *revision
	err      atomic.Pointer[error]
}

// GetSequence returns the sequence number of the last command in the view.
func (v *View) GetSequence() uint64 { return v.revision.meta.Sequence }

// GetEpoch returns the epoch, which each restore from a backup raises.
func (v *View) GetEpoch() uint64 { return v.revision.meta.Epoch }

func (v *View) fail(err error) { v.err.CompareAndSwap(nil, &err) }

// getError returns the view's storage error in preference to err, which may be
// a wrong conclusion from a failed read.
func (v *View) getError(err error) error {
	if readErr := v.err.Load(); readErr != nil {
		return *readErr
	}
	return err
}

func (v *View) load(key string) item {
	if isResident(key[0]) {
		return v.revision.memory.getRecord(key)
	}
	if key[0] == tableFile {
		if file := v.revision.memory.files.get(key, v.GetSequence()); file != nil {
			return item{version: file.Version, decoded: &file.File}
		}
	}
	found, err := readItem(v.revision.snapshot, key)
	if err != nil {
		v.fail(err)
	}
	return found
}

func readItem(reader pebble.Reader, key string) (item, error) {
	value, closer, err := reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return item{}, nil
	}
	if err != nil {
		return item{}, fmt.Errorf("read key %q: %w", key, err)
	}
	return parseItem(slices.Clone(value)), closer.Close()
}

func parseItem(value []byte) item {
	return item{version: binary.BigEndian.Uint64(value), encoded: value[versionSize:]}
}

// scan yields the items in [start, end), which must lie within one table. An
// item's encoded value is valid until the next one is yielded.
func (v *View) scan(start, end string) iter.Seq2[string, item] {
	if isResident(start[0]) {
		return v.revision.memory.scanRecords(start, end)
	}
	return v.scanDisk(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

func (v *View) scanDisk(start, end string, seek, step func(*pebble.Iterator) bool) iter.Seq2[string, item] {
	return func(yield func(string, item) bool) {
		iterator, err := v.revision.snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(end)})
		if err != nil {
			v.fail(fmt.Errorf("scan from key %q: %w", start, err))
			return
		}
		for isValid := seek(iterator); isValid; isValid = step(iterator) {
			value, err := iterator.ValueAndErr()
			if err != nil || !yield(string(iterator.Key()), parseItem(value)) {
				break
			}
		}
		if err := iterator.Close(); err != nil {
			v.fail(fmt.Errorf("scan from key %q: %w", start, err))
		}
	}
}

// scanTables yields the stored items of the tables in [first, end).
func (v *View) scanTables(first, end byte) iter.Seq2[string, item] {
	return v.scanDisk(joinKey(first), joinKey(end), (*pebble.Iterator).First, (*pebble.Iterator).Next)
}
