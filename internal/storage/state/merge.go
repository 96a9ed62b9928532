package state

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxSealedCount is the number of overlays that may wait for their merge before Apply does.
	maxSealedCount = 4
	// recentOverlayCount is the number of overlays, merged or not, against which Apply compares versions.
	recentOverlayCount = 2
	// yieldInterval is the number of rows after which a merge lets waiting requests have its core.
	yieldInterval = 512
)

func (s *Store) getOpenOverlay() *overlay { return s.recent[len(s.recent)-1] }

// sealOverlay opens a new overlay and starts the merge of the previous one,
// which it returns. It requires writerMutex, and must not run inside a log entry.
func (s *Store) sealOverlay() *overlay {
	sealed, sealedMeta, previous := s.getOpenOverlay(), s.meta, s.lastMerge
	opened := newOverlay(s.meta.Sequence, s.overlaySize)
	retained := s.recent[max(0, len(s.recent)+1-recentOverlayCount):]
	if sealed.byteCount > 2*maxOverlayBytes {
		retained = nil // It holds a large command, whose memory the merge should free.
	}
	s.recent, s.lastMerge = slices.Concat(retained, []*overlay{opened}), sealed.merged
	s.publish(func(next *revision) { next.overlays = append(slices.Clip(next.overlays), opened) })
	s.merges.Go(func() {
		defer close(sealed.merged)
		if previous != nil {
			<-previous
		}
		if s.failure.Err() != nil {
			return
		}
		if err := s.mergeOverlay(sealed, sealedMeta); err != nil {
			s.fail(fmt.Errorf("write state at sequence %d: %w", sealedMeta.Sequence, err))
		}
	})
	return sealed
}

// waitForMerge returns once sealed is in Pebble, or the store has failed.
func (s *Store) waitForMerge(sealed *overlay) error {
	select {
	case <-sealed.merged:
	case <-s.failure.Done():
	}
	return context.Cause(s.failure)
}

// mergeOverlay writes the oldest overlay to Pebble as one batch, and replaces
// it and the base with a new base. Only the last write of each key is stored.
func (s *Store) mergeOverlay(sealed *overlay, sealedMeta meta) error {
	previous := *s.current.Load() // Only a merge or an installation replaces its base, and they never overlap.
	previous.overlays, previous.meta = []*overlay{sealed}, sealedMeta
	view := &View{revision: &previous}
	if s.mergeBatch == nil {
		s.mergeBatch = s.db.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * maxOverlayBytes))
	}
	memory, batch := previous.memory.clone(), s.mergeBatch
	defer batch.Reset()
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	for _, rows := range view.listRowsByTable(tableMeta, tableOutbox+1) {
		for index, next := range rows {
			if index%yieldInterval == 0 {
				runtime.Gosched()
			}
			memory.applyRow(next, sealedMeta.Sequence)
			s.cache.applyRow(next)
			if err := writeRow(batch, next); err != nil {
				return err
			}
		}
	}
	if expired := view.getExpiredRanges(); sealed.tables[tableOutcomePeriod].newest.Load() != nil {
		for _, keys := range expired {
			if err := batch.DeleteRange([]byte(keys.start), []byte(keys.end), nil); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(view.deleteTrimmedPacks(batch), view.getError(nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	merged := s.newBase(memory, sealedMeta.Sequence)
	merged.deletedPackSequence = min(previous.trimmedSequence, sealedMeta.Sequence)
	s.cache.newestSequence = sealedMeta.Sequence
	s.publish(func(next *revision) { next.base, next.overlays = merged, slices.Clone(next.overlays[1:]) })
	return nil
}

func writeRow(batch *pebble.Batch, next row) error {
	switch {
	case next.exists():
		deferred := batch.SetDeferred(len(next.key), versionSize+len(next.encoded))
		copy(deferred.Key, next.key)
		binary.BigEndian.PutUint64(deferred.Value, next.version)
		copy(deferred.Value[versionSize:], next.encoded)
		return deferred.Finish()
	case next.key[0] == tableChange:
		// Each key of the change index is written once, as SingleDelete requires.
		return batch.SingleDelete([]byte(next.key), nil)
	default:
		return batch.Delete([]byte(next.key), nil)
	}
}

// Flush makes the applied state durable, and returns a log index up to which it is.
func (s *Store) Flush() (uint64, error) {
	s.writerMutex.Lock()
	index, sealed := s.meta.AppliedIndex, s.sealOverlay()
	s.writerMutex.Unlock()
	if err := s.waitForMerge(sealed); err != nil {
		return 0, err
	}
	return index, s.flushMemTables()
}
