package state

import (
	"fmt"
	"slices"
)

// Once a replica has all pieces of a stage, it decodes the command, compares its versions and builds its
// writes in the background. Apply notes the keys that are written meanwhile. The final command then
// compares only those again, and links the finished writes into the overlay.
//
// All of that is a cache. After a restart or a snapshot, the final command does the same work itself.

// maxLaterKeyCount bounds the keys that are noted. Beyond it, the cache is emptied.
const maxLaterKeyCount = 1 << 21

// openStage is what Apply has seen of a stage.
type openStage struct {
	pieceCount int
	// isPrepared is nil until the preparation begins, and is closed when it has set prepared.
	isPrepared chan struct{}
	// prepared stays nil after an error.
	prepared *preparedCommand
	// firstLaterIndex is where the writes after the view of the preparation begin in stageCache.writtenKeys.
	firstLaterIndex int
}

// stageCache has the stages of which this process has applied a piece. The zero value is empty.
type stageCache struct {
	byID map[stageID]*openStage
	// writtenKeys has the key of each write since byID was last empty.
	writtenKeys []string
}

func (c *stageCache) removeStage(id stageID) {
	if delete(c.byID, id); len(c.byID) == 0 {
		c.writtenKeys = nil
	}
}

// preparedCommand is a staged command that was compared with one view.
type preparedCommand struct {
	command
	// writes omits the operations of lateIndexes.
	writes writeGroup
	// lateIndexes are the operations whose write depends on the moment of the commit, or affects stageCache.
	lateIndexes []int
	// requiredIndexes maps each key of the read set to its operation.
	requiredIndexes map[string]int
	// doubtfulIndexes are the operations that did not match the view.
	doubtfulIndexes []int
}

// noteKeys is called for all keys that Apply writes.
func (c *stageCache) noteKeys(keys ...string) {
	if len(c.writtenKeys) >= maxLaterKeyCount {
		*c = stageCache{}
	}
	if len(c.byID) > 0 {
		c.writtenKeys = append(c.writtenKeys, keys...)
	}
}

// noteWrite is noteKeys for a write that may be of a piece.
func (c *stageCache) noteWrite(added *write) {
	c.noteKeys(added.key)
	if added.key[0] != tableStage {
		return
	}
	id := parseStageID(added.key)
	if !added.exists() {
		c.removeStage(id)
		return
	}
	if c.byID == nil {
		c.byID = map[stageID]*openStage{}
	}
	if c.byID[id] == nil {
		c.byID[id] = &openStage{}
	}
	c.byID[id].pieceCount++
}

// startPreparations begins to prepare the stages that have become complete. It requires writerMutex.
func (s *Store) startPreparations() {
	for id, stage := range s.stages.byID {
		if stage.isPrepared != nil || stage.pieceCount < id.getPieceCount() {
			continue
		}
		current, err := s.acquireRevision()
		if err != nil {
			return
		}
		stage.isPrepared, stage.firstLaterIndex = make(chan struct{}), len(s.stages.writtenKeys)
		versions := versionReader{view: &View{revision: current}, recent: s.recent}
		go func() {
			defer close(stage.isPrepared)
			defer current.release()
			stage.prepared, _ = prepareStage(id, versions) // The final command meets the error again.
		}()
	}
}

// waitForStage returns once this replica has prepared a stage, or at once if it is not preparing it.
func (s *Store) waitForStage(id stageID) {
	s.writerMutex.Lock()
	var isPrepared chan struct{}
	if stage := s.stages.byID[id]; stage != nil {
		isPrepared = stage.isPrepared
	}
	s.writerMutex.Unlock()
	if isPrepared != nil {
		<-isPrepared
	}
}

func readStage(id stageID, view *View) (staged command, err error) {
	encoded := make([]byte, 0, id.getPieceCount()*stagePieceSize)
	for index := range id.getPieceCount() {
		piece, exists := id.getPiece(index).Get(view)
		if !exists {
			return staged, view.getError(fmt.Errorf("%w: stage %q lacks piece %d", ErrCorrupt, id, index))
		}
		encoded = append(encoded, piece...)
	}
	err = staged.decode(encoded)
	return staged, err
}

func prepareStage(id stageID, versions versionReader) (_ *preparedCommand, err error) {
	prepared := &preparedCommand{}
	if prepared.command, err = readStage(id, versions.view); err != nil {
		return nil, err
	}
	writes, err := buildWrites(prepared.operations, 0)
	if err != nil {
		return nil, err
	}
	prepared.requiredIndexes = make(map[string]int, len(prepared.operations))
	prepared.writes = writeGroup{tables: map[byte]*writeList{}, keys: make([]string, 0, len(writes)), usages: usageTable{}}
	for index, next := range prepared.operations {
		if next.isRequired {
			prepared.requiredIndexes[next.key] = index
		}
		if next.predicted != nil || !versions.matches(&next, prepared.readSequence) {
			prepared.doubtfulIndexes = append(prepared.doubtfulIndexes, index)
		}
		switch built := writes[index]; {
		case built == nil:
		case next.predicted != nil || next.kind == operationAppend || next.key[0] == tableStage:
			prepared.lateIndexes = append(prepared.lateIndexes, index)
		default:
			if hasUsage(built.key[0]) {
				prepared.writes.usages.replaceRecord(built.key, versions.view.revision.findCountedRecord(built.key), built.decoded)
			}
			versions.view.revision.memory.newest.grantingReplicas.noteKey(built.key)
			prepared.writes.addWrite(built)
			if built.file != nil && built.file.Lock != nil {
				prepared.writes.addWrite(newLockIndexWrite(built))
			}
		}
	}
	return prepared, versions.view.getError(nil)
}

// compareStage returns the command of a stage, or nil if it conflicts. All its pieces exist.
func (r *applyRun) compareStage(id stageID) (prepared *preparedCommand, err error) {
	var laterKeys []string
	if stage := r.store.stages.byID[id]; stage != nil && stage.isPrepared != nil {
		<-stage.isPrepared
		prepared, laterKeys = stage.prepared, r.store.stages.writtenKeys[stage.firstLaterIndex:]
	}
	r.store.stages.removeStage(id)
	versions := r.getVersionReader()
	if prepared == nil {
		if prepared, err = prepareStage(id, versions); err != nil {
			return nil, err
		}
	}
	indexes := prepared.doubtfulIndexes
	for _, key := range laterKeys {
		if index, isRequired := prepared.requiredIndexes[key]; isRequired {
			indexes = append(indexes, index)
		}
	}
	isChanged := func(index int) bool { return !versions.matches(&prepared.operations[index], prepared.readSequence) }
	if slices.ContainsFunc(indexes, isChanged) || r.view.getError(nil) != nil {
		return nil, r.view.getError(nil)
	}
	return prepared, nil
}

// addPreparedWrites gives the writes of an accepted stage the current sequence number, and adds them.
func (r *applyRun) addPreparedWrites(prepared *preparedCommand) error {
	sequence := r.store.meta.Sequence
	r.store.getOpenOverlay().addGroup(&prepared.writes, sequence)
	r.event.addEvent(&prepared.writes.event)
	r.store.stages.noteKeys(prepared.writes.keys...)
	for _, index := range prepared.lateIndexes {
		added, err := buildWrite(&prepared.operations[index], index, sequence)
		if err != nil {
			return err
		}
		r.addWrite(added)
	}
	return nil
}
