package state

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/budget"
)

// ResultConflict is the result of a command whose expected versions did not
// match. Any other result is the accepted command's sequence number.
const ResultConflict = 0

// decodingChunkSize is the number of operations that one goroutine decodes.
const decodingChunkSize = 2048

// Apply applies the commands of the log entries that end at index, and returns
// one result per command. After an error the store must not be used.
func (s *Store) Apply(index uint64, commands [][]byte) ([]uint64, error) {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if s.failure.Err() != nil {
		return nil, context.Cause(s.failure)
	}
	start, err := s.acquireRevision()
	if err != nil {
		return nil, err
	}
	defer start.release()
	if len(start.overlays) > maxSealedCount {
		if err := s.waitForMerge(start.overlays[0]); err != nil {
			return nil, err
		}
	}
	run := applyRun{store: s, view: View{revision: new(*start)}, event: &Event{}, usages: usageTable{}}
	results := make([]uint64, len(commands))
	for commandIndex, encoded := range commands {
		if results[commandIndex], err = run.applyCommand(encoded); err != nil {
			// The overlay has part of the run, which a replay would repeat if it were merged.
			s.fail(err)
			return nil, err
		}
	}
	s.meta.AppliedIndex = index
	s.getOpenOverlay().usageChanges.addUsages(run.usages)
	s.publish(func(next *revision) { next.meta = s.meta })
	if s.getOpenOverlay().isFull() {
		s.sealOverlay()
	}
	s.startPreparations()
	if s.meta.Sequence != start.meta.Sequence {
		s.notifyListeners(run.event)
	}
	return results, nil
}

// applyRun turns the accepted commands of one Apply into writes and one Event.
type applyRun struct {
	store *Store
	// view follows the run. Nobody else has its revision.
	view  View
	event *Event
	// usages is the net change of the run, apart from that of stages.
	usages usageTable
}

func (r *applyRun) applyCommand(encoded []byte) (uint64, error) {
	next := &r.store.decoded
	if err := next.decode(encoded); err != nil {
		return 0, err
	}
	if isAccepted := r.compareVersions(next); !isAccepted || r.view.getError(nil) != nil {
		return ResultConflict, r.view.getError(nil)
	}
	var staged *preparedCommand
	firstIndex := 0
	if last := len(next.operations) - 1; last >= 0 && next.operations[last].kind == operationStage {
		var err error
		if staged, err = r.compareStage(stageID(next.operations[last].key)); staged == nil {
			return ResultConflict, err
		}
		// The appends of the final command follow those of the stage.
		next.operations, firstIndex = next.operations[:last], len(staged.operations)
	}
	r.store.meta.Sequence++
	if err := r.addWrites(next.operations, firstIndex); err != nil {
		return 0, err
	}
	if staged != nil {
		if err := r.addPreparedWrites(staged); err != nil {
			return 0, err
		}
	}
	r.view.revision.meta = r.store.meta
	if next.isCheckpoint {
		r.store.checkpoints.retain(new(*r.view.revision))
	}
	return r.store.meta.Sequence, nil
}

func (r *applyRun) addWrites(operations []operation, firstIndex int) error {
	if len(operations) > decodingChunkSize && firstIndex == 0 {
		writes, err := buildWrites(operations, r.store.meta.Sequence)
		for _, added := range writes {
			if added != nil && err == nil {
				r.addWrite(added)
			}
		}
		return err
	}
	for index := range operations {
		added, err := buildWrite(&operations[index], firstIndex+index, r.store.meta.Sequence)
		if err != nil {
			return err
		}
		if added != nil {
			r.addWrite(added)
		}
	}
	return nil
}

func (r *applyRun) compareVersions(next *command) bool {
	versions := r.getVersionReader()
	for index := range next.operations {
		expected := &next.operations[index]
		if !versions.matches(expected, next.readSequence) && !versions.isFreeAgain(expected, next.readSequence) {
			return false
		}
	}
	return true
}

// versionReader compares operations with a view. recent is Store.recent as of that view.
type versionReader struct {
	view   *View
	recent []*overlay
}

func (r *applyRun) getVersionReader() versionReader {
	return versionReader{view: &r.view, recent: r.store.recent}
}

// matches reports whether the view has what expected requires. It sets the version of a predicted value.
func (v versionReader) matches(expected *operation, readSequence uint64) bool {
	if expected.predicted == nil {
		return !expected.isRequired || v.getCurrentVersion(expected, readSequence) == expected.version
	}
	actual := v.view.load(expected.key)
	expected.version = actual.version
	return bytes.Equal(actual.encoded, expected.predicted)
}

// getCurrentVersion reads the base only for a command that was evaluated before
// the recent overlays began. Every path gives the same answer.
func (v versionReader) getCurrentVersion(expected *operation, readSequence uint64) uint64 {
	hash := hashKey(expected.key)
	for _, layer := range slices.Backward(v.recent) {
		if found := layer.findWrite(expected.key, hash, v.view.GetSequence()); found != nil {
			return found.version
		}
		if layer.start <= readSequence {
			return expected.version
		}
	}
	return v.view.load(expected.key).version
}

// buildWrites returns the write of each operation, or nil. Every other command
// waits for it, so a large one is decoded on all cores.
func buildWrites(operations []operation, sequence uint64) ([]*write, error) {
	writes := make([]*write, len(operations))
	buildChunk := func(start int) (err error) {
		for index := start; index < min(start+decodingChunkSize, len(operations)) && err == nil; index++ {
			writes[index], err = buildWrite(&operations[index], index, sequence)
		}
		return err
	}
	var chunks errgroup.Group
	chunks.SetLimit(budget.CountCores())
	for start := 0; start < len(operations); start += decodingChunkSize {
		chunks.Go(func() error { return buildChunk(start) })
	}
	return writes, chunks.Wait()
}

func buildWrite(next *operation, index int, sequence uint64) (built *write, err error) {
	switch next.kind {
	case operationNone:
		return nil, nil
	case operationAppend:
		built = newWrite(next.key+encodeNumber(sequence)+encodeNumber(uint64(index)), sequence)
	default:
		built = newWrite(strings.Clone(next.key), sequence) // An index that keeps the key must not keep the command.
	}
	if built.replacedVersion = next.version; next.kind != operationDelete {
		built.item, err = decodeIndexed(built.key, item{version: sequence, encoded: next.value})
	}
	return built, err
}

func (r *applyRun) addWrite(added *write) {
	if hasUsage(added.key[0]) {
		r.usages.replaceRecord(added.key, r.view.revision.findCountedRecord(added.key), added.decoded)
	}
	r.addBareWrite(added)
	if file := added.file; file != nil && file.Lock != nil {
		r.addBareWrite(newLockIndexWrite(added))
	}
}

func newLockIndexWrite(held *write) *write {
	indexed := newWrite(getLockIDKey(held.file.Lock.ID), held.sequence)
	indexed.file = held.file
	return indexed
}

// addBareWrite is addWrite without the index of locks.
func (r *applyRun) addBareWrite(added *write) {
	r.store.getOpenOverlay().addWrite(added)
	r.view.revision.memory.newest.grantingReplicas.noteKey(added.key)
	r.event.addWrite(added)
	r.store.stages.noteWrite(added)
}
