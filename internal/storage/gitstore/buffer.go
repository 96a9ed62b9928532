package gitstore

import (
	"errors"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/gitstore/treeindex"
)

const (
	// backgroundFlushBytes is the size of the buffer at which a flush starts by itself.
	backgroundFlushBytes = 16 << 20
	// maxBufferBytes is the size of the buffer at which Commit waits for a flush.
	maxBufferBytes = 64 << 20
	// bufferedObjectOverhead estimates the bytes that an object takes besides its data.
	bufferedObjectOverhead = 160
	// maxFlushedDeltaDepth is Git's default limit on the length of a delta chain.
	maxFlushedDeltaDepth = 50
	// maxDeltaShare is the inverse of the largest share of a wide tree that a delta on a similar tree may take.
	maxDeltaShare = 16
)

// bufferedObject is an uncompressed object in memory. It never changes.
//
// The base of a delta was present before the object was added, so chains have no cycles.
type bufferedObject struct {
	pack.Entry
	id   oid.ID
	size int64 // of the content
}

// objectBuffer is a set of objects in memory. The zero value is empty.
type objectBuffer struct {
	objects   map[oid.ID]*bufferedObject
	order     []*bufferedObject // oldest first
	byteCount int64
}

func (b *objectBuffer) add(added *bufferedObject) {
	if b.objects[added.id] != nil {
		return
	}
	if b.objects == nil {
		b.objects = make(map[oid.ID]*bufferedObject)
	}
	b.objects[added.id] = added
	b.order = append(b.order, added)
	b.byteCount += int64(len(added.Data) + bufferedObjectOverhead)
}

func (b *objectBuffer) dropOldest(count int) {
	if count == 0 {
		return
	}
	remaining := b.order[count:]
	*b = objectBuffer{}
	for _, kept := range remaining {
		b.add(kept)
	}
}

// GetBufferedBytes returns the memory held by committed objects that await Flush.
func (r *Repository) GetBufferedBytes() int64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.buffer.byteCount
}

// Flush makes every object committed before the call durable, as one pack.
func (r *Repository) Flush() error {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	return r.flushLocked()
}

func (r *Repository) flushLocked() error {
	r.mutex.RLock()
	objects := slices.Clip(r.buffer.order)
	r.mutex.RUnlock()
	if len(objects) == 0 {
		return nil
	}
	stem := r.newTemporaryStem()
	defer r.removePackFiles(stem)
	_, file, err := r.openTemporaryPack(stem, r.writeBufferedObjects(stem, objects))
	if err != nil {
		return err
	}
	return r.appendPack(stem, file, len(objects))
}

func (r *Repository) writeBufferedObjects(pathStem string, objects []*bufferedObject) (err error) {
	writer, err := pack.NewWriter(pathStem)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	encoder := flushEncoder{treeEncoder: treeEncoder{reader: r.Reader}, depths: make(map[oid.ID]int, len(objects))}
	for _, buffered := range objects {
		entry, err := encoder.encodeObject(buffered)
		if err != nil {
			return err
		}
		if err := writer.Add(buffered.id, entry); err != nil {
			return err
		}
	}
	return writer.Finish()
}

// flushEncoder chooses how each object of a pack is stored. A stored pack must
// contain the bases of its deltas, and those of buffered deltas are often older.
type flushEncoder struct {
	treeEncoder
	depths map[oid.ID]int // delta depth of the objects encoded so far
}

func (e *flushEncoder) encodeObject(buffered *bufferedObject) (pack.Entry, error) {
	if depth, hasBase := e.depths[buffered.BaseID]; hasBase && depth < maxFlushedDeltaDepth {
		e.depths[buffered.id] = depth + 1
		return buffered.Entry, nil
	}
	e.depths[buffered.id] = 0
	if buffered.Type == object.TypeTree && buffered.size >= treeindex.MinWideSize {
		if entry, err := e.encodeTree(buffered.id); err != nil || !entry.BaseID.IsZero() {
			e.depths[buffered.id] = 1
			return entry, err
		}
	}
	content, err := e.reader.readBuffered(buffered)
	return pack.Entry{Type: buffered.Type, Data: content.Bytes()}, err
}

// treeEncoder finds the deltas between the wide trees of one pack. Many branches
// edit one wide directory. One version is compressed, and the others are deltas on it.
type treeEncoder struct {
	reader     *Reader
	wholeTrees treeindex.SimilarityIndex
}

// encodeTree returns the zero Entry if the pack must have the whole tree.
func (e *treeEncoder) encodeTree(id oid.ID) (pack.Entry, error) {
	content, err := e.reader.readTree(id)
	if err != nil {
		return pack.Entry{}, err
	}
	for _, baseID := range e.wholeTrees.FindSimilar(content) {
		base, err := e.reader.readTree(baseID)
		if err != nil {
			return pack.Entry{}, err
		}
		if encoded := object.EncodeTreeDelta(base, content, content.Len()/maxDeltaShare); encoded != nil {
			return pack.Entry{Data: encoded, BaseID: baseID}, nil
		}
	}
	e.wholeTrees.Add(id, content)
	return pack.Entry{}, nil
}
