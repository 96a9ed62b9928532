package object

import (
	"bytes"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/oid"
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
// entries are compared as bytes and never decoded.
func DiffTreeEntries(oldTree, newTree []byte, visit func(TreeChange) error) error {
	oldSize := len(oldTree)
	for {
		equalLength := measureEqualEntries(oldTree, newTree)
		oldTree, newTree = oldTree[equalLength:], newTree[equalLength:]
		if len(oldTree) == 0 && len(newTree) == 0 {
			return nil
		}
		change, err := parseFirstChange(oldTree, newTree)
		if err != nil {
			return err
		}
		change.OldOffset = oldSize - len(oldTree)
		if err := visit(change); err != nil {
			return err
		}
		oldTree, newTree = oldTree[len(change.OldBytes):], newTree[len(change.NewBytes):]
	}
}

// parseFirstChange decodes the change at the start of two runs of entries whose first entries differ.
func parseFirstChange(oldTree, newTree []byte) (change TreeChange, err error) {
	var oldLength, newLength int
	if len(oldTree) > 0 {
		if change.Old, oldLength, err = ParseTreeEntry(oldTree); err != nil {
			return change, err
		}
	}
	if len(newTree) > 0 {
		if change.New, newLength, err = ParseTreeEntry(newTree); err != nil {
			return change, err
		}
	}
	if oldLength > 0 && newLength > 0 {
		switch order := CompareTreeEntries(change.Old, change.New); {
		case order < 0:
			change.New, newLength = TreeEntry{}, 0
		case order > 0:
			change.Old, oldLength = TreeEntry{}, 0
		}
	}
	change.OldBytes, change.NewBytes = oldTree[:oldLength], newTree[:newLength]
	return change, nil
}

// measureEqualEntries returns the length of the whole entries that both trees start with.
func measureEqualEntries(validTree, otherTree []byte) int {
	common := validTree[:delta.MeasureCommonPrefix(validTree, otherTree)]
	boundary := findLateBoundary(common)
	for {
		terminator := bytes.IndexByte(common[boundary:], 0)
		next := boundary + terminator + 1 + oid.Size
		if terminator < 0 || next > len(common) {
			return boundary
		}
		boundary = next
	}
}

// findLateBoundary returns the offset of an entry near the end of a prefix of a
// valid tree, without scanning from the start.
//
// A NUL either terminates a name or is part of an ID. One in an ID has the name's
// terminator among the oid.Size bytes before it, so a NUL with none there is a terminator.
func findLateBoundary(prefix []byte) int {
	candidate := bytes.LastIndexByte(prefix[:max(len(prefix)-oid.Size, 0)], 0)
	for candidate >= 0 {
		previous := bytes.LastIndexByte(prefix[:candidate], 0)
		if previous < 0 || candidate-previous > oid.Size {
			return candidate + 1 + oid.Size
		}
		candidate = previous
	}
	return 0
}

// EncodeTreeDelta returns a delta from base to target, which are valid trees, or
// nil if it would exceed byteLimit. It costs a byte comparison plus the changes.
func EncodeTreeDelta(base, target []byte, byteLimit int) []byte {
	encoded := delta.AppendHeader(nil, len(base), len(target))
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
	if encoded = delta.AppendCopy(encoded, copyStart, len(base)-copyStart); err != nil || len(encoded) > byteLimit {
		return nil
	}
	return encoded
}
