package treeindex

import (
	"bytes"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/object"
)

const (
	// An Overlay's changed entries take at most maxOverlaySize bytes, and 1/maxOverlayShare of the tree.
	maxOverlaySize  = 16 << 10
	maxOverlayShare = 8
)

// Overlay indexes a tree as its differences from a base. Thousands of branches each
// have their own version of a wide directory; an Overlay of one takes kilobytes, an Index a megabyte.
//
// It does not retain the base, so that a cache can account for both and evict either.
type Overlay struct {
	added         *Index
	hiddenOffsets []uint32 // ascending offsets of the base's entries that the tree lacks
}

// NewOverlay returns an Overlay of a valid tree, or nil if it differs too much from base.
func NewOverlay(base *Index, content []byte) *Overlay {
	remainingBytes := min(maxOverlaySize, len(content)/maxOverlayShare)
	var added []byte
	var hiddenOffsets []uint32
	err := object.DiffTreeEntries(base.content, content, func(change object.TreeChange) error {
		if remainingBytes -= max(len(change.OldBytes), len(change.NewBytes)); remainingBytes < 0 {
			return bytes.ErrTooLarge
		}
		if added = append(added, change.NewBytes...); len(change.OldBytes) > 0 {
			hiddenOffsets = append(hiddenOffsets, uint32(change.OldOffset))
		}
		return nil
	})
	if err != nil {
		return nil
	}
	index, _ := New(bytes.Clone(added)) // DiffTreeEntries has parsed the entries.
	return &Overlay{added: index, hiddenOffsets: slices.Clone(hiddenOffsets)}
}

// GetByteCount returns the memory that the overlay retains.
func (o *Overlay) GetByteCount() int { return o.added.GetByteCount() + 4*cap(o.hiddenOffsets) }

// AppendMatches is Index.AppendMatches. base must index the tree that was given to NewOverlay.
func (o *Overlay) AppendMatches(matches []Match, base *Index, key filekey.Key) []Match {
	return o.added.AppendMatches(base.appendVisibleMatches(matches, key, o.hiddenOffsets), key)
}
