// Package object encodes, decodes, hashes and validates Git objects. It does no I/O.
//
// The Validate functions refuse at least what "git fsck --strict" refuses. The
// Parse functions are lenient and never panic, whatever the input.
package object

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"hash"
	"strconv"

	"github.com/pjbgf/sha1cd"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/oid"
)

// Type is the type of an object, numbered as in a pack.
type Type uint8

// The object types.
const (
	TypeCommit Type = 1
	TypeTree   Type = 2
	TypeBlob   Type = 3
	TypeTag    Type = 4
)

var typeNames = [...]string{TypeCommit: "commit", TypeTree: "tree", TypeBlob: "blob", TypeTag: "tag"}

// IsValid reports whether t is one of the four object types.
func (t Type) IsValid() bool { return t >= TypeCommit && t <= TypeTag }

// String returns the name that Git uses for t.
func (t Type) String() string {
	if !t.IsValid() {
		return fmt.Sprintf("type %d", uint8(t))
	}
	return typeNames[t]
}

// ErrCollision reports content that is one half of a SHA-1 collision attack.
var ErrCollision = errors.New("object content is part of a SHA-1 collision")

// Hasher computes the ID of an object whose content is written to it.
type Hasher struct{ hash.Hash }

// NewHasher returns a Hasher for an object with size bytes of content.
func NewHasher(objectType Type, size int64) Hasher {
	return startHasher(sha1cd.New(), objectType, size)
}

func startHasher(digest hash.Hash, objectType Type, size int64) Hasher {
	hasher := Hasher{digest}
	header := append(append(make([]byte, 0, 32), objectType.String()...), ' ')
	_, _ = hasher.Write(append(strconv.AppendInt(header, size, 10), 0)) // A hash never fails.
	return hasher
}

// GetID returns the ID of the written content, or ErrCollision.
func (h Hasher) GetID() (oid.ID, error) {
	sum, isCollision := h.Hash.(sha1cd.CollisionResistantHash).CollisionResistantSum(nil)
	if isCollision {
		return oid.Zero, ErrCollision
	}
	return oid.FromBytes(sum), nil
}

// ComputeID returns the ID of an object, or ErrCollision.
func ComputeID(objectType Type, content []byte) (oid.ID, error) {
	return ComputeRopeID(objectType, delta.NewRope(content))
}

// ComputeRopeID is ComputeID for content that need not be contiguous.
func ComputeRopeID(objectType Type, content delta.Rope) (oid.ID, error) {
	hasher := NewHasher(objectType, int64(content.Len()))
	hasher.writeRope(content)
	return hasher.GetID()
}

// ComputeAcceptedID is ComputeRopeID without the detection of collision attacks, which takes as long as
// the hash. It is for content that passed the detection before; corruption still changes the ID.
func ComputeAcceptedID(objectType Type, content delta.Rope) oid.ID {
	hasher := startHasher(sha1.New(), objectType, int64(content.Len()))
	hasher.writeRope(content)
	return oid.FromBytes(hasher.Sum(nil))
}

func (h Hasher) writeRope(content delta.Rope) {
	for run := range content.IterateRuns() {
		_, _ = h.Write(run) // A hash never fails.
	}
}

// EmptyTreeID is the ID of the tree with no entries.
var EmptyTreeID, _ = ComputeID(TypeTree, nil)

// EmptyBlobID is the id of every empty file.
var EmptyBlobID, _ = ComputeID(TypeBlob, nil)
