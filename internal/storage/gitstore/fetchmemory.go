package gitstore

import (
	"sync/atomic"

	"causal.example/causal/internal/git/pack"
)

const (
	// maxFetchMemoryBytes bounds what all unsent packs keep alive, apart from the small ones.
	maxFetchMemoryBytes = 192 << 20
	// smallFetchBytes is the size up to which a pack is planned whatever others hold.
	smallFetchBytes = 256 << 10
	// planBytesPerEntry is a pack's own memory for an entry of a batch.
	planBytesPerEntry = 32
)

// sharedBatch is a batch that several packs may hold, also after the cache has evicted it.
type sharedBatch struct {
	pack.Batch
	holderCount atomic.Int32
}

// memoryLease counts the batches of one pack in total. A batch is counted once, however many packs hold it.
type memoryLease struct {
	total   *atomic.Int64
	batches []*sharedBatch
	// batchBytes and entryCount are sums over batches.
	batchBytes, entryCount int
}

// holdBatch reports whether the memory suffices. It never waits: packs that each hold a part of the
// memory would wait for each other. The batch is held in either case.
func (l *memoryLease) holdBatch(batch *sharedBatch) bool {
	l.batches = append(l.batches, batch)
	l.batchBytes += batch.GetByteCount()
	l.entryCount += len(batch.Entries)
	addedBytes := planBytesPerEntry * len(batch.Entries)
	if batch.holderCount.Add(1) == 1 {
		addedBytes += batch.GetByteCount()
	}
	return l.total.Add(int64(addedBytes)) <= maxFetchMemoryBytes || l.batchBytes <= smallFetchBytes
}

func (l *memoryLease) releaseBatches() {
	releasedBytes := planBytesPerEntry * l.entryCount
	for _, batch := range l.batches {
		if batch.holderCount.Add(-1) == 0 {
			releasedBytes += batch.GetByteCount()
		}
	}
	l.total.Add(-int64(releasedBytes))
	*l = memoryLease{total: l.total}
}
