package pack

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha1"
	"io"
	"slices"
	"unsafe"

	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Batch is a list of entries that are compressed once and then copied into many packs. It must not
// change once an Assembly refers to it. The zero Batch is empty.
type Batch struct {
	// Entries contains no pointer, so the garbage collector does not scan it.
	Entries []BatchEntry
	streams []byte
}

// BatchEntry describes one object, or delta, of a Batch.
type BatchEntry struct {
	ID oid.ID
	// BaseID is the base of a delta, and zero for an object.
	BaseID oid.ID
	// Type is the type of the object, also for a delta.
	Type object.Type

	dataSize               uint32
	streamStart, streamEnd uint32
}

// Add compresses entry, which encodes the object id. A Batch holds less than 4 GiB.
func (b *Batch) Add(id oid.ID, entry Entry) {
	added := BatchEntry{ID: id, BaseID: entry.BaseID, Type: entry.Type, dataSize: uint32(len(entry.Data))}
	added.streamStart = uint32(len(b.streams))
	b.streams = appendZlibStream(b.streams, entry.Data)
	added.streamEnd = uint32(len(b.streams))
	b.Entries = append(b.Entries, added)
}

// Compact releases the spare capacity of a complete Batch.
func (b *Batch) Compact() { b.Entries, b.streams = slices.Clone(b.Entries), slices.Clone(b.streams) }

// GetByteCount returns the memory that the entries take, which exceeds their length in a pack.
func (b *Batch) GetByteCount() int {
	return len(b.streams) + len(b.Entries)*int(unsafe.Sizeof(BatchEntry{}))
}

// NoBase is the base position of an object, and of a delta whose base is not in the Assembly.
const NoBase = -1

// Assembly is a pack that consists of entries of batches, which it does not copy until it is written.
// The zero Assembly is an empty pack.
type Assembly struct{ entries []assemblyEntry }

type assemblyEntry struct {
	batch               *Batch
	index, basePosition int32
}

// Add appends batch.Entries[index] and returns its position. Unless basePosition is NoBase, it is the
// position of the delta's base, which the pack then names by offset.
func (a *Assembly) Add(batch *Batch, index, basePosition int) (position int) {
	a.entries = append(a.entries, assemblyEntry{batch, int32(index), int32(basePosition)})
	return len(a.entries) - 1
}

// Grow makes room for entryCount more entries.
func (a *Assembly) Grow(entryCount int) { a.entries = slices.Grow(a.entries, entryCount) }

// assemblyBuffers join entries, so that hashing and writing take few calls.
var assemblyBuffers = freelist.New(func() *bufio.Writer { return bufio.NewWriterSize(nil, ioBufferSize) })

// Write writes the pack.
func (a *Assembly) Write(output io.Writer) error {
	return a.writePack(output, 0, func(io.Writer) error { return nil })
}

// WriteAfter writes one pack that has the entries of the pack in base, which is
// baseLength bytes long, and then those of a. It fails before the last bytes if base is corrupt.
func (a *Assembly) WriteAfter(base io.ReaderAt, baseLength int64, output io.Writer) error {
	header, baseChecksum := make([]byte, packHeaderLength), make([]byte, checksumLength)
	_, headerErr := base.ReadAt(header, 0)
	_, checksumErr := base.ReadAt(baseChecksum, baseLength-checksumLength)
	baseCount, err := parsePackHeader(header)
	if err = cmp.Or(headerErr, checksumErr, err); err != nil {
		return err
	}
	return a.writePack(output, baseCount, func(content io.Writer) error {
		baseHasher := sha1.New()
		baseHasher.Write(header)
		entries := io.NewSectionReader(base, packHeaderLength, baseLength-packHeaderLength-checksumLength)
		if _, err := io.Copy(content, io.TeeReader(entries, baseHasher)); err != nil {
			return err
		}
		if !bytes.Equal(baseHasher.Sum(nil), baseChecksum) {
			return newFormatError(baseLength-checksumLength, "checksum does not match the content")
		}
		return nil
	})
}

// writePack calls writeLeading for the leadingCount entries that precede those of a.
func (a *Assembly) writePack(output io.Writer, leadingCount int, writeLeading func(io.Writer) error) error {
	hasher := sha1.New()
	content := assemblyBuffers.Get()
	content.Reset(io.MultiWriter(output, hasher))
	defer assemblyBuffers.Put(content)
	defer content.Reset(nil)
	// A bufio.Writer keeps its first error, which Flush returns.
	_, _ = content.Write(appendPackHeader(nil, leadingCount+len(a.entries)))
	if err := writeLeading(content); err != nil {
		return err
	}
	a.writeEntries(content)
	if err := content.Flush(); err != nil {
		return err
	}
	_, err := output.Write(hasher.Sum(nil))
	return err
}

func (a *Assembly) writeEntries(content *bufio.Writer) {
	offsets := make([]int64, len(a.entries)+1)
	header := make([]byte, 0, maxEntryHeaderLength)
	for position, added := range a.entries {
		entry := &added.batch.Entries[added.index]
		var baseDistance int64
		if added.basePosition != NoBase {
			baseDistance = offsets[position] - offsets[added.basePosition]
		}
		header = appendEntryHeader(header[:0], entry.Type, uint64(entry.dataSize), entry.BaseID, baseDistance)
		stream := added.batch.streams[entry.streamStart:entry.streamEnd]
		_, _ = content.Write(header)
		_, _ = content.Write(stream)
		offsets[position+1] = offsets[position] + int64(len(header)+len(stream))
	}
}
