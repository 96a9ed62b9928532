package worktree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"time"
)

// Offsets and masks of gitformat-index(5), for SHA-1.
const (
	headerSize = 12

	modifiedOffset = 8
	modeOffset     = 24
	sizeOffset     = 36
	idOffset       = 40
	flagsOffset    = 60
	fixedSize      = 62

	extendedFlag = 0x4000
	stageMask    = 0x3000
	// skipWorktreeFlag is in the extended flags.
	skipWorktreeFlag = 0x4000
	fileTypeShift    = 12
	regularFileType  = 0o10
)

var errInvalidIndex = errors.New("the Git index is truncated, or its version is not 2, 3 or 4")

// indexScanner reads the entries of an index without allocating for each, which go-git's decoder does.
type indexScanner struct {
	version, remainingCount uint32
	unread                  []byte
	err                     error

	// fields is the current entry up to its name. It is nil after the last entry.
	fields []byte
	name   []byte
}

// newIndexScanner returns a scanner at the first entry of content.
func newIndexScanner(content []byte) *indexScanner {
	if len(content) < headerSize || string(content[:4]) != "DIRC" {
		return &indexScanner{err: errInvalidIndex}
	}
	version := binary.BigEndian.Uint32(content[4:])
	if version < 2 || version > 4 {
		return &indexScanner{err: errInvalidIndex}
	}
	s := &indexScanner{version: version, remainingCount: binary.BigEndian.Uint32(content[8:]), unread: content[headerSize:]}
	s.advance()
	return s
}

func (s *indexScanner) advance() {
	s.fields = nil
	if s.remainingCount == 0 {
		return
	}
	s.remainingCount--
	if !s.readEntry() {
		s.remainingCount, s.err = 0, errInvalidIndex
	}
}

func (s *indexScanner) readEntry() (isValid bool) {
	// The shortest entry has two bytes after its flags.
	if len(s.unread) < fixedSize+2 {
		return false
	}
	fieldsSize := fixedSize
	if binary.BigEndian.Uint16(s.unread[flagsOffset:])&extendedFlag != 0 {
		fieldsSize += 2
	}
	nameOffset, prefixLength := fieldsSize, 0
	if s.version == 4 {
		removedLength, size := decodeOffset(s.unread[fieldsSize:])
		nameOffset, prefixLength = fieldsSize+size, len(s.name)-removedLength
	}
	suffixLength := bytes.IndexByte(s.unread[nameOffset:], 0)
	entrySize := nameOffset + suffixLength + 1
	if s.version < 4 {
		entrySize = (entrySize + 7) &^ 7
	}
	if suffixLength < 0 || prefixLength < 0 || entrySize > len(s.unread) {
		return false
	}
	s.name = append(s.name[:prefixLength], s.unread[nameOffset:nameOffset+suffixLength]...)
	s.fields, s.unread = s.unread[:fieldsSize], s.unread[entrySize:]
	return true
}

// decodeOffset decodes up to three bytes of Git's variable-length offset encoding.
func decodeOffset(encoded []byte) (value, size int) {
	value = -1
	for _, digit := range encoded[:min(len(encoded), 3)] {
		value, size = (value+1)<<7|int(digit&0x7f), size+1
		if digit < 0x80 {
			break
		}
	}
	return value, size
}

// isCheckedOut reports whether the current entry is a regular file in the working tree, without a conflict.
func (s *indexScanner) isCheckedOut() bool {
	isSkipped := len(s.fields) > fixedSize && binary.BigEndian.Uint16(s.fields[fixedSize:])&skipWorktreeFlag != 0
	return !isSkipped && binary.BigEndian.Uint16(s.fields[flagsOffset:])&stageMask == 0 &&
		binary.BigEndian.Uint32(s.fields[modeOffset:])>>fileTypeShift == regularFileType
}

// indexEntry is a checked-out file.
type indexEntry struct {
	Version
	fields []byte
}

// matchesFile reports whether the file has the size and the modification time that Git recorded.
func (e indexEntry) matchesFile(info fs.FileInfo) bool {
	return e.readField(sizeOffset) == uint32(info.Size()) && e.hasTime(modifiedOffset, info.ModTime())
}

func (e indexEntry) readField(offset int) uint32 { return binary.BigEndian.Uint32(e.fields[offset:]) }

func (e indexEntry) hasTime(offset int, expected time.Time) bool {
	// Some builds of Git record whole seconds.
	nanoseconds := int(e.readField(offset + 4))
	return e.readField(offset) == uint32(expected.Unix()) && (nanoseconds == 0 || nanoseconds == expected.Nanosecond())
}
