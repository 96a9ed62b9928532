package repogen

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Tree is an immutable Git tree with its subtrees. Versions share what they
// have in common. The zero Tree is empty.
type Tree struct {
	ID oid.ID
	// content is the tree's encoding, except for the ids in replacedIDs.
	content []byte
	// replacedIDs is in order of index. It lets the versions of a wide tree share a megabyte of content.
	replacedIDs []replacedID
	// offsets holds the start of each entry in content.
	offsets []uint32
	// subtrees is parallel to offsets, or nil if every entry is a file.
	subtrees []*Tree
	// deltaDepth is the length of the delta chain that stores this tree.
	deltaDepth int
}

// replacedID is the id of the entry at index.
type replacedID struct {
	index int
	id    oid.ID
}

// entriesPerReplacedID bounds Tree.replacedIDs to this fraction of the entries.
const entriesPerReplacedID = 128

// Edit sets the file at Path to Blob, creating the file and its directories if needed.
type Edit struct {
	Path string
	Blob oid.ID
	// subtree, if set, makes the edit set a whole directory.
	subtree *Tree
}

// parseEntry ignores replacedIDs.
func (t *Tree) parseEntry(index int) object.TreeEntry {
	entry, _, _ := object.ParseTreeEntry(t.content[t.offsets[index]:]) // This package encoded the content.
	return entry
}

func (t *Tree) findReplacedID(entryIndex int) (index int, isFound bool) {
	return sort.Find(len(t.replacedIDs), func(index int) int { return entryIndex - t.replacedIDs[index].index })
}

func (t *Tree) getID(entryIndex int) oid.ID {
	if index, isReplaced := t.findReplacedID(entryIndex); isReplaced {
		return t.replacedIDs[index].id
	}
	return t.parseEntry(entryIndex).ID
}

// listParts returns the tree's encoding as consecutive slices.
func (t *Tree) listParts() [][]byte {
	parts, start := make([][]byte, 0, 2*len(t.replacedIDs)+1), 0
	for index := range t.replacedIDs {
		replaced := &t.replacedIDs[index]
		end := t.getOffset(replaced.index + 1)
		parts, start = append(parts, t.content[start:end-oid.Size], replaced.id[:]), end
	}
	return append(parts, t.content[start:])
}

// encode returns the tree's encoding, which the caller must not change.
func (t *Tree) encode() []byte {
	if len(t.replacedIDs) == 0 {
		return t.content
	}
	return slices.Concat(t.listParts()...)
}

// getOffset returns the start of an entry, or the end of the content for the index after the last.
func (t *Tree) getOffset(index int) int {
	if index == len(t.offsets) {
		return len(t.content)
	}
	return int(t.offsets[index])
}

// findEntry returns the index that the entry has, or at which it belongs.
func (t *Tree) findEntry(target object.TreeEntry) (index int, isFound bool) {
	compare := func(index int) int { return object.CompareTreeEntries(target, t.parseEntry(index)) }
	return sort.Find(len(t.offsets), compare)
}

// FindBlob returns the blob at path, or oid.Zero.
func (t *Tree) FindBlob(path string) oid.ID {
	name, rest, isDirectory := strings.Cut(path, "/")
	index, isFound := t.findEntry(newEntry(name, isDirectory))
	switch {
	case !isFound:
		return oid.Zero
	case isDirectory:
		return t.subtrees[index].FindBlob(rest)
	}
	return t.getID(index)
}

func newEntry(name string, isDirectory bool) object.TreeEntry {
	if isDirectory {
		return object.TreeEntry{Mode: object.ModeTree, Name: []byte(name)}
	}
	return object.TreeEntry{Mode: object.ModeFile, Name: []byte(name)}
}

// Apply returns the tree after edits and adds every new tree to pack, as a
// delta against its previous version. Of two edits of one path, the later counts.
func (t *Tree) Apply(edits []Edit, pack *Pack) *Tree {
	sorted := slices.Clone(edits)
	slices.Reverse(sorted)
	slices.SortStableFunc(sorted, func(left, right Edit) int { return strings.Compare(left.Path, right.Path) })
	return t.applySorted(slices.CompactFunc(sorted, func(left, right Edit) bool { return left.Path == right.Path }), pack)
}

// entryChange replaces the entry at index, or inserts one before it.
type entryChange struct {
	index       int
	isInsertion bool
	entry       object.TreeEntry
	subtree     *Tree
}

