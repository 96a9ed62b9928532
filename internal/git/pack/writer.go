package pack

import (
	"bufio"
	"crypto/sha1"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"causal.example/causal/internal/git/oid"
)

const (
	ioBufferSize = 64 << 10
	fileMode     = 0o600
)

// Builder builds a pack in memory. Its deltas may have bases outside the pack.
// The zero Builder is an empty pack.
type Builder struct {
	data        []byte
	objectCount int
	knownIDs    []byte
}

// Add appends an entry.
func (b *Builder) Add(entry Entry) { b.AddOnBase(entry, 0) }

// AddOnBase appends an entry and returns its offset. If baseOffset is not 0, the
// entry is a delta that names its base by that offset, from an earlier call.
func (b *Builder) AddOnBase(entry Entry, baseOffset int64) (offset int64) {
	if b.data == nil {
		b.data = appendPackHeader(nil, 0)
	}
	offset, baseDistance := int64(len(b.data)), int64(0)
	if baseOffset != 0 {
		baseDistance = offset - baseOffset
	}
	b.data = appendEntry(b.data, entry, baseDistance)
	b.objectCount++
	return offset
}

// GetByteCount returns the length that the pack would have if it were finished now.
func (b *Builder) GetByteCount() int {
	byteCount := max(len(b.data), packHeaderLength) + checksumLength
	if len(b.knownIDs) > 0 {
		byteCount += len(b.knownIDs) + knownIDsFooterLength
	}
	return byteCount
}

// Finish returns the pack, followed by any known IDs. The Builder must not be used afterwards.
func (b *Builder) Finish() []byte {
	if header := appendPackHeader(b.data[:0], b.objectCount); b.data == nil {
		b.data = header
	}
	checksum := sha1.Sum(b.data)
	return appendKnownIDs(append(b.data, checksum[:]...), b.knownIDs)
}

// Writer writes a self-contained pack and its index. It does not sync them.
type Writer struct {
	pathStem string
	file     *os.File
	buffered *bufio.Writer
	offset   int64
	entries  []indexEntry
	offsets  map[oid.ID]int64 // of the objects given to Add
	scratch  []byte
}

// NewWriter creates the file pathStem+DataExtension. The caller must call Close.
func NewWriter(pathStem string) (*Writer, error) {
	return openWriter(pathStem, packHeaderLength, nil)
}

// openWriter continues a pack whose entries end at offset.
func openWriter(pathStem string, offset int64, entries []indexEntry) (*Writer, error) {
	file, err := os.OpenFile(pathStem+DataExtension, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	return &Writer{
		pathStem: pathStem,
		file:     file,
		buffered: bufio.NewWriterSize(io.NewOffsetWriter(file, offset), ioBufferSize),
		offset:   offset,
		entries:  entries,
		offsets:  make(map[oid.ID]int64),
	}, nil
}

// Add appends the object id. The base of a delta must have been added before.
func (w *Writer) Add(id oid.ID, entry Entry) error {
	var baseDistance int64
	if !entry.BaseID.IsZero() {
		baseOffset, isAdded := w.offsets[entry.BaseID]
		if !isAdded {
			return newFormatError(w.offset, "delta base %s is not in the pack", entry.BaseID)
		}
		baseDistance = w.offset - baseOffset
	}
	w.scratch = appendEntry(w.scratch[:0], entry, baseDistance)
	w.offsets[id] = w.offset
	return w.writeEntry(id, w.scratch, nil)
}

// addCompressed appends an entry of another pack. baseOffset is where this pack has the base of a delta.
func (w *Writer) addCompressed(id oid.ID, header *entryHeader, stream []byte, baseOffset int64) error {
	var baseDistance int64
	if header.isDelta() {
		baseDistance = w.offset - baseOffset
	}
	w.scratch = appendEntryHeader(w.scratch[:0], header.entryType, uint64(header.size), oid.Zero, baseDistance)
	return w.writeEntry(id, w.scratch, stream)
}

// writeEntry appends the entry that consists of prefix and suffix.
func (w *Writer) writeEntry(id oid.ID, prefix, suffix []byte) error {
	crc := crc32.Update(crc32.ChecksumIEEE(prefix), crc32.IEEETable, suffix)
	w.entries = append(w.entries, indexEntry{id: id, crc: crc, offset: w.offset})
	w.offset += int64(len(prefix) + len(suffix))
	_, _ = w.buffered.Write(prefix) // A bufio.Writer keeps its first error.
	_, err := w.buffered.Write(suffix)
	return err
}

// Finish completes the pack and writes the file pathStem+IndexExtension.
func (w *Writer) Finish() error {
	if err := w.buffered.Flush(); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(appendPackHeader(nil, len(w.entries)), 0); err != nil {
		return err
	}
	hasher := sha1.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(w.file, 0, w.offset)); err != nil {
		return err
	}
	checksum := hasher.Sum(nil)
	if _, err := w.file.WriteAt(checksum, w.offset); err != nil {
		return err
	}
	if err := w.file.Truncate(w.offset + checksumLength); err != nil {
		return err
	}
	indexFile, err := os.OpenFile(w.pathStem+IndexExtension, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	return errors.Join(writeIndex(indexFile, w.entries, checksum), indexFile.Close())
}

// Close releases the file. It does not remove it.
func (w *Writer) Close() error { return w.file.Close() }
