package state

import (
	"fmt"
	"slices"
	"sync"
)

// Txn evaluates one command. Reads see its own writes, and every key that it
// reads must be unchanged when the command is applied. It is not safe for
// concurrent use.
type Txn struct {
	view    *View
	buffers *txnBuffers
	indexes map[string]int // key -> index in slots, or nil while there are at most usualKeyCount
	slots   []slot
	appends []operation
	undoLog []undoEntry // non-nil during Try

	// stagedRecords is Stage.records during CommitStage.
	stagedRecords map[string]any

	// commitSteps run between the evaluation and the proposal.
	commitSteps []func() error
	// sequenceOutputs receive the command's sequence number.
	sequenceOutputs []*uint64

	tolerantGrant tolerantGrant
	isCheckpoint  bool
	isCurrent     bool
}

// slot is what a Txn knows of one key.
type slot struct {
	key        string
	stored     item
	record     any // the pending value of operationPut
	kind       operationKind
	isLoaded   bool
	isRequired bool
	// isPredicted means that stored is a value that the key does not have yet.
	isPredicted bool
}

type undoEntry struct {
	index  int
	kind   operationKind
	record any
}

// usualKeyCount covers the keys of a grant. A linear search of that many is cheaper than a map.
const usualKeyCount = 24

// txnBuffers is the memory that a Txn needs for usualKeyCount keys.
type txnBuffers struct {
	slots      [usualKeyCount]slot
	operations [usualKeyCount]operation
	values     [1 << 10]byte
}

var txnBufferPool = sync.Pool{New: func() any { return new(txnBuffers) }}

// newTxn returns a Txn that the caller closes.
func newTxn(view *View, isCurrent bool) *Txn {
	buffers := txnBufferPool.Get().(*txnBuffers)
	return &Txn{view: view, isCurrent: isCurrent, buffers: buffers, slots: buffers.slots[:0]}
}

// close invalidates the result of buildCommand.
func (t *Txn) close() {
	clear(t.buffers.slots[:])
	clear(t.buffers.operations[:])
	txnBufferPool.Put(t.buffers)
	t.buffers, t.slots, t.indexes = nil, nil, nil
}

// ExpectKeys prepares t for about keyCount further keys.
func (t *Txn) ExpectKeys(keyCount int) {
	if keyCount += len(t.slots); keyCount > usualKeyCount && t.indexes == nil {
		t.slots = slices.Grow(t.slots, keyCount-len(t.slots))
		t.indexSlots(keyCount)
	}
}

func (t *Txn) indexSlots(capacity int) {
	t.indexes = make(map[string]int, capacity)
	for index := range t.slots {
		t.indexes[t.slots[index].key] = index
	}
}

// GetView returns the state that t reads, without t's writes.
func (t *Txn) GetView() *View { return t.view }

// IsCurrent reports whether t's view includes every command that was
// acknowledged before the request began. If not, a refusal is tentative: the
// request is evaluated again on a current view.
func (t *Txn) IsCurrent() bool { return t.isCurrent }

// Untracked returns a Reader that sees t's writes and adds nothing to its read set.
func (t *Txn) Untracked() Reader { return untrackedReader{t} }

type untrackedReader struct{ *Txn }

// load keeps a slot only for a file that exists, which a request reads several times and which is costly to decode.
// A large push looks up millions of other keys once each.
func (r untrackedReader) load(key string) item {
	if index := r.findSlot(key); index >= 0 {
		return r.read(index)
	}
	if _, isStaged := r.stagedRecords[key]; isStaged {
		return r.read(r.getSlot(key))
	}
	found := r.view.load(key)
	if key[0] == tableFile && found.exists() {
		index := r.getSlot(key)
		r.slots[index].stored, r.slots[index].isLoaded = found, true
	}
	return found
}

// Try runs step, and discards its writes if it fails. Its reads stay in the
// read set. Calls do not nest.
func (t *Txn) Try(step func() error) error {
	appendCount := len(t.appends)
	t.undoLog = []undoEntry{}
	err := step()
	if err != nil {
		for _, entry := range slices.Backward(t.undoLog) {
			t.slots[entry.index].kind, t.slots[entry.index].record = entry.kind, entry.record
		}
		t.appends = t.appends[:appendCount]
	}
	t.undoLog = nil
	return err
}

// PrecedeCommit makes Database.Update call step after the view is released and before the command
// is proposed. If step fails, Update returns its error and commits nothing.
func (t *Txn) PrecedeCommit(step func() error) { t.commitSteps = append(t.commitSteps, step) }

// ReportSequence makes Database.Update store the command's sequence number in output, if it commits.
func (t *Txn) ReportSequence(output *uint64) { t.sequenceOutputs = append(t.sequenceOutputs, output) }

