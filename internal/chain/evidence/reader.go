package evidence

import (
	"encoding/binary"
	"strings"
	"unicode/utf16"
)

const (
	int32Size = 4
	int64Size = 8
	guidSize  = 16
)

// reader decodes Unreal's little-endian archive format. After a read out of bounds, hasFailed stays true and every
// read returns the zero value.
type reader struct {
	content   []byte
	offset    int64
	hasFailed bool
}

func (r *reader) seek(offset int64) {
	r.offset = offset
}

func (r *reader) readBytes(length int64) []byte {
	if r.hasFailed || r.offset < 0 || length < 0 || length > int64(len(r.content))-r.offset {
		r.hasFailed = true
		return nil
	}
	r.offset += length
	return r.content[r.offset-length : r.offset]
}

// skipIf skips a field of length bytes that only some versions have.
func (r *reader) skipIf(isPresent bool, length int64) {
	if isPresent {
		r.readBytes(length)
	}
}

func (r *reader) readInt32() int64 {
	field := r.readBytes(int32Size)
	if r.hasFailed {
		return 0
	}
	return int64(int32(binary.LittleEndian.Uint32(field)))
}

func (r *reader) readInt64() int64 {
	field := r.readBytes(int64Size)
	if r.hasFailed {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(field))
}

// readString reads an FString. A negative length counts UTF-16 code units, and a positive one Latin-1 bytes.
func (r *reader) readString() string {
	length := r.readInt32()
	var codeUnits []uint16
	if length >= 0 {
		for _, character := range r.readBytes(length) {
			codeUnits = append(codeUnits, uint16(character))
		}
	} else {
		for encoded := r.readBytes(-2 * length); len(encoded) > 0; encoded = encoded[2:] {
			codeUnits = append(codeUnits, binary.LittleEndian.Uint16(encoded))
		}
	}
	return strings.TrimSuffix(string(utf16.Decode(codeUnits)), "\x00")
}

// table is the location of one of a package's tables.
type table struct {
	count, offset int64
}

func (r *reader) readTableLocation() table {
	count := r.readInt32()
	return table{count: count, offset: r.readInt32()}
}

// readTable stops at the first failed read, so that location.count cannot cause an allocation beyond the content.
func readTable[Entry any](r *reader, location table, readEntry func() Entry) []Entry {
	r.seek(location.offset)
	var entries []Entry
	for int64(len(entries)) < location.count && !r.hasFailed {
		entries = append(entries, readEntry())
	}
	return entries
}
