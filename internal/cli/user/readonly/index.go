package readonly

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"time"

	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
)

// Offsets and masks of gitformat-index(5), for SHA-1.
const (
	headerSize = 12

	changedOffset  = 0
	modifiedOffset = 8
	inodeOffset    = 20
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

// hidesChange reports that the file's ctime has changed, and that Git may not notice without core.trustctime.
func (e indexEntry) hidesChange(status fileStatus, indexWrittenAt time.Time) bool {
	// Most builds of Git compare whole seconds, and hash a file that is not older than the index.
	isRacy := !e.hasTime(modifiedOffset, status.modifiedAt) && status.modifiedAt.Unix() >= indexWrittenAt.Unix()
	return !isRacy && e.readField(sizeOffset) == uint32(status.size) && e.readField(inodeOffset) == uint32(status.inode) &&
		e.readField(modifiedOffset) == uint32(status.modifiedAt.Unix()) && !e.hasTime(changedOffset, status.changedAt)
}

func (e indexEntry) readField(offset int) uint32 { return binary.BigEndian.Uint32(e.fields[offset:]) }

func (e indexEntry) hasTime(offset int, expected time.Time) bool {
	// Some builds of Git record whole seconds.
	nanoseconds := int(e.readField(offset + 4))
	return e.readField(offset) == uint32(expected.Unix()) && (nanoseconds == 0 || nanoseconds == expected.Nanosecond())
}

// indexChanges is the result of compareIndexes.
type indexChanges struct {
	entries []indexEntry
	// hasNewAttributes reports that an attributes file was added, changed or deleted.
	hasNewAttributes bool
}

// compareIndexes returns the checked-out files of current that differ from previous, that isIncluded has, or
// whose attributes may have changed. If previous is not a valid index, all of them differ.
func compareIndexes(previous, current []byte, isIncluded map[string]bool) (indexChanges, error) {
	var changes indexChanges
	var attributeDirectories [][]byte
	oldScanner, newScanner := newIndexScanner(previous), newIndexScanner(current)
	hasPrevious := oldScanner.err == nil
	noteAttributes := func(name []byte) {
		if hasPrevious && bytes.HasSuffix(name, []byte(gitattr.FileName)) {
			directory, _ := path.Split(string(name))
			attributeDirectories = append(attributeDirectories, []byte(directory))
		}
	}
	for ; newScanner.fields != nil; newScanner.advance() {
		for ; oldScanner.fields != nil && bytes.Compare(oldScanner.name, newScanner.name) < 0; oldScanner.advance() {
			noteAttributes(oldScanner.name)
		}
		var oldFields []byte
		if oldScanner.fields != nil && bytes.Equal(oldScanner.name, newScanner.name) {
			oldFields = oldScanner.fields
			oldScanner.advance()
		}
		isChanged := oldFields == nil || !isSameCheckout(oldFields, newScanner.fields)
		if isChanged && (oldFields == nil || !bytes.Equal(oldFields[idOffset:flagsOffset], newScanner.getID())) {
			noteAttributes(newScanner.name)
		}
		if isChanged || isIncluded[string(newScanner.name)] {
			changes.addEntry(newScanner)
		}
	}
	for ; oldScanner.fields != nil; oldScanner.advance() {
		noteAttributes(oldScanner.name)
	}
	if changes.hasNewAttributes = len(attributeDirectories) > 0; changes.hasNewAttributes {
		changes.addDirectories(current, attributeDirectories)
	}
	return changes, newScanner.err
}

// isSameCheckout compares the fields of two entries, except those that Git changes without writing the file:
// it records the ctime of a change of mode when it examines the file again, and clears the size of a racy entry.
func isSameCheckout(left, right []byte) bool {
	return bytes.Equal(left[modifiedOffset:sizeOffset], right[modifiedOffset:sizeOffset]) && bytes.Equal(left[idOffset:], right[idOffset:])
}

func (s *indexScanner) getID() []byte { return s.fields[idOffset:flagsOffset] }

func (c *indexChanges) addEntry(scanner *indexScanner) {
	if scanner.isCheckedOut() {
		version := Version{Path: string(scanner.name), ID: oid.ID(scanner.getID())}
		c.entries = append(c.entries, indexEntry{Version: version, fields: scanner.fields})
	}
}

// addDirectories adds the files of index below directories. An entry may then be listed twice.
func (c *indexChanges) addDirectories(index []byte, directories [][]byte) {
	for scanner := newIndexScanner(index); scanner.fields != nil; scanner.advance() {
		for _, directory := range directories {
			if bytes.HasPrefix(scanner.name, directory) {
				c.addEntry(scanner)
				break
			}
		}
	}
}
