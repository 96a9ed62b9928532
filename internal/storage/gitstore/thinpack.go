package gitstore

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

const (
	// maxExpectedCompression is the ratio above which an object is not even read to try whether it fits.
	maxExpectedCompression = 16
	// minSplicedBlobSize is the size from which a blob is worth a delta on its previous version.
	minSplicedBlobSize = 1024
	// maxThinDeltaDepth bounds the cost of reading an object for a client that stores the pack as it is.
	maxThinDeltaDepth = 200
	// minKnownTreeSize is the size from which hashing a tree on each replica costs more than sending its ID.
	minKnownTreeSize = 32 << 10
)

// BuildThinPack returns a pack of what objects introduce (see ListIntroduced), or
// nil if objects is empty. A repository that has the parents outside objects can
// receive it. It returns ErrPackTooLarge as soon as the pack would exceed byteLimit.
func (r *Reader) BuildThinPack(ctx context.Context, objects []oid.ID, byteLimit int) ([]byte, error) {
	return r.newThinPackBuilder(ctx, byteLimit).buildPack(objects)
}

// BuildInlinePack is BuildThinPack for a replica that also has known, and that calls
// ReceiveInlinePack. The pack is followed by the IDs of its widest trees, which replicas then need not hash.
func (r *Reader) BuildInlinePack(ctx context.Context, objects []oid.ID, known ObjectSet, byteLimit int) ([]byte, error) {
	builder := r.newThinPackBuilder(ctx, byteLimit)
	builder.walk.known, builder.addsKnownIDs = known, true
	return builder.buildPack(objects)
}

func (b *thinPackBuilder) buildPack(objects []oid.ID) ([]byte, error) {
	if objects = slices.DeleteFunc(slices.Clone(objects), b.walk.known.ids.has); len(objects) == 0 {
		return nil, nil
	}
	if len(objects) > b.byteLimit/oid.Size {
		return nil, ErrPackTooLarge // Each commit or tag contains an ID, which does not compress.
	}
	commits, others, err := b.reader.sortNewObjects(b.walk.ctx, objects)
	if err != nil {
		return nil, err
	}
	if err := b.walk.walkObjects(commits, others); err != nil {
		return nil, err
	}
	return b.Finish(), nil
}

// thinPackBuilder stores each object of its walk as a delta on the previous version, where that is cheap.
type thinPackBuilder struct {
	pack.Builder
	walk         *introductionWalk
	reader       *Reader
	byteLimit    int
	addsKnownIDs bool
	depths       map[oid.ID]int // of the deltas added so far
	// offsets lets a delta name a base in this pack by offset. A partial clone
	// fetches every base that is named by ID and not resolved yet, with all its subtrees.
	offsets map[oid.ID]int64
}

func (r *Reader) newThinPackBuilder(ctx context.Context, byteLimit int) *thinPackBuilder {
	builder := &thinPackBuilder{reader: r, byteLimit: byteLimit, depths: make(map[oid.ID]int), offsets: make(map[oid.ID]int64)}
	builder.walk = r.newIntroductionWalk(ctx, builder.addObject)
	return builder
}

func (b *thinPackBuilder) addObject(introduced introducedObject) error {
	if b.depths[introduced.previous] == maxThinDeltaDepth {
		introduced.previous = oid.Zero
	}
	entry, err := b.reader.encodeEntry(introduced, b.byteLimit-b.GetByteCount())
	if err != nil {
		return err
	}
	if !entry.BaseID.IsZero() {
		b.depths[introduced.id] = b.depths[entry.BaseID] + 1
	}
	offset := b.AddOnBase(entry, b.offsets[entry.BaseID])
	b.offsets[introduced.id] = offset
	if b.addsKnownIDs && !entry.BaseID.IsZero() && introduced.content.Len() >= minKnownTreeSize {
		b.AddKnownID(offset, introduced.id, introduced.content)
	}
	if b.GetByteCount() > b.byteLimit {
		return ErrPackTooLarge
	}
	return nil
}

// encodeEntry returns ErrPackTooLarge for an object that is not expected to compress to byteLimit.
func (r *Reader) encodeEntry(introduced introducedObject, byteLimit int) (pack.Entry, error) {
	maxDataLength := maxExpectedCompression * byteLimit
	content, encoded, err := r.encodeObject(introduced, int64(maxDataLength))
	entry := pack.Entry{Type: introduced.objectType, Data: content}
	if encoded != nil {
		entry.Data, entry.BaseID = encoded, introduced.previous
	}
	if err == nil && len(entry.Data) > maxDataLength {
		err = ErrPackTooLarge
	}
	return entry, err
}

// encodeObject returns a delta if one is at most half as long as the object, and else its
// content. It reads no object that is longer than sizeLimit.
func (r *Reader) encodeObject(introduced introducedObject, sizeLimit int64) (content, encoded []byte, err error) {
	if introduced.objectType == object.TypeTree {
		if !introduced.previous.IsZero() {
			encoded = object.EncodeTreeDelta(introduced.previousContent, introduced.content, introduced.content.Len()/2)
		}
		if encoded == nil {
			content = introduced.content.Bytes()
		}
		return content, encoded, nil
	}
	if size, err := r.GetSize(introduced.id); err != nil {
		return nil, nil, err
	} else if size > sizeLimit {
		return nil, nil, ErrPackTooLarge
	}
	content, err = r.readTyped(introduced.id, introduced.objectType, wholeContent)
	if err != nil || introduced.previous.IsZero() || len(content) < minSplicedBlobSize {
		return content, nil, err
	}
	if size, err := r.GetSize(introduced.previous); err != nil || size > sizeLimit {
		return content, nil, err
	}
	base, err := r.ReadBlob(introduced.previous)
	return content, delta.EncodeSplice(base, content, len(content)/2), err
}
