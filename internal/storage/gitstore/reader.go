package gitstore

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

const (
	// MaxTagDepth is the limit on the length of a chain of tags.
	MaxTagDepth = 64
	// binaryProbeLength is the number of leading bytes in which Git looks for a NUL.
	binaryProbeLength = 8000
	wholeContent      = math.MaxInt64
)

// Reader reads a repository, or a quarantine together with its repository. It is
// safe for concurrent use. Where a method takes a commit or a tree in order to
// look at its files, oid.Zero is the empty tree. Returned slices may be shared
// with caches and must not be modified.
type Reader struct {
	repository *Repository
	incoming   *Incoming // nil for the repository alone
	caches     *caches
}

// location is where an object is: in memory, or at an offset of a pack.
type location struct {
	buffered      *bufferedObject
	file          *pack.File
	offset        int64
	isQuarantined bool
}

func (l location) getType() (object.Type, error) {
	if l.buffered != nil {
		return l.buffered.Type, nil
	}
	objectType, err := l.file.GetType(l.offset)
	return objectType, wrapStorageError(err)
}

func (l location) getSize() (int64, error) {
	if l.buffered != nil {
		return l.buffered.size, nil
	}
	size, err := l.file.GetSize(l.offset)
	return size, wrapStorageError(err)
}

func (r *Reader) findLocation(id oid.ID) (location, bool) {
	if r.incoming != nil {
		if found, isFound := r.incoming.locate(id); isFound {
			return found, true
		}
	}
	return r.repository.locate(id)
}

func (r *Reader) getLocation(id oid.ID) (location, error) {
	found, isFound := r.findLocation(id)
	if !isFound {
		return found, &MissingObjectError{ID: id}
	}
	return found, nil
}

// getTypedLocation fails with ErrInvalid if the object is not of expectedType.
func (r *Reader) getTypedLocation(id oid.ID, expectedType object.Type) (location, error) {
	found, err := r.getLocation(id)
	if err != nil {
		return found, err
	}
	actualType, err := found.getType()
	if err != nil {
		return found, r.repository.noteReadError(err)
	}
	return found, checkType(id, actualType, expectedType)
}

func checkType(id oid.ID, actualType, expectedType object.Type) error {
	if actualType != expectedType {
		return newInvalidError("object %s is a %s; expected a %s", id, actualType, expectedType)
	}
	return nil
}

// newCorruptionError reports that a stored object, which was valid when it was received, no longer parses.
func newCorruptionError(id oid.ID, cause error) error {
	return wrapStorageError(fmt.Errorf("object %s is corrupt: %w", id, cause))
}

// HasObject reports whether an object, and therefore all that it reaches, is present.
func (r *Reader) HasObject(id oid.ID) bool {
	if _, isCached := r.findCachedCommit(id); isCached {
		return true
	}
	_, isFound := r.findLocation(id)
	return isFound
}

// GetType returns the type of an object.
func (r *Reader) GetType(id oid.ID) (object.Type, error) {
	if _, isCached := r.findCachedCommit(id); isCached {
		return object.TypeCommit, nil
	}
	found, err := r.getLocation(id)
	if err != nil {
		return 0, err
	}
	return found.getType()
}

// GetSize returns the length of the content of an object.
func (r *Reader) GetSize(id oid.ID) (int64, error) {
	found, err := r.getLocation(id)
	if err != nil {
		return 0, err
	}
	return found.getSize()
}

// ReadObject returns the type and the content of an object.
func (r *Reader) ReadObject(id oid.ID) (object.Type, []byte, error) {
	objectType, content, err := r.readRope(id)
	return objectType, content.Bytes(), err
}

// readRope is ReadObject without the copy that makes the content contiguous.
func (r *Reader) readRope(id oid.ID) (object.Type, delta.Rope, error) {
	found, err := r.getLocation(id)
	if err != nil {
		return 0, delta.Rope{}, err
	}
	if cached, isCached := r.caches.trees.findTree(id); isCached {
		return object.TypeTree, cached.getContent(), nil
	}
	return r.readLocation(found, wholeContent)
}

// ReadBlob returns the content of a blob.
func (r *Reader) ReadBlob(id oid.ID) ([]byte, error) {
	return r.readTyped(id, object.TypeBlob, wholeContent)
}

// readTyped returns at least the first length bytes of an object of expectedType.
func (r *Reader) readTyped(id oid.ID, expectedType object.Type, length int64) ([]byte, error) {
	content, _, err := r.readTypedLocation(id, expectedType, length)
	return content.Bytes(), err
}

