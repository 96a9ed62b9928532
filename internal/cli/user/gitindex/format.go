package gitindex

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // The format prescribes it, as a checksum.
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Offsets and masks of gitformat-index(5), for SHA-1.
const (
	signature  = "DIRC"
	headerSize = 12

	idOffset    = 40
	flagsOffset = 60
	fixedSize   = 62

	assumeUnchangedFlag = 0x8000
	extendedFlag        = 0x4000
	stageShift          = 12
	maxNameLength       = 0xfff
	// These two are in the extended flags.
	skipWorktreeFlag = 0x4000
	intentToAddFlag  = 0x2000

	extensionHeaderSize = 8
	writeChunkSize      = 1 << 20
)

var errInvalid = errors.New("the index is truncated or corrupt, or its version is not 2, 3 or 4")

// decode returns the index whose paths alias content. link is the extension of a split index, or nil.
// Like Git, it does not verify the checksum.
func decode(content []byte) (_ *Index, link []byte, err error) {
	if len(content) < headerSize+oid.Size || string(content[:4]) != signature {
		return nil, nil, errInvalid
	}
	end, entryCount := len(content)-oid.Size, binary.BigEndian.Uint32(content[8:])
	x := &Index{version: binary.BigEndian.Uint32(content[4:]), skipsHash: oid.ID(content[end:]).IsZero()}
	if x.version < 2 || x.version > 4 || uint64(entryCount) > uint64(end/fixedSize) {
		return nil, nil, errInvalid
	}
	x.Entries = make([]Entry, entryCount)
	unread, previousPath := content[headerSize:end], ""
	for position := range x.Entries {
		size := decodeEntry(&x.Entries[position], unread, x.version, previousPath)
		if size == 0 {
			return nil, nil, errInvalid
		}
		unread, previousPath = unread[size:], x.Entries[position].Path
	}
	for len(unread) > 0 {
		if len(unread) < extensionHeaderSize || uint64(binary.BigEndian.Uint32(unread[4:])) > uint64(len(unread)-extensionHeaderSize) {
			return nil, nil, errInvalid
		}
		name, data := string(unread[:4]), unread[extensionHeaderSize:][:binary.BigEndian.Uint32(unread[4:])]
		switch unread = unread[extensionHeaderSize+len(data):]; name {
		case "TREE":
			x.cacheTree = decodeCacheTree(data)
		case "REUC":
			x.resolveUndo = data
		case "UNTR":
			x.untracked = data
		case "sdir":
			x.isSparse = true
		case "link":
			link = data
		default:
			if name[0] < 'A' || name[0] > 'Z' {
				return nil, nil, fmt.Errorf("the index needs the extension %q, which this program does not know", name)
			}
		}
	}
	return x, link, nil
}

// decodeEntry returns the size of the entry at the start of content, or 0 if it is invalid.
func decodeEntry(entry *Entry, content []byte, version uint32, previousPath string) (size int) {
	if len(content) < fixedSize+2 { // The shortest entry has two bytes after its flags.
		return 0
	}
	field := func(number int) uint32 { return binary.BigEndian.Uint32(content[4*number:]) }
	entry.Stat = Stat{Time{field(0), field(1)}, Time{field(2), field(3)}, field(4), field(5), field(7), field(8), field(9)}
	entry.Mode, entry.ID = object.Mode(field(6)), oid.ID(content[idOffset:])
	flags, nameOffset := binary.BigEndian.Uint16(content[flagsOffset:]), fixedSize
	entry.Stage, entry.AssumeUnchanged = uint8(flags>>stageShift&3), flags&assumeUnchangedFlag != 0
	if flags&extendedFlag != 0 {
		extended := binary.BigEndian.Uint16(content[fixedSize:])
		entry.SkipWorktree, entry.IntentToAdd, nameOffset = extended&skipWorktreeFlag != 0, extended&intentToAddFlag != 0, fixedSize+2
	}
	removedLength := 0
	if version == 4 {
		removedLength, size = decodeOffset(content[nameOffset:])
		nameOffset += size
	}
	length := bytes.IndexByte(content[nameOffset:], 0)
	if length < 0 || removedLength > len(previousPath) {
		return 0
	}
	// Nothing modifies content, and 200,000 copies would cost more than the rest of the decoding.
	entry.Path, size = unsafe.String(&content[nameOffset], length), nameOffset+length+1
	if version == 4 {
		entry.Path = previousPath[:len(previousPath)-removedLength] + entry.Path
	} else if size = (size + 7) &^ 7; size > len(content) {
		return 0
	}
	return size
}

