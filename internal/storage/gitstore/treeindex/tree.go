// Package treeindex holds Git trees in memory, finds their entries by file key, and finds trees that resemble each other.
//
// Thousands of branches each have their own version of a wide directory. One version is held whole, and
// the others as patches on it, which take kilobytes instead of a megabyte. A patch does not
// retain its base, so that a cache can account for both and evict either.
package treeindex

import (
	"bytes"
	"slices"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// The changed entries of a patch take at most maxPatchSize bytes, and 1/maxPatchShare of the tree.
	maxPatchSize  = 16 << 10
	maxPatchShare = 8
	// patchOverhead estimates the bytes of a patch besides its slices.
	patchOverhead = 128
)

// Tree is an immutable tree: either whole, or a patch on a whole one. It is safe for concurrent use.
// It is small, so that a cache holds it without a further allocation. The zero Tree is invalid.
//
// The parameter base of a method is the Tree of GetBaseID, and is ignored for a whole tree.
type Tree struct {
	// entries are all entries of a whole tree, or those that a patch adds.
	entries index
	patch   *patch
}

type patch struct {
	baseID        oid.ID
	content       delta.Rope // without its sources
	hiddenOffsets []uint32   // ascending offsets of the base's entries that the tree lacks
}

// NewTree returns a whole tree with a copy of content. It fails if content does not parse.
func NewTree(content delta.Rope) (Tree, error) {
	entries, err := newIndex(content)
	return Tree{entries: entries}, err
}

// NewPatch returns content as a patch on the whole tree base, unless the two differ too much.
func NewPatch(baseID oid.ID, base *Tree, content delta.Rope) (_ Tree, isSimilar bool) {
	remainingBytes, baseContent := min(maxPatchSize, content.Len()/maxPatchShare), base.entries.getContent()
	builder, copyStart := delta.NewBuilder(baseContent), 0
	var hiddenOffsets []uint32
	err := object.DiffTreeEntries(delta.NewRope(baseContent), content, func(change object.TreeChange) error {
		if remainingBytes -= max(len(change.OldBytes), len(change.NewBytes)); remainingBytes < 0 {
			return bytes.ErrTooLarge
		}
		builder.AppendCopy(copyStart, change.OldOffset-copyStart)
		builder.AppendInsert(change.NewBytes)
		copyStart = change.OldOffset + len(change.OldBytes)
		if len(change.OldBytes) > 0 {
			hiddenOffsets = append(hiddenOffsets, uint32(change.OldOffset))
		}
		return nil
	})
	if err != nil {
		return Tree{}, false
	}
	builder.AppendCopy(copyStart, len(baseContent)-copyStart)
	patched := builder.Finish()
	added, _ := newIndex(delta.NewRope(patched.GetLiterals())) // DiffTreeEntries has parsed the entries.
	return Tree{added, &patch{baseID, patched.WithSources(nil, nil), slices.Clone(hiddenOffsets)}}, true
}

// GetBaseID returns the ID of the base of a patch.
func (t *Tree) GetBaseID() (id oid.ID, isPatch bool) {
	if t.patch == nil {
		return oid.Zero, false
	}
	return t.patch.baseID, true
}

// GetByteCount returns the memory that t retains.
func (t *Tree) GetByteCount() int {
	if t.patch == nil {
		return len(t.entries.data)
	}
	return len(t.entries.data) + patchOverhead + t.patch.content.GetPatchSize() + wordSize*len(t.patch.hiddenOffsets)
}

// GetContent returns the encoded entries.
func (t *Tree) GetContent(base *Tree) delta.Rope {
	if t.patch != nil {
		return t.patch.content.WithSources(base.entries.getContent(), t.entries.getContent())
	}
	return delta.NewRope(t.entries.getContent())
}

// AppendMatches appends the entries that key names or passes through.
func (t *Tree) AppendMatches(matches []Match, base *Tree, key filekey.Key) []Match {
	if t.patch != nil {
		matches = base.entries.appendMatches(matches, key, t.patch.hiddenOffsets)
	}
	return t.entries.appendMatches(matches, key, nil)
}

// HasCompoundName reports whether a name may match several components of a key.
func (t *Tree) HasCompoundName(base *Tree) bool {
	return t.entries.hasCompoundName || t.patch != nil && base.entries.hasCompoundName
}
