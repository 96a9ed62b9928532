package pack

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// MergeOptions configures Merge.
type MergeOptions struct {
	// MaxDepth is the limit on the length of a delta chain.
	MaxDepth int
	// EncodeTree is called for each tree of at least MinTreeSize bytes that would be stored whole. It returns
	// a delta on a tree for which an earlier call returned none, or an Entry without a BaseID.
	EncodeTree  func(id oid.ID) (Entry, error)
	MinTreeSize int64
}

// mergedEntry is an entry of an input of Merge.
type mergedEntry struct {
	offset int64
	// outputOffset is 0 until the object is written.
	outputOffset int64
	position     uint32 // in the input's index
	depth        uint16 // in the output
}

type mergeInput struct {
	*File
	entries []mergedEntry // by ascending offset
}

type merger struct {
	MergeOptions
	inputs []mergeInput
	writer *Writer
}

// Merge writes a pack with the first copy of each object of files, and its index. It copies compressed
// entries, and takes about 60 bytes of memory for each. It verifies files first, because new checksums would hide corruption.
func Merge(ctx context.Context, pathStem string, files []*File, options MergeOptions) error {
	for _, file := range files {
		if err := file.Verify(ctx); err != nil {
			return err
		}
	}
	return mergeUnverified(ctx, pathStem, files, options)
}

func mergeUnverified(ctx context.Context, pathStem string, files []*File, options MergeOptions) (err error) {
	defer endAccess(files, beginAccess(), &err)
	m := merger{MergeOptions: options}
	for _, file := range files {
		m.inputs = append(m.inputs, newMergeInput(file))
	}
	if m.writer, err = NewWriter(pathStem); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.writer.Close()) }()
	for inputIndex, input := range m.inputs {
		for index := range input.entries {
			if _, err := m.writeObject(inputIndex, index, 0); err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
	}
	return m.writer.Finish()
}

func newMergeInput(file *File) mergeInput {
	entries := make([]mergedEntry, file.GetObjectCount())
	for position := range entries {
		entries[position] = mergedEntry{offset: file.index.getOffset(position), position: uint32(position)}
	}
	slices.SortFunc(entries, func(left, right mergedEntry) int { return cmp.Compare(left.offset, right.offset) })
	return mergeInput{file, entries}
}

// writeObject writes an object unless a copy is written, and returns its entry. It is chainLength steps into a delta chain.
func (m *merger) writeObject(inputIndex, index, chainLength int) (*mergedEntry, error) {
	input := &m.inputs[inputIndex]
	entry := &input.entries[index]
	if entry.outputOffset != 0 {
		return entry, nil
	}
	id := input.index.getID(int(entry.position))
	for earlierIndex, earlier := range m.inputs[:inputIndex] {
		if offset, isFound := earlier.index.findOffset(id); isFound {
			return m.writeObjectAt(earlierIndex, offset, chainLength)
		}
	}
	header, err := readEntryHeader(input.pack.data, entry.offset)
	if err != nil {
		return nil, err
	}
	if !header.isDelta() {
		if isWritten, err := m.writeTreeDelta(entry, id, header.entryType, header.size); isWritten || err != nil {
			return entry, err
		}
		return entry, m.writer.addCompressed(id, &header, input.getStream(index, &header), 0)
	}
	baseOffset, err := input.getBaseOffset(&header, chainLength)
	if err != nil {
		return nil, err
	}
	base, err := m.writeObjectAt(inputIndex, baseOffset, chainLength+1)
	if err != nil {
		return nil, err
	}
	if int(base.depth) >= m.MaxDepth {
		return entry, m.writeNewRoot(input, entry, id)
	}
	entry.outputOffset, entry.depth = m.writer.offset, base.depth+1
	return entry, m.writer.addCompressed(id, &header, input.getStream(index, &header), base.outputOffset)
}

func (m *merger) writeObjectAt(inputIndex int, offset int64, chainLength int) (*mergedEntry, error) {
	index, isFound := slices.BinarySearchFunc(m.inputs[inputIndex].entries, offset,
		func(entry mergedEntry, offset int64) int { return cmp.Compare(entry.offset, offset) })
	if !isFound {
		return nil, newFormatError(offset, "no entry starts at this offset")
	}
	return m.writeObject(inputIndex, index, chainLength)
}

// getStream returns the compressed data of an entry.
func (i *mergeInput) getStream(index int, header *entryHeader) []byte {
	if index+1 < len(i.entries) {
		return i.pack.data[header.dataOffset:i.entries[index+1].offset]
	}
	return i.pack.data[header.dataOffset : len(i.pack.data)-checksumLength]
}

// writeTreeDelta writes the delta that EncodeTree finds, if any. Otherwise the caller must write the whole object next.
func (m *merger) writeTreeDelta(entry *mergedEntry, id oid.ID, objectType object.Type, size int64) (isWritten bool, err error) {
	entry.outputOffset = m.writer.offset
	if objectType != object.TypeTree || size < m.MinTreeSize {
		return false, nil
	}
	encoded, err := m.EncodeTree(id)
	if err != nil || encoded.BaseID.IsZero() {
		m.writer.offsets[id] = entry.outputOffset
		return false, err
	}
	entry.depth = 1
	return true, m.writer.Add(id, encoded)
}

// writeNewRoot restarts a delta chain that has reached MaxDepth.
func (m *merger) writeNewRoot(input *mergeInput, entry *mergedEntry, id oid.ID) error {
	objectType, content, err := input.ReadPrefix(entry.offset, math.MaxInt64)
	if err != nil {
		return err
	}
	if isWritten, err := m.writeTreeDelta(entry, id, objectType, int64(content.Len())); isWritten || err != nil {
		return err
	}
	return m.writer.Add(id, Entry{Type: objectType, Data: content.Bytes()})
}

// VisitWholeBlobs calls visit for each blob of at least minSize bytes that is not a delta.
func (f *File) VisitWholeBlobs(minSize int64, visit func(oid.ID)) (err error) {
	defer endAccess(f, beginAccess(), &err)
	for position := range f.index.getCount() {
		header, err := readEntryHeader(f.pack.data, f.index.getOffset(position))
		if err != nil {
			return err
		}
		if header.entryType == object.TypeBlob && header.size >= minSize {
			visit(f.index.getID(position))
		}
	}
	return nil
}
