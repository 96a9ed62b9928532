package object

import (
	"bytes"
	"errors"

	"causal.example/causal/internal/git/delta"
)

// TreeChange is a difference between the entries of two trees. The side that
// has no entry is zero. A file that becomes a subtree is two changes.
type TreeChange struct {
	Old, New TreeEntry
	// OldOffset is where Old starts in the old tree, or where New would be inserted.
	OldOffset int
	// OldBytes and NewBytes are the encodings of Old and New.
	OldBytes, NewBytes []byte
}

// DiffTreeEntries calls visit for each difference between two trees, in tree
// order, without descending into subtrees. oldTree must be valid. Equal runs of
// entries are never decoded, and not even read where both trees share a base.
func DiffTreeEntries(oldTree, newTree delta.Rope, visit func(TreeChange) error) error {
	oldOffset, newOffset := 0, 0
	for {
		if commonLength := delta.MeasureCommonRun(oldTree, newTree, oldOffset, newOffset); commonLength > 0 {
			equalLength := findEntryStart(oldTree, oldOffset, oldOffset+commonLength) - oldOffset
			oldOffset, newOffset = oldOffset+equalLength, newOffset+equalLength
		}
		if oldOffset == oldTree.Len() && newOffset == newTree.Len() {
			return nil
		}
		change := TreeChange{OldOffset: oldOffset}
		var oldErr, newErr error
		change.Old, change.OldBytes, oldErr = ReadTreeEntry(oldTree, oldOffset)
		change.New, change.NewBytes, newErr = ReadTreeEntry(newTree, newOffset)
		if oldErr != nil || newErr != nil {
			return errors.Join(oldErr, newErr)
		}
		change.keepFirstEntry()
		if err := visit(change); err != nil {
			return err
		}
		oldOffset, newOffset = oldOffset+len(change.OldBytes), newOffset+len(change.NewBytes)
	}
}

// keepFirstEntry clears the side that sorts later, which belongs to a later change.
func (c *TreeChange) keepFirstEntry() {
	if len(c.OldBytes) == 0 || len(c.NewBytes) == 0 {
		return
	}
	switch order := CompareTreeEntries(c.Old, c.New); {
	case order < 0:
		c.New, c.NewBytes = TreeEntry{}, nil
	case order > 0:
		c.Old, c.OldBytes = TreeEntry{}, nil
	}
}

// EncodeTreeDelta returns a delta from base to target, which are valid trees, or
// nil if it would exceed byteLimit. It costs a byte comparison plus the changes.
func EncodeTreeDelta(base, target delta.Rope, byteLimit int) []byte {
	encoded := delta.AppendHeader(nil, base.Len(), target.Len())
	copyStart := 0
	err := DiffTreeEntries(base, target, func(change TreeChange) error {
		encoded = delta.AppendCopy(encoded, copyStart, change.OldOffset-copyStart)
		encoded = delta.AppendInsert(encoded, change.NewBytes)
		copyStart = change.OldOffset + len(change.OldBytes)
		if len(encoded) > byteLimit {
			return bytes.ErrTooLarge
		}
		return nil
	})
	if encoded = delta.AppendCopy(encoded, copyStart, base.Len()-copyStart); err != nil || len(encoded) > byteLimit {
		return nil
	}
	return encoded
}