// applySorted is Apply for distinct edits in path order. It overwrites their paths.
func (t *Tree) applySorted(edits []Edit, pack *Pack) *Tree {
	var changes []entryChange
	for len(edits) > 0 {
		name, _, isNested := strings.Cut(edits[0].Path, "/")
		change := entryChange{entry: newEntry(name, isNested || edits[0].subtree != nil), subtree: edits[0].subtree}
		index, isFound := t.findEntry(change.entry)
		change.index, change.isInsertion, change.entry.ID = index, !isFound, edits[0].Blob
		editCount := 1
		if isNested {
			editCount = trimDirectory(edits, name+"/")
			oldSubtree := &Tree{}
			if isFound {
				oldSubtree = t.subtrees[index]
			}
			change.subtree = oldSubtree.applySorted(edits[:editCount], pack)
		}
		if change.subtree != nil {
			change.entry.ID = change.subtree.ID
		}
		changes, edits = append(changes, change), edits[editCount:]
	}
	tree := t.applyChanges(changes)
	pack.addTree(tree, t, t.encodeDelta(changes, len(tree.content)))
	return tree
}

// trimDirectory removes prefix from the leading edits that have it, and counts them.
func trimDirectory(edits []Edit, prefix string) int {
	for index := range edits {
		rest, hasPrefix := strings.CutPrefix(edits[index].Path, prefix)
		if !hasPrefix {
			return index
		}
		edits[index].Path = rest
	}
	return len(edits)
}

// applyChanges returns the tree after changes, still without its ID.
func (t *Tree) applyChanges(changes []entryChange) *Tree {
	tree := &Tree{content: t.content, offsets: t.offsets, subtrees: slices.Clone(t.subtrees)}
	insertionCount := 0
	for _, change := range changes {
		if tree.subtrees == nil && change.subtree != nil {
			tree.subtrees = make([]*Tree, len(t.offsets)+insertionCount)
		}
		if change.isInsertion && tree.subtrees != nil {
			tree.subtrees = slices.Insert(tree.subtrees, change.index+insertionCount, nil)
		}
		if change.subtree != nil {
			tree.subtrees[change.index+insertionCount] = change.subtree
		}
		if change.isInsertion {
			insertionCount++
		}
	}
	if insertionCount == 0 && len(t.replacedIDs)+len(changes) <= len(t.offsets)/entriesPerReplacedID {
		tree.replacedIDs = append(make([]replacedID, 0, len(t.replacedIDs)+len(changes)), t.replacedIDs...)
		for _, change := range changes {
			tree.replaceID(replacedID{change.index, change.entry.ID})
		}
		return tree
	}
	tree.content = t.spliceContent(changes)
	if insertionCount > 0 {
		tree.indexEntries(len(t.offsets) + insertionCount)
	}
	return tree
}

func (t *Tree) replaceID(replaced replacedID) {
	index, isFound := t.findReplacedID(replaced.index)
	if isFound {
		t.replacedIDs[index] = replaced
	} else {
		t.replacedIDs = slices.Insert(t.replacedIDs, index, replaced)
	}
}

// getResumeOffset returns the offset from which the content is unchanged after change.
func (t *Tree) getResumeOffset(change entryChange) int {
	if change.isInsertion {
		return t.getOffset(change.index)
	}
	return t.getOffset(change.index + 1)
}

// spliceContent returns the encoding of the tree after changes.
func (t *Tree) spliceContent(changes []entryChange) []byte {
	base, content, start := t.encode(), make([]byte, 0, len(t.content)), 0
	for _, change := range changes {
		content = object.AppendTreeEntry(append(content, base[start:t.getOffset(change.index)]...), change.entry)
		start = t.getResumeOffset(change)
	}
	return append(content, base[start:]...)
}

// encodeDelta returns the delta from t to the tree after changes, which has resultLength bytes.
func (t *Tree) encodeDelta(changes []entryChange, resultLength int) []byte {
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(t.content))), uint64(resultLength))
	var entry []byte
	start := 0
	for _, change := range changes {
		entry = object.AppendTreeEntry(entry[:0], change.entry)
		delta = appendLiteral(appendCopy(delta, start, t.getOffset(change.index)), entry)
		start = t.getResumeOffset(change)
	}
	return appendCopy(delta, start, len(t.content))
}

func (t *Tree) indexEntries(entryCount int) {
	t.offsets = make([]uint32, 0, entryCount)
	for offset := 0; offset < len(t.content); {
		t.offsets = append(t.offsets, uint32(offset))
		_, length, _ := object.ParseTreeEntry(t.content[offset:]) // This package encoded the content.
		offset += length
	}
}

// Limits of one delta instruction; see gitformat-pack(5).
const (
	maxCopyLength    = 1<<24 - 1
	maxLiteralLength = 127
)

// appendCopy appends instructions that copy the base's bytes from start to end.
func appendCopy(delta []byte, start, end int) []byte {
	for start < end {
		length := min(end-start, maxCopyLength)
		delta = binary.LittleEndian.AppendUint32(append(delta, 0xff), uint32(start))
		delta = append(delta, byte(length), byte(length>>8), byte(length>>16))
		start += length
	}
	return delta
}

func appendLiteral(delta, literal []byte) []byte {
	for chunk := range slices.Chunk(literal, maxLiteralLength) {
		delta = append(append(delta, byte(len(chunk))), chunk...)
	}
	return delta
}