// readTypedLocation is readTyped that also tells where the object is. It checks the
// type afterwards, because finding the type of a delta takes a walk of its chain.
func (r *Reader) readTypedLocation(id oid.ID, expectedType object.Type, length int64) (delta.Rope, location, error) {
	found, err := r.getLocation(id)
	if err != nil {
		return delta.Rope{}, found, err
	}
	actualType, content, err := r.readLocation(found, length)
	if err != nil {
		return delta.Rope{}, found, err
	}
	return content, found, checkType(id, actualType, expectedType)
}

func (r *Reader) readLocation(found location, length int64) (object.Type, delta.Rope, error) {
	if found.buffered != nil {
		content, err := r.readBuffered(found.buffered)
		return found.buffered.Type, content, err
	}
	objectType, content, err := found.file.ReadPrefix(found.offset, length)
	return objectType, content, r.repository.noteReadError(wrapStorageError(err))
}

// readBuffered follows a chain of buffered deltas to a cached, whole or packed object.
func (r *Reader) readBuffered(buffered *bufferedObject) (content delta.Rope, err error) {
	if buffered.Type == object.TypeTree && !buffered.BaseID.IsZero() {
		if cached, isCached := r.caches.trees.findTree(buffered.id); isCached {
			return cached.getContent(), nil
		}
	}
	var deltas [][]byte
	for found := (location{buffered: buffered}); ; {
		if found.buffered == nil {
			if _, content, err = r.readLocation(found, wholeContent); err != nil {
				return delta.Rope{}, err
			}
			break
		}
		if found.buffered.BaseID.IsZero() {
			content = delta.NewRope(found.buffered.Data)
			break
		}
		deltas = append(deltas, found.buffered.Data)
		if cached, isCached := r.caches.trees.findTree(found.buffered.BaseID); isCached {
			content = cached.getContent()
			break
		}
		if found, err = r.getLocation(found.buffered.BaseID); err != nil {
			return delta.Rope{}, err
		}
	}
	slices.Reverse(deltas)
	if content, err = content.Apply(object.MaxBlobSize, deltas...); err != nil {
		return delta.Rope{}, newCorruptionError(buffered.id, err)
	}
	return content, nil
}

// PeelTag follows tags to the first object that is not one. Any other object peels to itself.
func (r *Reader) PeelTag(id oid.ID) (oid.ID, object.Type, error) {
	return r.walkTags(id, func(oid.ID) error { return nil })
}

// walkTags is PeelTag that also calls visit for each tag.
func (r *Reader) walkTags(id oid.ID, visit func(tag oid.ID) error) (oid.ID, object.Type, error) {
	for range MaxTagDepth + 1 {
		objectType, err := r.GetType(id)
		if err != nil || objectType != object.TypeTag {
			return id, objectType, err
		}
		content, err := r.readTyped(id, object.TypeTag, wholeContent)
		if err != nil {
			return oid.Zero, 0, err
		}
		tag, err := object.ParseTag(content)
		if err != nil {
			return oid.Zero, 0, newCorruptionError(id, err)
		}
		if err := visit(id); err != nil {
			return oid.Zero, 0, err
		}
		id = tag.Target
	}
	return oid.Zero, 0, newInvalidError("tags are nested more than %d deep", MaxTagDepth)
}

// BlobKind classifies the content of a blob.
type BlobKind uint8

// The kinds of blob.
const (
	BlobText        BlobKind = iota
	BlobBinary               // has a NUL in its first 8,000 bytes, which is Git's rule
	BlobLFSPointer           // a Git LFS pointer file
	BlobLFSConflict          // conflict markers around LFS pointers
)

// BlobClass is the result of ClassifyBlob. Pointer is set for BlobLFSPointer.
type BlobClass struct {
	Kind    BlobKind
	Pointer lfspointer.Pointer
	// IsLFSOutput reports content that the clean filter of Git LFS writes: a canonical pointer, or nothing.
	IsLFSOutput bool
}

// ClassifyBlob classifies a blob by its first few kilobytes.
func (r *Reader) ClassifyBlob(id oid.ID) (BlobClass, error) {
	prefix, err := r.readTyped(id, object.TypeBlob, max(binaryProbeLength, lfspointer.MaxConflictSize+1))
	if err != nil {
		return BlobClass{}, err
	}
	switch pointer, isPointer := lfspointer.Parse(prefix); {
	case isPointer:
		return BlobClass{Kind: BlobLFSPointer, Pointer: pointer, IsLFSOutput: bytes.Equal(prefix, lfspointer.Canonicalize(prefix))}, nil
	case bytes.IndexByte(prefix[:min(len(prefix), binaryProbeLength)], 0) >= 0:
		return BlobClass{Kind: BlobBinary}, nil
	case lfspointer.HasConflictMarkers(prefix):
		return BlobClass{Kind: BlobLFSConflict}, nil
	}
	return BlobClass{Kind: BlobText, IsLFSOutput: len(prefix) == 0}, nil
}
