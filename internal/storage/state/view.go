package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// versionSize is the length of the version that precedes each stored value.
const versionSize = 8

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
	if found := v.revision.findWrite(key); found != nil {
		return found.item
	}
	if isResident(key[0]) && !isRefNameMarker(key) {
		return v.revision.memory.getRecord(key, v.revision.sequence)
	}
	found := v.revision.cache.load(v, key)
	if key[0] == tableFile && found.exists() { // A request reads its file several times.
		var err error
		if found, err = decodeIndexed(key, found); err != nil {
			v.fail(err)
		}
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