// PredictRelease makes t read a held file as its release marker, and commit only
// if the file has exactly that marker by then. The marker names the released
// lock, whose id is never reused, so this is as strict as a version.
func (t *Txn) PredictRelease(id FileID) {
	key := id.Record()
	file, _ := key.Get(t)
	known := &t.slots[t.getSlot(key.raw)]
	marker := file.BuildReleaseMarker()
	known.stored, known.isPredicted = item{encoded: marker.appendEncoded(make([]byte, 0, usualValueSize)), decoded: &marker}, true
}

func (t *Txn) fail(err error) { t.view.fail(err) }

// findSlot returns -1 for a key that t does not know.
func (t *Txn) findSlot(key string) int {
	if index, isKnown := t.indexes[key]; isKnown {
		return index
	}
	for index := 0; t.indexes == nil && index < len(t.slots); index++ {
		if t.slots[index].key == key {
			return index
		}
	}
	return -1
}

func (t *Txn) getSlot(key string) int {
	if index := t.findSlot(key); index >= 0 {
		return index
	}
	t.slots = append(t.slots, slot{key: key})
	if t.indexes != nil {
		t.indexes[key] = len(t.slots) - 1
	} else if len(t.slots) > usualKeyCount {
		t.indexSlots(2 * usualKeyCount)
	}
	return len(t.slots) - 1
}

func (t *Txn) load(key string) item { return t.read(t.require(key)) }

// require adds key to the read set, and returns the index of its slot.
func (t *Txn) require(key string) int {
	index := t.getSlot(key)
	t.slots[index].isRequired = true
	t.read(index)
	return index
}

func (t *Txn) read(index int) item {
	known := &t.slots[index]
	if !known.isLoaded {
		known.stored, known.isLoaded = t.view.load(known.key), true
	}
	if known.kind != operationNone {
		return item{version: known.stored.version, decoded: known.record}
	}
	if record, isStaged := t.stagedRecords[known.key]; isStaged {
		return item{version: known.stored.version, decoded: record}
	}
	return known.stored
}

func (t *Txn) write(key string, kind operationKind, record any) {
	index := t.getSlot(key)
	if key[0] == tableFile {
		if kind == operationDelete {
			t.fail(fmt.Errorf("file record %q must not be deleted", key))
		}
		// Apply needs the replaced version to maintain the change index.
		t.slots[index].isRequired = true
		t.read(index)
	}
	if t.undoLog != nil {
		t.undoLog = append(t.undoLog, undoEntry{index, t.slots[index].kind, t.slots[index].record})
	}
	t.slots[index].kind, t.slots[index].record = kind, record
}

func (t *Txn) encode(record any) []byte {
	encoded, err := recordEncoder.Marshal(record)
	if err != nil {
		t.fail(fmt.Errorf("encode %T: %w", record, err))
	}
	return encoded
}

// appendRecord is encode without reflection for the records that every grant writes.
func (t *Txn) appendRecord(encoded []byte, record any) []byte {
	switch record := record.(type) {
	case *File:
		return record.appendEncoded(encoded)
	case *Marker:
		return append(encoded, encodedMarker...)
	default:
		return append(encoded, t.encode(record)...)
	}
}

var encodedMarker = must(recordEncoder.Marshal(Marker{}))

// HasWrites reports whether committing t would change anything.
func (t *Txn) HasWrites() bool {
	for index := range t.slots {
		if t.slots[index].kind != operationNone {
			return true
		}
	}
	return len(t.appends) > 0 || t.isCheckpoint
}

// The values of a command share chunks of memory. These are sizes in bytes.
const usualValueSize, maxValueChunkSize = 384, 64 << 10

// buildCommand returns nil if t writes nothing.
func (t *Txn) buildCommand() *command {
	if !t.HasWrites() {
		return nil
	}
	operations, values := slices.Grow(t.buffers.operations[:0], len(t.slots)+len(t.appends)), t.buffers.values[:0]
	for index := range t.slots {
		known := &t.slots[index]
		if !known.isRequired && known.kind == operationNone {
			continue
		}
		next := operation{kind: known.kind, key: known.key, isRequired: known.isRequired, version: known.stored.version}
		if known.isPredicted {
			next.predicted = known.stored.encoded
		}
		if known.key == t.tolerantGrant.recordKey {
			next.releaseKey = t.tolerantGrant.releaseKey
		}
		if known.kind == operationPut {
			if cap(values) < usualValueSize {
				values = make([]byte, 0, min(usualValueSize*(len(t.slots)-index), maxValueChunkSize))
			}
			next.value = t.appendRecord(values, known.record)
			values = next.value[len(next.value):]
		}
		operations = append(operations, next)
	}
	return &command{readSequence: t.view.GetSequence(), isCheckpoint: t.isCheckpoint, operations: append(operations, t.appends...)}
}