// decodeOffset decodes up to four bytes of Git's variable-length offset encoding.
func decodeOffset(encoded []byte) (value, size int) {
	value = -1
	for _, digit := range encoded[:min(len(encoded), 4)] {
		value, size = (value+1)<<7|int(digit&0x7f), size+1
		if digit < 0x80 {
			break
		}
	}
	return value, size
}

func appendOffset(content []byte, value int) []byte {
	start := len(content)
	for content = append(content, byte(value&0x7f)); value>>7 > 0; content = append(content, byte(value&0x7f)|0x80) {
		value = value>>7 - 1
	}
	slices.Reverse(content[start:])
	return content
}

// mergeShared returns the entries of a split index, given its own, those of its shared index, and the two bitmaps of its link extension.
func mergeShared(own, shared []Entry, bitmaps []byte) ([]Entry, error) {
	var deleted, replaced []int
	if len(bitmaps) > 0 {
		deleted, bitmaps = decodeBitmap(bitmaps, len(shared))
		if replaced, bitmaps = decodeBitmap(bitmaps, len(shared)); bitmaps == nil || len(replaced) > len(own) {
			return nil, errInvalid
		}
	}
	for number, position := range replaced {
		own[number].Path = shared[position].Path
		shared[position] = own[number]
	}
	for _, position := range deleted {
		shared[position].Mode = 0
	}
	// An added entry precedes, and so replaces, a shared one at its path and stage.
	entries := slices.Concat(own[len(replaced):], slices.DeleteFunc(shared, func(entry Entry) bool { return entry.Mode == 0 }))
	slices.SortStableFunc(entries, compareEntries)
	return slices.CompactFunc(entries, func(left, right Entry) bool { return compareEntries(left, right) == 0 }), nil
}

// decodeBitmap returns the set bits of the EWAH bitmap at the start of content. rest is nil if it is invalid or a bit is not below limit.
func decodeBitmap(content []byte, limit int) (positions []int, rest []byte) {
	const wordSize, wordBits = 8, 64
	if len(content) < 12 || uint64(binary.BigEndian.Uint32(content[4:])) > uint64(len(content)-12)/wordSize {
		return nil, nil
	}
	words := content[8:][:wordSize*binary.BigEndian.Uint32(content[4:])]
	rest = content[12+len(words):]
	for position, literalCount := 0, uint64(0); len(words) > 0; words = words[wordSize:] {
		word := binary.BigEndian.Uint64(words)
		if literalCount > 0 {
			for ; word != 0; word &= word - 1 {
				positions = append(positions, position+bits.TrailingZeros64(word))
			}
			position, literalCount = position+wordBits, literalCount-1
			continue
		}
		// A marker word has the bit of a run, the run's length in words, and the number of literal words after it.
		runEnd := position + wordBits*int(uint32(word>>1))
		for ; word&1 != 0 && position < min(runEnd, limit+1); position++ {
			positions = append(positions, position)
		}
		position, literalCount = runEnd, word>>33
	}
	if len(positions) > 0 && positions[len(positions)-1] >= limit {
		return nil, nil
	}
	return positions, rest
}

