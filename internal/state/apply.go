package state

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// ResultConflict is the result of a command whose expected versions did not
// match. Any other result is the accepted command's sequence number.
const ResultConflict = 0

// Apply applies the commands of the log entries that end at index, and returns
// one result per command. After an error the store must not be used.
func (s *Store) Apply(index uint64, commands [][]byte) ([]uint64, error) {
	if s.diskFailure.Err() != nil {
		return nil, context.Cause(s.diskFailure)
	}
	results := make([]uint64, len(commands))
	// A checkpoint commits part of a run, which a replay must not repeat.
	skipCount := min(s.meta.PartialCount, len(commands))
	remainingSkipCount := s.meta.PartialCount - skipCount
	writer := s.newBatchWriter()
	var next command
	for commandIndex := skipCount; commandIndex < len(commands); commandIndex++ {
		if err := next.decode(commands[commandIndex]); err != nil {
			return nil, err
		}
		isAccepted, err := writer.compareVersions(&next)
		if err != nil {
			return nil, err
		}
		if !isAccepted {
			continue
		}
		s.meta.Sequence++
		results[commandIndex] = s.meta.Sequence
		if err := writer.writeCommand(&next); err != nil {
			return nil, err
		}
		if next.isCheckpoint {
			s.meta.PartialCount = commandIndex + 1
			if err := writer.commit(); err != nil {
				return nil, err
			}
			s.checkpoints.retain(s.current.Load())
			writer = s.newBatchWriter()
		}
	}
	s.meta.AppliedIndex, s.meta.PartialCount = index, remainingSkipCount
	return results, writer.commit()
}

func (w *batchWriter) compareVersions(next *command) (bool, error) {
	for index, expected := range next.operations {
		if expected.predicted != nil {
			actual, err := w.getReleaseMarker(expected.key)
			if err != nil || !bytes.Equal(actual.encoded, expected.predicted) {
				return false, err
			}
			next.operations[index].version = actual.version
			continue
		}
		if !expected.isRequired {
			continue
		}
		actual, err := w.store.getCurrentVersion(expected, next.readSequence)
		if err != nil || actual != expected.version {
			return false, err
		}
	}
	return true, nil
}

// getCurrentVersion reads Pebble only for a command that was evaluated before
// the window of recent writes began. Every path gives the same answer.
func (s *Store) getCurrentVersion(expected operation, readSequence uint64) (uint64, error) {
	if isResident(expected.key[0]) {
		return s.memory.getRecord(expected.key).version, nil
	}
	if version, ok := s.recent.get(expected.key); ok {
		return version, nil
	}
	if s.recent.hasAllWritesAfter(readSequence) {
		return expected.version, nil
	}
	stored, err := readItem(s.db, expected.key)
	return stored.version, err
}

// getReleaseMarker returns a file's stored record, or nothing while it is held.
func (w *batchWriter) getReleaseMarker(key string) (item, error) {
	if w.store.memory.getHeldFile(key) != nil {
		return item{}, nil
	}
	if marker, ok := w.releaseMarkers[key]; ok {
		return marker, nil
	}
	return readItem(w.store.db, key)
}

// batchWriter turns accepted commands into one Pebble batch and one Event.
type batchWriter struct {
	store *Store
	batch *pebble.Batch
	event Event
	// releaseMarkers has the files that the batch stores without a lock.
	releaseMarkers map[string]item
}

func (s *Store) newBatchWriter() *batchWriter {
	return &batchWriter{store: s, batch: s.db.NewBatch(), releaseMarkers: map[string]item{}}
}

func (w *batchWriter) writeCommand(next *command) error {
	sequence := w.store.meta.Sequence
	for index, write := range next.operations {
		var err error
		switch write.kind {
		case operationNone:
		case operationPut:
			err = w.putRecord(write, sequence)
		case operationDelete:
			err = w.deleteRecord(write.key)
		case operationAppend:
			w.event.HasPacks = w.event.HasPacks || write.key[0] == tableOutbox
			err = w.set(write.key+encodeNumber(sequence)+encodeNumber(uint64(index)), sequence, write.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *batchWriter) putRecord(write operation, sequence uint64) error {
	stored := item{version: sequence, encoded: write.value}
	if isResident(write.key[0]) {
		record, err := w.store.memory.putRecord(write.key, stored)
		if err != nil {
			return err
		}
		w.event.addResident(write.key, record)
		return w.set(write.key, sequence, write.value)
	}
	w.store.recent.put(write.key, sequence)
	var err error
	switch write.key[0] {
	case tableFile:
		err = w.indexFile(write, stored)
	case tableLFSObject:
		err = w.event.addLFSObject(write.key, write.value)
	}
	if err != nil {
		return err
	}
	return w.set(write.key, sequence, write.value)
}

// indexFile moves a file to the end of the change index and updates the lock index.
func (w *batchWriter) indexFile(write operation, stored item) error {
	file, err := decodeFile(write.key, stored)
	if err != nil {
		return err
	}
	w.event.Files = append(w.event.Files, file)
	if write.version != 0 {
		// Each key of the change index is written once, as SingleDelete requires.
		if err := w.batch.SingleDelete([]byte(getChangeKey(file.FileID, write.version)), nil); err != nil {
			return err
		}
	}
	if err := w.set(getChangeKey(file.FileID, file.Version), file.Version, nil); err != nil {
		return err
	}
	if file.Lock == nil {
		w.releaseMarkers[write.key] = stored
	}
	wasHeld := w.store.memory.putFile(write.key, file)
	switch {
	case file.Lock != nil:
		return w.set(file.join(tableHeld), file.Version, write.value)
	case wasHeld:
		return w.batch.Delete([]byte(file.join(tableHeld)), nil)
	}
	return nil
}

func (w *batchWriter) deleteRecord(key string) error {
	if isResident(key[0]) {
		w.store.memory.deleteRecord(key)
		w.event.addResident(key, nil)
	} else {
		w.store.recent.put(key, 0)
	}
	return w.batch.Delete([]byte(key), nil)
}

func (w *batchWriter) set(key string, version uint64, encoded []byte) error {
	return setItem(w.batch, key, version, encoded)
}

func setItem(batch *pebble.Batch, key string, version uint64, encoded []byte) error {
	deferred := batch.SetDeferred(len(key), versionSize+len(encoded))
	copy(deferred.Key, key)
	binary.BigEndian.PutUint64(deferred.Value, version)
	copy(deferred.Value[versionSize:], encoded)
	return deferred.Finish()
}

func (w *batchWriter) commit() error {
	if err := commitWithMeta(w.batch, w.store.meta); err != nil {
		return fmt.Errorf("write state at sequence %d: %w", w.store.meta.Sequence, err)
	}
	w.store.recent.rotate(w.store.meta.Sequence)
	w.store.publish(&w.event)
	return nil
}
