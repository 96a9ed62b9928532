// Package object encodes, decodes, hashes and validates Git objects. It does no I/O.
//
// The Validate functions refuse at least what "git fsck --strict" refuses. The
// Parse functions are lenient and never panic, whatever the input.
package object

import (
	"errors"
	"fmt"
	"hash"
	"strconv"

	"github.com/pjbgf/sha1cd"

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
	hasher := Hasher{sha1cd.New()}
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
	hasher := NewHasher(objectType, int64(len(content)))
	_, _ = hasher.Write(content) // A hash never fails.
	return hasher.GetID()
}

// EmptyTreeID is the ID of the tree with no entries.
var EmptyTreeID, _ = ComputeID(TypeTree, nil)