// encode writes the index file to output, and returns its checksum.
func (x *Index) encode(output io.Writer) (checksum oid.ID, _ error) {
	version := x.version
	if version == 2 && slices.ContainsFunc(x.Entries, func(entry Entry) bool { return entry.SkipWorktree || entry.IntentToAdd }) {
		version = 3
	}
	hash := sha1.New() //nolint:gosec // See the import.
	// hashedChunk is hashed while it is written and the next chunk is encoded.
	var hashedChunk []byte
	var hashing sync.WaitGroup
	defer hashing.Wait()
	chunk := append(make([]byte, 0, 2*writeChunkSize), signature...)
	chunk = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(chunk, version), uint32(len(x.Entries)))
	previousPath := ""
	for position := range x.Entries {
		chunk, previousPath = appendEntry(chunk, &x.Entries[position], version, previousPath), x.Entries[position].Path
		if len(chunk) >= writeChunkSize {
			hashing.Wait()
			if chunk, hashedChunk = hashedChunk[:0], chunk; !x.skipsHash {
				hashing.Go(func() { hash.Write(hashedChunk) })
			}
			if _, err := output.Write(hashedChunk); err != nil {
				return checksum, err
			}
		}
	}
	addExtension := func(name string, data []byte, isNeeded bool) {
		if isNeeded || len(data) > 0 {
			chunk = append(binary.BigEndian.AppendUint32(append(chunk, name...), uint32(len(data))), data...)
		}
	}
	addExtension("TREE", x.cacheTree.encode(), false)
	addExtension("REUC", x.resolveUndo, false)
	addExtension("UNTR", x.untracked, false)
	addExtension("sdir", nil, x.isSparse)
	if hashing.Wait(); !x.skipsHash {
		hash.Write(chunk)
		hash.Sum(checksum[:0])
	}
	_, err := output.Write(append(chunk, checksum[:]...))
	return checksum, err
}

// appendResolveUndo records the stages of a conflict that is being resolved. Of two records of one path, Git takes the later.
func appendResolveUndo(content []byte, stages []Entry) []byte {
	var modes [4]uint32
	for _, entry := range stages {
		modes[entry.Stage] = uint32(entry.Mode)
	}
	content = fmt.Appendf(content, "%s\x00%o\x00%o\x00%o\x00", stages[0].Path, modes[1], modes[2], modes[3])
	for _, entry := range stages {
		content = append(content, entry.ID[:]...)
	}
	return content
}

func selectFlag(isSet bool, flag uint16) uint16 {
	if isSet {
		return flag
	}
	return 0
}

func appendEntry(content []byte, entry *Entry, version uint32, previousPath string) []byte {
	start, stat := len(content), &entry.Stat
	content = slices.Grow(content, fixedSize)[:start+fixedSize]
	fixed := (*[fixedSize]byte)(content[start:])
	putPair := func(offset int, first, second uint32) {
		binary.BigEndian.PutUint64(fixed[offset:], uint64(first)<<32|uint64(second))
	}
	putPair(0, stat.Changed.Seconds, stat.Changed.Nanoseconds)
	putPair(8, stat.Modified.Seconds, stat.Modified.Nanoseconds)
	putPair(16, stat.Device, stat.Inode)
	putPair(24, uint32(entry.Mode), stat.UserID)
	putPair(32, stat.GroupID, stat.Size)
	*(*oid.ID)(fixed[idOffset:]) = entry.ID
	extended := selectFlag(entry.SkipWorktree, skipWorktreeFlag) | selectFlag(entry.IntentToAdd, intentToAddFlag)
	flags := selectFlag(entry.AssumeUnchanged, assumeUnchangedFlag) | selectFlag(extended != 0, extendedFlag) |
		uint16(entry.Stage)<<stageShift | uint16(min(len(entry.Path), maxNameLength))
	binary.BigEndian.PutUint16(fixed[flagsOffset:], flags)
	if extended != 0 {
		content = binary.BigEndian.AppendUint16(content, extended)
	}
	if version < 4 {
		content = append(content, entry.Path...)
		return append(content, "\x00\x00\x00\x00\x00\x00\x00\x00"[(len(content)-start)%8:]...)
	}
	commonLength := min(len(previousPath), len(entry.Path))
	for !strings.HasPrefix(entry.Path, previousPath[:commonLength]) {
		commonLength--
	}
	return append(append(appendOffset(content, len(previousPath)-commonLength), entry.Path[commonLength:]...), 0)
}
