package state

import (
	"fmt"
	"slices"
)

// Txn evaluates one command. Reads see its own writes, and every key that it
// reads must be unchanged when the command is applied. It is not safe for
// concurrent use.
type Txn struct {
	view    *View
	indexes map[string]int // key -> index in slots, or nil while there are at most usualKeyCount
	slots   []slot
	appends []operation
	undoLog []undoEntry // non-nil during Try

	// commitSteps run between the evaluation and the proposal.
	commitSteps []func() error

	isCheckpoint bool
	isCurrent    bool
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
const usualKeyCount = 12

func newTxn(view *View, isCurrent bool) *Txn {
	return &Txn{view: view, isCurrent: isCurrent, slots: make([]slot, 0, usualKeyCount)}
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

func (r untrackedReader) load(key string) item {
	if isResident(key[0]) && r.findSlot(key) < 0 {
		return r.view.load(key)
	}
	return r.read(r.getSlot(key))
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

// PredictRelease makes t read a held file as its release marker, and commit only
// if the file has exactly that marker by then. The marker names the released
// lock, whose id is never reused, so this is as strict as a version.
func (t *Txn) PredictRelease(id FileID) {
	key := id.Record()
	file, _ := key.Get(t)
	known := &t.slots[t.getSlot(key.raw)]
	known.stored, known.isPredicted = item{encoded: t.encode(file.BuildReleaseMarker())}, true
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
	if t.slots = append(t.slots, slot{key: key}); len(t.slots) > usualKeyCount {
		if t.indexes == nil {
			t.indexes = map[string]int{}
		}
		for index := len(t.indexes); index < len(t.slots); index++ {
			t.indexes[t.slots[index].key] = index
		}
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
	if known.kind == operationNone {
		return known.stored
	}
	return item{version: known.stored.version, decoded: known.record}
}

func (t *Txn) write(key string, kind operationKind, record any) {
	if key[0] == tableFile {
		if kind == operationDelete {
			t.fail(fmt.Errorf("file record %q must not be deleted", key))
		}
		t.require(key) // Apply needs the replaced version to maintain the change index.
	}
	index := t.getSlot(key)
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

// HasWrites reports whether committing t would change anything.
func (t *Txn) HasWrites() bool {
	isWrite := func(known slot) bool { return known.kind != operationNone }
	return len(t.appends) > 0 || t.isCheckpoint || slices.ContainsFunc(t.slots, isWrite)
}

// buildCommand returns nil if t writes nothing.
func (t *Txn) buildCommand() *command {
	if !t.HasWrites() {
		return nil
	}
	operations := make([]operation, 0, len(t.slots)+len(t.appends))
	for _, known := range t.slots {
		if !known.isRequired && known.kind == operationNone {
			continue
		}
		next := operation{kind: known.kind, key: known.key, isRequired: known.isRequired, version: known.stored.version}
		if known.isPredicted {
			next.predicted = known.stored.encoded
		}
		if known.kind == operationPut {
			next.value = t.encode(known.record)
		}
		operations = append(operations, next)
	}
	return &command{readSequence: t.view.GetSequence(), isCheckpoint: t.isCheckpoint, operations: append(operations, t.appends...)}
}
